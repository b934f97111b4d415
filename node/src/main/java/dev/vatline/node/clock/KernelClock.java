package dev.vatline.node.clock;

import dev.vatline.kernel.Kernel;
import dev.vatline.platform.Loop;

/** Gives one leader's kernel the cluster's time, and says when no turn may go by it. */
public final class KernelClock {
    private final ClusterTime time;
    private final Loop loop;

    /** A machine that was suspended with both its clocks finds that out only from others, and may lead again before it asks. */
    private final long checkSinceMillis;

    public KernelClock(ClusterTime time, Loop loop) {
        this.time = time;
        this.loop = loop;
        checkSinceMillis = time.replicas() > 1 ? loop.elapsedMillis() : Long.MIN_VALUE;
    }

    public long nowMillis() {
        return time.nowMillis(loop);
    }

    /** While it is not, turns must wait: a deadline that one set could pass as soon as the time was corrected. */
    public boolean isChecked() {
        return time.isChecked(loop, checkSinceMillis);
    }

    public void tell(Kernel kernel) {
        kernel.setTime(nowMillis(), loop.steadyMillis());
    }
}
