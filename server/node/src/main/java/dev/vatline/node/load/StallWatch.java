package dev.vatline.node.load;

import dev.vatline.log.raft.Fitness;
import dev.vatline.platform.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds within a second or two that a machine keeps stalling its node, where the balancer needs many reports. One late {@link
 * SpeedProbe} starts a trial: a quick series of timers, whose lateness adds up to the time that was lost.
 *
 * <p>Timers miss short stalls, and rivals that a thread which wakes may overtake. A loop that is behind misses neither, so its {@link
 * Backlogs} can show a machine to be starved too. On a quiet node, rivals show only in that no core is idle.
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

    /** This much keeps a starved machine slow. */
    private static final double STILL_STARVED_SHARE = 0.15;

    /** A process that is warming up may be behind for that reason alone, so it must be starved for this many more seconds. */
    private static final int WARMING_SECONDS = 5;

    /** A verdict stands this long. A node that is slow only while it leads would go back and forth, so it doubles for that one. */
    private static final long FIRST_HOLD_MILLIS = 10_000;

    private static final int MOST_DOUBLED = 32;

    /** The first hold for a starved machine is the balancer's rest. Idle, it may look well, and a wrong return costs seconds. */
    private static final long STARVED_HOLD_MILLIS = 300_000;

    /** A busy kernel that comes to a machine with less than this idle would have to compete for a core. */
    private static final double LEAST_IDLE_CORES = 0.5;

    private final Loop loop;
    private final Backlogs backlogs;
    private final Cpu cpu;
    private final Hold slowHold;
    private final Hold starvedHold;
    /** Until then the process is starting, and stalls itself. */
    private final long startedMillis;

    private volatile Fitness fitness = Fitness.USUAL;
    private long unsteadyUntilMillis;
    private long countedMillis;
    private boolean isTrying;
    private boolean isStarved;

    /** Since a kernel fell behind, or was last judged. */
    private @Nullable Period backlog;

    StallWatch(Loop loop, Cpu cpu, Backlogs backlogs) {
        this.backlogs = backlogs;
        this.loop = loop;
        this.cpu = cpu;
        slowHold = new Hold(FIRST_HOLD_MILLIS);
        starvedHold = new Hold(STARVED_HOLD_MILLIS);
        startedMillis = loop.steadyMillis() + FIRST_HOLD_MILLIS / 2;
        unsteadyUntilMillis = loop.steadyMillis() + FIRST_HOLD_MILLIS;
        countedMillis = loop.steadyMillis();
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
        isStarved &= fitness == Fitness.SLOW;
        watchBacklog();
        countIdleCores();
    }

    private void countIdleCores() {
        long millis = loop.steadyMillis() - countedMillis;
        if (millis >= TRIAL_MILLIS) {
            countedMillis += millis;
            backlogs.setCrowded(cpu.takeIdleCores(millis * 1_000_000) < LEAST_IDLE_CORES);
        }
    }

    private void watchBacklog() {
        if (!backlogs.isPresent()) {
            backlog = null;
        } else if (fitness == Fitness.SLOW && !isStarved) {
            judgeStarved();
        } else if (backlog == null) {
            backlog = new Period();
        } else if (backlog.starvedSeconds() >= (backlog.isWarming() ? WARMING_SECONDS : 1)) {
            if (!backlog.isSaturating()) {
                judgeStarved();
            }
            backlog = null;
        }
    }

    private void judgeStarved() {
        if (!isStarved) {
            LOG.info(
                    "A kernel is behind, and this machine takes {}% of its time",
                    Math.round(100 * backlogs.lostShare()));
            isStarved = true;
            starvedHold.begin();
        }
        starvedHold.renew(starvedHold.millis);
    }

    private void judge(double stalledShare) {
        if (isStarved && stalledShare >= STILL_STARVED_SHARE) {
            starvedHold.renew(FIRST_HOLD_MILLIS);
        } else if (stalledShare >= SLOW_SHARE) {
            if (fitness != Fitness.SLOW) {
                LOG.info("This machine stalls its node for {}% of the time", Math.round(100 * stalledShare));
                slowHold.begin();
            }
            slowHold.renew(slowHold.millis);
        }
    }

    private void publish() {
        long nowMillis = loop.steadyMillis();
        fitness = nowMillis < Math.max(slowHold.untilMillis, starvedHold.untilMillis)
                ? Fitness.SLOW
                : nowMillis < unsteadyUntilMillis ? Fitness.USUAL : Fitness.STEADY;
    }

    /** How long one kind of verdict stands. That doubles if the next comes within the first hold of its end. */
    private final class Hold {
        private final long firstMillis;
        private long millis;
        private long untilMillis;

        Hold(long firstMillis) {
            this.firstMillis = firstMillis;
            untilMillis = loop.steadyMillis() - firstMillis;
        }

        void begin() {
            boolean isRelapse = loop.steadyMillis() - untilMillis < firstMillis;
            millis = isRelapse ? Math.min(2 * millis, MOST_DOUBLED * firstMillis) : firstMillis;
        }

        void renew(long leastMillis) {
            untilMillis = Math.max(untilMillis, loop.steadyMillis() + leastMillis);
            publish();
        }
    }

    /** What the process has done since some moment. The stalls that it causes itself say nothing of the machine. */
    private final class Period {
        private final long startMillis = loop.steadyMillis();
        private final long spentNanos = cpu.spentNanos();
        private final long warmingMillis = cpu.warmingMillis();
        private final long starvedBefore = backlogs.starvedSeconds();

        long starvedSeconds() {
            return backlogs.starvedSeconds() - starvedBefore;
        }

        boolean isWarming() {
            return 2 * (cpu.warmingMillis() - warmingMillis) > loop.steadyMillis() - startMillis;
        }

        boolean isSaturating() {
            return cpu.isSaturatedBy(cpu.spentNanos() - spentNanos, (loop.steadyMillis() - startMillis) * 1_000_000);
        }
    }

    private final class Trial {
        private final long startMillis = loop.steadyMillis();
        private final Period period = new Period();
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
            } else if (millis >= TRIAL_MILLIS && !period.isWarming() && !period.isSaturating()) {
                judge((double) stalledMillis / millis);
            }
        }
    }
}
