package dev.vatline.log.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Converts the resident rows of a checkpoint in format 2 into rows of its own. That format keeps them in runs: the first has
 * all of them as they once were, and each later one has changes. A run is sorted, and cut into {@linkplain Batch batches}. Each
 * batch is one row in the log's own space, under its number. The mark has the number of each run's first batch, and last the
 * next number.
 */
final class Runs {
    private Runs() {}

    /**
     * Returns the checkpoint's new mark. The runs stay until the last write, so after a crash it starts again. The first write
     * raises the format, since the release that wrote the runs would not expect their rows beneath them. Blocks.
     */
    static Mark convert(Checkpoint checkpoint, Mark mark, long stepBytes) {
        List<Long> bounds = mark.runs();
        if (bounds.isEmpty()) {
            return mark;
        }
        checkpoint.write(List.of(mark.toCell()));
        BitSet spaces = (BitSet) mark.spaces().clone();
        Merge rows = read(checkpoint, bounds);
        for (Cell row = rows.nextRow(); row != null; ) {
            List<Cell> step = new ArrayList<>();
            for (long bytes = 0; row != null && bytes < stepBytes; row = rows.nextRow()) {
                step.add(row);
                spaces.set(row.space());
                bytes += Cell.HEAP_BYTES + PackedRow.sizeOf(row);
            }
            checkpoint.write(step);
        }
        Mark converted = new Mark(mark.position(), mark.members(), spaces);
        List<Cell> writes = new ArrayList<>(List.of(converted.toCell()));
        LongStream.range(bounds.getFirst(), bounds.getLast()).forEach(number -> writes.add(new Cell(key(number))));
        checkpoint.write(writes);
        return converted;
    }

    /** It holds one batch of each run at a time. */
    private static Merge read(Checkpoint checkpoint, List<Long> bounds) {
        Merge merge = new Merge(false);
        for (int run = bounds.size() - 2; run >= 0; run--) {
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
                .put((byte) ReplicaRows.OWN_SPACE)
                .putLong(number)
                .array();
    }
}
