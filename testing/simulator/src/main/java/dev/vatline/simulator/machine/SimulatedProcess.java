package dev.vatline.simulator.machine;

import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a program, from its start until it is killed. Its loops pause and die together. */
public final class SimulatedProcess {
    /** Unwinds a task whose process died in the middle of it. */
    static final class Death extends Error {
        Death() {
            super("the process was killed", null, false, false);
        }
    }

    private final Timeline timeline;
    private final long startedNanos;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private final List<Processor.Worker> threads = new ArrayList<>();
    private LongSupplier workNanos = () -> 0;
    private long wallOffsetMillis;
    private long skippedMillis;
    private Processor processor;
    private int resumptions;
    private long pausedNanos;
    private boolean paused;
    private boolean dead;
    private @Nullable Loop running;

    /** @param wallOffsetMillis what its wall clock reads at the timeline's zero */
    public SimulatedProcess(Timeline timeline, long wallOffsetMillis) {
        startedNanos = timeline.nowNanos();
        this.timeline = timeline;
        this.wallOffsetMillis = wallOffsetMillis;
        processor = new Processor(timeline, Costs.FREE);
    }

    public long startedNanos() {
        return startedNanos;
    }

    /** Makes work that is offloaded take as long as a sync on this disk. It takes no time otherwise. */
    public SimulatedProcess using(SimulatedDisk disk) {
        workNanos = disk::drawSyncNanos;
        return this;
    }

    /** Runs the loops that are made from now on on a machine's processor. */
    public SimulatedProcess on(Processor machine) {
        processor = machine;
        return this;
    }

    public Loop newLoop() {
        SimulatedLoop loop = new SimulatedLoop();
        threads.add(loop.thread);
        return loop;
    }

    /** Tasks that fall due wait, in order, until {@link #resume}. The clocks go on. */
    public void pause() {
        pausedNanos = paused ? pausedNanos : timeline.nowNanos();
        paused = true;
    }

    /** Pauses and runs by turns, each for this long, until {@link #resume}. */
    public void stutter(long spellNanos) {
        pause();
        unlessResumed(spellNanos, () -> {
            resume();
            unlessResumed(spellNanos, () -> stutter(spellNanos));
        });
    }

    public void resume() {
        if (paused) {
            threads.forEach(thread -> thread.delay(timeline.nowNanos() - pausedNanos));
        }
        resumptions++;
        paused = false;
        timeline.after(0, this::runWaiting);
    }

    /** Nothing of this process ever runs again. */
    public void kill() {
        dead = true;
        waiting.clear();
    }

    public boolean isPaused() {
        return paused;
    }

    public boolean isDead() {
        return dead;
    }

    /** Lets time pass at a stroke. Only the steady clock, and so every timeout, takes no notice. */
    public void skip(long millis) {
        skippedMillis += millis;
        jumpWall(millis);
    }

    public void jumpWall(long millis) {
        wallOffsetMillis += millis;
    }

    /** Runs code of this process now, from outside its loops, and returns quietly if it is killed part way. */
    public void run(Runnable task) {
        try {
            task.run();
        } catch (Death death) {
            kill();
        }
    }

    private void unlessResumed(long delayNanos, Runnable event) {
        int before = resumptions;
        timeline.after(delayNanos, () -> {
            if (resumptions == before && !dead) {
                event.run();
            }
        });
    }

    private void after(long delayNanos, Runnable task) {
        fromNow(delayNanos, () -> queue(task));
    }

    /** Now, for a running task, is when it has done its computing so far. */
    private void fromNow(long delayNanos, Runnable event) {
        long aheadNanos = processor.nowNanos() - timeline.nowNanos();
        timeline.after(Math.min(delayNanos, Long.MAX_VALUE - aheadNanos) + aheadNanos, event);
    }

    private void queue(Runnable task) {
        if (!dead) {
            waiting.add(task);
            runWaiting();
        }
    }

    private void runWaiting() {
        while (!paused && !waiting.isEmpty()) {
            run(waiting.remove());
        }
    }

    private static final class Scheduled implements Loop.Timer, Runnable {
        private @Nullable Runnable task;

        Scheduled(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }
    }

    private final class SimulatedLoop implements Loop {
        private final Processor.Worker thread = processor.newWorker();
        private final ArrayDeque<Runnable> due = new ArrayDeque<>();
        private long computations;
        private long restOfWorkNanos;
        private boolean isWakeDue;

        @Override
        public void execute(Runnable task) {
            after(0, () -> runAsOwner(task));
        }

        @Override
        public void requireOwner() {
            if (running != null && !running.equals(this)) {
                throw new IllegalStateException("one loop has touched another's state");
            }
        }

        private void runAsOwner(Runnable task) {
            due.add(task);
            runDue();
        }

        private void runDue() {
            while (!due.isEmpty() && !thread.isBusy() && !paused && !dead) {
                running = this;
                processor.setRunning(thread);
                try {
                    due.remove().run();
                } finally {
                    running = null;
                    processor.setRunning(null);
                }
            }
            if (!due.isEmpty() && !isWakeDue) {
                isWakeDue = true;
                timeline.at(
                        thread.freeNanos(),
                        () -> queue(() -> {
                            isWakeDue = false;
                            runDue();
                        }));
            }
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            Scheduled scheduled = new Scheduled(task);
            after(delayNanos, () -> runAsOwner(scheduled));
            return scheduled;
        }

        @Override
        public void offload(Runnable work, Consumer<@Nullable RuntimeException> then) {
            offload(workNanos.getAsLong(), work, then);
        }

        /** It takes from 0.1 to 51 ms in turn, as on a machine whose other cores are sometimes busy. */
        @Override
        public void offloadComputing(Runnable work, Consumer<@Nullable RuntimeException> then) {
            offload(100_000L << (computations++ % 10), work, then);
        }

        /** The work happens halfway through its time, so that a crash can come before it or after it. Its clock reads the end. */
        private void offload(long nanos, Runnable work, Consumer<@Nullable RuntimeException> then) {
            Runnable task = () -> {
                restOfWorkNanos = nanos - nanos / 2;
                RuntimeException failure = attempt(work);
                restOfWorkNanos = 0;
                after(nanos - nanos / 2, () -> runAsOwner(() -> then.accept(failure)));
            };
            after(nanos / 2, task);
        }

        @Override
        public long steadyNanos() {
            return processor.nowNanos() + restOfWorkNanos;
        }

        @Override
        public long busyNanos() {
            return thread.busyNanos();
        }

        @Override
        public long elapsedMillis() {
            return steadyMillis() + skippedMillis;
        }

        @Override
        public long wallMillis() {
            return wallOffsetMillis + steadyNanos() / 1_000_000;
        }

        private static @Nullable RuntimeException attempt(Runnable work) {
            try {
                work.run();
                return null;
            } catch (RuntimeException e) {
                return e;
            }
        }
    }
}
