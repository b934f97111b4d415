package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * The row of an idempotency key: what its first request was, and what came of it.
 *
 * @param fingerprint null if the first release saved the key
 * @param result either no bytes and the promise, or the value that this settled to, which has no references
 * @param sinceMillis when its lifetime began, or {@link #WAITING}
 */
record SavedKey(long incarnation, @Nullable Fingerprint fingerprint, Value result, long sinceMillis) {
    /** A step waits for its result to settle. */
    static final long WAITING = -1;

    /** The bits of the row's tag. */
    private static final int HAS_FINGERPRINT = 1;

    private static final int HAS_BEGUN = 2;

    static SavedKey read(Value row) {
        return Decoder.whole(row.bytes(), in -> {
            long incarnation = in.number();
            int tag = in.tag();
            Fingerprint fingerprint = (tag & HAS_FINGERPRINT) == 0 ? null : Fingerprint.read(in);
            return (tag & HAS_BEGUN) == 0
                    ? new SavedKey(incarnation, fingerprint, Value.EMPTY.withReferences(row.references()), WAITING)
                    : new SavedKey(incarnation, fingerprint, new Value(in.bytes(), row.references()), in.number());
        });
    }

    Value toRow() {
        Encoder out = new Encoder()
                .number(incarnation)
                .tag((fingerprint == null ? 0 : HAS_FINGERPRINT) | (isWaiting() ? 0 : HAS_BEGUN));
        if (fingerprint != null) {
            fingerprint.write(out);
        }
        if (!isWaiting()) {
            out.bytes(result.bytes()).number(sinceMillis);
        }
        return new Value(out.finish(), result.references());
    }

    boolean isWaiting() {
        return sinceMillis == WAITING;
    }

    /** {@link Names#NONE} if the row has the value itself. */
    long promise() {
        return result.references().length == 0 ? Names.NONE : result.references()[0];
    }
}
