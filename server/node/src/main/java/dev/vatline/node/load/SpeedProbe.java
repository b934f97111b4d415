package dev.vatline.node.load;

import dev.vatline.log.raft.Fitness;
import dev.vatline.platform.Loop;

/**
 * Measures the machine apart from the load on it. About ten times a second, a loop that runs no kernel notes whether its
 * timer was late, and times a standard piece of work. A machine that is throttled or shared is late, and one with a slow
 * processor takes longer.
 */
public final class SpeedProbe {
    private static final long LEAST_GAP_NANOS = 50_000_000;
    private static final long GAP_SPREAD_NANOS = 100_000_000;

    /** Gaps that grow by the golden ratio of their range cannot fall in step with a throttle's period. */
    private static final long GAP_STEP_NANOS = 61_803_399;

    private static final long LATE_NANOS = 1_500_000;

    private final Loop loop;
    private final Cpu cpu;
    private final StallWatch stalls;
    private Speed last = Speed.UNKNOWN;
    private long sinceNanos;
    private long spentNanos;
    private long extraGapNanos;
    private long dueNanos;
    private int probes;
    private int lateProbes;
    private long computeNanos;
    private boolean isStopped;

    public SpeedProbe(Loop loop, Cpu cpu, Backlogs backlogs) {
        this.loop = loop;
        this.cpu = cpu;
        stalls = new StallWatch(loop, cpu, backlogs);
        sinceNanos = loop.steadyNanos();
    }

    /** Any loop may ask. */
    public Fitness fitness() {
        return stalls.fitness();
    }

    public void start() {
        loop.execute(this::schedule);
    }

    public void stop() {
        loop.execute(() -> isStopped = true);
    }

    /** Ends a period. Only on the probe's loop. A pause, however long, is one late probe, and the quickest work counts. */
    public Speed take() {
        long nowNanos = loop.steadyNanos();
        long nowSpentNanos = cpu.spentNanos();
        boolean isSaturated = cpu.isSaturatedBy(nowSpentNanos - spentNanos, nowNanos - sinceNanos);
        Speed measured = new Speed(100 * lateProbes / (probes + 1), computeNanos);
        last = isSaturated ? last.best(measured) : measured;
        sinceNanos = nowNanos;
        spentNanos = nowSpentNanos;
        probes = 0;
        lateProbes = 0;
        computeNanos = 0;
        return last;
    }

    private void schedule() {
        if (!isStopped) {
            extraGapNanos = (extraGapNanos + GAP_STEP_NANOS) % GAP_SPREAD_NANOS;
            dueNanos = loop.steadyNanos() + LEAST_GAP_NANOS + extraGapNanos;
            loop.schedule(LEAST_GAP_NANOS + extraGapNanos, this::probe);
        }
    }

    private void probe() {
        long startNanos = loop.steadyNanos();
        cpu.doStandardWork();
        long tookNanos = loop.steadyNanos() - startNanos;
        computeNanos = probes++ == 0 ? tookNanos : Math.min(computeNanos, tookNanos);
        lateProbes += startNanos - dueNanos > LATE_NANOS ? 1 : 0;
        stalls.probed((startNanos - dueNanos) / 1_000_000);
        schedule();
    }
}
