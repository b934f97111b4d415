package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.order.Replies;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The failures that nobody observed, until an operator dismisses them. A failed turn's message is kept with it, so that it
 * can be sent again.
 */
public final class Failures {
    private static final int TEXT_CHARACTERS = 2000;
    private static final int RECENT_KINDS = 256;

    /** If the message was kept, it is a continuation of {@code vat} with the failure's id. */
    record Row(long vat, Unobserved failure) {
        void write(Encoder out) {
            out.name(vat).name(failure.id()).number(failure.timeMillis());
            failure.failure().write(out.text(failure.vatName()).name(failure.object()));
            if (failure.times() > 1) {
                out.number(failure.times());
            }
        }

        static Row read(Decoder in) {
            return new Row(
                    in.name(),
                    new Unobserved(
                            in.name(),
                            in.number(),
                            in.text(),
                            in.name(),
                            Outcome.readFailure(in),
                            in.remaining() > 0 ? in.number() : 1));
        }
    }

    private final Store store;
    private final Vats vats;
    private final Continuations continuations;
    private final Replies replies;
    private final Table<Row> rows;

    /** The ids of recent failures that have no message. A flood of refused sends then only counts up one row. */
    private final Map<Outcome.Failure, Long> recent = new HashMap<>();

    Failures(Store store, Vats vats, Continuations continuations, Replies replies) {
        this.store = store;
        this.vats = vats;
        this.continuations = continuations;
        this.replies = replies;
        rows = store.table(Space.FAILURES, Row::write, Row::read);
    }

    /** All of them, oldest first. */
    public List<Unobserved> list() {
        return rows.allKeys().stream()
                .map(key -> Objects.requireNonNull(rows.peek(0, key.minor())).failure)
                .toList();
    }

    /** Messages for one object are delivered in the order of their retries. */
    public boolean retry(long id) {
        Row row = rows.peek(0, id);
        if (row == null || !canRetry(row)) {
            return false;
        }
        rows.remove(0, id);
        vats.notice(row.vat, id);
        return true;
    }

    public boolean dismiss(long id) {
        Row row = rows.remove(0, id);
        if (row != null) {
            continuations.drop(row.vat, id);
        }
        return row != null;
    }

    boolean has(long id) {
        return rows.peek(0, id) != null;
    }

    /** Its message went with its vat, if that has ended. */
    boolean canRetry(Row row) {
        return row.failure.object() != Names.NONE && vats.isOpen(row.vat);
    }

    /** Records a failure that cannot be retried. */
    void record(Outcome.Failure whole) {
        Outcome.Failure failure = brief(whole);
        Row same = rows.peek(0, recent.getOrDefault(failure, Names.NONE));
        if (same != null) {
            Unobserved first = same.failure;
            Unobserved more =
                    new Unobserved(first.id(), first.timeMillis(), "", Names.NONE, failure, first.times() + 1);
            rows.put(0, first.id(), new Row(Names.NONE, more));
            return;
        }
        if (recent.size() == RECENT_KINDS) {
            recent.clear();
        }
        recent.put(failure, add(Names.NONE, Names.NONE, whole));
    }

    /** Records a failed step, and keeps its message. */
    void record(long vat, Continuation message, Outcome.Failure failure) {
        continuations.keep(vat, add(vat, message.object, failure), message);
    }

    /**
     * Records the failure of a call's first message and keeps the whole call, if nobody waits for its result. Returns
     * whether it did. A client's grant is not kept, since its token may be revoked before the retry.
     */
    boolean recordIfUnobserved(Vat vat, Call call, Outcome.Failure failure, @Nullable Trace trace) {
        if (vat.isEnding
                || call.context().grant() != null
                || !replies.stillWanted(call.reply()).equals(Reply.NONE)) {
            return false;
        }
        Continuation kept =
                Continuation.toRetry(call.target(), call.steps().first().value(), trace, true);
        if (call.steps().rest() != null) {
            replies.credit(call.context().charge());
        }
        if (call.steps().rest() != null || vat.isSession) {
            kept.chain = call.steps();
        }
        record(vat.id, kept, failure);
        return true;
    }

    /** A failure with its texts cut to a size that is cheap to store and to list. */
    static Outcome.Failure brief(Outcome.Failure failure) {
        return new Outcome.Failure(
                failure.certainty(), brief(failure.type()), brief(failure.message()), brief(failure.origin()));
    }

    private long add(long vat, long object, Outcome.Failure failure) {
        long id = store.fresh(Names.Kind.RECORD);
        rows.add(
                0,
                id,
                new Row(vat, new Unobserved(id, store.timeMillis(), vats.nameOf(vat), object, brief(failure), 1)));
        return id;
    }

    private static String brief(String text) {
        return text.length() <= TEXT_CHARACTERS ? text : text.substring(0, TEXT_CHARACTERS) + "...";
    }
}
