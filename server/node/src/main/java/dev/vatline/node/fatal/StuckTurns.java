package dev.vatline.node.fatal;

import dev.vatline.runtime.fatal.Charge;
import dev.vatline.runtime.fatal.Culprits;
import dev.vatline.runtime.fatal.RunningTurn;
import dev.vatline.runtime.fatal.RunningTurns;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accuses a turn that goes on although it has passed a limit, and ends the node if it still does not stop. */
final class StuckTurns implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(StuckTurns.class);
    private static final Duration LOOK = Duration.ofMillis(250);

    /** Soon enough for the followers to hear it before they stop taking excuses, and elect a leader. */
    private static final Duration OVERDUE = Duration.ofSeconds(2);

    /** For what has no limit: the directory's turns, loading a program, and the kernel's work on a turn's effects. */
    private static final Duration UNMETERED = Duration.ofSeconds(30);

    private static final int ACCUSED_LOOKS_BEFORE_EXIT = 32;

    private static final class Seen {
        final long processorNanos;
        int accusedLooks;

        Seen(RunningTurn turn) {
            processorNanos = turn.threadProcessorNanos();
        }
    }

    private final RunningTurns running;
    private final Culprits culprits;
    private final Map<RunningTurn, Seen> seen = new HashMap<>();

    StuckTurns(RunningTurns running, Culprits culprits) {
        this.running = running;
        this.culprits = culprits;
    }

    @Override
    public void run() {
        while (true) {
            LockSupport.parkNanos(LOOK.toNanos());
            List<RunningTurn> turns = running.all();
            seen.keySet().retainAll(turns);
            for (RunningTurn turn : turns) {
                Seen earlier = seen.putIfAbsent(turn, new Seen(turn));
                if (earlier != null
                        && (turn.overdueNanos() > OVERDUE.toNanos()
                                || turn.threadProcessorNanos() - earlier.processorNanos > UNMETERED.toNanos())) {
                    accuse(turn, earlier);
                }
            }
        }
    }

    private void accuse(RunningTurn turn, Seen earlier) {
        culprits.accuse(turn, Charge.STUCK);
        if (earlier.accusedLooks++ == 0) {
            LOG.warn(
                    "{} is held by {} that cannot be stopped. The next leader will park it",
                    turn.thread().getName(),
                    turn);
        } else if (earlier.accusedLooks > ACCUSED_LOOKS_BEFORE_EXIT) {
            Error stuck = new Error(turn + " cannot be stopped");
            stuck.setStackTrace(turn.thread().getStackTrace());
            throw stuck;
        }
    }
}
