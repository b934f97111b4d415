package dev.vatline.log.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * All that is known of checkpoints in formats 1 to 3. Each replica has files of its own, so it converts them itself, before any
 * migration of their rows.
 *
 * <p>Format 2 keeps resident rows in runs: the first has all of them as they once were, and each later one has changes. A run is
 * sorted, and cut into {@linkplain Batch batches}. Each batch is one row in the log's own space, under its number.
 */
public final class CheckpointMigration {
    /** @param runs the number of each run's first batch, and last the next number */
    record OldMark(Mark mark, List<Long> runs) {
        private static final int WITH_RUNS = 2;
        private static final int WITH_PAGES = 3;

        static OldMark read(byte[] bytes) {
            Decoder in = new Decoder(bytes);
            long format = in.number();
            return new OldMark(
                    new Mark(
                            LogPosition.decode(in),
                            Members.decode(in),
                            BitSet.valueOf(in.bytes()),
                            format < WITH_PAGES ? 0 : in.count()),
                    format < WITH_RUNS ? List.of() : in.list(Decoder::amount));
        }

        Cell inThirdFormat() {
            Encoder out = mark.members().encode(mark.position().encode(new Encoder().number(WITH_PAGES)));
            out.bytes(mark.spaces().toByteArray()).number(mark.pages()).list(runs, (bound, list) -> list.number(bound));
            return new Cell(Mark.KEY, out.finish(), false);
        }
    }

    private CheckpointMigration() {}

    /**
     * Turns any runs into rows of the checkpoint's own, and returns its new mark. The runs stay until the last write, so after a
     * crash it starts again. The first write raises the format, since the release that wrote the runs would not expect their rows
     * beneath them. Blocks.
     */
    public static Mark run(Checkpoint checkpoint, Mark mark, long stepBytes) {
        byte[] stored = checkpoint.get(Mark.KEY);
        List<Long> bounds = stored == null || stored[0] == Mark.VERSION ? List.of() : OldMark.read(stored).runs;
        if (bounds.isEmpty()) {
            return mark;
        }
        checkpoint.write(List.of(new OldMark(mark, bounds).inThirdFormat()));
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
