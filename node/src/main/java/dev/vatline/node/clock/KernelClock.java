package dev.vatline.node.clock;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.TimeWitness;
import dev.vatline.platform.Loop;

/**
 * Gives one leader's kernel the cluster's time, and has that confirmed for each turn that uses it. A machine that was suspended with
 * both its clocks sees no sign of that, and can wake as the leader still.
 */
public final class KernelClock implements TimeWitness {
    private final ClusterTime time;
    private final Loop loop;
    private final Runnable whenAnswered;
    private long offsetMillis;

    /** A cluster's only node starts by its own clock, as may the leader before it have done. */
    private boolean doubtsOutage;

    private long sent;
    private long wanted;
    private long answered;

    public KernelClock(ClusterTime time, Loop loop, Runnable whenAnswered) {
        this.time = time;
        this.loop = loop;
        this.whenAnswered = whenAnswered;
        doubtsOutage = time.replicas() == 1;
        offsetMillis = time.offsetMillis();
    }

    public long nowMillis() {
        return time.nowMillis(loop);
    }

    /** A cluster's only node has nobody to ask, and waits only while it doubts a jump of its clock. */
    @Override
    public long ask() {
        if (time.isAlone() && time.wallErrorMillis(loop) <= ClusterTime.TOLERANCE_MILLIS) {
            return NO_DOUBT;
        }
        if (wanted <= sent) {
            // All the turns of one step share a question.
            wanted = sent + 1;
            loop.execute(this::send);
        }
        return wanted;
    }

    @Override
    public long answered() {
        return answered;
    }

    /** Whether a turn waits for an answer that should come soon. */
    public boolean isAwaited() {
        return answered < wanted && !time.lacksWitness();
    }

    private void send() {
        long question = ++sent;
        time.confirm(() -> loop.execute(() -> {
            answered = question;
            whenAnswered.run();
        }));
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
