package dev.vatline.kernel.vat;

import dev.vatline.base.CallId;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.order.FailureList;
import dev.vatline.kernel.order.Places;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Replies;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import dev.vatline.wire.session.Fingerprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The failures that nobody observed, until an operator dismisses them. A failed turn's message is kept with it, so that it
 * can be sent again. A failure with no message is one row for all that are alike. Either kind moves with its vat.
 */
public final class Failures implements FailureList {
    private static final int TEXT_CHARACTERS = 2000;
    private static final int RECENT_KINDS = 256;
    private static final int STEP_ROWS = 256;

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

    /** The ids of those that have a vat and no message, by that vat and their {@link #hash}. */
    private final Table<Long> owned;

    /** The ids of recent failures that have neither. A flood of refused sends then only counts up one row. */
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
        owned = store.table(Space.OWNED_FAILURES, (id, out) -> out.name(id), Decoder::name);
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
        if (isOwned(row) && Objects.equals(owned.peek(row.vat, hash(row.failure.failure())), id)) {
            owned.remove(row.vat, hash(row.failure.failure()));
        }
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
    public long ownerFor(long holder) {
        return mayOwn(holder) && store.version() >= Versions.V6 ? holder : Names.NONE;
    }

    @Override
    public void add(long vat, Outcome.Failure whole, long times) {
        Outcome.Failure failure = brief(whole);
        long owner = ownerFor(vat);
        int home = owner == Names.NONE ? store.kernel() : protocol.homes.kernelOf(owner);
        if (home != store.kernel() && !protocol.links.isAbandoned(home)) {
            protocol.handover.sendAfter(owner, new MoveFrame.Failed(owner, failure, times));
        } else if (home != store.kernel() || !vats.isOpen(owner) || !addOwned(owner, failure, times)) {
            addUnowned(failure, times);
        }
    }

    /** Whether a vat has failures that {@link #handOver} would give. */
    public boolean hasOwned(long vat) {
        return owned.minors(vat, 0, 1).length > 0;
    }

    /** Removes some of a leaving vat's failures that keep no call, and returns their rows. */
    public List<MoveFrame.CopiedRow> handOver(long vat) {
        List<MoveFrame.CopiedRow> page = new ArrayList<>();
        for (long hash : owned.minors(vat, 0, STEP_ROWS)) {
            long id = Objects.requireNonNull(owned.remove(vat, hash));
            Row row = Objects.requireNonNull(rows.remove(0, id));
            page.add(new MoveFrame.CopiedRow(Key.toBytes(Space.FAILURES, 0, id), store.encode(row, Row::write)));
        }
        return page;
    }

    /** Writes or deletes the row of a failure whose vat does not run here. */
    public void putCopy(Key key, byte @Nullable [] bytes) {
        rows.putEncoded(key, bytes);
        Row row = rows.peek(0, key.minor());
        if (row != null && isOwned(row) && ownerFor(row.vat) != Names.NONE) {
            owned.put(row.vat, hash(row.failure.failure()), key.minor());
        }
    }

    private boolean mayOwn(long holder) {
        return holder != Names.NONE
                && Names.kind(holder) == Names.Kind.RECORD
                && !Names.isSystemVat(holder)
                && !vats.isSession(holder);
    }

    private static boolean isOwned(Row row) {
        return row.vat != Names.NONE && row.failure.object() == Names.NONE;
    }

    /** Returns false, having done nothing, if another of the vat's failures has the same hash. */
    private boolean addOwned(long vat, Outcome.Failure failure, long times) {
        Long id = owned.peek(vat, hash(failure));
        if (id != null) {
            return countUp(id, failure, times);
        }
        long timeMillis = protocol.homes.timeOf(vat, store.timeMillis());
        Unobserved first = new Unobserved(store.fresh(Names.Kind.RECORD), timeMillis, "", Names.NONE, failure, times);
        owned.add(vat, hash(failure), add(new Row(vat, first)));
        return true;
    }

    private void addUnowned(Outcome.Failure failure, long times) {
        if (countUp(recent.getOrDefault(failure, Names.NONE), failure, times)) {
            return;
        }
        if (recent.size() == RECENT_KINDS) {
            recent.clear();
        }
        recent.put(failure, add(describe(Names.NONE, Names.NONE, failure, times)));
    }

    /** Returns false if no row of this id has that failure. */
    private boolean countUp(long id, Outcome.Failure failure, long times) {
        Row same = rows.peek(0, id);
        if (same == null || !same.failure.failure().equals(failure)) {
            return false;
        }
        rows.put(
                0,
                id,
                new Row(
                        same.vat,
                        new Unobserved(
                                id, same.failure.timeMillis(), "", Names.NONE, failure, same.failure.times() + times)));
        return true;
    }

    private long hash(Outcome.Failure failure) {
        return Fingerprint.hash(store.encode(failure, Outcome::write)) >>> 2;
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
        if (vat.isEnding || Names.isHost(call.target()) || call.context().grant() != null) {
            return false;
        }
        Reply reply = replies.stillWanted(call.reply());
        boolean isWanted = reply.isWanted();
        if (isWanted && !canWaitForHolder(call, reply)) {
            return false;
        }
        boolean isChain = call.steps().rest() != null;
        Continuation kept = Continuation.toRetry(
                        call.target(), call.steps().first().value(), trace, true)
                .askedBy(call.context().requester());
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
            replies.tellWitnesses(reply, failure);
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
