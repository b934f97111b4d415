package dev.vatline.node.load;

import java.util.List;
import java.util.Optional;

/**
 * What a node says of its load with each check-in: about fifteen bytes, and twenty more for each kernel that it leads. The node
 * does the smoothing, so a new leader of the map knows as much as the last one after one check-in.
 *
 * @param speed the better of the last two periods
 * @param peakStalledPercent that of the worse of those two
 * @param best the best that {@code speed} has been in the last ten
 * @param spareLoops how many more it has for kernels that it leads. It is absent unless followers have loops of their own.
 */
public record LoadReport(
        int loops,
        Speed speed,
        int peakStalledPercent,
        Speed best,
        Speed worst,
        List<Work> kernels,
        Optional<Integer> spareLoops) {
    /** Of a node that has measured nothing. */
    public static final LoadReport NONE =
            new LoadReport(1, Speed.UNKNOWN, 0, Speed.UNKNOWN, Speed.UNKNOWN, List.of(), Optional.empty());

    private static final int MOST_LOOPS = 1 << 10;

    /** The median of the last few periods, and half of their range, in microseconds a second. */
    public record Figure(int median, int doubt) {}

    /**
     * One kernel's time on its leader's loop.
     *
     * @param stepsPerSecond its vats' turns and pieces of mail
     * @param isSteady whether this leader has measured enough periods for the figures to ignore a burst
     * @param behindMillis for how long it has had more work than it could do. It is absent if it keeps up, as from release 0.6.0.
     */
    public record Work(
            int kernel,
            Figure whole,
            Figure inVats,
            int stepsPerSecond,
            boolean isSteady,
            Optional<Integer> behindMillis) {
        public boolean isBehind() {
            return behindMillis.isPresent();
        }
    }

    public LoadReport {
        if (loops < 1 || loops > MOST_LOOPS || spareLoops.orElse(0) > MOST_LOOPS) {
            throw new IllegalArgumentException("a node cannot have " + loops + " loops");
        }
    }

    /** Whether any kernel that the node leads is. */
    public boolean isBehind() {
        return kernels.stream().anyMatch(Work::isBehind);
    }
}
