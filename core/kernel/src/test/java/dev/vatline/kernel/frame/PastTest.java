package dev.vatline.kernel.frame;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PastTest {
    private static final long ANN = 4;
    private static final long BOB = 8;

    @Test
    void ofOneEntrysCallsTheLaterStandsForBoth() {
        assertThat(past(ANN, 1, 2).and(past(ANN, 1, 3))).isEqualTo(past(ANN, 1, 3));
        assertThat(past(ANN, 1, 3).and(past(ANN, 1, 2))).isEqualTo(past(ANN, 1, 3));
        assertThat(past(ANN, 1, 2).includes(past(ANN, 1, 2))).isTrue();
    }

    @Test
    void callsThatCannotBeComparedKeepOnlyTheirCallerAndIncludeNothing() {
        Past twoEntries = past(ANN, 1, 5).and(past(ANN, 2, 1));

        assertThat(twoEntries).isEqualTo(new Past(ANN, null));
        assertThat(twoEntries.and(past(BOB, 3, 1))).isEqualTo(Past.SEVERAL);
        assertThat(twoEntries.includes(twoEntries)).isFalse();
        assertThat(past(ANN, 1, 5).includes(twoEntries)).isFalse();
    }

    private static Past past(long caller, long ticket, long calls) {
        return new Past(caller, new Call.Tag(ticket, calls));
    }
}
