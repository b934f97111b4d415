package dev.vatline.node.load;

import dev.vatline.kernel.BusyShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Turns a node's measurements, one for each period between check-ins, into its {@link LoadReport}. */
public final class LoadHistory {
    /** How many periods a kernel's work is judged by. */
    public static final int WORK_PERIODS = 5;

    private static final int SPEED_PERIODS = 10;

    /** An idle processor may lower its own clock, so a node that does less than this learns nothing bad about it. */
    private static final double WORKING_SHARE = 0.005;

    private final int loops;
    private final Map<Integer, Deque<BusyShare>> work = new TreeMap<>();
    private final Deque<Speed> speeds = new ArrayDeque<>(List.of(Speed.UNKNOWN));
    private Speed previous = Speed.UNKNOWN;

    public LoadHistory(int loops) {
        this.loops = loops;
    }

    /** Takes a period, with the work of each kernel that the node leads now. */
    public LoadReport add(Speed speed, Map<Integer, BusyShare> shares) {
        work.keySet().retainAll(shares.keySet());
        shares.forEach(
                (kernel, share) -> push(work.computeIfAbsent(kernel, _ -> new ArrayDeque<>()), share, WORK_PERIODS));

        Speed lately = previous.best(speed);
        boolean isWorking = shares.values().stream().anyMatch(share -> share.whole() >= WORKING_SHARE);
        long computeNanos = (isWorking ? lately : lately.best(speeds.getLast())).computeNanos();
        push(speeds, new Speed(lately.stalledPercent(), computeNanos), SPEED_PERIODS);
        int peakStalledPercent = previous.worst(speed).stalledPercent();
        previous = speed;

        List<LoadReport.Work> kernels = new ArrayList<>();
        work.forEach((kernel, periods) -> kernels.add(new LoadReport.Work(
                kernel,
                summary(periods, share -> 1e6 * share.whole()),
                summary(periods, share -> 1e6 * share.inVats()),
                summary(periods, BusyShare::stepsPerSecond).median(),
                periods.size() == WORK_PERIODS)));
        return new LoadReport(
                loops,
                speeds.getLast(),
                peakStalledPercent,
                speeds.stream().reduce(Speed::best).orElseThrow(),
                speeds.stream().reduce(Speed::worst).orElseThrow(),
                kernels);
    }

    private static <T> void push(Deque<T> periods, T value, int most) {
        periods.add(value);
        if (periods.size() > most) {
            periods.remove();
        }
    }

    private static LoadReport.Figure summary(Deque<BusyShare> periods, ToDoubleFunction<BusyShare> part) {
        int[] sorted = periods.stream()
                .mapToInt(share -> (int) part.applyAsDouble(share))
                .sorted()
                .toArray();
        return new LoadReport.Figure(sorted[sorted.length / 2], (sorted[sorted.length - 1] - sorted[0]) / 2);
    }
}
