package dev.vatline.kernel.host;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.kernel.vat.ObjectThrottle;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.Vats;

/**
 * What the kernel does for a vat between its turns. A notice with the vat's own id has it weighed, and one with a kernel's system vat
 * offers room on its connection to that kernel.
 */
public record Errands(
        Vats vats, ObjectStore heap, Continuations continuations, ObjectThrottle pacing, Protocol protocol) {
    static boolean isErrand(Vat vat, long notice) {
        return notice == vat.id || Names.isSystemVat(notice);
    }

    /** Acts on the vat's first notice, and takes it. */
    void run(Vat vat, long notice) {
        long promise = Names.isSystemVat(notice) ? giveRoom(vat, Names.maker(notice)) : Names.NONE;
        if (promise == Names.NONE) {
            vats.notices.pop(vat.id, vat.notices);
        } else {
            // Its step comes next, before anything else can use the room.
            vats.notices.replace(vat.id, vat.notices.head(), _ -> promise);
        }
        if (promise != Names.NONE || (notice == vat.id && heap.weighSome(vat.id))) {
            vats.startErrand(vat, notice);
        }
    }

    private long giveRoom(Vat vat, int connection) {
        long promise =
                protocol.connections.giveRoomToOne(vat.id, connection, next -> !wouldQueue(vat, connection, next));
        Entry entry = promise == Names.NONE ? null : protocol.clists.peek(vat.id, promise);
        // The promise's own answer would wait behind all of the vat's mail.
        if (entry != null && !entry.waiters().isEmpty()) {
            protocol.shortening.settleRoom(vat.id, promise);
        }
        return promise;
    }

    private boolean wouldQueue(Vat vat, int connection, long promise) {
        Entry entry = protocol.clists.peek(vat.id, promise);
        Entry.Waiter waiter = entry == null ? null : entry.waiters().first();
        Continuation step = waiter == null ? null : continuations.peek(vat.id, waiter.continuation());
        return step != null && pacing.hasStepsWaitingFor(vat.id, step.object, connection);
    }
}
