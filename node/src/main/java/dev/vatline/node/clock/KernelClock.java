package dev.vatline.node.clock;

import dev.vatline.kernel.Kernel;
import dev.vatline.platform.Loop;

/** Gives one leader's kernel the cluster's time, and says when no turn may go by it. */
public final class KernelClock {
    private final ClusterTime time;
    private final Loop loop;

    /** A machine that was suspended with both its clocks finds that out only from others, and may lead again before it asks. */
    private final long checkSinceMillis;

    private long offsetMillis;

    /** A cluster's only node starts by its own clock, as may the leader before it have done. */
    private boolean doubtsOutage;

    public KernelClock(ClusterTime time, Loop loop) {
        this.time = time;
        this.loop = loop;
        checkSinceMillis = time.replicas() > 1 ? loop.elapsedMillis() : Long.MIN_VALUE;
        doubtsOutage = time.replicas() == 1;
        offsetMillis = time.offsetMillis();
    }

    public long nowMillis() {
        return time.nowMillis(loop);
    }

    /** While it is not, turns must wait: a deadline that one set could pass as soon as the time was corrected. */
    public boolean isChecked() {
        return time.isChecked(loop, checkSinceMillis);
    }

    /** See {@link ClusterTime#heard}. */
    public void heard(int node, long wallMillis) {
        time.heard(loop, node, wallMillis);
    }

    public void tell(Kernel kernel) {
        long nowMillis = nowMillis();
        // In this order, no time that includes a step is told before that step has been noticed.
        long stepMillis = time.offsetMillis() - offsetMillis;
        offsetMillis += stepMillis;
        if (doubtsOutage || stepMillis > ClusterTime.TOLERANCE_MILLIS) {
            kernel.leapTo(nowMillis(), loop.steadyMillis(), doubtsOutage ? Long.MAX_VALUE : stepMillis);
            doubtsOutage = false;
        } else {
            kernel.setTime(nowMillis, loop.steadyMillis());
        }
    }
}
