package dev.vatline.runtime.program;

import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the turn on one thread has used. A deployed program's code calls it: see {@link Metering}. Once a limit is
 * passed, every later call throws, so catching the error gains a program nothing.
 */
public final class Meter {
    /** Method calls and loop iterations. */
    static final long MAX_STEPS = 50_000_000;

    /** For the time inside the JDK's methods, where no steps are counted. */
    static final Duration MAX_PROCESSOR_TIME = Duration.ofSeconds(1);

    /** Nested calls of the program's own methods. */
    static final int MAX_DEPTH = 1000;

    /** All that is allocated, whether or not it is still in use. One more call can double it, and must still fit. */
    static final long MAX_ALLOCATED_BYTES =
            Math.min(128L << 20, Runtime.getRuntime().maxMemory() / 8);

    private static final long MAX_NUMBER_BITS = 100_000;

    /** In one JDK call, such as one that searches a list for each element of another. */
    private static final long MAX_COMPARISONS = 500_000_000;

    private static final int STEPS_BETWEEN_CHECKS = 4096;

    /** So that slow JDK methods reach a check of the time sooner. It is not charged. */
    private static final int JDK_CALL_WEIGHT = 32;

    private static final long NOT_READ = -1;
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<Meter> CURRENT = ThreadLocal.withInitial(Meter::new);

    /** Ends a turn that passed a limit. */
    public static final class TurnAborted extends Error {
        TurnAborted(String message) {
            super(message, null, false, false);
        }
    }

    private long steps;
    private int untilCheck;
    private int depth;
    private long allocatedBeforeBytes;
    private long processorBeforeNanos;
    private @Nullable TurnAborted aborted;

    private Meter() {}

    public static Meter current() {
        return CURRENT.get();
    }

    void start() {
        steps = 0;
        untilCheck = STEPS_BETWEEN_CHECKS;
        depth = 0;
        aborted = null;
        allocatedBeforeBytes = THREADS.getCurrentThreadAllocatedBytes();
        // That clock costs a system call, which a short turn never makes.
        processorBeforeNanos = NOT_READ;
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
        step();
    }

    public void step() {
        steps++;
        if (--untilCheck <= 0) {
            check();
        }
    }

    /** Follows a call that may have been slow, but that allocates little. */
    public void calledSmall() {
        untilCheck -= JDK_CALL_WEIGHT;
        step();
    }

    /** Follows a call that may have allocated a lot. */
    public void called() {
        calledSmall();
        reserveBytes(0);
    }

    /** Comes before an allocation of this many elements. */
    public void reserve(double elements, int bytesEach) {
        reserveBytes(Math.max(0, elements) * bytesEach);
    }

    public void reserveCopies(@Nullable Object text, int copies) {
        reserve((double) copies * (text instanceof CharSequence characters ? characters.length() : 1), Character.BYTES);
    }

    public void reserveDigits(int digits) {
        reserveNumber(Math.abs((double) digits));
    }

    public void reservePower(@Nullable Object base, int exponent) {
        BigInteger whole = base instanceof BigDecimal decimal ? decimal.unscaledValue() : (BigInteger) base;
        reserveNumber(Math.abs((double) exponent) * (whole == null ? 0 : whole.bitLength()));
    }

    /** One operation on a huge number could run for minutes, so none may be made. */
    public void madeNumber(@Nullable Object number) {
        if (number instanceof BigDecimal decimal) {
            reserveNumber(Math.max(Math.abs((double) decimal.scale()), decimal.precision()));
        } else if (number instanceof BigInteger whole) {
            reserveNumber(whole.bitLength());
        }
        called();
    }

    /** A filter, because a stream with one no longer allocates for its whole size at once. */
    public static <T> Stream<T> watch(Stream<T> stream) {
        return stream.filter(_ -> passes());
    }

    public static IntStream watch(IntStream stream) {
        return stream.filter(_ -> passes());
    }

    public static LongStream watch(LongStream stream) {
        return stream.filter(_ -> passes());
    }

    public static DoubleStream watch(DoubleStream stream) {
        return stream.filter(_ -> passes());
    }

    void reserveComparisons(double comparisons) {
        if (comparisons > MAX_COMPARISONS) {
            throw abort("one call could have needed more than " + MAX_COMPARISONS + " comparisons");
        }
    }

    /** These errors can strike in the middle of the runtime's own work, so the turn must not go on after one. */
    void noteThrown(Throwable error) {
        if (error instanceof StackOverflowError) {
            stop("it overflowed the stack");
        } else if (error instanceof OutOfMemoryError) {
            stop("it asked for more memory than there is");
        }
    }

    long allocatedBytes() {
        return THREADS.getCurrentThreadAllocatedBytes() - allocatedBeforeBytes;
    }

    void throwIfAborted() {
        if (aborted != null) {
            throw aborted;
        }
    }

    private static boolean passes() {
        current().called();
        return true;
    }

    private void check() {
        throwIfAborted();
        untilCheck = STEPS_BETWEEN_CHECKS;
        if (steps > MAX_STEPS) {
            throw abort("it ran for more than " + MAX_STEPS + " calls and loop iterations");
        }
        reserveBytes(0);
        long nanos = THREADS.getCurrentThreadCpuTime();
        if (processorBeforeNanos == NOT_READ) {
            processorBeforeNanos = nanos;
        } else if (nanos - processorBeforeNanos > MAX_PROCESSOR_TIME.toNanos()) {
            throw abort("it ran for more than " + MAX_PROCESSOR_TIME.toMillis() + " ms of processor time");
        }
    }

    private void reserveNumber(double bits) {
        if (bits > MAX_NUMBER_BITS) {
            throw abort("it asked for a number of more than " + MAX_NUMBER_BITS + " bits or digits");
        }
    }

    private void reserveBytes(double bytes) {
        if (allocatedBytes() + bytes > MAX_ALLOCATED_BYTES) {
            throw abort("it allocated more than " + (MAX_ALLOCATED_BYTES >> 20) + " MiB");
        }
    }

    TurnAborted abort(String reason) {
        stop(reason);
        return Objects.requireNonNull(aborted);
    }

    private void stop(String reason) {
        untilCheck = 0;
        if (aborted == null) {
            aborted = new TurnAborted("the turn was undone because " + reason);
        }
    }
}
