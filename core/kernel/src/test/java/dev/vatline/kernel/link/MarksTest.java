package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarksTest {
    private static final Outbox.Marks STORED = marks(30, 20, 10);

    @ParameterizedTest
    @CsvSource({"29,20,10", "30,19,10", "30,20,9", "30,31,10", "30,20,21"})
    void aMarkThatGoesBackOrPassesTheOneAheadIsNotSaved(long sent, long acknowledged, long passed) {
        assertThatIllegalStateException()
                .isThrownBy(() -> marks(sent, acknowledged, passed).checkAfter(STORED))
                .withMessageContaining("an invariant is broken");
    }

    @Test
    void allMarksMayMeet() {
        assertThatNoException().isThrownBy(() -> marks(30, 30, 30).checkAfter(STORED));
    }

    private static Outbox.Marks marks(long sent, long acknowledged, long passed) {
        return new Outbox.Marks(sent, acknowledged, passed, 0, 0, List.of(), Fork.NONE);
    }
}
