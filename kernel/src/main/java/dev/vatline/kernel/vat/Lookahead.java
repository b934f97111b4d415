package dev.vatline.kernel.vat;

import java.util.ArrayList;
import java.util.List;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Probes;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Agenda;

/**
 * Brings what the next turns will need into the processor's cache. Under load each turn would wait for memory twenty times
 * in a row. Here each loop follows one or two more pointers for many pieces of mail, so {@linkplain Probes those waits overlap}. It reads only cached
 * rows, and changes none.
 */
public final class Lookahead {
    private static final int LEAST_WORK = 4;
    private static final int MOST_VATS = 20;

    /** What a slice gets through. */
    private static final int MAIL_OF_A_VAT = 16;

    private final Agenda agenda;
    private final Store store;
    private final Probes owners = new Probes();
    private final Probes mail = new Probes();
    private final Probes targets = new Probes();
    private final Probes promises = new Probes();
    private final Probes steps = new Probes();
    private final Probes objects = new Probes();
    private int slicesUntilLook;

    public Lookahead(Store store, Agenda agenda) {
        this.store = store;
        this.agenda = agenda;
    }

    /** Looks ahead for this vat's mail and for that of the next vats, unless it has lately done so. */
    public void beforeSlice(Vat vat) {
        slicesUntilLook = Math.max(0, slicesUntilLook - 1);
        boolean fillsSlice = vat.inbox.length() >= MAIL_OF_A_VAT / 2;
boolean isForeseen = vat.inbox.isEmpty() || vat.inbox.head() < vat.foreseenMail;
if (!fillsSlice && (isForeseen || slicesUntilLook > 0 || agenda.size() + vat.inbox.length() < LEAST_WORK)) { return; }
vat.foreseenMail = 0;
owners.clear().add(vat.id, 0);
agenda.listUpcoming(owners, fillsSlice ? 1 : MOST_VATS);
slicesUntilLook = owners.size() / 4;
        followVats();
        followMail();
        var _ = store.tableOf(Space.EXPORTS).prefetch(targets);
        followPromises();
        followSteps();
        followObjects();
    }

    private void followVats() {
        List<?> vats = store.tableOf(Space.VATS).prefetch(owners);
        for (int i = 0; i < vats.size(); i++) {
            if (vats.get(i) instanceof Vat vat) {
                owners.touched(vat.inbox.tail() + vat.notices.tail() + (vat.meter == null ? 0 : vat.meter.nanos));
            }
        }
        mail.clear();
        owners.clear();
        for (int i = 0; i < vats.size() && mail.size() + MAIL_OF_A_VAT <= Probes.MOST; i++) {
            if (vats.get(i) instanceof Vat vat && vat.foreseenMail <= vat.inbox.head()) {
                owners.add(vat.id, 0);
                vat.foreseenMail = Math.min(vat.inbox.tail(), vat.inbox.head() + MAIL_OF_A_VAT);
                for (long index = vat.inbox.head(); index < vat.foreseenMail; index++) { mail.add(vat.id, index); }
            }
        }
        store.savedSizes.prefetch(owners);
    }

    private void followMail() {
        List<?> found = store.tableOf(Space.INBOXES).prefetch(mail);
        List<Call> calls = new ArrayList<>(found.size());
        List<Answer> answers = new ArrayList<>(found.size());
        promises.clear();
        steps.clear();
        owners.clear();
        for (int i = 0; i < found.size(); i++) {
            long vat = mail.major(i);
            Object next = found.get(i);
            if (next instanceof Mail.Delivery delivery) {
                calls.add(delivery.call());
                owners.add(vat, 0);
            } else if (next instanceof Mail.Told told) {
                answers.add(told.answer());
                promises.add(vat, told.promise());
            } else if (next instanceof Mail.Due due) {
                steps.add(vat, due.continuation());
            }
        }
        for (int i = 0; i < answers.size(); i++) {
            mail.touched(answers.get(i).outcome() instanceof Outcome.Data data ? data.value().sizeBytes() : 0);
        }
        for (int i = 0; i < calls.size(); i++) {
            Call call = calls.get(i);
            mail.touched(call.reply().place() + call.steps().first().value().sizeBytes());
        }
        targets.clear();
        objects.clear();
        for (int i = 0; i < calls.size(); i++) {
            targets.add(calls.get(i).target(), 0);
            objects.add(owners.major(i), calls.get(i).target());
        }
    }

    private void followPromises() {
        List<?> entries = store.tableOf(Space.ENTRIES).prefetch(promises);
        for (int i = 0; i < entries.size(); i++) {
            Entry.Waiter waiter = entries.get(i) instanceof Entry entry && entry.isUnresolved() ? entry.waiters().first() : null;
            steps.add(promises.major(i), waiter == null ? ImpliedEntries.stepOf(promises.minor(i)) : waiter.continuation());
        }
    }

    private void followSteps() {
        List<?> found = store.tableOf(Space.CONTINUATIONS).prefetch(steps);
        for (int i = 0; i < found.size(); i++) {
            steps.touched(found.get(i) instanceof Continuation step ? step.promises.length + step.message.sizeBytes() : 0);
        }
        for (int i = 0; i < found.size(); i++) {
            if (found.get(i) instanceof Continuation step) { objects.add(steps.major(i), step.object); }
        }
    }

    private void followObjects() {
        List<?> states = store.tableOf(Space.STATES).prefetch(objects);
        for (int i = 0; i < states.size(); i++) { objects.touched(states.get(i) instanceof Value state ? state.sizeBytes() : 0); }
        for (int i = 0; i < states.size(); i++) { objects.touched(states.get(i) instanceof Value state ? state.touch() : 0); }
    }
}
