package dev.vatline.runtime.program;

import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the turn on one thread has used. A program's code calls it: see {@link Metering}. Once a limit is
 * passed, every later call throws, so catching the error gains a program nothing.
 */
public final class Meter {
    /** See {@link Runaways}. */
    static final Duration HURRIED_PROCESSOR_TIME = Duration.ofMillis(25);

    /** All that is allocated, whether or not it is still in use. One more call can double it, and must still fit. */
    static final long MAX_ALLOCATED_BYTES =
            Math.min(128L << 20, Runtime.getRuntime().maxMemory() / 8);

    public static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    static final String OVERFLOW = "it overflowed the stack";

    private static final String TOO_MUCH_MEMORY = "it allocated more than " + (MAX_ALLOCATED_BYTES >> 20) + " MiB";
    private static final String FULL_HEAP = "it was filling the heap";
    private static final String CROWDED = "other turns needed the heap, and it will run again";
    private static final long MAX_NUMBER_BITS = 100_000;
    private static final int STEPS_BETWEEN_CHECKS = 4096;

    /** Asking how much was allocated is slow, so it is put off until about a mebibyte can have been. */
    private static final int BYTES_PER_STEP = 256;

    private static final int SMALL_CALL_BYTES = 4096;

    /** How many times a turn's time it may have used while it is reading a large saved value. */
    private static final int READING_TIMES = 3;

    private static final int SHALLOW_STEPS = 128;
    /** The JVM cuts a stack trace off at this many. */
    private static final int RECORDED_FRAMES = 1024;

    /** The JVM verifies and initializes a class after it has been loaded, and at first interprets it. */
    private static final long FIRST_USE_NANOS = 2_000_000;

    private static final ThreadLocal<Meter> CURRENT = ThreadLocal.withInitial(Meter::new);

    /** Those that have run turns, by their threads' ids. Each of a program's methods asks for its meter, and this is quicker. */
    private static final @Nullable Meter[] BY_THREAD = new Meter[256];

    /** Ends a turn that passed a limit. */
    public static final class TurnAborted extends Error {
        final String reason;

        TurnAborted(String reason) {
            // A plus sign would be linked at its first use, which can be at the end of the stack, and then fail for
            // good.
            super("the turn was undone because ".concat(reason), null, false, true);
            this.reason = reason;
        }

        /** Takes the place at which an error struck. */
        TurnAborted(String reason, Throwable error) {
            this(reason);
            setStackTrace(error.getStackTrace());
        }
    }

    /** The watchdog's finding. It can arrive after its turn has ended. */
    private record Verdict(long turn, String reason) {}

    /** Null outside a vat's turn, and while initializers run. */
    Crowd.@Nullable Seat seat;

    private final Thread thread = Thread.currentThread();

    /** Counts starts and ends, so it is odd while a turn runs. Writing it publishes the two fields below. */
    private volatile long turn;

    private long allocatedBeforeBytes;
    private TurnBudget budget = TurnBudget.OUTSIDE_TURNS;
    private volatile @Nullable Verdict verdict;
    private volatile boolean wasForced;
    private volatile long overdueNanos;

    /** The steps so far are this, less {@link #untilCheck}. */
    private long stepsAtCheck;

    private int untilCheck;
    private int depth;
    private final Headroom.Probes probes = new Headroom.Probes();
    private volatile boolean isLoading;
    private volatile boolean isReading;
    private volatile long excusedNanos;

    private boolean isHurried;
    private boolean hasBrokenCallSite;
    private @Nullable TurnAborted aborted;

    private Meter() {}

    public static Meter current() {
        Meter known = BY_THREAD[indexOfThread()];
        return known != null && known.thread.equals(Thread.currentThread()) ? known : CURRENT.get();
    }

    private static int indexOfThread() {
        return (int) Thread.currentThread().threadId() & (BY_THREAD.length - 1);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only its own thread writes it.
    void start(TurnBudget allowed) {
        if (turn == 0) {
            Watchdog.watch(new Watch(thread, this));
            BY_THREAD[indexOfThread()] = this;
        }
        stepsAtCheck = STEPS_BETWEEN_CHECKS;
        untilCheck = STEPS_BETWEEN_CHECKS;
        depth = 0;
        if (excusedNanos != 0) {
            excusedNanos = 0;
        }
        aborted = null;
        hasBrokenCallSite = false;
        budget = isHurried ? allowed.withTime(HURRIED_PROCESSOR_TIME) : allowed;
        allocatedBeforeBytes = THREADS.getCurrentThreadAllocatedBytes();
        turn = (turn + 1) | 1;
        Watchdog.wake();
    }

    /** Runs initializers, which get their whole time even on the way to a turn that is hurried. */
    <T> T unhurried(Supplier<T> loading) {
        boolean wasHurried = isHurried;
        Crowd.Seat taken = seat;
        isHurried = false;
        seat = null;
        try {
            return loading.get();
        } finally {
            seat = taken;
            isHurried = wasHurried;
        }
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

    /** Comes before and after a delivery, which may start no budget at all. */
    void reset(boolean isToHurry) {
        isHurried = isToHurry;
        aborted = null;
    }

    boolean isAborted() {
        return aborted != null;
    }

    boolean hasGivenWay() {
        return seat != null && seat.hasGivenWay();
    }

    /** The JVM remembers a failure to link a call for as long as its class is loaded. */
    boolean hasBrokenCallSite() {
        return hasBrokenCallSite;
    }

    boolean mayHaveAbortedIn(Predicate<StackTraceElement> code) {
        if (aborted == null) {
            return false;
        }
        StackTraceElement[] frames = aborted.getStackTrace();
        return frames.length >= RECORDED_FRAMES || Arrays.stream(frames).anyMatch(code);
    }

    /** Loads a library's class. Whichever turn first needs it is not to blame for the time and the memory. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    Class<?> excuseLoading(Supplier<Class<?>> load) {
        if (isLoading) {
            return load.get();
        }
        isLoading = true;
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        try {
            return load.get();
        } finally {
            allocatedBeforeBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
            excusedNanos += THREADS.getCurrentThreadCpuTime() - startNanos + FIRST_USE_NANOS;
            isLoading = false;
        }
    }

    /** Reads a large saved value. Meanwhile only the heap limits its memory, and afterwards it is not charged. */
    <T extends @Nullable Object> T excuseReading(Supplier<T> read) {
        if (isReading) {
            return read.get();
        }
        throwIfAborted();
        long usedBytes = allocatedBytes();
        long startNanos = THREADS.getCurrentThreadCpuTime() - excusedNanos;
        isReading = true;
        try {
            return read.get();
        } finally {
            allocatedBeforeBytes = THREADS.getCurrentThreadAllocatedBytes() - usedBytes;
            excusedNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
            isReading = false;
        }
    }

    boolean isLoading() {
        return isLoading;
    }

    long turn() {
        return turn;
    }

    static boolean isRunning(long turn) {
        return (turn & 1) != 0;
    }

    /** On the watchdog's thread: tells a turn if it has passed a limit, and returns which. */
    @Nullable
    String judge(long judged, long usedNanos, long threadAllocatedBytes) {
        Verdict known = verdict;
        if (known != null && known.turn == judged) {
            return known.reason;
        } else if (isLoading) {
            return null;
        }
        String reason = null;
        boolean reads = isReading;
        long bytes = threadAllocatedBytes - allocatedBeforeBytes;
        if (bytes > MAX_ALLOCATED_BYTES && !reads) {
            reason = TOO_MUCH_MEMORY;
        } else if (bytes > 2 * MAX_ALLOCATED_BYTES && HeapGuard.looksFull(0)) {
            // It is inside one call, or it would have looked at the heap itself by now.
            reason = FULL_HEAP;
        } else if (usedNanos - excusedNanos > budget.time().toNanos() * (reads ? READING_TIMES : 1)) {
            reason = "it ran for more than " + budget.time().toMillis()
                    + (budget.canBlock() ? " ms" : " ms of processor time");
        }
        if (reason != null) {
            verdict = new Verdict(judged, reason);
        }
        return reason;
    }

    /** For how long the turn has gone on since it passed a limit. Pauses of the whole process are left out. */
    public long overdueNanos() {
        return overdueNanos;
    }

    /** On the watchdog's thread. */
    void setOverdue(long nanos) {
        overdueNanos = nanos;
    }

    boolean canBlock() {
        return budget.canBlock();
    }

    /** On the watchdog's thread, while this one is suspended. */
    void noteForced() {
        wasForced = true;
    }

    /** Starts a method, and returns its depth. */
    public int enter() {
        step();
        if (++depth > budget.depth()) {
            throw abort("its calls were nested more than " + budget.depth() + " deep");
        }
        return depth;
    }

    /**
     * Starts a method that calls the JDK or the runtime, where an overflow could break a class or a call site for good.
     * Headroom is costly, so a method that a turn calls again asks for it only if it is nested deeper.
     *
     * @param method a number that few other methods have
     */
    public int enterWithHeadroom(int method) {
        int entered = enter();
        if (!isShallow() && probes.isNew(turn, method, entered)) {
            Headroom.require();
        }
        return entered;
    }

    /** Whether a turn runs that has done too little to have nested many calls, or to have had the JDK nest them. */
    boolean isShallow() {
        return stepsAtCheck - untilCheck < SHALLOW_STEPS && isRunning(turn);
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

    /** The runtime has read or written a value. Each byte brings the next check a step nearer, and the program's call then takes a step. */
    void handled(int valueBytes) {
        hasten(Math.clamp(untilCheck, 0, valueBytes));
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
        if (!isInTurn()) {
            return;
        } else if (error instanceof TurnAborted thrown) {
            stop(thrown);
        } else if (error instanceof StackOverflowError) {
            stop(new TurnAborted(OVERFLOW, error));
        } else if (error instanceof OutOfMemoryError) {
            stop(new TurnAborted("it asked for more memory than there is", error));
        } else if (error instanceof BootstrapMethodError && BrokenClasses.wasCutShort(error)) {
            hasBrokenCallSite = true;
            stop(new TurnAborted("it ran out of stack or memory while a call was linked", error));
        } else if (error instanceof NoClassDefFoundError missing) {
            BrokenClasses.endNodeIfCausedByOne(missing);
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
        if (!isInTurn()) {
            return new TurnAborted(reason);
        }
        stop(aborted == null ? new TurnAborted(reason) : aborted);
        return Objects.requireNonNull(aborted);
    }

    /** Trusted code can also run on threads that it has started, and can take a turn's streams to them. */
    @SuppressWarnings("ReferenceEquality")
    private boolean isInTurn() {
        return turn != 0 && Thread.currentThread() == thread;
    }

    /** Brings the next check nearer, and charges one step. */
    private void made(long bytes) {
        hasten((int) (bytes / BYTES_PER_STEP));
        step();
        heedWatchdog();
    }

    private void hasten(int steps) {
        stepsAtCheck -= steps;
        untilCheck -= steps;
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
        if (steps > budget.steps()) {
            throw abort("it ran for more than " + budget.steps() + " calls and loop iterations");
        }
        checkBytes(0);
    }

    private void reserveNumber(long bits) {
        if (bits > MAX_NUMBER_BITS && isInTurn()) {
            throw abort("it asked for a number of more than " + MAX_NUMBER_BITS + " bits or digits");
        }
    }

    private void checkBytes(double more) {
        if (!isInTurn()) {
            return;
        }
        double bytes = allocatedBytes() + more;
        if (!isReading) {
            checkTotal(bytes);
        } else if (bytes > MAX_ALLOCATED_BYTES) {
            if (HeapGuard.isFull(more)) {
                throw abort(seat != null && seat.givesWay() ? CROWDED : FULL_HEAP);
            }
            // The heap is looked at again after a quarter as much.
            allocatedBeforeBytes = THREADS.getCurrentThreadAllocatedBytes() - MAX_ALLOCATED_BYTES / 4 * 3;
        }
        if (seat != null && seat.isCrowdedAt((long) Math.min(bytes, (double) MAX_ALLOCATED_BYTES))) {
            throw abort(CROWDED);
        }
    }

    private void stop(TurnAborted error) {
        untilCheck = 0;
        if (aborted == null) {
            aborted = error;
        }
    }
}
