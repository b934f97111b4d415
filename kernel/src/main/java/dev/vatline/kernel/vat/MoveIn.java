package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** A move, as its target stores it. */
final class MoveIn {
    /** Stored by position. */
    enum Phase {
        RECEIVING,
        /** The source has given up, and the copy is being deleted. */
        DISCARDING,
        /** The vat runs here. Frames that it sent from the source may not have passed, so the entries that came with it stay. */
        SETTLING,
        /** Those entries are being looked at again. */
        RELEASING
    }

    final long vat;
    final long id;
    final int source;
    Phase phase = Phase.RECEIVING;
    RowWalk walk = new RowWalk();
    long receivedBytes;

    /** This lags while the kernel has no room for heavy work, which slows the source. */
    long confirmedBytes;

    long objects;

    MoveIn(long vat, long id, int source) {
        this.vat = vat;
        this.id = id;
        this.source = source;
    }

    boolean isCopy() {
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
