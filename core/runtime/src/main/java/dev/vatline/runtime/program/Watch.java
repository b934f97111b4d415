package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Watchdog.Finding;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link Watchdog} knows of one thread. It tells a turn that has passed a limit, and the turn's own code
 * usually obeys within microseconds. Only one that stays inside a single call is stopped by force.
 */
final class Watch {
    /** A call that lasts this long is working on the program's data, and is no bookkeeping of the runtime's. */
    private static final long STUCK_NANOS = 1_000_000;

    private static final long SAMPLED_AFTER_NANOS = 10_000_000;
    private static final long MAX_EXCUSED_NANOS = 2_000_000_000;
    private static final Set<String> WARMING_METHODS =
            AllowList.words("", "loadClass linkCallSite linkDynamicConstant linkMethod");
    private static final long MAX_GAP_NANOS = 100_000_000;
    private static final long BRIEFLY_STILL_NANOS = 100_000_000;
    private static final long LONG_STILL_NANOS = 1_500_000_000;

    /** An isolated turn has nothing to block on, so a shorter stillness is taken for its machine's. */
    private static final long ISOLATED_STILL_NANOS = 30_000_000_000L;

    private static final long NOT_READ = -1;

    private final Thread thread;
    private final Meter meter;
    private final HeapRoom room = HeapRoom.current();
    private long turn;
    private long startedNanos;
    private long lookedNanos;
    private long excusedNanos;
    private long waitedNanos;
    private long lookedAtNanos;
    private long lookedProcessorNanos;
    private long stillNanos;
    private @Nullable List<StackTraceElement> caller;
    private long callerSeenNanos;

    /** On the thread that is to be watched. */
    Watch(Thread thread, Meter meter) {
        this.thread = thread;
        this.meter = meter;
    }

    boolean isOver() {
        return !thread.isAlive();
    }

    Finding look(boolean canStop) {
        long now = meter.turn();
        if (now != turn) {
            turn = now;
            startedNanos = NOT_READ;
            caller = null;
            meter.setOverdue(0);
            return Meter.isRunning(now) ? Finding.BUSY : Finding.BETWEEN_TURNS;
        } else if (!Meter.isRunning(now)) {
            return Finding.IDLE;
        }
        long passedNanos = passedNanos();
        long nanos = usedNanos(passedNanos);
        if (startedNanos == NOT_READ) {
            startedNanos = nanos;
            excusedNanos = 0;
        } else if (nanos - startedNanos > SAMPLED_AFTER_NANOS
                && excusedNanos < MAX_EXCUSED_NANOS
                && !meter.isLoading()
                && isWarmingUp(thread.getStackTrace())) {
            excusedNanos += nanos - lookedNanos;
        }
        lookedNanos = nanos;
        room.look();
        String excess = meter.judge(
                turn, nanos - startedNanos - excusedNanos, Meter.THREADS.getThreadAllocatedBytes(thread.threadId()));
        if (excess != null) {
            meter.setOverdue(meter.overdueNanos() + passedNanos);
        }
        if (excess == null || !canStop) {
            return Finding.BUSY;
        }
        stopIfStuck(excess, nanos);
        return Finding.OVERDUE;
    }

    /** The time since the last look. A longer gap was a pause of the whole process, and not the turn's doing. */
    private long passedNanos() {
        long wallNanos = System.nanoTime();
        long passed = startedNanos == NOT_READ ? 0 : Math.min(wallNanos - lookedAtNanos, MAX_GAP_NANOS);
        lookedAtNanos = wallNanos;
        return passed;
    }

    /** Processor time, and time for which a library or trusted code has been seen to sleep, wait or block. */
    private long usedNanos(long passedNanos) {
        long processorNanos = Meter.THREADS.getThreadCpuTime(thread.threadId());
        if (isWaiting()) {
            waitedNanos += passedNanos;
            stillNanos = 0;
        } else if (processorNanos != lookedProcessorNanos || passedNanos == 0) {
            stillNanos = 0;
        } else {
            stillNanos += passedNanos;
            // A thread that only lacked a processor must run to show its stack, and one that has run may have left a
            // read.
            if (stillNanos >= BRIEFLY_STILL_NANOS
                    && isBlocked()
                    && Meter.THREADS.getThreadCpuTime(thread.threadId()) == processorNanos) {
                waitedNanos += stillNanos;
                stillNanos = 0;
            }
        }
        lookedProcessorNanos = processorNanos;
        return processorNanos + waitedNanos;
    }

    /**
     * A thread that reads a socket or waits for a class's initializer is runnable, like one that waits for a processor.
     * Only the length of its stillness tells them apart. A slow disk under the kernel's reads is not the turn's doing.
     */
    private boolean isBlocked() {
        boolean isLong = stillNanos >= (meter.canBlock() ? LONG_STILL_NANOS : ISOLATED_STILL_NANOS);
        if (!isLong && !meter.canBlock()) {
            return false;
        }
        StackTraceElement[] stack = thread.getStackTrace();
        return Stream.of(stack).anyMatch(SafePlaces::isProgram)
                && !isReadingKernel(stack)
                && (isLong
                        || (stack[0].isNativeMethod() && stack[0].getClassName().startsWith("sun.nio.ch.")));
    }

    private static boolean isReadingKernel(StackTraceElement[] stack) {
        return Stream.of(stack)
                .anyMatch(frame -> frame.getClassName().equals(GuardedDelivery.class.getName())
                        && frame.getMethodName().equals("read"));
    }

    private boolean isWaiting() {
        Thread.State state = thread.getState();
        return state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
    }

    private @Nullable List<StackTraceElement> safeCallerIn(StackTraceElement[] stack) {
        return isWaiting() ? SafePlaces.waiterIn(stack) : SafePlaces.callerIn(stack);
    }

    /** The JVM loads and links code, and reads locales, in whichever turn first needs them. That turn is not to blame. */
    private static boolean isWarmingUp(StackTraceElement[] stack) {
        return Stream.of(stack)
                .takeWhile(frame -> !ProgramLoader.owns(frame))
                .anyMatch(frame -> frame.getMethodName().equals("<clinit>")
                        || WARMING_METHODS.contains(frame.getMethodName())
                        || frame.getClassName().startsWith("sun.util."));
    }

    private void stopIfStuck(String excess, long nanos) {
        StackTraceElement[] stack = thread.getStackTrace();
        List<StackTraceElement> seen = safeCallerIn(stack);
        if (seen == null || !seen.equals(caller)) {
            caller = seen;
            callerSeenNanos = nanos;
        } else if (nanos - callerSeenNanos >= STUCK_NANOS) {
            Meter.TurnAborted error = new Meter.TurnAborted(excess);
            error.setStackTrace(stack);
            if (Stopper.stopIf(thread, () -> isStillIn(seen), error)) {
                // It may not run for a while, and a second error would then strike after the turn had ended.
                caller = null;
            }
        }
    }

    private boolean isStillIn(List<StackTraceElement> call) {
        boolean isThere = meter.turn() == turn && call.equals(safeCallerIn(thread.getStackTrace()));
        if (isThere) {
            meter.noteForced();
        }
        return isThere;
    }
}
