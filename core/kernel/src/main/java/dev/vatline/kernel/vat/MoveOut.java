package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.VatMove;
import dev.vatline.kernel.link.AwaitedFrames;
import dev.vatline.kernel.link.Position;

/** A move, as its source stores it. */
public final class MoveOut {
    /** Stored by position. Up to {@link #COPYING} the move can be given up, and the vat is unharmed. */
    public enum Phase {
        /** It waits for the vat's last move to settle, or for the target to be ready. */
        WAITING,
        OFFERED,
        /** The vat runs. Its rows go to the target by the page, and again whenever they change. */
        COPYING,
        /** The vat takes no turns, and what waits for it goes to the target. */
        STOPPED,
        /** The target has the vat. Its rows here are being deleted. */
        CLEARING,
        /** It waits for the birth kernel to record the new home, and for the frames that the vat sent from here to pass. */
        SETTLING
    }

    /** In place of a time. */
    public static final long UNKNOWN = Long.MIN_VALUE;

    public final long vat;
    final String name;
    public final long id;
    public final int target;

    /** Resolves when the vat runs at the target and its birth kernel knows. */
    public final long promise;

    public Phase phase = Phase.WAITING;
    public RowWalk walk = new RowWalk();

    /** The position of its last frame to the target. */
    public long last = Position.NONE;

    /** Its rows, and once it has stopped, what waited for it too. */
    public long sentBytes;

    public long confirmedBytes;

    /** What had been sent with the last page of its saved rows so far. */
    public long walkedBytes;

    /** The kernel that is to record the new home. In a move from cluster version 4 it is the vat's maker. */
    public int recorder;

    public boolean isRecorded;

    /** The last frames of the entries that have been cleared, if they had not passed by then. */
    public AwaitedFrames unpassed = new AwaitedFrames();

    /** Its first objects, whose new home is published once it runs there. */
    public long[] objects = {};

    /** Whether its vat has stopped, and its walk is still through the heads of the objects' queues. */
    public boolean isSendingHeads;

    // These three are by the steady clock, and are not stored. A new leader starts them again.

    /** Since when its target has been silent. */
    public long heardMillis = UNKNOWN;

    /** It is not offered before this. */
    public long offerMillis = UNKNOWN;

    /** When its target was first known to have all but the latest changes. */
    public long copiedMillis = UNKNOWN;

    public MoveOut(long vat, String name, long id, int target, long promise) {
        this.vat = vat;
        this.name = name;
        this.id = id;
        this.target = target;
        this.promise = promise;
        recorder = Names.maker(vat);
    }

    public boolean canBeGivenUp() {
        return phase == Phase.WAITING || phase == Phase.OFFERED || phase == Phase.COPYING;
    }

    /** Whether changes to its vat's rows must go to its target. */
    public boolean isBeingCopied() {
        return phase == Phase.COPYING || phase == Phase.STOPPED;
    }

    boolean isCut() {
        return phase == Phase.CLEARING || phase == Phase.SETTLING;
    }

    public VatMove describe(int source) {
        return new VatMove(vat, name, source, target, canBeGivenUp() ? confirmedBytes : sentBytes, isCut());
    }

    public void enter(Phase next) {
        phase = next;
        walk = new RowWalk();
    }

    void write(Encoder out) {
        walk.write(
                out.name(vat).text(name).name(id).number(target).name(promise).choice(phase));
        out.name(last).number(sentBytes).number(confirmedBytes).number(walkedBytes);
        unpassed.write(out.flag(isRecorded));
        out.names(objects).flag(isSendingHeads);
        if (recorder != Names.maker(vat)) {
            out.number(recorder);
        }
    }

    public static MoveOut read(Decoder in) {
        MoveOut move = new MoveOut(in.name(), in.text(), in.name(), in.count(), in.name());
        move.phase = in.choice(Phase.values());
        move.walk = RowWalk.read(in);
        move.last = in.name();
        move.sentBytes = in.number();
        move.confirmedBytes = in.number();
        move.walkedBytes = in.number();
        move.isRecorded = in.flag();
        move.unpassed = AwaitedFrames.read(in);
        move.objects = in.names();
        move.isSendingHeads = in.flag();
        if (in.remaining() > 0) {
            move.recorder = in.count();
        }
        return move;
    }
}
