package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Sending;
import dev.vatline.kernel.store.Leaps;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.KeyUse;
import dev.vatline.wire.session.OpenSum;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A session's idempotency keys. Each is kept for a lifetime after its result has settled, or after its last repeat if that was later. */
public final class IdempotencyKeys {
    private static final Outcome.Failure REUSED = new Outcome.Failure(
            Outcome.Certainty.NOT_RUN, "KeyReused", "this key was used for a different request", "kernel");
    static final Outcome.Failure MAYBE_REUSED = new Outcome.Failure(
            Outcome.Certainty.UNKNOWN,
            "KeyReused",
            "this key was used, perhaps for this very request: the two cannot be compared, because of a promise, an"
                    + " object that is unpublished or may be new, the order of a set or a map, or the types of their"
                    + " values, or because an earlier release saved the key",
            "kernel");
    private static final Outcome.Failure TOO_OLD_TO_READ = new Outcome.Failure(
            Outcome.Certainty.UNKNOWN,
            "NotAllowed",
            "an earlier release saved this key, perhaps for a token with wider rights: repeat its request with once",
            "kernel");

    private final LongFunction<KeySweep> sweeps;
    private final WaitingKeys waiting;
    private final ObjectStore heap;
    private final Sending sending;
    private final CLists clists;
    private final Continuations continuations;
    private final Store store;
    private long begun;

    public IdempotencyKeys(
            Store store,
            Leaps leaps,
            Settings settings,
            ObjectStore heap,
            Continuations continuations,
            Protocol protocol) {
        long lifetimeMillis = settings.idempotencyMillis();
        sweeps = session -> new KeySweep(
                new SweptKeys(store, leaps, heap, continuations, lifetimeMillis, session),
                store.timeMillis(),
                lifetimeMillis);
        waiting = new WaitingKeys(heap, protocol);
        this.heap = heap;
        sending = protocol.sending;
        clists = protocol.clists;
        this.continuations = continuations;
        this.store = store;
    }

    @Nullable
    SavedKey find(Session session, String key) {
        byte[] rowKey = SessionRows.key(SessionRows.ONCE, key);
        Value row = heap.row(session.id, rowKey);
        return row == null ? null : read(session.id, rowKey, row);
    }

    ToClient.OpenKeys open(long session) {
        List<Long> hashes = new ArrayList<>();
        byte[] from = {SessionRows.OPEN_SUM};
        byte[] to = {SessionRows.OPEN_SUM + 1};
        while (hashes.size() < ToClient.OpenKeys.MOST) {
            var next = heap.rows(session, from, to, 1, false);
            if (next.isEmpty()) {
                break;
            }
            byte[] key = next.getFirst().key();
            hashes.add(Fingerprint.hash(Arrays.copyOfRange(key, 1, key.length)));
            from = Arrays.copyOf(key, key.length + 1);
        }
        return new ToClient.OpenKeys(hashes);
    }

    /** A repeat follows the question, so the key's lifetime begins again. */
    KeyUse useOf(Session session, FromClient.Once question) {
        String key = question.key();
        SavedKey found = find(session, key);
        if (found == null) {
            return KeyUse.NONE;
        }
        SavedKey first = finish(session.id, question, found);
        if (first.isWaiting()) {
            Fingerprint fingerprint = first.fingerprint();
            boolean isOpen = fingerprint == null ? first.wholes().isEmpty() : fingerprint.hash() == 0;
            return isOpen ? KeyUse.OPEN : KeyUse.SENT;
        }
        begin(session.id, SessionRows.key(SessionRows.ONCE, key), first);
        return KeyUse.ANSWERED;
    }

    /** A finished sum shows only that a repeat is the same. The fingerprint that its client sends later can show that one is not. */
    private SavedKey finish(long session, FromClient.Once once, SavedKey saved) {
        if (saved.fingerprint() != null || saved.compare(once.fingerprint(), true) != Fingerprint.Match.SAME) {
            return saved;
        }
        byte[] key = SessionRows.key(SessionRows.ONCE, once.key());
        forgetOpenSum(session, key, saved);
        var finished = new SavedKey(
                saved.incarnation(), once.fingerprint().withoutWhole(), List.of(), saved.result(), saved.sinceMillis());
        heap.put(session, session, key, finished.toRow());
        return finished;
    }

    private void forgetOpenSum(long session, byte[] key, SavedKey saved) {
        if (openSum(session, key, saved) != null) {
            heap.put(session, session, keyOfSum(key), null);
        }
    }

    private SavedKey read(long session, byte[] key, Value row) {
        SavedKey saved = WaitingKeys.owns(row) ? waiting.read(session, row) : SavedKey.read(row);
        Value sum = openSum(session, key, saved);
        if (sum == null
                || sum.references().length == 0
                || Arrays.stream(sum.references()).anyMatch(name -> clists.outcome(session, name) == null)) {
            return saved;
        }
        long[] wholes = Decoder.whole(sum.bytes(), OpenSum::read)
                .finish(name -> Objects.requireNonNull(clists.outcome(session, name)));
        return new SavedKey(
                saved.incarnation(), null, Arrays.stream(wholes).boxed().toList(), saved.result(), SavedKey.WAITING);
    }

    private @Nullable Value openSum(long session, byte[] key, SavedKey saved) {
        return saved.fingerprint() == null && saved.isWaiting() ? heap.row(session, keyOfSum(key)) : null;
    }

    private static byte[] keyOfSum(byte[] key) {
        byte[] other = key.clone();
        other[0] = SessionRows.OPEN_SUM;
        return other;
    }

    void remember(Session session, FromClient.Once once) {
        byte[] key = SessionRows.key(SessionRows.ONCE, once.key());
        Fingerprint fingerprint = once.fingerprint().withoutWhole();
        OpenSum open = fingerprint.open();
        if (open != null && canFinish(session.id, open)) {
            var out = new Encoder();
            open.write(out);
            heap.put(
                    session.id,
                    session.id,
                    keyOfSum(key),
                    new Value(out.finish(), open.promises().distinct().toArray()));
        } else if (open != null) {
            // The key counts as open until it has a result.
            heap.put(session.id, session.id, keyOfSum(key), Value.EMPTY);
        }
        Value row = new SavedKey(
                        session.incarnation,
                        open == null ? fingerprint : null,
                        List.of(),
                        SessionRows.mentioning(once.result()),
                        SavedKey.WAITING)
                .toRow();
        heap.put(session.id, session.id, key, row);
        await(session.id, key, row);
    }

    /** If not, the key matches no repeat. */
    private boolean canFinish(long session, OpenSum sum) {
        long terms = sum.promises().count();
        return terms > 0
                && terms <= OpenSum.MOST_TERMS
                && sum.promises().allMatch(name -> Names.isPromise(name) && clists.peek(session, name) != null);
    }

    /** Makes the result of a request whose key has been used, or returns why the request is refused. */
    Outcome.@Nullable Failure repeat(Session session, FromClient.Once once, SavedKey first) {
        if (!first.isWaiting()) {
            begin(session.id, SessionRows.key(SessionRows.ONCE, once.key()), first);
        }
        Fingerprint.Match match = first.compare(once.fingerprint(), first.incarnation() == session.incarnation);
        if (match != Fingerprint.Match.SAME) {
            return match == Fingerprint.Match.OTHER ? REUSED : MAYBE_REUSED;
        }
        share(session, once, first);
        return null;
    }

    /** Makes the result of a request that only reads a key, or returns why the request is refused. */
    Outcome.@Nullable Failure read(Session session, FromClient.Once once, SavedKey first) {
        byte[] key = SessionRows.key(SessionRows.ONCE, once.key());
        boolean mayBeOfFirstRelease =
                first.fingerprint() == null && first.wholes().isEmpty() && openSum(session.id, key, first) == null;
        if (mayBeOfFirstRelease || mayBeOfWiderToken(session, first)) {
            return TOO_OLD_TO_READ;
        }
        share(session, once, first);
        return null;
    }

    private void share(Session session, FromClient.Once once, SavedKey first) {
        if (first.promise() == Names.NONE) {
            sending.makeSettled(session.id, once.result(), first.result());
        } else {
            sending.makeAlias(session.id, once.result(), first.promise());
            sending.settleIfGrown(session.id, once.result(), first.promise());
        }
    }

    /** Before 0.4.0 a holder's rights could narrow. A failure gives nothing away. */
    boolean mayBeOfWiderToken(Session session, SavedKey first) {
        Fingerprint fingerprint = first.fingerprint();
        return fingerprint != null
                && fingerprint.details() == null
                && !fingerprint.hasOnlyShapes()
                && (first.promise() == Names.NONE
                        || !(clists.outcome(session.id, first.promise()) instanceof Outcome.Failure));
    }

    /** Runs a step that a key saved. */
    void resume(long session, Continuation step) {
        byte[] message = step.message.bytes();
        if (step.message.references().length > 0) {
            waiting.resume(session, step.message);
        } else if (message[0] == SessionRows.SWEEP) {
            sweeps.apply(session).step();
        } else {
            // Before format 4 each key had a timer too. When that rings, its key begins a last lifetime in today's
            // form.
            byte[] key = message.clone();
            key[0] = SessionRows.ONCE;
            Value row = heap.row(session, key);
            if (row != null) {
                await(session, key, row);
            }
        }
    }

    /** Begins a waiting key's lifetime, now or once the promises in its rows have settled. */
    private void await(long session, byte[] key, Value row) {
        SavedKey saved = read(session, key, row);
        Value sum = Objects.requireNonNullElse(openSum(session, key, saved), Value.EMPTY);
        if (!awaitOneOf(session, key, row.references()) && !awaitOneOf(session, key, sum.references())) {
            begin(session, key, saved);
        }
    }

    /** Returns false if all have settled. */
    private boolean awaitOneOf(long session, byte[] key, long[] names) {
        for (long name : names) {
            Entry entry = clists.peek(session, name);
            if (entry != null && entry.isUnresolved()) {
                Value message = new Value(key, Value.EMPTY.references());
                continuations.add(
                        session,
                        new Act.Await(
                                store.fresh(Names.Kind.RECORD),
                                Names.NONE,
                                message,
                                new long[] {name},
                                1,
                                Act.Await.NEVER));
                return true;
            }
        }
        return false;
    }

    private void begin(long session, byte[] key, SavedKey saved) {
        forgetOpenSum(session, key, saved);
        byte[] plain =
                saved.promise() == Names.NONE ? null : KeySweep.plainBytes(clists.outcome(session, saved.promise()));
        Value result = plain == null ? saved.result() : new Value(plain, Value.EMPTY.references());
        heap.put(
                session,
                session,
                key,
                new SavedKey(saved.incarnation(), saved.fingerprint(), saved.wholes(), result, store.timeMillis())
                        .toRow());
        sweeps.apply(session).keyBegan(++begun);
    }
}
