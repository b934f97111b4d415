package dev.vatline.runtime.program;

import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the turn on one thread has used. A deployed program's code calls it: see {@link Metering}. Once a limit is
 * passed, every later call throws, so catching the error gains a program nothing.
 */
public final class Meter {
    /** Method calls and loop iterations. */
    static final long MAX_STEPS = 50_000_000;

    /** For the time inside the JDK's methods. It is well below the silence after which followers elect a new leader. */
    static final Duration MAX_PROCESSOR_TIME = Duration.ofMillis(500);

    /** See {@link Runaways}. */
    static final Duration HURRIED_PROCESSOR_TIME = Duration.ofMillis(25);

    /** Nested calls of the program's own methods. */
    static final int MAX_DEPTH = 1000;

    /** All that is allocated, whether or not it is still in use. One more call can double it, and must still fit. */
    static final long MAX_ALLOCATED_BYTES =
            Math.min(128L << 20, Runtime.getRuntime().maxMemory() / 8);

    static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    private static final String TOO_MUCH_MEMORY = "it allocated more than " + (MAX_ALLOCATED_BYTES >> 20) + " MiB";
    private static final long MAX_NUMBER_BITS = 100_000;
    private static final int STEPS_BETWEEN_CHECKS = 4096;

    /** Asking how much was allocated is slow, so it is put off until about a mebibyte can have been. */
    private static final int BYTES_PER_STEP = 256;

    private static final int SMALL_CALL_BYTES = 4096;

    private static final ThreadLocal<Meter> CURRENT = ThreadLocal.withInitial(() -> {
        Meter meter = new Meter();
        Watchdog.watch(new Watch(Thread.currentThread(), meter));
        return meter;
    });

    /** Ends a turn that passed a limit. */
    public static final class TurnAborted extends Error {
        final String reason;

        TurnAborted(String reason) {
            super("the turn was undone because " + reason, null, false, true);
            this.reason = reason;
        }
    }

    /** The watchdog's finding. It can arrive after its turn has ended. */
    private record Verdict(long turn, String reason) {}

    /** Counts starts and ends, so it is odd while a turn runs. Writing it publishes the two fields below. */
    private volatile long turn;

    private long allocatedBeforeBytes;
    private Duration processorTime = MAX_PROCESSOR_TIME;
    private volatile @Nullable Verdict verdict;
    private volatile boolean wasForced;

    /** The steps so far are this, less {@link #untilCheck}. */
    private long stepsAtCheck;

    private int untilCheck;
    private int depth;
    private boolean isHurried;
    private @Nullable TurnAborted aborted;

    private Meter() {}

    public static Meter current() {
        return CURRENT.get();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only its own thread writes it.
    void start(Duration maxProcessorTime) {
        stepsAtCheck = STEPS_BETWEEN_CHECKS;
        untilCheck = STEPS_BETWEEN_CHECKS;
        depth = 0;
        aborted = null;
        processorTime = isHurried ? HURRIED_PROCESSOR_TIME : maxProcessorTime;
        allocatedBeforeBytes = THREADS.getCurrentThreadAllocatedBytes();
        turn = (turn + 1) | 1;
        Watchdog.wake();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    void end() {
        turn = (turn + 1) & ~1;
        if (wasForced) {
            wasForced = false;
            // The JVM interrupts a thread that it stops, and that would close the next file that the thread reads.
            var _ = Thread.interrupted();
        }
    }

    void hurry(boolean isToHurry) {
        isHurried = isToHurry;
    }

    boolean isAborted() {
        return aborted != null;
    }

    long turn() {
        return turn;
    }

    static boolean isRunning(long turn) {
        return (turn & 1) != 0;
    }

    /** On the watchdog's thread: tells a turn if it has passed a limit, and returns which. */
    @Nullable
    String judge(long judged, long processorNanos, long threadAllocatedBytes) {
        Verdict known = verdict;
        if (known != null && known.turn == judged) {
            return known.reason;
        }
        String reason = null;
        if (threadAllocatedBytes - allocatedBeforeBytes > MAX_ALLOCATED_BYTES) {
            reason = TOO_MUCH_MEMORY;
        } else if (processorNanos > processorTime.toNanos()) {
            reason = "it ran for more than " + processorTime.toMillis() + " ms of processor time";
        }
        if (reason != null) {
            verdict = new Verdict(judged, reason);
        }
        return reason;
    }

    /** On the watchdog's thread, while this one is suspended. */
    void noteForced() {
        wasForced = true;
    }

    /** Starts a method, and returns its depth. */
    public int enter() {
        step();
        if (++depth > MAX_DEPTH) {
            throw abort("its calls were nested more than " + MAX_DEPTH + " deep");
        }
        return depth;
    }

    public void leave(int methodDepth) {
        depth = methodDepth - 1;
    }

    /** Starts an exception handler. */
    public void caught(Throwable error, int methodDepth) {
        noteThrown(error);
        depth = methodDepth;
        throwIfAborted();
        step();
    }

    public void step() {
        if (--untilCheck <= 0) {
            check();
        }
    }

    /** Follows a call that may have been slow, but that keeps little memory. */
    public void calledSmall() {
        made(SMALL_CALL_BYTES);
    }

    /** Follows a call that may have allocated a lot. */
    public void called() {
        calledSmall();
        checkBytes(0);
    }

    /** Follows a call that allocated about as much as the text that it returned. */
    public void madeText(@Nullable Object text) {
        int length = text instanceof CharSequence characters ? characters.length() : 0;
        made(SMALL_CALL_BYTES + (long) length * Character.BYTES);
    }

    /** One operation on a huge number could allocate gigabytes at once, so none may be made. */
    public void madeNumber(@Nullable Object number) {
        if (number instanceof BigDecimal decimal) {
            reserveNumber(Math.max(Math.abs((long) decimal.scale()), decimal.precision()));
        } else if (number instanceof BigInteger whole) {
            reserveNumber(whole.bitLength());
        }
        calledSmall();
    }

    /** Comes before an allocation of this many elements. */
    public void reserve(double elements, int bytesEach) {
        double bytes = Math.max(0, elements) * bytesEach;
        if (bytes < STEPS_BETWEEN_CHECKS * BYTES_PER_STEP) {
            made((long) bytes);
        } else {
            checkBytes(bytes);
        }
    }

    public void reserveCopies(@Nullable Object text, int copies) {
        reserve((double) copies * (text instanceof CharSequence characters ? characters.length() : 1), Character.BYTES);
    }

    public void reserveDigits(int digits) {
        reserveNumber(Math.abs((long) digits));
    }

    public void reservePower(@Nullable Object base, int exponent) {
        BigInteger whole = base instanceof BigDecimal decimal ? decimal.unscaledValue() : (BigInteger) base;
        reserveNumber(Math.abs((long) exponent) * (whole == null ? 0 : whole.bitLength()));
    }

    /** These errors can strike in the middle of the runtime's own work, so the turn must not go on after one. */
    void noteThrown(Throwable error) {
        if (error instanceof TurnAborted thrown) {
            stop(thrown);
        } else if (error instanceof StackOverflowError) {
            stop(new TurnAborted("it overflowed the stack"));
        } else if (error instanceof OutOfMemoryError) {
            stop(new TurnAborted("it asked for more memory than there is"));
        }
    }

    long allocatedBytes() {
        return THREADS.getCurrentThreadAllocatedBytes() - allocatedBeforeBytes;
    }

    void checkTotal(double bytes) {
        if (bytes > MAX_ALLOCATED_BYTES) {
            throw abort(TOO_MUCH_MEMORY);
        }
    }

    void throwIfAborted() {
        heedWatchdog();
        if (aborted != null) {
            throw aborted;
        }
    }

    TurnAborted abort(String reason) {
        stop(aborted == null ? new TurnAborted(reason) : aborted);
        return Objects.requireNonNull(aborted);
    }

    /** Brings the next check nearer, and charges one step. */
    private void made(long bytes) {
        int nearer = (int) (bytes / BYTES_PER_STEP);
        stepsAtCheck -= nearer;
        untilCheck -= nearer;
        step();
        heedWatchdog();
    }

    private void heedWatchdog() {
        Verdict heard = verdict;
        if (heard != null && heard.turn == turn) {
            throw abort(heard.reason);
        }
    }

    private void check() {
        throwIfAborted();
        long steps = stepsAtCheck - untilCheck;
        stepsAtCheck = steps + STEPS_BETWEEN_CHECKS;
        untilCheck = STEPS_BETWEEN_CHECKS;
        if (steps > MAX_STEPS) {
            throw abort("it ran for more than " + MAX_STEPS + " calls and loop iterations");
        }
        checkBytes(0);
    }

    private void reserveNumber(long bits) {
        if (bits > MAX_NUMBER_BITS) {
            throw abort("it asked for a number of more than " + MAX_NUMBER_BITS + " bits or digits");
        }
    }

    private void checkBytes(double more) {
        checkTotal(allocatedBytes() + more);
    }

    private void stop(TurnAborted error) {
        untilCheck = 0;
        if (aborted == null) {
            aborted = error;
        }
    }
}
