package dev.vatline.simulator;

import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.machine.Timeline;
import dev.vatline.wire.Act;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * A world's wall time. To pass days cheaply it moves every wall clock and all elapsed time at once, from one deadline that
 * a program has set to just before the next. Steady clocks do not jump, so no connection or election notices.
 */
final class Calendar {
    /** A kernel's driver looks at the time every second, and then sleeps until the deadline itself. */
    private static final long RUN_UP_MILLIS = 1_100;

    private final Engine engine;
    private final Timeline timeline;
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final NavigableSet<Long> deadlinesMillis = new TreeSet<>();
    private long offsetMillis;

    Calendar(Engine engine, Instant start) {
        this.engine = engine;
        this.timeline = engine.timeline();
        this.offsetMillis = start.toEpochMilli();
    }

    long nowMillis() {
        return offsetMillis + timeline.nowNanos() / 1_000_000;
    }

    /** A process whose wall clock is this one. */
    SimulatedProcess newProcess() {
        processes.removeIf(SimulatedProcess::isDead);
        SimulatedProcess process = new SimulatedProcess(timeline, offsetMillis);
        processes.add(process);
        return process;
    }

    /** The same programs, whose deadlines this calendar will stop for. */
    Programs watch(Programs programs) {
        return programs.runningWith(delivery -> {
            Turn turn = programs.run(delivery);
            for (Act act : turn.acts()) {
                if (act instanceof Act.Await await && await.deadlineMillis() != Act.Await.NEVER) {
                    deadlinesMillis.headSet(nowMillis()).clear();
                    deadlinesMillis.add(await.deadlineMillis());
                }
            }
            return turn;
        });
    }

    /** Passes time. Before each jump it runs {@code finishWork}, so that no jump comes in the middle of a job. */
    void skip(Duration time, Runnable finishWork) {
        long endMillis = nowMillis() + time.toMillis();
        while (nowMillis() < endMillis) {
            if (nextStopMillis(endMillis) - nowMillis() > Quiet.BRIEF_LIMIT.toMillis() + RUN_UP_MILLIS) {
                finishWork.run();
                jump(Math.max(0, nextStopMillis(endMillis) - nowMillis() - RUN_UP_MILLIS));
            }
            engine.run((nextStopMillis(endMillis) - nowMillis()) * 1_000_000);
        }
    }

    private long nextStopMillis(long endMillis) {
        return Math.min(endMillis, Objects.requireNonNullElse(deadlinesMillis.higher(nowMillis()), endMillis));
    }

    void step(long millis) {
        offsetMillis += millis;
        processes.forEach(process -> process.jumpWall(millis));
    }

    void jump(long millis) {
        offsetMillis += millis;
        processes.forEach(process -> process.skip(millis));
    }
}
