package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.Rows;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Rewrites the {@link StoredFrames} in a kernel's outboxes. A large bundle that format 2 kept in chunks becomes a blob. */
final class SentFrames {
    /** The space of those chunks. */
    static final byte LEAVING_CHUNKS = 45;

    /** The space of a receiver's chunks. Their bundles were not acknowledged, so they are sent again. */
    static final byte ARRIVED_CHUNKS = 46;

    /**
     * Its frames' bytes are inline, or else in its last array, or else in chunks.
     *
     * @param arrays those before the last are the large values that its frames mention
     */
    private record Bundle(long firstSequence, int frames, byte[] inline, List<LargeArray> arrays) {
        static Bundle read(Decoder in) {
            long firstSequence = in.amount();
            int frames = in.count();
            byte[] inline = in.bytes();
            List<LargeArray> arrays = new ArrayList<>();
            for (int count = inline.length > 0 ? 0 : in.count(); arrays.size() < count; ) {
                LargeArray array = in.large();
                if (array == null) {
                    // In place of a list, format 2 has the bundle's size and its chunks' size.
                    in.count();
                    break;
                }
                arrays.add(array);
            }
            return new Bundle(firstSequence, frames, inline, arrays);
        }

        void write(Encoder out) {
            out.number(firstSequence).number(frames).bytes(inline);
            if (!arrays.isEmpty()) {
                out.list(arrays, (array, to) -> to.large(array));
            }
        }

        boolean isInChunks() {
            return inline.length == 0 && arrays.isEmpty();
        }

        byte[] bytes(StoredGroup kernel, int peer) {
            if (!isInChunks()) {
                return arrays.isEmpty() ? inline : arrays.getLast().whole();
            }
            ByteBuffer prefix =
                    ByteBuffer.allocate(1 + Long.BYTES).put(LEAVING_CHUNKS).putLong(Position.of(peer, firstSequence));
            Encoder whole = new Encoder();
            kernel.all(prefix.array()).forEach(chunk -> whole.raw(chunk.value(), 0, chunk.value().length));
            return whole.finish();
        }

        Decoder open(byte[] bytes) {
            Iterator<LargeArray> mentioned = arrays.iterator();
            return new Decoder(bytes).fetchingLarge(_ -> mentioned.next());
        }

        Bundle with(byte[] bytes, Store store) {
            if (inline.length > 0) {
                return new Bundle(firstSequence, frames, bytes, arrays);
            }
            List<LargeArray> replaced = new ArrayList<>(arrays.subList(0, Math.max(0, arrays.size() - 1)));
            replaced.add(store.writeInParts(bytes));
            return new Bundle(firstSequence, frames, inline, replaced);
        }
    }

    private SentFrames() {}

    static List<Frame> in(StoredGroup kernel, Rows.Row row) {
        Bundle bundle = Bundle.read(kernel.open(row));
        Decoder in = bundle.open(bundle.bytes(kernel, (int) Key.of(row.key()).major()));
        List<Frame> frames = new ArrayList<>();
        while (frames.size() < bundle.frames) {
            in.names();
            frames.add(StoredFrames.read(in));
        }
        return frames;
    }

    static void migrate(StoredGroup kernel, Rows.Row row) {
        Key key = Key.of(row.key());
        int peer = (int) key.major();
        Table<Bundle> bundles = kernel.table(Space.OUTBOXES, Bundle::write, Bundle::read);
        Bundle bundle = Objects.requireNonNull(bundles.peek(peer, key.minor()));
        byte[] before = bundle.bytes(kernel, peer);
        byte[] after = rewrite(bundle, before);
        kernel.store().noteBytes(before.length);
        if (bundle.isInChunks() || !Arrays.equals(before, after)) {
            bundles.put(peer, key.minor(), bundle.with(after, kernel.store()));
            addToBacklog(kernel.rows(), peer, after.length - before.length);
        }
    }

    /** Other frames keep their bytes, and so their mentions of the bundle's arrays. */
    private static byte[] rewrite(Bundle bundle, byte[] bytes) {
        Decoder in = bundle.open(bytes);
        Encoder out = new Encoder();
        for (int index = 0; index < bundle.frames; index++) {
            out.names(in.names());
            int start = in.offset();
            Frame frame = StoredFrames.read(in);
            if (StoredFrames.carriesRows(frame)) {
                StoredFrames.withCompletedRows(frame).write(out);
            } else {
                out.raw(bytes, start, in.offset() - start);
            }
        }
        return out.finish();
    }

    /** The size of a link's bundles is the fourth number in its row. */
    private static void addToBacklog(Rows rows, int peer, int bytes) {
        byte[] key = Key.toBytes(Space.LINKS, peer, 0);
        byte[] link = Objects.requireNonNull(rows.get(key));
        Decoder in = new Decoder(link);
        Encoder out = new Encoder()
                .number(in.number())
                .number(in.number())
                .number(in.number())
                .number(in.number() + bytes);
        rows.put(key, out.raw(link, in.offset(), in.remaining()).finish());
    }
}
