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

    /** One thread. */
    public final class Worker {
        private long busyUntilNanos;
        private long busyNanos;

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
                long takenNanos = (long) (nanos * Math.max(1, busy / costs.cores()) / share);
                busyNanos += takenNanos;
                busyUntilNanos = freeNanos() + takenNanos;
            }
            return freeNanos();
        }
    }

    private final Timeline timeline;
    private final Costs costs;
    private final List<Worker> workers = new ArrayList<>();
    private final Worker stack = newWorker();
    private @Nullable Worker running;
    private double share = 1;
    private long spentNanos;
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
