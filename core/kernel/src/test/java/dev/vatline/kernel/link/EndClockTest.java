package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.store.Store;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Kernels that hear nothing of each other. An end takes effect only if its stamp is above the creation's. */
class EndClockTest {
    private static final long SOME_SECOND_MILLIS = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 500, 999})
    void anEndFollowsACreationThoughItsKernelsTimeIsAlmostTwoSecondsBehind(long millis) {
        assertThat(clockAt(millis - 1999).stampEnd(0).mayPrecede(clockAt(millis).stampCreation(0)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 500, 999})
    void aCreationFollowsAnEndOfThreeSecondsBefore(long millis) {
        assertThat(clockAt(millis).stampEnd(0).mayPrecede(clockAt(millis + 3000).stampCreation(0)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 500, 999})
    void aCreationFollowsAnEndThatAClientSentFourSecondsBeforeHoweverLateThatIsTaken(long millis) {
        Stamp end = clockAt(millis + 60_000).stampEnd(60_000);

        assertThat(end.mayPrecede(clockAt(millis + 4000).stampCreation(0))).isTrue();
        assertThat(end.mayPrecede(clockAt(millis).stampCreation(0))).isFalse();
    }

    @Test
    @ExpectedToFail(value = "a creation has the stamp of any end before it", withExceptions = AssertionError.class)
    void anEndFollowsACreationThatCameJustAfterAnotherEndInAKernelWhoseTimeIsAhead() {
        EndClock ahead = clockAt(1000);
        var _ = ahead.stampEnd(0);

        assertThat(clockAt(100).stampEnd(0).mayPrecede(ahead.stampCreation(0))).isFalse();
    }

    private static EndClock clockAt(long millis) {
        Store store = new Store(0, new MemoryRows(), 100, Settings.DEFAULT.blobBytes(), Settings.DEFAULT.chunkBytes());
        store.raiseVersion(Versions.V7);
        store.advanceTime(SOME_SECOND_MILLIS + millis);
        return new EndClock(store);
    }
}
