package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * The turns that are parked, and what has been decided about each. A decision is carried out by {@link Parking}, when the
 * turn's vat reads the mail that announces it.
 */
public final class ParkedTurns {
    private static final int STEP_TURNS = 64;

    /** What is to become of a parked turn. Stored by position. */
    enum Decision {
        WAIT,
        RETRY,
        FAIL
    }

    /** One parked turn. */
    public static final class Row {
        public final long vat;

        /** What its stall is kept under: its object, or its own id if it is parked alone. */
        long object;

        final boolean isCall;

        /** When it was first parked, or last for stopping a node. */
        long timeMillis;

        long resolver;
        long attempts;
        Decision decision = Decision.WAIT;

        /** Why it is parked, or what it is to fail with. */
        Outcome.Failure failure;

        Row(long vat, long object, boolean isCall, long timeMillis, Outcome.Failure failure) {
            this.vat = vat;
            this.object = object;
            this.isCall = isCall;
            this.timeMillis = timeMillis;
            this.failure = failure;
        }

        void write(Encoder out) {
            failure.write(out.name(vat).name(object).flag(isCall).number(timeMillis));
            out.name(resolver).number(attempts).choice(decision);
        }

        public static Row read(Decoder in) {
            Row row = new Row(in.name(), in.name(), in.flag(), in.number(), Outcome.readFailure(in));
            row.resolver = in.name();
            row.attempts = in.number();
            row.decision = in.choice(Decision.values());
            return row;
        }
    }

    final Table<Row> rows;

    private final Store store;
    private final Vats vats;

    public ParkedTurns(Store store, Vats vats) {
        this.store = store;
        this.vats = vats;
        rows = store.table(Space.PARKED_TURNS, Row::write, Row::read);
    }

    /** Has a parked turn run again. Returns false if there is none, or it is about to fail. */
    public boolean retry(long id) {
        return decide(id, Decision.RETRY) != null;
    }

    /** Has a parked turn fail without running. Returns false if there is none. */
    public boolean fail(long id, String reason) {
        Row row = decide(id, Decision.FAIL);
        if (row != null) {
            row.failure = Errors.failedByOperator(reason, row.failure);
        }
        return row != null;
    }

    /** Has all the parked turns of a program run again, since its code may have changed, but for those that stopped a node. */
    public void retryAll(String program) {
        if (rows.size() > 0) {
            vats.post(Names.systemVat(store.kernel()), new Mail.RetryParked(program, Names.NONE));
        }
    }

    /** The same for one vat's parked turns. Only if it has too many for one step do the program's others run again too. */
    public void retryOwn(Vat vat) {
        Table<?> stalls = store.tableOf(Space.STALLS);
        long[] objects = stalls.minors(vat.id, 0, STEP_TURNS + 1);
        if (objects.length > STEP_TURNS) {
            retryAll(vat.program);
            return;
        }
        for (long object : objects) {
            if (stalls.peek(vat.id, object) instanceof Parking.Stall stall) {
                retryIfOf(vat.program, stall.parked);
            }
        }
    }

    /** Does a bounded part of {@link #retryAll}, and posts the rest. */
    public void retrySome(Mail.RetryParked mail) {
        long[] ids = rows.minors(0, mail.fromId(), STEP_TURNS);
        for (long id : ids) {
            retryIfOf(mail.program(), id);
        }
        if (ids.length == STEP_TURNS) {
            vats.post(Names.systemVat(store.kernel()), new Mail.RetryParked(mail.program(), ids[STEP_TURNS - 1] + 1));
        }
    }

    private void retryIfOf(String program, long id) {
        Row row = rows.peek(0, id);
        if (row != null
                && !Errors.isStoppedNode(row.failure)
                && vats.isOpen(row.vat)
                && vats.edit(row.vat).program.equals(program)) {
            retry(id);
        }
    }

    /** When a turn was parked for stopping a node, or zero if it was not. */
    long pardonedMillis(long id) {
        Row row = rows.peek(0, id);
        return row != null && Errors.isStoppedNode(row.failure) ? row.timeMillis : 0;
    }

    /** Notes an attempt that did not get through. */
    void park(long id, long vat, long object, boolean isCall, Turn attempt) {
        Outcome.Failure whole = (Outcome.Failure) attempt.outcome();
        Outcome.Failure why = Failures.brief(whole).withDetails(whole.details());
        Row row = rows.editOrAdd(0, id, () -> new Row(vat, object, isCall, store.timeMillis(), why));
        if (Errors.isStoppedNode(why)) {
            row.timeMillis = store.timeMillis();
        }
        row.object = object;
        row.failure = why;
        row.resolver = attempt.resolver();
        row.decision = Decision.WAIT;
        row.attempts++;
    }

    private @Nullable Row decide(long id, Decision decision) {
        Row row = rows.edit(0, id);
        if (row == null || row.decision == Decision.FAIL || !vats.isOpen(row.vat)) {
            return null;
        }
        if (row.decision == Decision.WAIT || row.object == id) {
            vats.post(row.vat, new Mail.Resume(row.object));
        }
        row.decision = decision;
        return row;
    }
}
