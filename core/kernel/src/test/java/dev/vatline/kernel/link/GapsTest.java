package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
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
        openGaps().addMissing(FIRST, LAST);

        Gaps gaps = reopen();
        assertThat(gaps.areMissing(FIRST, LAST)).isTrue();
        assertThat(gaps.isSkipped(FIRST)).isFalse();

        gaps.fill(FIRST, FIRST + 4);
        gaps.fill(FIRST + 5, LAST);
        assertThat(reopen().areMissing(LAST, LAST)).isFalse();
        assertThat(store.size(Space.GAPS)).isZero();
    }

    @Test
    void skipsThatArriveInAnyOrderAreAllKnownToTheNextLeader() {
        store.raiseVersion(Versions.V6);
        Gaps gaps = openGaps();
        List<Long> firsts = new ArrayList<>();
        for (int sender = 1; sender <= 2; sender++) {
            for (long first = 10; first <= 300; first += 10) {
                firsts.add(Position.of(sender, first));
            }
        }
        Collections.shuffle(firsts, new Random(1));
        firsts.forEach(first -> gaps.addSkip(first, first + 4));

        Gaps next = reopen();
        for (int sender = 0; sender <= 3; sender++) {
            for (long sequence = 1; sequence < 320; sequence++) {
                assertThat(next.isSkipped(Position.of(sender, sequence)))
                        .as("%d of kernel %d", sequence, sender)
                        .isEqualTo(sequence % 10 < 5 && firsts.contains(Position.of(sender, sequence / 10 * 10)));
            }
        }
        assertThat(store.size(Space.GAPS)).isEqualTo(2 * OldSkips.IN_MEMORY);
        List<Key> surveyed = new ArrayList<>();
        OldSkips.forEachInto(0, rows, surveyed::add);
        assertThat(surveyed).hasSize(44).contains(new Key(Position.of(2, 10), Position.of(2, 14)));
    }

    private Gaps reopen() {
        store.flush();
        store = openStore();
        return openGaps();
    }

    private Gaps openGaps() {
        return new Gaps(store, new OldSkips(store));
    }

    private Store openStore() {
        return new Store(0, rows, 100, Settings.DEFAULT.blobBytes(), Settings.DEFAULT.chunkBytes());
    }
}
