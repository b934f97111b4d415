package dev.vatline.kernel.vat;

import dev.vatline.base.CallId;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.order.FailureList;
import dev.vatline.kernel.order.Places;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Replies;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The failures that nobody observed, until an operator dismisses them. A failed turn's message is kept with it, so that it
 * can be sent again.
 */
public final class Failures implements FailureList {
    private static final int TEXT_CHARACTERS = 2000;
    private static final int RECENT_KINDS = 256;

    /** If the message was kept, it is a continuation of {@code vat} with the failure's id. */
    public record Row(long vat, Unobserved failure) {
        void write(Encoder out) {
            out.name(vat).name(failure.id()).number(failure.timeMillis());
            failure.failure().write(out.text(failure.vatName()).name(failure.object()));
            out.number(failure.times());
        }

        public static Row read(Decoder in) {
            return new Row(
                    in.name(),
                    new Unobserved(in.name(), in.number(), in.text(), in.name(), Outcome.readFailure(in), in.number()));
        }
    }

    private final Store store;
    private final Vats vats;
    private final MoveTables moves;
    private final Continuations continuations;
    private final Protocol protocol;
    private final Replies replies;
    private final Places places;
    private final Table<Row> rows;
    private final Table<Row> undone;

    /** The ids of recent failures that have no message. A flood of refused sends then only counts up one row. */
    private final Map<Outcome.Failure, Long> recent = new HashMap<>();

    public Failures(Store store, Vats vats, MoveTables moves, Continuations continuations, Protocol protocol) {
        this.store = store;
        this.vats = vats;
        this.moves = moves;
        this.continuations = continuations;
        this.protocol = protocol;
        replies = protocol.replies;
        places = protocol.places;
        rows = store.table(Space.FAILURES, Row::write, Row::read);
        undone = store.table(Space.UNDONE_CALLS, Row::write, Row::read);
    }

    /** All of them, oldest first. */
    public List<Unobserved> list() {
        return rows.allKeys().stream()
                .map(key -> Objects.requireNonNull(rows.peek(0, key.minor())))
                .filter(this::isListed)
                .map(Row::failure)
                .sorted(Comparator.comparingLong(Unobserved::timeMillis))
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
        Row row = rows.peek(0, id);
        if (row == null || !isListed(row)) {
            return false;
        }
        rows.remove(0, id);
        continuations.drop(row.vat, id);
        return true;
    }

    /** While its vat moves, two kernels have its row. */
    public boolean isListed(Row row) {
        return !moves.isCopy(row.vat);
    }

    public boolean has(long id) {
        return rows.peek(0, id) != null;
    }

    /** A retry needs the kept message, which is deleted when its vat ends. Formats 1 and 2 kept those of hosts too. */
    public boolean canRetry(Row row) {
        return row.failure.object() != Names.NONE
                && !Names.isHost(row.failure.object())
                && vats.isOpen(row.vat)
                && !lacksCallId(row);
    }

    /** Formats 1 and 2 did not keep the id of a call to a client. Under a new one, it could be applied twice. */
    private boolean lacksCallId(Row row) {
        Continuation kept = vats.isSession(row.vat) ? continuations.peek(row.vat, row.failure.id()) : null;
        return kept != null && kept.callId == null;
    }

    @Override
    public void add(Outcome.Failure whole, long times) {
        Outcome.Failure failure = brief(whole);
        Row same = rows.peek(0, recent.getOrDefault(failure, Names.NONE));
        if (same != null) {
            Unobserved first = same.failure;
            Unobserved more =
                    new Unobserved(first.id(), first.timeMillis(), "", Names.NONE, failure, first.times() + times);
            rows.put(0, first.id(), new Row(Names.NONE, more));
            return;
        }
        if (recent.size() == RECENT_KINDS) {
            recent.clear();
        }
        recent.put(failure, add(describe(Names.NONE, Names.NONE, whole, times)));
    }

    /** Records a failed step, and keeps its message. */
    public void record(long vat, Continuation message, Outcome.Failure failure) {
        add(Names.isHost(message.object) ? describe(Names.NONE, Names.NONE, failure, 1) : keep(vat, message, failure));
    }

    /**
     * Fails a call whose first turn was undone, and keeps the whole call for a retry. It is listed now if nobody holds its
     * result, and otherwise if the holder lets go without a look. Returns false, having done nothing, if it cannot be kept.
     * A call to a host cannot: by the time of a retry, its token may be revoked, and its name may be another vat's.
     *
     * @param callId what a client knows the call by, or null in a vat
     */
    public boolean failAndKeep(
            Vat vat, Call call, @Nullable CallId callId, Outcome.Failure failure, @Nullable Trace trace) {
        Reply reply = replies.stillWanted(call.reply());
        boolean isWanted = !reply.equals(Reply.NONE);
        if (vat.isEnding
                || Names.isHost(call.target())
                || call.context().grant() != null
                || (isWanted && !canWaitForHolder(call, reply))) {
            return false;
        }
        boolean isChain = call.steps().rest() != null;
        Continuation kept =
                Continuation.toRetry(call.target(), call.steps().first().value(), trace, true);
        if (isChain) {
            replies.credit(call.context().charge());
        }
        if (isChain || vat.isSession) {
            kept.chain = call.steps();
            kept.callId = callId;
        }
        if (isWanted) {
            undone.add(reply.place(), WITH_PLACE, keep(vat.id, kept, failure));
            replies.failUndone(reply, isChain ? failure.asNotRun() : failure);
        } else {
            record(vat.id, kept, failure);
        }
        return true;
    }

    @Override
    public boolean addUndoneCall(long promise) {
        Row row = takeUndone(promise, true);
        if (row != null) {
            settleUndone(new MoveFrame.Undone(row.vat, row.failure.id(), store.encode(row, Row::write)));
        }
        return row != null;
    }

    @Override
    public void keepUndoneCall(long promise) {
        Row row = takeUndone(promise, false);
        if (row != null) {
            undone.add(promise, KEPT, row);
        }
    }

    private @Nullable Row takeUndone(long promise, boolean evenIfKept) {
        Row row = undone.remove(promise, WITH_PLACE);
        return row == null && evenIfKept ? undone.remove(promise, KEPT) : row;
    }

    @Override
    public void dropUndoneCall(long promise, boolean evenIfKept) {
        Row row = takeUndone(promise, evenIfKept);
        if (row != null) {
            settleUndone(new MoveFrame.Undone(row.vat, row.failure.id(), null));
        }
    }

    /** Lists or drops an undone call. The call has moved with its vat, so the order may have to be sent there. */
    public void settleUndone(MoveFrame.Undone undoneCall) {
        byte[] row = undoneCall.row();
        if (!protocol.homes.isHere(undoneCall.vat())) {
            protocol.handover.sendAfter(undoneCall.vat(), undoneCall);
        } else if (row != null) {
            add(Decoder.whole(row, Row::read));
        } else {
            continuations.drop(undoneCall.vat(), undoneCall.call());
        }
    }

    /** A failure with its texts cut to a size that is cheap to store and to list. */
    static Outcome.Failure brief(Outcome.Failure failure) {
        return new Outcome.Failure(
                failure.certainty(), brief(failure.type()), brief(failure.message()), brief(failure.origin()));
    }

    /** A resolver must be dropped now, since the holder may be waiting for its promise instead of for the result. */
    private boolean canWaitForHolder(Call call, Reply reply) {
        return reply.place() != Names.NONE
                && !places.isResolved(reply.place())
                && call.steps().toList().stream()
                        .flatMap(parcel -> parcel.copies().stream())
                        .noneMatch(copy -> Names.kind(copy.name()) == Names.Kind.RESOLVER);
    }

    private Row keep(long vat, Continuation message, Outcome.Failure failure) {
        Row row = describe(vat, message.object, failure, 1);
        continuations.keep(vat, row.failure.id(), message);
        return row;
    }

    private Row describe(long vat, long object, Outcome.Failure failure, long times) {
        long id = store.fresh(Names.Kind.RECORD);
        long timeMillis = protocol.homes.timeOf(vat, store.timeMillis());
        return new Row(vat, new Unobserved(id, timeMillis, vats.nameOf(vat), object, brief(failure), times));
    }

    private long add(Row row) {
        rows.add(0, row.failure.id(), row);
        return row.failure.id();
    }

    private static String brief(String text) {
        return text.length() <= TEXT_CHARACTERS ? text : text.substring(0, TEXT_CHARACTERS) + "...";
    }
}
