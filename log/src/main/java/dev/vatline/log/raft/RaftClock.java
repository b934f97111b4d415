package dev.vatline.log.raft;

import io.microraft.executor.RaftNodeExecutor;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * MicroRaft's clock, timers and thread. Its heartbeats are set in whole seconds, so one of its seconds is one tick
 * here. Its tasks run at once on the caller's thread, and never inside each other.
 */
final class RaftClock extends Clock implements RaftNodeExecutor {
    /** A period in seconds that means not at all. */
    static final int NEVER = Integer.MAX_VALUE;

    private record Timer(long dueNanos, Runnable task) {}

    private final LongSupplier nowNanos;
    private final LongSupplier patienceNanos;
    private final long startNanos;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<Timer> timers = new ArrayList<>();
    /** It starts ahead, because MicroRaft takes time zero for when it last heard from a leader. */
    private long skippedMillis = TimeUnit.HOURS.toMillis(1);

    private boolean isRunning;

    /** @param patienceNanos added to the timeouts of elections */
    RaftClock(LongSupplier nowNanos, LongSupplier patienceNanos) {
        this.nowNanos = nowNanos;
        this.patienceNanos = patienceNanos;
        this.startNanos = nowNanos.getAsLong();
    }

    void tick() {
        long now = nowNanos.getAsLong();
        run(timers.stream().filter(timer -> now - timer.dueNanos >= 0).toList());
    }

    /** Runs every timer, due or not. */
    void runTimers() {
        run(List.copyOf(timers));
    }

    private void run(List<Timer> due) {
        timers.removeAll(due);
        due.forEach(timer -> execute(timer.task));
    }

    void skipTicks(int ticks) {
        skippedMillis += TimeUnit.SECONDS.toMillis(ticks);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (isRunning) {
            return;
        }
        isRunning = true;
        try {
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        } finally {
            isRunning = false;
        }
    }

    @Override
    public void submit(Runnable task) {
        execute(task);
    }

    /** Delays in seconds are its heartbeat period, which is the next tick. Others are real time. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (delay != NEVER) {
            long delayNanos = unit == TimeUnit.SECONDS ? 0 : unit.toNanos(delay) + patienceNanos.getAsLong();
            timers.add(new Timer(nowNanos.getAsLong() + delayNanos, task));
        }
    }

    @Override
    public long millis() {
        return skippedMillis + (nowNanos.getAsLong() - startNanos) / (Timing.TICK_NANOS / 1000);
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        return this;
    }
}
