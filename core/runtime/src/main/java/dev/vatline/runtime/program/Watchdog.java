package dev.vatline.runtime.program;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** The thread that looks at every running turn, since the JDK's code calls no {@link Meter}. It sleeps if none runs. */
final class Watchdog {
    private static final long LOOK_NANOS = 5_000_000;

    /**
     * While no turn is seen running, it looks once in that time for each 128 MiB that a turn would have to fill, within limits.
     * Each waking costs about as much as a call.
     */
    private static final long GLANCE_NANOS =
            LOOK_NANOS * Math.clamp(Runtime.getRuntime().maxMemory() >> 27, 1, 4);

    private static final long URGENT_LOOK_NANOS = 500_000;
    private static final int QUIET_LOOKS_BEFORE_SLEEP = 20;

    /** In rising order of urgency. */
    enum Finding {
        /** No turn has run since the last look. */
        IDLE,
        /** Turns have run, but none is running. */
        BETWEEN_TURNS,
        BUSY,
        OVERDUE
    }

    private static final Queue<Watch> WATCHES = new ConcurrentLinkedQueue<>();
    private static final Thread THREAD =
            Thread.ofPlatform().name("vatline-watchdog").daemon().start(Watchdog::run);

    private static volatile boolean isAsleep;

    private Watchdog() {}

    /** Watches a thread until it ends. */
    static void watch(Watch watch) {
        WATCHES.add(watch);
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
            WATCHES.removeIf(Watch::isOver);
            Finding worst = Finding.IDLE;
            for (Watch watch : WATCHES) {
                Finding found = watch.look(canStop);
                worst = found.compareTo(worst) > 0 ? found : worst;
            }
            quietLooks = worst == Finding.IDLE ? quietLooks + 1 : 0;
            if (isAsleep && quietLooks > 0) {
                LockSupport.park();
                quietLooks = 0;
            }
            isAsleep = false;
            LockSupport.parkNanos(
                    switch (worst) {
                        case IDLE, BETWEEN_TURNS -> GLANCE_NANOS;
                        case BUSY -> LOOK_NANOS;
                        case OVERDUE -> URGENT_LOOK_NANOS;
                    });
        }
    }

    private static boolean acquireStopper() {
        try {
            Stopper.acquire();
            // Loading these classes at the first need would give a turn time to fill the heap.
            var _ = SafePlaces.callerIn(new Meter.TurnAborted("").getStackTrace());
            var _ = HeapGuard.looksFull(0);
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
