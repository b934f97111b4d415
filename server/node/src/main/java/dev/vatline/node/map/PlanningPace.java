package dev.vatline.node.map;

import dev.vatline.platform.wire.ClusterMap;

/**
 * Lets a large cluster plan less often while it has nothing to change. A plan for 600 nodes takes 20 ms or more, on a loop that
 * also runs a kernel. See journal/measurements/six-hundred-machines.md.
 */
final class PlanningPace {
    /** Among 600 nodes that is one round of reports. Under 100, it is less than the usual gap between plans. */
    private static final long REST_MILLIS_PER_NODE = 5;

    private long plannedVersion;
    private long restUntilMillis = Long.MIN_VALUE;

    /** Whether a plan is due now. If so, it must be made. A map that has changed, as by the last plan, needs one at once. */
    boolean takeTurn(ClusterMap map, long nowMillis) {
        if (map.version() == plannedVersion && nowMillis < restUntilMillis) {
            return false;
        }
        plannedVersion = map.version();
        restUntilMillis = nowMillis + REST_MILLIS_PER_NODE * map.members().size();
        return true;
    }
}
