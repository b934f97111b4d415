package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.Leadership;
import dev.vatline.log.TentativeBatches;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One leadership that writes tentative batches. Each is dead or not from the start, as the {@link Ledger} says. A leader
 * releases and marks only the others, and gives up some time after a dead one. The next leader must find all that was released,
 * and no replica may ever show a dead one.
 */
final class TentativeWriter {
    private final Ledger ledger;
    private final RandomGenerator random;
    private final Leadership leadership;
    private final TentativeBatches batches;
    private final Runnable giveUp;
    private final ArrayDeque<Ledger.Version> unmarked = new ArrayDeque<>();

    /** How many of those are known to be final. */
    private int finals;

    private boolean hasGivenUp;

    TentativeWriter(Group group, Leadership leadership, Runnable giveUp) {
        ledger = group.ledger;
        random = group.random;
        this.leadership = leadership;
        this.giveUp = giveUp;
        batches = leadership.tentative();
    }

    /** Decides what earlier leaders left, and returns the state that follows. */
    Ledger.Version inherit() {
        Ledger.Version marked = ledger.check(leadership.rows());
        List<Ledger.Version> kept = batches.inherited().stream()
                .map(note -> ledger.version(ByteBuffer.wrap(note).getInt()))
                .takeWhile(version -> !ledger.isDead(version))
                .toList();
        batches.keep(kept.size());
        Ledger.Version version = ledger.check(leadership.rows());
        assertThat(version.name())
                .as("the last batch that is kept")
                .isEqualTo((kept.isEmpty() ? marked : kept.getLast()).name());
        return version;
    }

    /** Commits the writes that made a version. */
    void commit(Ledger.Version written, Runnable whenStored) {
        if (finals == unmarked.size() && random.nextInt(4) == 0) {
            markIfAllFinal();
            leadership.commit(() -> {
                whenStored.run();
                ledger.release(written);
            });
            return;
        }
        if (random.nextInt(30) == 0) {
            ledger.doom(written);
        }
        int marks = random.nextInt(finals + 1);
        for (int left = marks; left > 0; left--) {
            unmarked.remove();
        }
        finals -= marks;
        unmarked.add(written);
        batches.commit(ByteBuffer.allocate(4).putInt(written.name()).array(), marks, () -> {
            whenStored.run();
            stored(written);
        });
    }

    private void stored(Ledger.Version written) {
        if (!ledger.isDead(written)) {
            finals++;
            ledger.release(written);
            if (leadership.isBacklogged() || random.nextInt(4) == 0) {
                markIfAllFinal();
            }
        } else if (!hasGivenUp) {
            hasGivenUp = true;
            giveUp.run();
        }
    }

    private void markIfAllFinal() {
        if (finals == unmarked.size()) {
            batches.markAllFinal();
            unmarked.clear();
            finals = 0;
        }
    }
}
