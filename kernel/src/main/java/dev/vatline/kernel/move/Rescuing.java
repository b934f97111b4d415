package dev.vatline.kernel.move;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Repair.Rescue;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.MoveIn;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.Turns;
import dev.vatline.kernel.vat.Vat;
import java.util.Objects;

/**
 * Takes a vat that an operator's command sends from a copy of an abandoned kernel. It is then like one whose source was lost
 * just after its cut, so the usual repairs mend its counts, its name and its references.
 */
final class Rescuing {
    private final Store store;
    private final MoveTables moves;
    private final Protocol protocol;
    private final Arriving arriving;
    private final Turns turns;

    /** Not stored, so a new leader discards a half-made copy, as it does any from an abandoned kernel. */
    private long vat = Names.NONE;

    Rescuing(Arriving arriving, Turns turns) {
        store = arriving.store();
        moves = arriving.moves();
        protocol = arriving.protocol();
        this.arriving = arriving;
        this.turns = turns;
    }

    boolean isReceiving(MoveIn move) {
        return move.vat == vat;
    }

    void giveUp() {
        vat = Names.NONE;
    }

    /** After the first repair, what the vat held may have been collected. */
    boolean accepts(Rescue rescue) {
        if (rescue.step() != Rescue.Step.OFFER) {
            return rescue.vat() == vat;
        }
        MoveFrame.Cut offer = (MoveFrame.Cut) frameOf(rescue);
        Vat offered =
                Decoder.whole(Objects.requireNonNull(offer.rows().getFirst().value()), Vat::read);
        return store.version() >= Versions.SECOND
                && protocol.abandonments.has(rescue.source())
                && !protocol.abandonments.isRepaired(rescue.source())
                && !(moves.arriving.has(offered.id)
                        || moves.leaving.has(offered.id)
                        || protocol.homes.isHere(offered.id))
                && turns.versionOf(offered).equals(offer.version());
    }

    void take(Rescue rescue) {
        switch (rescue.step()) {
            case OFFER -> {
                vat = rescue.vat();
                moves.arriving.add(vat, new MoveIn(vat, store.fresh(Names.Kind.RECORD), rescue.source()));
            }
            case PAGE -> arriving.copied((MoveFrame.Copied) frameOf(rescue));
            case CUT -> {
                arriving.cut((MoveFrame.Cut) frameOf(rescue));
                vat = Names.NONE;
            }
        }
    }

    private static Frame frameOf(Rescue rescue) {
        return Decoder.whole(rescue.frame(), Frame::read);
    }
}
