package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.OpenSum;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row of an idempotency key: what its first request was, and what came of it.
 *
 * @param fingerprint null if the first release saved the key, or if its request had an {@link OpenSum}
 * @param wholes what that sum came to, once it is finished
 * @param result either no bytes and the promise, or the value that this settled to, which has no references
 * @param sinceMillis when its lifetime began, or {@link #WAITING}
 */
record SavedKey(
        long incarnation, @Nullable Fingerprint fingerprint, List<Long> wholes, Value result, long sinceMillis) {
    /** A step waits for its result to settle. */
    static final long WAITING = -1;

    /** The bits of the row's tag. */
    private static final int HAS_FINGERPRINT = 1;

    private static final int HAS_BEGUN = 2;
    private static final int HAS_WHOLES = 4;

    static SavedKey read(Value row) {
        return Decoder.whole(row.bytes(), in -> {
            long incarnation = in.number();
            int tag = in.tag();
            Fingerprint fingerprint = (tag & HAS_FINGERPRINT) == 0 ? null : Fingerprint.read(in);
            List<Long> wholes = (tag & HAS_WHOLES) == 0 ? List.of() : in.list(Decoder::number);
            return (tag & HAS_BEGUN) == 0
                    ? new SavedKey(
                            incarnation, fingerprint, wholes, Value.EMPTY.withReferences(row.references()), WAITING)
                    : new SavedKey(
                            incarnation, fingerprint, wholes, new Value(in.bytes(), row.references()), in.number());
        });
    }

    Value toRow() {
        Encoder out = new Encoder()
                .number(incarnation)
                .tag((fingerprint == null ? 0 : HAS_FINGERPRINT)
                        | (isWaiting() ? 0 : HAS_BEGUN)
                        | (wholes.isEmpty() ? 0 : HAS_WHOLES));
        if (fingerprint != null) {
            fingerprint.write(out);
        }
        if (!wholes.isEmpty()) {
            out.list(wholes, (whole, to) -> to.number(whole));
        }
        if (!isWaiting()) {
            out.bytes(result.bytes()).number(sinceMillis);
        }
        return new Value(out.finish(), result.references());
    }

    Fingerprint.Match compare(Fingerprint later, boolean isOfSameProcess) {
        if (fingerprint != null) {
            return fingerprint.compare(later, isOfSameProcess);
        }
        Fingerprint.Details details = later.details();
        return details != null && wholes.contains(details.whole()) ? Fingerprint.Match.SAME : Fingerprint.Match.UNSURE;
    }

    boolean isWaiting() {
        return sinceMillis == WAITING;
    }

    /** {@link Names#NONE} if the row has the value itself. */
    long promise() {
        return result.references().length == 0 ? Names.NONE : result.references()[0];
    }
}
