package dev.vatline.kernel.host;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.Heap;
import dev.vatline.kernel.vat.Pacing;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.Vats;

/**
 * What the kernel does for a vat between its turns, at a notice that has the vat's own id. Nothing else is stored, so whoever
 * {@linkplain Vats#startErrands starts} one must ask again if a new leader has forgotten it.
 */
public record Errands(Vats vats, Heap heap, Continuations continuations, Pacing pacing, Protocol protocol) {
    void run(Vat vat) {
        boolean hasRowsLeft = heap.weighSome(vat.id);
        if (giveRoom(vat) || hasRowsLeft) {
            vats.startErrands(vat);
        }
    }

    /** One producer has its step before the next is given room, since its batch may use all that there is. */
    private boolean giveRoom(Vat vat) {
        Continuation last = continuations.peek(vat.id, vat.stepWithRoom);
        if (vat.connectionsWithRoom.isEmpty() || (last != null && pacing.isPaced(vat.id, last.object))) {
            return false;
        }
        vat.stepWithRoom = Names.NONE;
        int connection = vat.connectionsWithRoom.removeFirst();
        vat.promiseWithRoom = protocol.connections.giveRoomToOne(vat.id, connection);
        if (vat.promiseWithRoom == Names.NONE) {
            return !vat.connectionsWithRoom.isEmpty();
        }
        vat.connectionsWithRoom.add(connection);
        // The promise's own answer would wait behind all of the vat's mail, and so would each later producer.
        Entry entry = protocol.clists.peek(vat.id, vat.promiseWithRoom);
        if (entry != null && !entry.waiters().isEmpty()) {
            protocol.shortening.settleRoom(vat.id, vat.promiseWithRoom);
        }
        return true;
    }
}
