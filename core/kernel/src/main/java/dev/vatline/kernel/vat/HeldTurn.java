package dev.vatline.kernel.vat;

import dev.vatline.base.LargeArray;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.store.BlobDraft;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/** A turn that has run, and that takes effect only when its large values have been written. It is not stored. */
final class HeldTurn {
    private static final long OVERHEAD_BYTES = 256;

    private record Unwritten(LargeArray source, BlobDraft draft) {}

    final Actor actor;
    final boolean isContinuation;

    /** Its large values are the drafts. */
    final Turn turn;

    /** None of the timers that it sets is due before this. If one's time had passed already, it is when the turn ran. */
    final long firstDueMillis;

    private final Store store;
    private final Predicate<Turn> approval;
    private final Runnable whenForgotten;
    private final List<BlobDraft> drafts = new ArrayList<>();
    private final Deque<Unwritten> unwritten = new ArrayDeque<>();
    private long unwrittenBytes;

    /** @param approval is asked, just before the turn would take effect, whether it still may */
    HeldTurn(
            Store store,
            Actor actor,
            boolean isContinuation,
            Turn ran,
            Predicate<Turn> approval,
            Runnable whenForgotten) {
        this.store = store;
        this.actor = actor;
        this.isContinuation = isContinuation;
        this.approval = approval;
        this.whenForgotten = whenForgotten;
        List<Act> acts = new ArrayList<>(ran.acts().size());
        long dueMillis = Act.Await.NEVER;
        for (Act act : ran.acts()) {
            acts.add(drafted(act));
            if (act instanceof Act.Await await) {
                dueMillis = Math.min(dueMillis, await.deadlineMillis());
            }
        }
        turn = new Turn(acts, drafted(ran.outcome()), Turn.Parked.NO, ran.resolver());
        firstDueMillis = Math.max(dueMillis, store.timeMillis());
    }

    /** Whether a turn has a value that is larger than a part. */
    static boolean isNeeded(Turn turn, int partBytes) {
        for (Act act : turn.acts()) {
            if (!(act instanceof Act.Put) && isLarge(valueOf(act), partBytes)) {
                return true;
            }
        }
        return turn.outcome() instanceof Outcome.Data(Value result) && isLarge(result, partBytes);
    }

    /** Roughly what it takes in memory. */
    static long sizeBytes(Turn turn) {
        long bytes = OVERHEAD_BYTES + (turn.outcome() instanceof Outcome.Data(Value result) ? result.sizeBytes() : 0);
        for (Act act : turn.acts()) {
            bytes += OVERHEAD_BYTES + valueOf(act).sizeBytes();
        }
        return bytes;
    }

    static Value valueOf(Act act) {
        return switch (act) {
            case Act.Send send -> send.message();
            case Act.Resolve(long _, Outcome.Data(Value data)) -> data;
            case Act.Save save -> save.state();
            case Act.Await await -> await.message();
            case Act.Put(long _, byte[] _, Value row) when row != null -> row;
            default -> Value.EMPTY;
        };
    }

    long unwrittenBytes() {
        return unwrittenBytes;
    }

    /** Returns the size of the part. */
    int writePart() {
        Unwritten next = unwritten.element();
        byte[] part = next.source.part(next.draft.parts());
        next.draft.add(part);
        if (next.draft.isWhole()) {
            unwritten.remove();
        }
        unwrittenBytes -= part.length;
        return part.length;
    }

    /** Must be followed by the turn's effects, if it returns true. */
    boolean approve() {
        return approval.test(turn);
    }

    /** Says that it will never take effect. */
    void forget() {
        whenForgotten.run();
    }

    /** Its values then go at the end of this batch, unless it has taken effect. */
    void close() {
        drafts.forEach(BlobDraft::close);
    }

    private static boolean isLarge(Value value, int partBytes) {
        return value.isInMemory() && value.bytes().length > partBytes;
    }

    private Act drafted(Act act) {
        return switch (act) {
            case Act.Send(long target, Value message, long result) -> new Act.Send(target, drafted(message), result);
            case Act.Resolve(long resolver, Outcome outcome) -> new Act.Resolve(resolver, drafted(outcome));
            case Act.Save(long object, Value state) -> new Act.Save(object, drafted(state));
            case Act.Await it ->
                new Act.Await(
                        it.id(), it.object(), drafted(it.message()), it.promises(), it.needed(), it.deadlineMillis());
            default -> act;
        };
    }

    private Outcome drafted(Outcome outcome) {
        return outcome instanceof Outcome.Data(Value value) ? new Outcome.Data(drafted(value)) : outcome;
    }

    private Value drafted(Value value) {
        if (!isLarge(value, store.partBytes())) {
            return value;
        }
        LargeArray source = LargeArray.of(value.bytes(), store.partBytes());
        BlobDraft draft = new BlobDraft(store, actor.vat(), source.sizeBytes(), source.partBytes());
        drafts.add(draft);
        unwritten.add(new Unwritten(source, draft));
        unwrittenBytes += source.sizeBytes();
        return new Value(draft.array(), value.references());
    }
}
