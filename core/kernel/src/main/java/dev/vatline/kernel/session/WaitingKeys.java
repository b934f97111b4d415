package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finishes what formats 2 and 3 saved for keyed requests that had unresolved promises. No migration can, since those promises
 * may settle at any later time. Nothing makes such rows or steps now.
 */
record WaitingKeys(ObjectStore heap, Protocol protocol) {
    /** Whether a key's row is of that kind. It has its result, and then those promises. */
    static boolean owns(Value row) {
        return row.references().length > 1;
    }

    /** Until all the promises have settled it matches nothing, since a repeat could be neither compared nor followed in order. */
    SavedKey read(long session, Value row) {
        boolean isComplete =
                Arrays.stream(row.references()).skip(1).allMatch(promise -> outcome(session, promise) != null);
        return Decoder.whole(row.bytes(), in -> {
            long incarnation = in.number();
            long known = in.number();
            long own = in.number();
            long hash = known + readRest(session, in);
            return new SavedKey(
                    incarnation,
                    new Fingerprint(isComplete ? hash : 0, own, false),
                    List.of(),
                    SessionRows.mentioning(row.references()[0]),
                    SavedKey.WAITING);
        });
    }

    /** Runs a saved step, whose promises have settled. */
    void resume(long session, Value step) {
        long[] names = step.references();
        if (step.bytes().length > 0) {
            answerRepeat(session, names[0], names[1], Decoder.whole(step.bytes(), in -> readSum(session, in)));
            return;
        }
        heap.put(session, session, SessionRows.key(SessionRows.DETOUR, ""), null);
        heap.put(session, session, SessionRows.key(SessionRows.DETOUR, Long.toString(names[0])), null);
        if (names.length > 2) {
            releaseCalls(session, names[0], names[1], names[2]);
        }
    }

    private void answerRepeat(long session, long resolver, long firstResult, long difference) {
        if (difference == 0) {
            protocol.sending.resolve(session, resolver, new Outcome.Reference(firstResult));
        } else {
            protocol.sending.resolve(session, resolver, IdempotencyKeys.MAYBE_REUSED);
        }
    }

    /** The calls behind a repeat wait in a promise of the session's. Settling that at once puts them into their object's fence. */
    private void releaseCalls(long session, long target, long promise, long resolver) {
        boolean maySettle = outcome(session, promise) == null
                && !protocol.places.isResolved(promise)
                && !protocol.sending.isBroken(session, target);
        protocol.sending.resolve(session, resolver, new Outcome.Reference(target));
        if (maySettle && outcome(session, target) instanceof Outcome.Reference(long object)) {
            protocol.shortening.settleOwn(session, promise, object);
        }
    }

    /** A saved sum has a known part, one for the client's own objects, terms for promises, and terms for inner sums. */
    private long readSum(long session, Decoder in) {
        long known = in.number();
        var _ = in.number();
        return known + readRest(session, in);
    }

    private long readRest(long session, Decoder in) {
        long promises = readTerms(in, from -> identity(session, from.name()));
        boolean isStepOfFormat2 = in.remaining() == 0;
        return promises + (isStepOfFormat2 ? 0 : readTerms(in, from -> readSum(session, from)));
    }

    private static long readTerms(Decoder in, ToLongFunction<Decoder> identity) {
        return in.list(from -> Fingerprint.term(from.number(), identity.applyAsLong(from))).stream()
                .reduce(0L, Long::sum);
    }

    private long identity(long session, long promise) {
        Outcome outcome = outcome(session, promise);
        return outcome == null ? 0 : Fingerprint.identity(outcome);
    }

    private @Nullable Outcome outcome(long session, long name) {
        return Names.isPromise(name) ? protocol.clists.outcome(session, name) : new Outcome.Reference(name);
    }
}
