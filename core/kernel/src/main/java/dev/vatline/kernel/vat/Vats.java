package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.flow.Window;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.order.LateIds;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Mailboxes;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Queues;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The vats of this kernel, and what waits for each of them. */
public final class Vats implements Mailboxes {

    public final Queues<Mail> inboxes;

    /** Each notice is a promise that has settled, a continuation that is ready, or a paced object to look at. */
    public final Queues<Long> notices;

    /** What waits for paced objects, by object. */
    final Queues<Call> pacedCalls;

    private final Store store;
    private final RunQueue agenda;
    private final Table<Vat> vats;
    private final Table<Mail> allMail;
    private final Table<Call> allPacedCalls;

    private final int cachedRows;
    private final RunnableMail runnableMail = new RunnableMail();

    private final LongInboxes longInboxes = new LongInboxes(runnableMail);

    /** The longest queue of a paced object that has moved in the present slice. */
    private long movingCalls;

    public Vats(Store store, Settings settings, RunQueue agenda) {
        cachedRows = settings.rowsInMemory();
        this.store = store;
        this.agenda = agenda;
        vats = store.table(Space.VATS, Vat::write, Vat::read).withUsualForms(Vat::usualForm);
        allMail = store.table(Space.INBOXES, Mail::write, Mail::read);
        inboxes = new Queues<>(allMail, new LateIds(store, Space.INBOXES)::nameMail);
        allPacedCalls = store.table(Space.PACED_CALLS, Call::writeFields, Call::readFields);
        pacedCalls = new Queues<>(allPacedCalls, new LateIds(store, Space.PACED_CALLS)::name);
        notices = new Queues<>(store.table(Space.NOTICES, (name, out) -> out.name(name), Decoder::name));
        if (store.isNew()) {
            add(new Vat(Names.systemVat(store.kernel()), "", "", false));
        }
    }

    public Vat add(Vat vat) {
        return vats.add(vat.id, 0, vat);
    }

    public Vat edit(long id) {
        return Objects.requireNonNull(vats.edit(id, 0));
    }

    /** As {@link #edit}, or null if the vat is not here. */
    public @Nullable Vat editIfHere(long id) {
        return vats.edit(id, 0);
    }

    @Nullable
    Vat inMemory(long id) {
        return vats.cached(id, 0);
    }

    /** Up to {@code limit} of the vats with higher ids, in order. */
    public List<Vat> after(long id, int limit) {
        return vats.keys(new Key(id + 1, 0), new Key(Long.MAX_VALUE, 0), limit).stream()
                .map(key -> Objects.requireNonNull(vats.peek(key.major(), 0)))
                .toList();
    }

    /** A task or an alarm may outlast its vat's stay here. */
    public boolean has(long id) {
        return vats.peek(id, 0) != null;
    }

    /** Mail may have been counted for it since its last slice, while it was stopped for a move. */
    public void remove(long id) {
        runnableMail.remove(id);
        longInboxes.remove(id);
        vats.remove(id, 0);
    }

    /** Starts to end a vat. It takes no more turns. */
    public void end(long id) {
        if (isOpen(id)) {
            edit(id).isEnding = true;
            wake(edit(id));
        }
    }

    public Mail takeMail(Vat vat) {
        Mail mail = inboxes.pop(vat.id, vat.inbox);
        countAnswer(vat, mail, -1);
        return mail;
    }

    /**
     * Whether a vat or one of its paced objects has a backlog, in a kernel that has too much of that. Slowing a client costs
     * its kernel nothing, so that starts sooner.
     */
    boolean isBehind(Vat vat, long pacedBacklog, boolean isForClient) {
        return Window.isBusy(vat.inbox.length(), allMail.size(), cachedRows, isForClient)
                || Window.isBusy(pacedBacklog, allPacedCalls.size(), cachedRows, isForClient);
    }

    /** While many calls wait to start more work, the answers to the work under way go first. */
    @Override
    public boolean isBehindWithAnswers(long id) {
        if (allMail.size() <= Window.LEAST_BUSY_MAIL) {
            return false;
        }
        Vat vat = vats.peek(id, 0);
        boolean startsMore = allPacedCalls.size() > Window.LEAST_BUSY_MAIL;
        return vat != null && Window.isBusy(vat.answers, allMail.size(), cachedRows, startsMore);
    }

    @Override
    public long unreadMail(long id) {
        return Objects.requireNonNull(vats.peek(id, 0)).inbox.length();
    }

    /** A host has its own way to make its callers take turns, and a client reads at its own pace. */
    @Override
    public @Nullable LongSupplier watchInbox(long id) {
        if (allMail.size() <= Window.LEAST_BUSY_MAIL && longInboxes.isEmpty()) {
            return null;
        }
        Vat vat = Objects.requireNonNull(vats.peek(id, 0));
        boolean isBusy = !vat.isSession
                && !Names.isSystemVat(id)
                && Window.isBusy(vat.inbox.length(), allMail.size(), cachedRows, true);
        return longInboxes.watch(vat, isBusy, store.timeMillis())
                ? () -> longInboxes.waitMillis(vats.peek(id, 0), store.timeMillis())
                : null;
    }

    @Override
    public long runnableMail() {
        return runnableMail.work();
    }

    /** The vats that have had mail since their last slice, or that it left with more to do. */
    Stream<Vat> withWork() {
        return runnableMail.vats().stream().map(id -> vats.peek(id, 0)).filter(Objects::nonNull);
    }

    private static void countAnswer(Vat vat, Mail mail, int change) {
        if (mail instanceof Mail.Told told) {
            vat.answers += change;
            vat.answerBytes += (long) change * told.answer().sizeBytes();
        }
    }

    /** Notes that a paced object takes a turn. What waits for it then counts as its vat's mail. */
    void noteMoving(long calls) {
        movingCalls = Math.max(movingCalls, calls);
    }

    /** Follows each slice of a vat. */
    public void noteBacklog(Vat vat, boolean hasMore) {
        if (hasMore) {
            runnableMail.noteSlice(vat, movingCalls, store.timeMillis());
        } else {
            runnableMail.remove(vat.id);
        }
        movingCalls = 0;
    }

    /** Has a vat join the agenda again, or rest. */
    public void endSlice(Vat vat, boolean hasMore) {
        noteBacklog(vat, hasMore);
        vat.isScheduled = false;
        if (hasMore) {
            wake(vat);
        } else {
            vat.rest();
        }
    }

    @Override
    public void wake(long id) {
        wake(edit(id));
    }

    public void wake(Vat vat) {
        if (!vat.isScheduled) {
            vat.isScheduled = true;
            RunQueue.Lane lane = agenda.addVat(vat.id, vat.lane);
            if (vat.lane == null || vat.lane.isForgotten()) {
                vat.lane = lane;
            }
        }
    }

    @Override
    public void notice(long id, long name) {
        Vat vat = editIfHere(id);
        if (vat != null && !vat.isEnding) {
            notices.push(id, vat.notices, name);
            wake(vat);
        }
    }

    @Override
    public boolean offerRoom(long id, int connection) {
        Vat vat = editIfHere(id);
        if (vat == null || vat.isEnding || vat.isSession) {
            return false;
        }
        startErrand(vat, Names.systemVat(connection));
        return true;
    }

    /** Gives a vat the notice of an errand, unless that is its last already. */
    public void startErrand(Vat vat, long notice) {
        if (vat.notices.isEmpty() || notices.get(vat.id, vat.notices.tail() - 1) != notice) {
            notice(vat.id, notice);
        }
    }

    @Override
    public boolean isOpen(long id) {
        Vat vat = vats.peek(id, 0);
        return vat != null && !vat.isEnding;
    }

    public boolean isSession(long id) {
        Vat vat = vats.peek(id, 0);
        return vat != null && vat.isSession;
    }

    @Override
    public long post(long id, Mail mail) {
        return post(edit(id), mail);
    }

    @Override
    public boolean postIfOpen(long id, Mail mail) {
        Vat vat = editIfHere(id);
        if (vat == null || vat.isEnding) {
            return false;
        }
        post(vat, mail);
        return true;
    }

    long post(Vat vat, Mail mail) {
        inboxes.push(vat.id, vat.inbox, mail);
        countAnswer(vat, mail, 1);
        if (vat.isScheduled && allMail.size() > Window.LEAST_BUSY_MAIL) {
            runnableMail.notePosted(vat.id);
        }
        wake(vat);
        return vat.inbox.tail() - 1;
    }

    /** Has an object's stall go on before all other mail, if the vat has had any. */
    void resumeFirst(Vat vat, long object) {
        if (vat.inbox.head() == 0) {
            post(vat.id, new Mail.Resume(object));
        } else {
            inboxes.pushFirst(vat.id, vat.inbox, new Mail.Resume(object));
            wake(vat);
        }
    }

    @Override
    public String nameOf(long id) {
        Vat vat = vats.peek(id, 0);
        return vat == null ? "" : vat.name;
    }

    /** The vat must be here. */
    String programOf(long id) {
        return Objects.requireNonNull(vats.peek(id, 0)).program;
    }

    /** Sends a kernel's own message to its host. Nobody hears the answer. */
    public void tellHost(Value message) {
        Continuation call = Continuation.toRetry(Names.host(store.kernel()), message, null, true);
        post(Names.systemVat(store.kernel()), new Mail.Delivery(call.asCall()));
    }
}
