package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.fatal.Culprit;
import dev.vatline.runtime.fatal.Culprits;
import dev.vatline.runtime.fatal.RunningTurns;
import dev.vatline.wire.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A turn is blamed for a full heap if it may have kept a quarter of it. */
@Isolated
class HeapBlameTest implements RunningTurns.Slate {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final int PIECE_BYTES = 64 << 10;

    private final RunningTurns running = new RunningTurns(this);

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from leaving out the allocation.
    private volatile byte[] piece;

    @Test
    void garbageThatLeftTheHeapHalfFreeDoesNotCount() {
        // Only a turn that reads a large saved value may allocate so much.
        run(() -> Meter.current().excuseReading(() -> {
            for (int sixteenth = 0; sixteenth < 16; sixteenth++) {
                allocate(HEAP_BYTES / 16);
                System.gc();
                Meter.current().called();
            }
            return null;
        }));
        assertThat(running.all().getFirst().mayHaveKeptBytes()).isLessThan(HEAP_BYTES / 4);
    }

    @Test
    void aReadThatKeepsHalfOfTheHeapIsUndone() {
        assertThatThrownBy(() -> run(() -> Meter.current().excuseReading(() -> {
                    List<byte[]> kept = new ArrayList<>();
                    while (kept.size() < HEAP_BYTES / 4 * 3 / PIECE_BYTES) {
                        kept.add(new byte[PIECE_BYTES]);
                        Meter.current().called();
                    }
                    return kept;
                })))
                .isInstanceOfSatisfying(
                        Meter.TurnAborted.class,
                        aborted -> assertThat(aborted.reason).contains("it was filling the heap"));
    }

    /**
     * The heap is looked at after every round, which is as kind to the turn as it can be. The turn has no budget, or the
     * watchdog might rightly stop it first.
     */
    @Test
    void aTurnThatKeepsWhatItAllocatesIsBlamedBeforeTheHeapIsFull() {
        List<byte[]> kept = new ArrayList<>();
        System.gc();
        runUnwatched(() -> {
            Runtime jvm = Runtime.getRuntime();
            for (int round = 0; round < 32; round++) {
                System.gc();
                HeapRoom.current().look();
                if (jvm.totalMemory() - jvm.freeMemory() > HEAP_BYTES / 32 * 25) {
                    return;
                }
                for (long made = 0; made < HEAP_BYTES / 32; made += PIECE_BYTES) {
                    kept.add(new byte[PIECE_BYTES]);
                }
            }
        });
        assertThat(running.all().getFirst().mayHaveKeptBytes()).isGreaterThan(HEAP_BYTES / 4);
        assertThat(kept).isNotEmpty();
    }

    private void run(Runnable body) {
        runUnwatched(() -> {
            Meter.current().start(TurnBudget.OUTSIDE_TURNS.withTime(Duration.ofMinutes(1)));
            try {
                body.run();
            } finally {
                Meter.current().end();
            }
        });
    }

    private void runUnwatched(Runnable body) {
        new Bench(new Culprits(running).around(_ -> {
                    body.run();
                    return new Turn(List.of(), Outcome.Data.NOTHING);
                })::run)
                .call(4, "run");
    }

    private void allocate(long bytes) {
        for (long made = 0; made < bytes; made += PIECE_BYTES) {
            piece = new byte[PIECE_BYTES];
        }
    }

    @Override
    public void write(int line, Culprit culprit) {}

    @Override
    public void wipe(int line) {}
}
