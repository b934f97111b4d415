package dev.vatline.kernel.vat;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Mailboxes;
import dev.vatline.kernel.store.Agenda;
import dev.vatline.kernel.store.Queues;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Names;
import java.util.Objects;

/** The vats of this kernel, and what waits for each of them. */
final class Vats implements Mailboxes {
    final Queues<Mail> inboxes;

    /** Each notice is a promise that has settled, or a continuation that is ready. */
    final Queues<Long> notices;

    private final Agenda agenda;
    private final Table<Vat> vats;

    Vats(Store store, Agenda agenda) {
        this.agenda = agenda;
        vats = store.table(Space.VATS, Vat::write, Vat::read);
        inboxes = new Queues<>(store.table(Space.INBOXES, Mail::write, Mail::read));
        notices = new Queues<>(store.table(Space.NOTICES, (name, out) -> out.name(name), Decoder::name));
        long system = Names.systemVat(store.kernel());
        if (vats.peek(system, 0) == null) {
            add(new Vat(system, "", "", false));
        }
    }

    Vat add(Vat vat) {
        return vats.add(vat.id, 0, vat);
    }

    Vat edit(long id) {
        return Objects.requireNonNull(vats.edit(id, 0));
    }

    void remove(long id) {
        vats.remove(id, 0);
    }

    /** Starts to end a vat. It takes no more turns. */
    void end(long id) {
        if (isOpen(id)) {
            edit(id).isEnding = true;
            wake(edit(id));
        }
    }

    void wake(Vat vat) {
        if (!vat.isScheduled) {
            vat.isScheduled = true;
            agenda.add(Agenda.Kind.VAT, vat.id);
        }
    }

    void notice(long id, long name) {
        if (isOpen(id)) {
            Vat vat = edit(id);
            notices.push(id, vat.notices, name);
            wake(vat);
        }
    }

    @Override
    public boolean isOpen(long id) {
        Vat vat = vats.peek(id, 0);
        return vat != null && !vat.isEnding;
    }

    @Override
    public long post(long id, Mail mail) {
        Vat vat = edit(id);
        inboxes.push(id, vat.inbox, mail);
        wake(vat);
        return vat.inbox.tail() - 1;
    }

    @Override
    public void noteSettled(long id, long promise) {
        notice(id, promise);
    }
}
