package dev.vatline.node.load;

import dev.vatline.kernel.BusyShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Turns a node's measurements, one for each period between check-ins, into its {@link LoadReport}. */
public final class LoadHistory {
    /** How many periods a kernel's work is judged by. */
    public static final int WORK_PERIODS = 5;

    private static final int SPEED_PERIODS = 10;

    /** An idle processor may lower its own clock, so a node that does less than this learns nothing bad about it. */
    private static final double WORKING_SHARE = 0.005;

    /** A kernel that is behind for less than this is taken to be working off a burst. */
    public static final long BEHIND_MILLIS = 3_000;

    /** What a kernel did in one period, and for how long it had been behind at the end. */
    public record Period(BusyShare share, long behindMillis) {}

    private final int loops;
    private final Optional<Integer> spareLoops;
    private final Map<Integer, Deque<BusyShare>> work = new TreeMap<>();
    private final Deque<Speed> speeds = new ArrayDeque<>(List.of(Speed.UNKNOWN));
    private Speed previous = Speed.UNKNOWN;

    public LoadHistory(int loops, Optional<Integer> spareLoops) {
        this.loops = loops;
        this.spareLoops = spareLoops;
    }

    /** Takes a period, with the work of each kernel that the node leads now. */
    public LoadReport add(Speed speed, Map<Integer, Period> led) {
        work.keySet().retainAll(led.keySet());
        List<LoadReport.Work> kernels = new ArrayList<>();
        new TreeMap<>(led).forEach((kernel, period) -> kernels.add(addWork(kernel, period)));

        Speed lately = previous.best(speed);
        boolean isWorking = led.values().stream().anyMatch(period -> period.share.whole() >= WORKING_SHARE);
        long computeNanos = (isWorking ? lately : lately.best(speeds.getLast())).computeNanos();
        push(speeds, new Speed(lately.stalledPercent(), computeNanos), SPEED_PERIODS);
        int peakStalledPercent = previous.worst(speed).stalledPercent();
        previous = speed;

        return new LoadReport(
                loops,
                speeds.getLast(),
                peakStalledPercent,
                speeds.stream().reduce(Speed::best).orElseThrow(),
                speeds.stream().reduce(Speed::worst).orElseThrow(),
                kernels,
                spareLoops);
    }

    /** Smoothing is for a kernel that keeps up. One that is behind is judged by its latest period alone. */
    private LoadReport.Work addWork(int kernel, Period latest) {
        Deque<BusyShare> history = work.computeIfAbsent(kernel, _ -> new ArrayDeque<>());
        push(history, latest.share, WORK_PERIODS);
        boolean isBehind = latest.behindMillis >= BEHIND_MILLIS;
        Collection<BusyShare> periods = isBehind ? List.of(latest.share) : history;
        return new LoadReport.Work(
                kernel,
                summary(periods, share -> 1e6 * share.whole()),
                summary(periods, share -> 1e6 * share.inVats()),
                summary(periods, BusyShare::stepsPerSecond).median(),
                history.size() == WORK_PERIODS,
                isBehind ? Optional.of(Math.clamp(latest.behindMillis, 0, Integer.MAX_VALUE)) : Optional.empty());
    }

    private static <T> void push(Deque<T> periods, T value, int most) {
        periods.add(value);
        if (periods.size() > most) {
            periods.remove();
        }
    }

    private static LoadReport.Figure summary(Collection<BusyShare> periods, ToDoubleFunction<BusyShare> part) {
        int[] sorted = periods.stream()
                .mapToInt(share -> (int) part.applyAsDouble(share))
                .sorted()
                .toArray();
        return new LoadReport.Figure(sorted[sorted.length / 2], (sorted[sorted.length - 1] - sorted[0]) / 2);
    }
}
