package dev.vatline.log.store;

import dev.vatline.log.raft.LogEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * A batch that names a place in the log, so that every replica can take the same {@link View} there. It deletes a key of
 * the log's own space, and so changes nothing, also in a release that does not know it.
 */
public final class CutMark {
    private static final int BYTES = encode(0).length;

    private CutMark() {}

    public static byte[] encode(long cut) {
        Batch batch = new Batch(Integer.MAX_VALUE);
        batch.add(
                ByteBuffer.allocate(1 + Long.BYTES)
                        .put((byte) ReplicaRows.OWN_SPACE)
                        .putLong(cut)
                        .array(),
                null,
                false);
        return batch.finish().getFirst();
    }

    /** It reads no payload. */
    static boolean mayBe(LogEntry entry) {
        return entry.length() == BYTES && entry.kind() == LogEntry.Kind.BATCH;
    }

    /** The cut that a step names. */
    static OptionalLong in(FinalBatches.Step step) {
        if (step.note() != null
                || step.isInVoid()
                || step.parts().size() != 1
                || step.parts().getFirst().length != BYTES) {
            return OptionalLong.empty();
        }
        byte[] payload = step.parts().getFirst();
        long cut = ByteBuffer.wrap(payload).getLong(BYTES - Long.BYTES);
        return Arrays.equals(payload, encode(cut)) ? OptionalLong.of(cut) : OptionalLong.empty();
    }
}
