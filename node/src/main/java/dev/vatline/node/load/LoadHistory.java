package dev.vatline.node.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Turns a node's measurements, one for each period between check-ins, into its {@link LoadReport}. */
public final class LoadHistory {
    /** How many periods a kernel's work is judged by. */
    public static final int WORK_PERIODS = 5;

    private static final int SPEED_PERIODS = 10;

    /** An idle processor may lower its own clock, so a node that does less than this learns nothing bad about it. */
    private static final int WORKING_MICROS_PER_SECOND = 5_000;

    private final int loops;
    private final Map<Integer, Deque<Integer>> work = new TreeMap<>();
    private final Deque<Speed> speeds = new ArrayDeque<>(List.of(Speed.UNKNOWN));
    private Speed previous = Speed.UNKNOWN;

    public LoadHistory(int loops) {
        this.loops = loops;
    }

    /** Takes a period, with the work of each kernel that the node leads now. */
    public LoadReport add(Speed speed, Map<Integer, Integer> microsPerSecond) {
        work.keySet().retainAll(microsPerSecond.keySet());
        microsPerSecond.forEach(
                (kernel, micros) -> push(work.computeIfAbsent(kernel, _ -> new ArrayDeque<>()), micros, WORK_PERIODS));

        Speed lately = previous.best(speed);
        boolean isWorking = microsPerSecond.values().stream().anyMatch(micros -> micros >= WORKING_MICROS_PER_SECOND);
        long computeNanos = (isWorking ? lately : lately.best(speeds.getLast())).computeNanos();
        push(speeds, new Speed(lately.stalledPercent(), computeNanos), SPEED_PERIODS);
        previous = speed;

        List<LoadReport.Work> kernels = new ArrayList<>();
        work.forEach((kernel, periods) ->
                kernels.add(summary(kernel, periods.stream().sorted().toList())));
        return new LoadReport(
                loops,
                speeds.getLast(),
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

    private static LoadReport.Work summary(int kernel, List<Integer> sorted) {
        return new LoadReport.Work(
                kernel,
                sorted.get(sorted.size() / 2),
                (sorted.getLast() - sorted.getFirst()) / 2,
                sorted.size() == WORK_PERIODS);
    }
}
