package dev.vatline.kernel.host;

import dev.vatline.base.Decoder;
import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.order.Homes;
import dev.vatline.kernel.session.Sessions;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.kernel.vat.ResidentList;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.Vats;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Lists a kernel's vats and lasting sessions for its host, which gives their names to a new directory shard. */
record Residents(Vats vats, ObjectStore heap, Sessions sessions, Homes homes) implements ResidentList {
    /** It stops early once the states reach {@link Limits#PAGE_BYTES}. */
    @Override
    public List<Delivery.Resident> after(long id, int limit) {
        List<Delivery.Resident> page = new ArrayList<>();
        long bytes = 0;
        for (Vat vat : vats.after(id, limit)) {
            page.add(describe(vat));
            bytes += page.getLast() instanceof Delivery.Resident.Named named
                    ? named.state().sizeBytes()
                    : 0;
            if (bytes >= Limits.PAGE_BYTES) {
                break;
            }
        }
        return page;
    }

    private Delivery.Resident describe(Vat vat) {
        if (!vat.isEnding && vat.isSession && sessions.peek(vat.id).isLasting) {
            Decoder key = new Decoder(sessions.peek(vat.id).nameKey);
            key.tag();
            return new Delivery.Resident.Session(vat.id, key.text(), vat.name);
        }
        // A vat's first object is named just before the vat is, and the others that its birth kernel makes later.
        long[] first = vat.isEnding || vat.isSession || vat.name.isEmpty()
                ? new long[0]
                : heap.objects(vat.id, Names.of(Names.maker(vat.id), 0, Names.Kind.RECORD), 1);
        return first.length > 0 && first[0] < vat.id
                ? new Delivery.Resident.Named(
                        vat.id,
                        vat.name,
                        vat.program,
                        first[0],
                        Objects.requireNonNull(heap.state(vat.id, first[0])),
                        homes.hasMoved(vat.id))
                : new Delivery.Resident.Nameless(vat.id);
    }
}
