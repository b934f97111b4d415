package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A session's idempotency key had no fingerprint in format 1, and then a sum with a growing list of extras. Now it has one hash.
 * The old ones are not exact, since they may hide a failed promise or the order of a set. A key that names promises keeps its
 * sum, which the kernel completes once those have settled.
 */
final class KeyFingerprints implements Migration {
    private static final byte[] SESSIONS = {Space.SESSIONS.code()};
    private static final byte[] KEYS = {2};
    private static final int STEP_ROWS = 1_000;

    /** Its position is the last key that it rewrote, or the start of a session's keys. */
    @Override
    public byte @Nullable [] step(StoredGroup kernel, byte[] position) {
        byte[] last = position.length == 0 ? keysOf(0) : position;
        for (int count = 0; count < STEP_ROWS && !kernel.isStepFull(); count++) {
            long session = ByteBuffer.wrap(last).getLong(1);
            Rows.Row key = kernel.next(keysOf(session), last);
            if (key != null) {
                rewrite(kernel, session, key);
                last = key.key();
                continue;
            }
            Rows.Row next = kernel.next(SESSIONS, Key.toBytes(Space.SESSIONS, session, 0));
            if (next == null) {
                return null;
            }
            last = keysOf(Key.of(next.key()).major());
        }
        return last;
    }

    private static byte[] keysOf(long session) {
        return Key.toBytes(Space.OBJECT_ROWS, session, KEYS);
    }

    private static void rewrite(StoredGroup kernel, long session, Rows.Row key) {
        Value old = Decoder.whole(key.value(), Value::read);
        Decoder in = new Decoder(old.bytes());
        Encoder out = new Encoder();
        if (in.remaining() == 0) {
            out.number(0).flag(false);
        } else if (old.references().length == 1) {
            out.number(in.number()).optional(new Fingerprint(in.number(), in.number(), false), Fingerprint::write);
        } else {
            copySum(in, out.number(in.number()));
        }
        Value row = new Value(out.finish(), old.references());
        kernel.store().savedSizes.objectRowChanged(session, key.key(), old, row);
        kernel.store().noteBytes(row.sizeBytes());
        kernel.rows().put(key.key(), kernel.store().encode(row, Value::write));
    }

    /** Format 2 had no inner sums. */
    private static void copySum(Decoder in, Encoder out) {
        out.number(in.number()).number(in.number());
        int promises = in.count();
        out.number(promises);
        for (int i = 0; i < promises; i++) {
            out.number(in.number()).name(in.name());
        }
        int sums = in.remaining() > 0 ? in.count() : 0;
        out.number(sums);
        for (int i = 0; i < sums; i++) {
            copySum(in, out.number(in.number()));
        }
    }
}
