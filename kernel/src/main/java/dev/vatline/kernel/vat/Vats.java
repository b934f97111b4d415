package dev.vatline.kernel.vat;

import dev.vatline.kernel.Settings;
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
    private static final int LEAST_MAIL = 512;
    private static final int BACKLOG_MAIL = 32;

    final Queues<Mail> inboxes;

    /** Each notice is a promise that has settled, a continuation that is ready, or a paced object to look at. */
    final Queues<Long> notices;

    private final Agenda agenda;
    private final Table<Vat> vats;
    private final Table<Mail> allMail;
    private final int mostMail;

    Vats(Store store, Settings settings, Agenda agenda) {
        mostMail = Math.max(LEAST_MAIL, settings.rowsInMemory() / 4);
        this.agenda = agenda;
        vats = store.table(Space.VATS, Vat::write, Vat::read);
        allMail = store.table(Space.INBOXES, Mail::write, Mail::read);
        inboxes = new Queues<>(allMail);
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

    Mail takeMail(Vat vat) {
        Mail mail = inboxes.pop(vat.id, vat.inbox);
        countAnswer(vat, mail, -1);
        return mail;
    }

    /** Whether a vat has a backlog, in a kernel with so much mail that more would push what it needs out of memory. */
    boolean isBehind(Vat vat) {
        return allMail.size() > mostMail && vat.inbox.length() > BACKLOG_MAIL;
    }

    @Override
    public boolean isBehindWithAnswers(long id) {
        Vat vat = allMail.size() > mostMail ? vats.peek(id, 0) : null;
        return vat != null && vat.answers > BACKLOG_MAIL;
    }

    private static void countAnswer(Vat vat, Mail mail, int change) {
        if (mail instanceof Mail.Told told) {
            vat.answers += change;
            vat.answerBytes += (long) change * told.answer().sizeBytes();
        }
    }

    /** Follows a slice that left a vat with more to do. A long inbox is read before more work can send it to disk. */
    void wakeAgain(Vat vat) {
        if (vat.habits.isLight() && vat.inbox.length() > mostMail) {
            vat.isScheduled = true;
            agenda.addPressing(Agenda.Kind.VAT, vat.id);
        } else {
            wake(vat);
        }
    }

    void wake(Vat vat) {
        if (!vat.isScheduled) {
            vat.isScheduled = true;
            if (vat.habits.isBrief()) {
                agenda.addBrief(Agenda.Kind.VAT, vat.id);
            } else {
                agenda.add(Agenda.Kind.VAT, vat.id);
            }
        }
    }

    @Override
    public void notice(long id, long name) {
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
        countAnswer(vat, mail, 1);
        wake(vat);
        return vat.inbox.tail() - 1;
    }

    @Override
    public String nameOf(long id) {
        Vat vat = vats.peek(id, 0);
        return vat == null ? "" : vat.name;
    }
}
