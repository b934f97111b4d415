package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Sending;
import dev.vatline.kernel.store.Leaps;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.Heap;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.FromClient;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A session's idempotency keys. Each has a row with its first request's incarnation, fingerprint and result. */
public final class IdempotencyKeys {
    private static final Outcome.Failure REUSED = new Outcome.Failure(
            Outcome.Certainty.NOT_RUN, "KeyReused", "this key was used for a different request", "kernel");
    static final Outcome.Failure MAYBE_REUSED = new Outcome.Failure(
            Outcome.Certainty.UNKNOWN,
            "KeyReused",
            "this key was used, perhaps for this very request: a promise in one of the two cannot be compared,"
                    + " or an earlier release saved the key",
            "kernel");

    /** @param fingerprint null if the key answers any request, as those of the first release do */
    record First(long result, long incarnation, @Nullable Fingerprint fingerprint) {}

    private final KeyExpiry expiry;
    private final WaitingKeys waiting;
    private final Heap heap;
    private final Sending sending;

    public IdempotencyKeys(
            Store store, Leaps leaps, Settings settings, Heap heap, Continuations continuations, Protocol protocol) {
        expiry = new KeyExpiry(store, leaps, heap, continuations, protocol.clists, settings.idempotencyMillis());
        waiting = new WaitingKeys(heap, protocol);
        this.heap = heap;
        sending = protocol.sending;
    }

    @Nullable
    First find(Session session, String key) {
        Value row = heap.row(session.id, SessionRows.key(SessionRows.ONCE, key));
        return row == null ? null : Decoder.whole(row.bytes(), in -> read(session.id, row.references(), in));
    }

    private First read(long session, long[] names, Decoder in) {
        long incarnation = in.number();
        Fingerprint fingerprint = names.length == 1
                ? in.optional(Fingerprint::read)
                : waiting.fingerprint(session, Arrays.copyOfRange(names, 1, names.length), in);
        return new First(names[0], incarnation, fingerprint);
    }

    void remember(Session session, FromClient.Once once) {
        Encoder out = new Encoder().number(session.incarnation).optional(once.fingerprint(), Fingerprint::write);
        byte[] key = SessionRows.key(SessionRows.ONCE, once.key());
        heap.put(session.id, session.id, key, new Value(out.finish(), new long[] {once.result()}));
        expiry.start(session.id, key, once.result());
    }

    /** Makes the result of a request whose key has been used, or returns why the request is refused. */
    Outcome.@Nullable Failure repeat(Session session, FromClient.Once once, First first) {
        expiry.renew(session.id, once.key());
        Fingerprint later = once.fingerprint();
        Fingerprint earlier = first.fingerprint == null ? later : first.fingerprint;
        boolean hasOtherOwn = first.incarnation == session.incarnation && earlier.own() != later.own();
        if (hasOtherOwn || earlier.hash() != later.hash()) {
            return earlier.isExact() && later.isExact() ? REUSED : MAYBE_REUSED;
        }
        sending.makeAlias(session.id, once.result(), first.result);
        sending.settleIfGrown(session.id, once.result(), first.result);
        return null;
    }

    /** Runs a step that a key saved. */
    void resume(long session, Continuation step) {
        if (step.message.references().length == 0) {
            expiry.resume(session, step.message.bytes());
        } else {
            waiting.resume(session, step.message);
        }
    }
}
