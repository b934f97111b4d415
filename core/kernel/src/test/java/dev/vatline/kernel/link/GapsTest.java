package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import org.junit.jupiter.api.Test;

class GapsTest {
    private static final long FIRST = Position.of(1, 10);
    private static final long LAST = FIRST + Skips.V5_POSITIONS - 1;

    private final MemoryRows rows = new MemoryRows();
    private Store store = openStore();

    /** The stretch has five frames and a skip, which are all late. */
    @Test
    void aMissingStretchWithTheLengthOfAnOldSkipIsStillMissingForTheNextLeader() {
        store.raiseVersion(Versions.V6);
        new Gaps(store).addMissing(FIRST, LAST);

        Gaps gaps = reopen();
        assertThat(gaps.areMissing(FIRST, LAST)).isTrue();
        assertThat(gaps.isSkipped(FIRST)).isFalse();

        gaps.fill(FIRST, FIRST + 4);
        gaps.fill(FIRST + 5, LAST);
        assertThat(reopen().areMissing(LAST, LAST)).isFalse();
        assertThat(store.size(Space.GAPS)).isZero();
    }

    private Gaps reopen() {
        store.flush();
        store = openStore();
        return new Gaps(store);
    }

    private Store openStore() {
        return new Store(0, rows, 100, Settings.DEFAULT.blobBytes(), Settings.DEFAULT.chunkBytes());
    }
}
