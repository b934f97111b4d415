package dev.vatline.runtime.fatal;

import dev.vatline.kernel.turn.Delivery;
import dev.vatline.runtime.program.HeapRoom;
import dev.vatline.runtime.program.Meter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Which turn each of a process's threads is running. */
public final class RunningTurns {
    static final RunningTurns UNWATCHED = new RunningTurns(null);

    /** A turn that ends one leader strikes the next soon after it starts, so only these are written down in advance. */
    private static final long PROBATION_MILLIS = 30_000;

    /** Where a turn is written down so that it outlasts the process. Each thread has a line, numbered from zero. */
    public interface Slate {
        /** The accusation's id is zero if nobody has heard of it yet. */
        void write(int line, Culprit culprit);

        void wipe(int line);
    }

    /** One opening of a kernel. */
    static final class Opening {
        private long firstTurnMillis = -1;

        boolean isOnProbation(long nowMillis) {
            if (firstTurnMillis < 0) {
                firstTurnMillis = nowMillis;
            }
            return nowMillis - firstTurnMillis < PROBATION_MILLIS;
        }
    }

    /** One thread's place. */
    final class Desk {
        final Thread thread = Thread.currentThread();
        final Meter meter = Meter.current();
        final HeapRoom room = HeapRoom.current();
        private final int line;
        private volatile @Nullable RunningTurn turn;
        private volatile boolean isWritten;

        private Desk(int line) {
            this.line = line;
        }

        /** Another thread may write, just as the turn ends. Then one of the two sees what the other did. */
        synchronized void write(RunningTurn running, Culprit culprit) {
            isWritten = true;
            if (running.equals(turn)) {
                Objects.requireNonNull(slate).write(line, culprit);
            }
        }

        private void replace(@Nullable RunningTurn next) {
            turn = next;
            if (isWritten) {
                synchronized (this) {
                    isWritten = false;
                    Objects.requireNonNull(slate).wipe(line);
                }
            }
        }
    }

    private final @Nullable Slate slate;
    private final List<Desk> desks = new CopyOnWriteArrayList<>();
    private final ThreadLocal<Desk> own = ThreadLocal.withInitial(this::addDesk);

    /** With no slate, it knows of no turn. */
    public RunningTurns(@Nullable Slate slate) {
        this.slate = slate;
    }

    public List<RunningTurn> all() {
        return desks.stream().map(desk -> desk.turn).filter(Objects::nonNull).toList();
    }

    void begin(Delivery delivery, Opening opening, boolean isOnTrial) {
        if (slate != null) {
            Desk desk = own.get();
            RunningTurn turn = new RunningTurn(desk, delivery, opening, isOnTrial);
            desk.replace(turn);
            turn.writeDownIfDoubted();
            delivery.whenSaved(() -> resume(turn));
        }
    }

    /** A turn with large values takes effect in a later step, which can end its node too. */
    private void resume(RunningTurn turn) {
        Desk desk = own.get();
        if (!turn.equals(desk.turn)) {
            RunningTurn resumed = new RunningTurn(desk, turn);
            desk.replace(resumed);
            resumed.writeDownIfDoubted();
        }
    }

    void end() {
        if (slate != null) {
            own.get().replace(null);
        }
    }

    private synchronized Desk addDesk() {
        desks.add(new Desk(desks.size()));
        return desks.getLast();
    }
}
