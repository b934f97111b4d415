package dev.vatline.simulator.machine;

import dev.vatline.node.load.Cpu;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One machine's cores. Each thread does one thing at a time, and all slow down when more are busy than there are cores.
 * The operating system's network stack is one of them, and has a queue of limited length.
 */
public final class Processor implements Cpu {
    /** A segment that would wait longer than this for the network stack is dropped. */
    private static final long STACK_QUEUE_NANOS = 100_000_000;

    private static final long SLICE_NANOS = 1_000_000;

    /** One thread. */
    public final class Worker {
        private long busyUntilNanos;
        private long busyNanos;
        private long ranNanos;

        /** How long it has worked since it was last put off its core. */
        private long sliceNanos;

        /** How long all its work has taken, by {@link #freeNanos}. */
        long busyNanos() {
            return busyNanos;
        }

        /** When it will have done all that it has been given. */
        public long freeNanos() {
            return Math.max(timeline.nowNanos(), busyUntilNanos);
        }

        public boolean isBusy() {
            return busyUntilNanos > timeline.nowNanos();
        }

        /** Adds work, and returns when that will be done. */
        public long work(long nanos) {
            if (nanos > 0) {
                int busy = 1;
                for (Worker other : workers) {
                    busy += other.isBusy() && !other.equals(this) ? 1 : 0;
                }
                spentNanos += nanos;
                ranNanos += nanos;
                long takenNanos = (long) (nanos * Math.max(1, busy / costs.cores()) / share);
                takenNanos += waitForCore(takenNanos);
                busyNanos += takenNanos;
                busyUntilNanos = freeNanos() + takenNanos;
            }
            return freeNanos();
        }

        /** Its process has been paused for this long, until now. Work that was under way then is that much later. */
        void delay(long pausedNanos) {
            if (busyUntilNanos > timeline.nowNanos() - pausedNanos) {
                busyUntilNanos += pausedNanos;
                busyNanos += pausedNanos;
            }
        }

        private long waitForCore(long workNanos) {
            sliceNanos = workNanos + (isBusy() || busyUntilNanos == timeline.nowNanos() ? sliceNanos : 0);
            long slices = sliceNanos / SLICE_NANOS;
            sliceNanos %= SLICE_NANOS;
            return (long) (slices * SLICE_NANOS * rivalsShare / (1 - rivalsShare));
        }
    }

    private final Timeline timeline;
    private final Costs costs;
    private final List<Worker> workers = new ArrayList<>();
    private final Worker stack = newWorker();
    private @Nullable Worker running;
    private double share = 1;
    private double rivalsShare;
    private long spentNanos;
    private long countedNanos;
    private long warmNanos;

    public Processor(Timeline timeline, Costs costs) {
        this.timeline = timeline;
        this.costs = costs;
    }

    public Costs costs() {
        return costs;
    }

    public boolean isFree() {
        return costs.segmentNanos() == 0;
    }

    /** Leaves the machine only this share of its speed, from above zero to one. */
    public void setShare(double value) {
        if (!(value > 0 && value <= 1)) {
            throw new IllegalArgumentException("a share is above 0 and at most 1, not " + value);
        }
        share = value;
    }

    /** Has other programs take this share of the time from a thread that stays busy. One that wakes is on time, as on Linux. */
    public void contend(double value) {
        rivalsShare = value;
    }

    /** Has its process warm up until this time. That makes nothing slower. */
    public void warmUntil(long nanos) {
        warmNanos = nanos;
    }

    @Override
    public long warmingMillis() {
        return Math.min(timeline.nowNanos(), warmNanos) / 1_000_000;
    }

    @Override
    public double cores() {
        return costs.cores();
    }

    @Override
    public void doStandardWork() {
        compute(costs.turnNanos());
    }

    /** All the work that it has been given. */
    @Override
    public long spentNanos() {
        return spentNanos;
    }

    @Override
    public long threadNanos() {
        return running == null ? 0 : running.ranNanos;
    }

    /** Rivals use whatever the process leaves. */
    @Override
    public double takeIdleCores(long periodNanos) {
        double usedCores = (double) (spentNanos - countedNanos) / share / (double) periodNanos;
        countedNanos = spentNanos;
        return rivalsShare > 0 ? 0 : costs.cores() - usedCores;
    }

    /** Makes the running task take this much longer. Its loop's clock shows that at once, and its other tasks wait. */
    public void compute(long nanos) {
        if (running != null) {
            running.work(nanos);
        }
    }

    /** For a running task, the time when it has done its computing so far. */
    public long nowNanos() {
        return running == null ? timeline.nowNanos() : running.freeNanos();
    }

    public boolean isStackFull() {
        return stack.freeNanos() - timeline.nowNanos() > STACK_QUEUE_NANOS;
    }

    /** Has the network stack pass some segments, and returns when it will have. */
    public long passSegments(int count) {
        return stack.work(count * costs.segmentNanos());
    }

    Worker newWorker() {
        Worker worker = new Worker();
        workers.add(worker);
        return worker;
    }

    void setRunning(@Nullable Worker worker) {
        running = worker;
    }
}
