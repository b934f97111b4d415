package dev.vatline.node.admin;

import dev.vatline.node.clock.ClusterTime;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.platform.Loop;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * How a node's clock and its kernels' times compare with the cluster's time.
 *
 * @param isAgreed whether a majority of clocks have told it the time
 * @param lacksWitness whether turns have waited for seconds for the time to be confirmed
 * @param errorMillis how far its wall clock is ahead, or behind if negative
 * @param kernels those that it leads
 */
public record ClockReport(boolean isAgreed, boolean lacksWitness, long errorMillis, List<KernelTime> kernels) {
    /** A kernel's time never goes back, so it can be left ahead, and then runs at half speed. */
    public record KernelTime(int kernel, long aheadMillis) {
        public boolean isAhead() {
            return aheadMillis > ClusterTime.TOLERANCE_MILLIS;
        }

        public String describe() {
            return "kernel %d has a time that is %s. Its time and its timers run at half speed until the clocks catch up"
                    .formatted(kernel, ClusterTime.showError(aheadMillis));
        }
    }

    /** Of one loop's kernels. */
    public static ClockReport of(ClusterTime time, Loop loop, List<KernelDriver> drivers) {
        return new ClockReport(
                time.isAgreed(),
                time.lacksWitness(),
                time.wallErrorMillis(loop),
                drivers.stream()
                        .map(driver -> new KernelTime(driver.id(), driver.aheadMillis()))
                        .toList());
    }

    /** What is wrong with the node's clock, or empty. */
    String trouble() {
        if (!isAgreed) {
            return "has found too few other clocks that agree with its own";
        }
        StringJoiner troubles = new StringJoiner(", and ");
        if (Math.abs(errorMillis) > ClusterTime.TOLERANCE_MILLIS) {
            troubles.add("has a clock that is " + ClusterTime.showError(errorMillis));
        }
        if (lacksWitness) {
            troubles.add("reaches too few other nodes to confirm the time, so vats that use now() or set timers wait");
        }
        return troubles.toString();
    }

    ClockReport plus(ClockReport other) {
        return new ClockReport(
                isAgreed,
                lacksWitness,
                errorMillis,
                Stream.concat(kernels.stream(), other.kernels.stream()).toList());
    }
}
