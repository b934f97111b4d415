package dev.vatline.node.clock;

import dev.vatline.kernel.TimeWitness;
import java.util.function.IntSupplier;
import dev.vatline.kernel.Kernel;
import dev.vatline.platform.Loop;

/**
 * Gives one leader's kernel the cluster's time, and has that confirmed where it could be behind.
 *
 * <p>A machine that was suspended with both its clocks sees no sign of that. If its followers can replace it meanwhile, nothing
 * that it does on waking commits, so one confirmation lasts for as long as they can. Any other leader must keep asking.
 */
public final class KernelClock implements TimeWitness {
    private final ClusterTime time;
    private final Loop loop;
    private final IntSupplier replaceableSpell;
    private final Runnable whenAnswered;
    private long offsetMillis;

    /** A cluster's only node starts by its own clock, as may the leader before it have done. */
    private boolean doubtsOutage;

    private long sent;
    private long wanted;
    private long answered;
    private int confirmedSpell;

    public KernelClock(ClusterTime time, Loop loop, IntSupplier replaceableSpell, Runnable whenAnswered) {
        this.time = time;
        this.loop = loop;
        this.replaceableSpell = replaceableSpell;
        this.whenAnswered = whenAnswered;
        doubtsOutage = time.replicas() == 1;
        offsetMillis = time.offsetMillis();
        send();
    }

    public long nowMillis() {
        return time.nowMillis(loop);
    }

    /** A wall clock that is ahead may have seen a sleep, or be the first of all to be stepped. */
    @Override
    public long ask() {
        if ((time.isAlone() || (confirmedSpell != 0 && confirmedSpell == replaceableSpell.getAsInt()))
                && time.wallErrorMillis(loop) <= ClusterTime.TOLERANCE_MILLIS) {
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
        int spell = replaceableSpell.getAsInt();
        time.confirm(() -> loop.execute(() -> {
            answered = question;
            confirmedSpell = spell;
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
