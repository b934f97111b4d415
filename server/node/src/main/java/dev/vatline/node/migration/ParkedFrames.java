package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;

/** Rewrites the {@link StoredFrames} at a kernel's gate, whose rows could also end before the name of a relayed object. */
final class ParkedFrames {
    private record Parked(
            long position,
            long[] after,
            Frame frame,
            long next,
            long obstacle,
            boolean isSeam,
            long sinceMillis,
            long relayedObject) {
        static Parked readOld(Decoder in) {
            return new Parked(
                    in.name(),
                    in.names(),
                    StoredFrames.read(in),
                    in.name(),
                    in.name(),
                    in.flag(),
                    in.number(),
                    in.remaining() > 0 ? in.name() : Names.NONE);
        }

        void writeNew(Encoder out) {
            StoredFrames.withCompletedRows(frame).write(out.name(position).names(after));
            out.name(next).name(obstacle).flag(isSeam).number(sinceMillis).name(relayedObject);
        }
    }

    private ParkedFrames() {}

    static Frame in(StoredGroup kernel, Rows.Row row) {
        return Parked.readOld(kernel.open(row)).frame;
    }

    static void migrate(StoredGroup kernel, Rows.Row row) {
        kernel.table(Space.PARKED, Parked::writeNew, Parked::readOld)
                .edit(Key.of(row.key()).major(), 0);
    }
}
