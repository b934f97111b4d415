package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.node.peer.AbortedBatches;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The rows that running ahead keeps beside a kernel's own. As rows, they go wherever the kernel's do: to followers, into
 * checkpoints and through snapshots. A backup leaves them out.
 */
public final class AheadRows {
    /** The last space that has rows. */
    private static final byte SPACE = (byte) 0xFE;

    /** (term): the last batch of that term that sent a packet early, and that has not been undone, or zero. */
    private static final byte LAST_EARLY = 0;

    /** (term, number): an {@link Undo}, at version 5. Those that exist are of one term, and cover its last batches with no gap. */
    private static final byte UNDO = 1;

    /** The last term whose {@link AheadFlag} is down. That of any later term with a {@link #LAST_EARLY} row is up. */
    private static final byte LOWERED = 2;

    private static final byte[] LOWERED_KEY = {SPACE, LOWERED};

    /** A batch that may yet die, what it needs, its {@link Causes}, and the {@linkplain UndoRows notes} to undo it. */
    record Undo(long term, long number, List<BatchId> needs, List<BatchId> causes, byte[] notes) {}

    private final Rows rows;

    AheadRows(Rows rows) {
        this.rows = rows;
    }

    public static boolean owns(Rows.Row row) {
        return owns(row.key());
    }

    public static boolean owns(byte[] key) {
        return key[0] == SPACE;
    }

    long lastEarly(long term) {
        return amountAt(lastEarlyKey(term));
    }

    void setLastEarly(long term, long number) {
        rows.put(lastEarlyKey(term), new Encoder().number(number).finish());
    }

    boolean isFlagUp() {
        return lastEnds(1).stream().anyMatch(last -> last.term() > amountAt(LOWERED_KEY));
    }

    void raiseFlag(long term) {
        setLastEarly(term, lastEarly(term));
        lowerFlagsThrough(term - 1);
    }

    void lowerFlagsThrough(long term) {
        rows.put(LOWERED_KEY, new Encoder().number(term).finish());
    }

    /** The last terms that have such a batch, newest first. */
    List<AbortedBatches.End> lastEnds(int most) {
        return rows.scan(new byte[] {SPACE, LAST_EARLY}, new byte[] {SPACE, LAST_EARLY + 1}, most, true).stream()
                .map(row -> new AbortedBatches.End(
                        ByteBuffer.wrap(row.key()).getLong(2), Decoder.whole(row.value(), Decoder::amount)))
                .toList();
    }

    /** Oldest first. */
    List<Undo> undos() {
        return rows.scan(new byte[] {SPACE, UNDO}, new byte[] {SPACE, UNDO + 1}, Integer.MAX_VALUE, false).stream()
                .map(row -> {
                    ByteBuffer key = ByteBuffer.wrap(row.key(), 2, 2 * Long.BYTES);
                    return Decoder.whole(
                            row.value(),
                            in -> new Undo(
                                    key.getLong(),
                                    key.getLong(),
                                    in.list(BatchId::read),
                                    in.list(BatchId::read),
                                    in.bytes()));
                })
                .toList();
    }

    void add(Undo undo) {
        Encoder out = new Encoder(undo.notes.length + 64)
                .list(undo.needs, BatchId::write)
                .list(undo.causes, BatchId::write);
        rows.insert(undoKey(undo.term, undo.number), out.bytes(undo.notes).finish());
    }

    void removeUndo(long term, long number) {
        rows.delete(undoKey(term, number));
    }

    private long amountAt(byte[] key) {
        byte[] value = rows.get(key);
        return value == null ? 0 : Decoder.whole(value, Decoder::amount);
    }

    private static byte[] lastEarlyKey(long term) {
        return ByteBuffer.allocate(2 + Long.BYTES)
                .put(SPACE)
                .put(LAST_EARLY)
                .putLong(term)
                .array();
    }

    private static byte[] undoKey(long term, long number) {
        return ByteBuffer.allocate(2 + 2 * Long.BYTES)
                .put(SPACE)
                .put(UNDO)
                .putLong(term)
                .putLong(number)
                .array();
    }
}
