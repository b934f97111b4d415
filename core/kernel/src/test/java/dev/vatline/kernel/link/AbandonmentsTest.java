package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Settings;
import dev.vatline.kernel.link.Abandonments.Stage;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.store.Store;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new leader opens rows in which the 200 kernels of a region have been given up, and one has relays left. */
class AbandonmentsTest {
    private final MemoryRows rows = new MemoryRows();
    private Abandonments abandonments;

    @BeforeEach
    void giveUpARegion() {
        Store store = openStore();
        Abandonments first = new Abandonments(store);
        IntStream.range(400, 600).forEach(kernel -> first.put(kernel, Stage.GIVEN_UP));
        first.put(500, Stage.RELAYS_LEFT);
        store.flush();
        abandonments = new Abandonments(openStore());
    }

    @Test
    void whatEachFrameAsksOfTheAbandonedKernelsReadsNoRow() {
        long reads = rows.reads();

        assertThat(abandonments.lostRelay()).hasValue(500);
        assertThat(abandonments.awaitsRepair()).isFalse();
        assertThat(abandonments.isAnyRepaired()).isTrue();
        assertThat(rows.reads()).isEqualTo(reads);
    }

    @Test
    void theAnswersFollowEachChangeOfStage() {
        abandonments.put(500, Stage.GIVEN_UP);
        assertThat(abandonments.lostRelay()).isEmpty();

        abandonments.put(7, Stage.WAITING);
        assertThat(abandonments.lostRelay()).hasValue(7);
        assertThat(abandonments.awaitsRepair()).isTrue();
        assertThat(abandonments.kernels()).hasSize(201).isSorted();
    }

    private Store openStore() {
        return new Store(0, rows, 100, Settings.DEFAULT.blobBytes(), Settings.DEFAULT.chunkBytes());
    }
}
