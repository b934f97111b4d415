package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.Debt;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Queues;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Span;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Surroundings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Slows the objects that send past their connections' windows. Such an object's calls and continuations wait in queues of its
 * own until its debt is paid, and the rest of its vat goes on. Near the hard cap they are also {@linkplain VatThrottle slowed together}.
 */
public final class ObjectThrottle {

    /** An object that is in debt, or has work left from when it was. It always has one alarm or one notice to come. */
    public static final class Pace {
        public Debt debt = new Debt();
        public Span calls = new Span();
        public Span continuations = new Span();

        /** The continuations before this index go before the next call. */
        public long continuationsFirst;

        long alarmMillis;

        /** Whether a continuation has added to the debt. Until one does, they need not wait. */
        boolean slowsContinuations;

        boolean isEmpty() {
            return calls.isEmpty() && continuations.isEmpty();
        }

        void write(Encoder out) {
            debt.write(out);
            calls.write(out);
            continuations.write(out);
            out.number(continuationsFirst).number(alarmMillis).flag(slowsContinuations);
        }

        public static Pace read(Decoder in) {
            Pace pace = new Pace();
            pace.debt = Debt.read(in);
            pace.calls = Span.read(in);
            pace.continuations = Span.read(in);
            pace.continuationsFirst = in.number();
            pace.alarmMillis = in.number();
            pace.slowsContinuations = in.flag();
            return pace;
        }
    }

    public final VatThrottle rationing;
    public final Queues<Call> calls;
    public final Queues<Long> continuations;

    private final Store store;
    private final Vats vats;
    private final Alarms alarms;
    private final Protocol protocol;
    private final Table<Pace> paces;

    public ObjectThrottle(Store store, Vats vats, Alarms alarms, Protocol protocol) {
        this.store = store;
        this.vats = vats;
        this.alarms = alarms;
        this.protocol = protocol;
        paces = store.table(Space.PACES, Pace::write, Pace::read);
        rationing = new VatThrottle(store, vats, alarms, protocol);
        calls = vats.pacedCalls;
        continuations = new Queues<>(store.table(Space.PACED_CONTINUATIONS, (id, out) -> out.name(id), Decoder::name));
    }

    /** Puts off a vat's slice. Its mail waits, and does not wake it sooner. */
    public void postpone(Vat vat, long millis) {
        vats.noteBacklog(vat, false);
        alarms.set(
                store.timeMillis() + millis,
                new Alarms.Alarm(Alarms.Kind.VAT, vat.id, store.fresh(Names.Kind.RECORD), 0));
    }

    /** Tells the source of a call that has run, and asks it to wait if more such calls would only queue. */
    void credit(Vat vat, Actor actor) {
        Charge charge = actor.takeCharge();
        if (charge != null) {
            Pace pace = paces.peek(vat.id, actor.object());
            long backlog = pace == null ? 0 : pace.calls.length();
            protocol.replies.credit(charge, vats.isBehind(vat, backlog, charge.connection() == Charge.SESSION));
        }
    }

    /**
     * Notes what a turn owes. A service's objects owe nothing, since one that waited would be overtaken by its kin. They call only
     * each other, and so wait in one inbox.
     */
    void charge(Vat vat, Actor actor, boolean isContinuation) {
        if (actor.debt().isPaid() || vat.program.equals(Surroundings.SERVICE)) {
            return;
        }
        Pace pace = paces.edit(actor.vat(), actor.object());
        if (pace == null) {
            pace = paces.add(actor.vat(), actor.object(), new Pace());
            protocol.exports.hold(actor.object(), 1);
            vats.notice(actor.vat(), actor.object());
        }
        pace.debt.add(actor.debt());
        pace.slowsContinuations |= isContinuation;
        long pauseMillis = protocol.connections.pauseMillis(vat.id, actor.debt());
        if (pauseMillis > 0) {
            rationing.pause(vat.id, pauseMillis);
        }
    }

    /** Whether some of an object's steps wait until it has paid for what it sent on a connection. */
    public boolean hasStepsWaitingFor(long vat, long object, int connection) {
        Pace pace = paces.peek(vat, object);
        return pace != null
                && !pace.continuations.isEmpty()
                && !pace.debt.isPaid()
                && pace.debt.connection() == connection;
    }

    boolean isPaced(long vat, long object) {
        return paces.peek(vat, object) != null;
    }

    /** Keeps a call if its object is being paced, and returns whether it did. */
    public boolean holdsBack(long vat, Call call) {
        Pace pace = paces.edit(vat, call.target());
        if (pace == null || isClear(pace)) {
            return false;
        }
        pace.continuationsFirst = pace.calls.isEmpty() ? pace.continuations.tail() : pace.continuationsFirst;
        calls.push(call.target(), pace.calls, call);
        return true;
    }

    public boolean holdsBack(long vat, long object, long continuation) {
        Pace pace = paces.peek(vat, object);
        if (pace == null || !pace.slowsContinuations || isClear(pace)) {
            return false;
        }
        continuations.push(object, Objects.requireNonNull(paces.edit(vat, object)).continuations, continuation);
        return true;
    }

    /** Whether a paced object has paid enough of its debt to take a turn. */
    boolean allowsTurn(long vat, long object) {
        Debt debt = Objects.requireNonNull(paces.edit(vat, object)).debt;
        var _ = protocol.connections.payOff(vat, debt);
        return protocol.connections.isSmall(debt);
    }

    /** Acts on an object's notice. Returns its pace if it can take one turn now, and then another notice follows. */
    @Nullable
    public Pace review(long vat, long object) {
        Pace pace = Objects.requireNonNull(paces.edit(vat, object));
        long waitMillis = protocol.connections.payOff(vat, pace.debt);
        if (protocol.connections.isSmall(pace.debt) && !pace.isEmpty()) {
            vats.noteMoving(pace.calls.length());
            return pace;
        }
        if (pace.debt.isPaid()) {
            remove(vat, object, pace);
        } else {
            pace.alarmMillis = store.timeMillis() + Math.max(1, waitMillis);
            alarms.set(pace.alarmMillis, new Alarms.Alarm(Alarms.Kind.NOTICE, vat, object, 0));
        }
        return null;
    }

    /** Turns a paced object's alarm into its notice, which can go along with its vat. */
    public void ringNow(long vat, long object) {
        if (alarms.cancel(Objects.requireNonNull(paces.peek(vat, object)).alarmMillis, object)) {
            vats.notice(vat, object);
        }
    }

    /** Removes one thing that waits in an ended vat, and returns false if there was none. */
    public boolean dismantle(long vat) {
        long[] objects = paces.minors(vat, 0, 1);
        for (long object : objects) {
            Pace pace = Objects.requireNonNull(paces.edit(vat, object));
            if (!pace.calls.isEmpty()) {
                protocol.replies.reject(calls.pop(object, pace.calls), Errors.vatEnded());
            } else if (!pace.continuations.isEmpty()) {
                continuations.pop(object, pace.continuations);
            } else {
                remove(vat, object, pace);
            }
        }
        return objects.length > 0;
    }

    private boolean isClear(Pace pace) {
        return pace.isEmpty() && protocol.connections.isSmall(pace.debt);
    }

    private void remove(long vat, long object, Pace pace) {
        paces.remove(vat, object);
        alarms.cancel(pace.alarmMillis, object);
        protocol.exports.release(object, 1);
    }
}
