package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** A move, as its target stores it. */
public final class MoveIn {
    /** Stored by position. */
    public enum Phase {
        RECEIVING,
        /** The source has given up, and the copy is being deleted. */
        DISCARDING,
        /** The vat runs here. Frames that it sent from the source may not have passed, so the entries that came with it stay. */
        SETTLING,
        /** Those entries are being looked at again. */
        RELEASING
    }

    public final long vat;
    public final long id;
    public final int source;
    public Phase phase = Phase.RECEIVING;
    public RowWalk walk = new RowWalk();
    public long receivedBytes;

    /** This lags while the kernel has no room for heavy work, which slows the source. */
    public long confirmedBytes;

    public long objects;

    public MoveIn(long vat, long id, int source) {
        this.vat = vat;
        this.id = id;
        this.source = source;
    }

    public boolean isCopy() {
        return phase == Phase.RECEIVING || phase == Phase.DISCARDING;
    }

    void write(Encoder out) {
        walk.write(out.name(vat).name(id).number(source).choice(phase));
        out.number(receivedBytes).number(confirmedBytes).number(objects);
    }

    static MoveIn read(Decoder in) {
        MoveIn move = new MoveIn(in.name(), in.name(), in.count());
        move.phase = in.choice(Phase.values());
        move.walk = RowWalk.read(in);
        move.receivedBytes = in.number();
        move.confirmedBytes = in.number();
        move.objects = in.number();
        return move;
    }
}
