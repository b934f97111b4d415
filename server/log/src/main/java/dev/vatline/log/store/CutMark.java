package dev.vatline.log.store;

import dev.vatline.log.raft.LogEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * A batch that names a place in the log, so that every replica can take the same {@link View} there. It deletes a key of
 * the log's own space, and so changes nothing, also in a release that does not know it.
 *
 * <p>A mark with a negative number is <em>bare</em>: it is for readers of the log, and no replica takes a view there.
 */
public final class CutMark {
    private static final int BYTES = encode(0).length;

    private CutMark() {}

    public static byte[] encode(long cut) {
        // A bare mark is longer, so that it can be told from the others unread.
        int padding = cut < 0 ? 1 : 0;
        Batch batch = new Batch(Integer.MAX_VALUE);
        batch.add(
                ByteBuffer.allocate(padding + 1 + Long.BYTES)
                        .put((byte) ReplicaRows.OWN_SPACE)
                        .putLong(padding + 1, cut)
                        .array(),
                null,
                false);
        return batch.finish().getFirst();
    }

    /** It reads no payload. */
    static boolean mayBe(LogEntry entry) {
        return entry.length() == BYTES && entry.kind() == LogEntry.Kind.BATCH;
    }

    /** Whether an entry is the mark of this cut, which is not bare. */
    public static boolean isOf(long cut, LogEntry entry) {
        return mayBe(entry) && Arrays.equals(entry.payload(), encode(cut));
    }

    /** The cut at which a step has every replica take a view. */
    static OptionalLong viewedIn(FinalBatches.Step step) {
        OptionalLong cut = in(step);
        return cut.orElse(-1) < 0 ? OptionalLong.empty() : cut;
    }

    /** The cut that a step names, with a mark of either kind. */
    public static OptionalLong in(FinalBatches.Step step) {
        if (step.note() != null || step.isInVoid() || step.parts().size() != 1) {
            return OptionalLong.empty();
        }
        byte[] payload = step.parts().getFirst();
        if (payload.length != BYTES && payload.length != BYTES + 1) {
            return OptionalLong.empty();
        }
        long cut = ByteBuffer.wrap(payload).getLong(payload.length - Long.BYTES);
        return Arrays.equals(payload, encode(cut)) ? OptionalLong.of(cut) : OptionalLong.empty();
    }
}
