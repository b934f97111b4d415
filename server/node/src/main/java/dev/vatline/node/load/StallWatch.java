package dev.vatline.node.load;

import dev.vatline.log.raft.Fitness;
import dev.vatline.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds within a second or two that a machine keeps stalling its node, where the balancer needs many reports. One late {@link
 * SpeedProbe} starts a trial: a quick series of timers, whose lateness adds up to the time that was lost.
 */
final class StallWatch {
    private static final Logger LOG = LoggerFactory.getLogger(StallWatch.class);
    private static final long GAP_MILLIS = 2;
    private static final long SHORTEST_STALL_MILLIS = 4;
    /** One long pause, as for garbage, is not slowness. */
    private static final long LONGEST_STALL_MILLIS = 100;

    private static final long TRIAL_MILLIS = 1_000;
    /** A trial ends once it has seen no stall for this long. */
    private static final long CALM_MILLIS = 150;

    /** This is reached early in a trial. So of nodes that turn slow together, none is still steady when another has its verdict. */
    private static final long UNSTEADY_MILLIS = 110;

    private static final double SLOW_SHARE = 0.33;

    /** This much is slow too once a kernel has fallen behind, and for as long as that verdict stands. */
    private static final double STARVED_SHARE = 0.15;

    /** A verdict stands this long. A node that is slow only while it leads would go back and forth, so it doubles for that one. */
    private static final long FIRST_HOLD_MILLIS = 10_000;

    private static final long LAST_HOLD_MILLIS = 320_000;

    /** A backlog takes a while to grow again, so a relapse can come this long after a verdict has ended. */
    private static final long BACKLOG_RELAPSE_MILLIS = 60_000;

    private final Loop loop;
    private final Backlogs backlogs;
    private final Cpu cpu;
    /** Until then the process is starting, and stalls itself. */
    private final long startedMillis;

    private volatile Fitness fitness = Fitness.USUAL;
    private long holdMillis = FIRST_HOLD_MILLIS;
    private long slowUntilMillis;
    private long unsteadyUntilMillis;
    private boolean isTrying;
    private boolean hasFallenBehind;

    StallWatch(Loop loop, Cpu cpu, Backlogs backlogs) {
        this.backlogs = backlogs;
        this.loop = loop;
        this.cpu = cpu;
        slowUntilMillis = loop.steadyMillis() - LAST_HOLD_MILLIS;
        startedMillis = loop.steadyMillis() + FIRST_HOLD_MILLIS / 2;
        unsteadyUntilMillis = loop.steadyMillis() + FIRST_HOLD_MILLIS;
    }

    Fitness fitness() {
        return fitness;
    }

    void probed(long lateMillis) {
        if (lateMillis >= SHORTEST_STALL_MILLIS && !isTrying && loop.steadyMillis() >= startedMillis) {
            isTrying = true;
            new Trial().goOn();
        }
        publish();
    }

    private void judge(double stalledShare, boolean isOwnLoad) {
        long nowMillis = loop.steadyMillis();
        hasFallenBehind = backlogs.isPresent() || (hasFallenBehind && fitness == Fitness.SLOW);
        if (stalledShare >= (hasFallenBehind ? STARVED_SHARE : SLOW_SHARE) && !isOwnLoad) {
            if (fitness != Fitness.SLOW) {
                LOG.info("This machine stalls its node for {}% of the time", Math.round(100 * stalledShare));
                boolean isRelapse =
                        nowMillis - slowUntilMillis < (hasFallenBehind ? BACKLOG_RELAPSE_MILLIS : FIRST_HOLD_MILLIS);
                holdMillis = isRelapse ? Math.min(2 * holdMillis, LAST_HOLD_MILLIS) : FIRST_HOLD_MILLIS;
            }
            slowUntilMillis = nowMillis + holdMillis;
        }
        publish();
    }

    private void publish() {
        long nowMillis = loop.steadyMillis();
        fitness = nowMillis < slowUntilMillis
                ? Fitness.SLOW
                : nowMillis < unsteadyUntilMillis ? Fitness.USUAL : Fitness.STEADY;
    }

    private final class Trial {
        private final long startMillis = loop.steadyMillis();
        private final long spentNanos = cpu.spentNanos();
        private final long warmingMillis = cpu.warmingMillis();
        private long lastStallMillis = startMillis;
        private long stalledMillis;

        void goOn() {
            long dueMillis = loop.steadyMillis() + GAP_MILLIS;
            loop.schedule(GAP_MILLIS * 1_000_000, () -> woke(dueMillis));
        }

        private void woke(long dueMillis) {
            long nowMillis = loop.steadyMillis();
            if (nowMillis - dueMillis >= SHORTEST_STALL_MILLIS) {
                stalledMillis += Math.min(nowMillis - dueMillis, LONGEST_STALL_MILLIS);
                lastStallMillis = nowMillis;
            }
            long millis = nowMillis - startMillis;
            isTrying = millis < TRIAL_MILLIS && nowMillis - lastStallMillis < CALM_MILLIS;
            if (stalledMillis >= UNSTEADY_MILLIS) {
                unsteadyUntilMillis = nowMillis + FIRST_HOLD_MILLIS;
            }
            if (isTrying) {
                goOn();
            } else if (millis >= TRIAL_MILLIS) {
                boolean isWarming = 2 * (cpu.warmingMillis() - warmingMillis) > millis;
                judge(
                        (double) stalledMillis / millis,
                        isWarming || cpu.isSaturatedBy(cpu.spentNanos() - spentNanos, millis * 1_000_000));
            }
        }
    }
}
