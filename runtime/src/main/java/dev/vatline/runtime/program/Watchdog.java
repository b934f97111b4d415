package dev.vatline.runtime.program;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** The thread that looks at every running turn, since the JDK's code calls no {@link Meter}. It sleeps if none runs. */
final class Watchdog {
    private static final long LONGEST_LOOK_NANOS = 50_000_000;
    private static final long URGENT_LOOK_NANOS = 500_000;
    private static final int QUIET_LOOKS_BEFORE_SLEEP = 20;

    /** In rising order of urgency. */
    enum Finding {
        /** No turn has run since the last look. */
        IDLE,
        BUSY,
        OVERDUE
    }

    /** One thread's turns of one kind. */
    interface Subject {
        /** The usual time between two looks. */
        long lookNanos();

        boolean isOver();

        Finding look(boolean canStop);
    }

    private static final Queue<Subject> SUBJECTS = new ConcurrentLinkedQueue<>();
    private static final Thread THREAD =
            Thread.ofPlatform().name("vatline-watchdog").daemon().start(Watchdog::run);

    private static volatile boolean isAsleep;

    private Watchdog() {}

    /** Watches a subject until it is over. */
    static void watch(Subject subject) {
        SUBJECTS.add(subject);
        LockSupport.unpark(THREAD);
    }

    /** Follows the start of a turn. */
    static void wake() {
        if (isAsleep) {
            LockSupport.unpark(THREAD);
        }
    }

    private static void run() {
        boolean canStop = acquireStopper();
        int quietLooks = 0;
        while (true) {
            // Set before the look, so that a turn is either seen by it or sees this.
            isAsleep = quietLooks >= QUIET_LOOKS_BEFORE_SLEEP;
            SUBJECTS.removeIf(Subject::isOver);
            Finding worst = Finding.IDLE;
            long lookNanos = LONGEST_LOOK_NANOS;
            for (Subject subject : SUBJECTS) {
                lookNanos = Math.min(lookNanos, subject.lookNanos());
                Finding found = subject.look(canStop);
                worst = found.compareTo(worst) > 0 ? found : worst;
            }
            quietLooks = worst == Finding.IDLE ? quietLooks + 1 : 0;
            if (isAsleep && quietLooks > 0) {
                LockSupport.park();
                quietLooks = 0;
            }
            isAsleep = false;
            LockSupport.parkNanos(worst == Finding.OVERDUE ? URGENT_LOOK_NANOS : lookNanos);
        }
    }

    private static boolean acquireStopper() {
        try {
            Stopper.acquire();
            // Loading these classes at the first need would give a turn time to fill the heap.
            var _ = SafePlaces.callerIn(new Meter.TurnAborted("").getStackTrace());
            return true;
        } catch (InterruptedException | IllegalStateException error) {
            System.getLogger(Watchdog.class.getName())
                    .log(
                            System.Logger.Level.ERROR,
                            "A runaway call into the JDK cannot be stopped in this JVM. Is a debugger attached?",
                            error);
            return false;
        }
    }
}
