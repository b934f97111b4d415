package dev.vatline.node.fatal;

import dev.vatline.base.Names;
import dev.vatline.kernel.flow.PeerPolicy;
import dev.vatline.runtime.fatal.Charge;
import dev.vatline.runtime.fatal.Culprit;
import dev.vatline.runtime.fatal.Culprits;
import dev.vatline.runtime.fatal.RunningTurn;
import dev.vatline.runtime.fatal.RunningTurns;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node's process after an error that nothing expected, since the state in memory cannot be trusted. The log can,
 * and so can the peers. It first says why, and tells them which turn was running, so that one turn cannot end them all.
 */
public final class LastResort implements Thread.UncaughtExceptionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(LastResort.class);
    private static final int EXIT_CRASHED = 70;

    /** From a heap of 256 MiB up, at least half of one of a node's regions of 4 MiB, so that letting it go frees a whole one. */
    private static final int RESERVE_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 128, 512 << 10, 16 << 20);

    private static final long LAST_WORDS_NANOS = 3 * PeerPolicy.TICK_NANOS;

    /** Each allocation in a full heap can take several collections, and no supervisor restarts a process that is still there. */
    private static final long MOST_ENDING_NANOS = Duration.ofSeconds(10).toNanos();

    /** A deployed turn can allocate this much at most: an eighth to read its object, and an eighth to run. */
    private static final long GUILTY_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** Writing these needs no memory. */
    private final byte[] heapIsFull = "ERROR Exiting, because the heap is full\n".getBytes(StandardCharsets.UTF_8);

    private final byte[] nothing = {};
    private final FileOutputStream log = new FileOutputStream(FileDescriptor.err);
    private final Thread starter = Thread.currentThread();
    private final Runtime process = Runtime.getRuntime();
    private final Thread ender =
            Thread.ofPlatform().name("vatline-exit").daemon().unstarted(this::haltInTime);

    @SuppressWarnings("UnusedVariable") // It is let go to make room for the last words.
    private volatile byte @Nullable [] reserve = new byte[RESERVE_BYTES];

    private volatile boolean isEnding;
    private volatile RunningTurns running = new RunningTurns(null);
    private volatile Culprits culprits = new Culprits();

    public LastResort() {
        // This writes nothing. Linking these calls when the heap is full would fail.
        say(isOwn(ender) && isHeapFull(new Error()) ? heapIsFull : nothing);
        ender.start();
    }

    /** Starts to watch the turns of a node that has locked this data folder. */
    public Culprits watch(Path folder) {
        SlateFile slate = SlateFile.open(folder);
        running = new RunningTurns(slate);
        culprits = new Culprits(running);
        for (Culprit culprit : slate.found()) {
            LOG.warn(
                    "The last process ended during a turn of {}: {}",
                    Names.show(culprit.object()),
                    culprit.charge().reason());
            culprits.inherit(culprit);
        }
        // A breakpoint holds a turn for as long as it likes.
        if (ManagementFactory.getRuntimeMXBean().getInputArguments().stream().noneMatch(it -> it.contains("jdwp"))) {
            Thread.ofPlatform().name("vatline-stuck-turns").daemon().start(new StuckTurns(running, culprits));
        }
        return culprits;
    }

    /** On the thread of a kernel that threw what it never should. Its next leader would do the same. */
    public void kernelThrew(Throwable bug) {
        blame(Thread.currentThread(), bug).forEach(LastResort::report);
    }

    /** What to run when the process is told to exit, which a trusted turn can do too. */
    public Runnable before(Runnable stop) {
        return () -> {
            haltIfTurnIsExiting();
            stop.run();
        };
    }

    private void haltIfTurnIsExiting() {
        for (RunningTurn turn : running.all()) {
            if (Stream.of(turn.thread().getStackTrace())
                    .anyMatch(it -> it.getClassName().equals("java.lang.Shutdown"))) {
                culprits.accuse(turn, Charge.EXITED);
                LOG.error("Exiting, because {} asked for it. The next leader will park it", turn);
                LockSupport.parkNanos(LAST_WORDS_NANOS);
                // That turn's loop will never hand over its kernels.
                process.halt(EXIT_CRASHED);
            }
        }
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        if (isSurvivable(thread, failure)) {
            return;
        }
        try {
            reserve = null;
            isEnding = true;
            LockSupport.unpark(ender);
            say(isHeapFull(failure) ? heapIsFull : nothing);
            Map<RunningTurn, Charge> accusations = Map.of();
            try {
                accusations = blame(thread, failure);
            } finally {
                sayLastWords(thread, failure, accusations);
            }
        } finally {
            process.halt(EXIT_CRASHED);
        }
    }

    private static void sayLastWords(Thread thread, Throwable failure, Map<RunningTurn, Charge> accusations) {
        try {
            LOG.error("Exiting after an unexpected error in {}", thread.getName(), failure);
            accusations.forEach(LastResort::report);
        } finally {
            if (!accusations.isEmpty()) {
                LockSupport.parkNanos(LAST_WORDS_NANOS);
            }
        }
    }

    private static void report(RunningTurn turn, Charge charge) {
        LOG.error("That was during {}. The next leader will {} it", turn, charge.isProven() ? "park" : "try");
    }

    /** Allocates nothing. */
    private void haltInTime() {
        long sinceNanos;
        do {
            LockSupport.park();
            sinceNanos = System.nanoTime();
        } while (!isEnding);
        while (System.nanoTime() - sinceNanos < MOST_ENDING_NANOS) {
            LockSupport.parkNanos(LAST_WORDS_NANOS);
        }
        process.halt(EXIT_CRASHED);
    }

    /** Returns the turns that it has accused. A full heap strikes whoever allocates next. */
    private Map<RunningTurn, Charge> blame(Thread thread, Throwable failure) {
        Map<RunningTurn, Charge> accusations = new LinkedHashMap<>();
        for (RunningTurn turn : running.all()) {
            boolean hasFilledHeap = isHeapFull(failure) && turn.mayHaveKeptBytes() > GUILTY_BYTES;
            if (hasFilledHeap || turn.thread().equals(thread)) {
                Charge charge = hasFilledHeap ? Charge.FILLED_HEAP : turn.chargeOnFailure();
                culprits.accuse(turn, charge);
                accusations.put(turn, charge);
            }
        }
        return accusations;
    }

    /** An error on a thread that a trusted program started is only logged. This never throws. */
    private boolean isSurvivable(Thread thread, Throwable failure) {
        try {
            if (isOwn(thread)) {
                return false;
            }
            LOG.error("{}, which is no thread of the node's, ended with an error", thread.getName(), failure);
            return true;
        } catch (Throwable noRoom) {
            return false;
        }
    }

    private boolean isOwn(Thread thread) {
        return thread.equals(starter) || thread.getName().startsWith("vatline-");
    }

    private static boolean isHeapFull(Throwable failure) {
        return failure instanceof OutOfMemoryError;
    }

    private void say(byte[] words) {
        try {
            log.write(words);
        } catch (IOException _) {
            // There is nowhere else to say it.
        }
    }
}
