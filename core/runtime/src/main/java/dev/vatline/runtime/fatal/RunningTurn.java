package dev.vatline.runtime.fatal;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.runtime.program.Meter;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The turn that a thread began last. It counts as running while the kernel applies and saves its effects, too. */
public final class RunningTurn {
    /** A held turn lets go of a longer message, so only its hash is kept here. */
    private static final int KEPT_MESSAGE_BYTES = 4096;

    private final RunningTurns.Desk desk;
    private final RunningTurns.Opening opening;
    private final String vatName;
    private final long object;
    private final byte @Nullable [] shortMessage;
    private final int longMessageHash;
    private final long timeMillis;
    private final boolean isOnTrial;
    private final long allocatedBeforeBytes;
    private long firstId;

    RunningTurn(RunningTurns.Desk desk, Delivery delivery, RunningTurns.Opening opening, boolean isOnTrial) {
        this.desk = desk;
        this.opening = opening;
        this.isOnTrial = isOnTrial;
        vatName = delivery.vatName();
        object = delivery.object();
        byte[] message = delivery.message().bytes();
        shortMessage = message.length <= KEPT_MESSAGE_BYTES ? message : null;
        longMessageHash = shortMessage == null ? Arrays.hashCode(message) : 0;
        timeMillis = delivery.timeMillis();
        allocatedBeforeBytes = Meter.THREADS.getCurrentThreadAllocatedBytes();
    }

    /** The same turn, in the later step in which it takes effect. */
    RunningTurn(RunningTurns.Desk desk, RunningTurn held) {
        this.desk = desk;
        opening = held.opening;
        isOnTrial = held.isOnTrial;
        vatName = held.vatName;
        object = held.object;
        shortMessage = held.shortMessage;
        longMessageHash = held.longMessageHash;
        timeMillis = held.timeMillis;
        allocatedBeforeBytes = Meter.THREADS.getCurrentThreadAllocatedBytes();
    }

    public Thread thread() {
        return desk.thread;
    }

    /** For how long it has gone on since it passed a limit. */
    public long overdueNanos() {
        return desk.meter.overdueNanos();
    }

    public long threadProcessorNanos() {
        return Meter.THREADS.getThreadCpuTime(desk.thread.threadId());
    }

    /** What it has allocated since the heap was last seen half free. */
    public long mayHaveKeptBytes() {
        return Meter.THREADS.getThreadAllocatedBytes(desk.thread.threadId())
                - Math.max(allocatedBeforeBytes, desk.room.allocatedBytes());
    }

    /** What can be said if its node or its kernel fails now, for no known reason. */
    public Charge chargeOnFailure() {
        return isOnTrial ? Charge.REPEATED : Charge.SUSPECTED;
    }

    @Override
    public String toString() {
        return "a turn of " + Names.show(object) + (Names.isHost(object) ? " in the directory" : " in vat " + vatName);
    }

    Object opening() {
        return opening;
    }

    /** Writes it down if it may be what ended the last leader, in case the process ends with no warning. */
    void writeDownIfDoubted() {
        if (opening.isOnProbation(timeMillis) || isOnTrial) {
            desk.write(this, new Culprit(0, object, messageHash(), chargeOnFailure(), timeMillis));
        }
    }

    @SuppressWarnings("EnumOrdinal") // Each charge is another accusation.
    synchronized Culprit accuse(Charge charge) {
        if (firstId == 0) {
            firstId = new SplittableRandom().nextLong(1, 1L << 62);
        }
        Culprit culprit = new Culprit(firstId + charge.ordinal(), object, messageHash(), charge, timeMillis);
        desk.write(this, culprit);
        return culprit;
    }

    private int messageHash() {
        return shortMessage == null ? longMessageHash : Arrays.hashCode(shortMessage);
    }
}
