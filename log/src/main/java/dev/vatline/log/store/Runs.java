package dev.vatline.log.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * How a checkpoint stores its {@link ResidentRows}. The first run has all of them as they once were, and each later one has
 * the changes up to a checkpoint. A run is sorted, and cut into {@linkplain Batch batches}. Each batch is one row in the
 * log's own space, under the next number, so RocksDB handles a few large rows in place of many small ones.
 *
 * @param bounds the number of each run's first batch, and last the next number
 * @param sizeBytes what the runs' rows would take in memory, with those that later runs replace
 * @param isSpilling whether some of the rows may have been copied out of the runs, to be rows of their own
 */
public record Runs(List<Long> bounds, long sizeBytes, boolean isSpilling) {
    static final Runs NONE = new Runs(List.of(0L), 0, false);

    private static final int BATCH_BYTES = 64 << 10;

    static Runs decode(Decoder in) {
        return new Runs(in.list(Decoder::amount), in.amount(), in.flag());
    }

    Encoder encode(Encoder out) {
        return out.list(bounds, (bound, list) -> list.number(bound))
                .number(sizeBytes)
                .flag(isSpilling);
    }

    int count() {
        return bounds.size() - 1;
    }

    /** Adds to {@code writes} a run of these cells, if there are any. */
    Runs append(Iterable<Cell> cells, List<Cell> writes) {
        Batch batch = new Batch(Integer.MAX_VALUE);
        long next = bounds.getLast();
        long bytes = sizeBytes;
        for (Iterator<Cell> rest = cells.iterator(); rest.hasNext(); ) {
            Cell cell = rest.next();
            batch.add(cell);
            bytes += PackedRow.sizeOf(cell);
            if (batch.bytes() >= BATCH_BYTES || !rest.hasNext()) {
                writes.add(new Cell(key(next++), batch.finish().getFirst(), true));
            }
        }
        List<Long> longer = new ArrayList<>(bounds);
        longer.add(next);
        return bytes == sizeBytes ? this : new Runs(List.copyOf(longer), bytes, isSpilling);
    }

    /** Adds to {@code writes} the deletion of every run. */
    Runs clear(List<Cell> writes) {
        LongStream.range(bounds.getFirst(), bounds.getLast()).forEach(number -> writes.add(new Cell(key(number))));
        return new Runs(List.of(bounds.getLast()), 0, false);
    }

    Runs spilling() {
        return new Runs(bounds, sizeBytes, true);
    }

    /** The rows and their deletions. It reads one batch of each run at a time, and blocks. */
    Merge read(Checkpoint checkpoint) {
        Merge merge = new Merge(false);
        for (int run = count() - 1; run >= 0; run--) {
            long first = bounds.get(run);
            merge.add(Merge.oneAfterAnother(
                    Math.toIntExact(bounds.get(run + 1) - first), index -> readBatch(checkpoint, first + index)));
        }
        return merge;
    }

    private static Iterator<Cell> readBatch(Checkpoint checkpoint, long number) {
        byte[] batch = checkpoint.get(key(number));
        if (batch == null) {
            throw new DamageException("the checkpoint lacks batch " + number + " of its resident rows");
        }
        return Batch.read(List.of(batch)).iterator();
    }

    private static byte[] key(long number) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) Store.OWN_SPACE)
                .putLong(number)
                .array();
    }
}
