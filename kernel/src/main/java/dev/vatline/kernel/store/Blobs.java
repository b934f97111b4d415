package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Hashes;
import dev.vatline.base.LargeArray;
import dev.vatline.base.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The large arrays inside tables' rows. Each is stored once, under a number, and a row holds only that number. So an
 * answer is not written again when it moves from an inbox to a c-list and an event, or when a count beside it changes.
 *
 * <p>Arrays are told apart by identity and never compared. An equal array that came another way is another blob. One that is
 * larger than a part is a {@link PartedBlob}, and stays out of memory.
 */
final class Blobs {
    /** One that rows in memory mention. */
    sealed interface Blob permits WholeBlob, PartedBlob {
        long number();

        int sizeBytes();

        /** How many of its bytes are not loaded with the rows that mention it. */
        int storedApartBytes();
    }

    /** One with a single row, which is read with any row that mentions it. */
    private static final class WholeBlob implements Blob {
        private static final int HASHED_BYTES = 256;

        private final byte[] bytes;
        private long number;
        private int cachedMentions;

        private WholeBlob(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public long number() {
            return number;
        }

        @Override
        public int sizeBytes() {
            return bytes.length;
        }

        @Override
        public int storedApartBytes() {
            return 0;
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(@Nullable Object other) {
            return other instanceof WholeBlob blob && bytes == blob.bytes;
        }

        @Override
        public int hashCode() {
            return bytes.length + Hashes.of(bytes, 0, Math.min(bytes.length, HASHED_BYTES));
        }
    }

    private final Rows rows;
    private final Encoder encoder;
    private final LongFunction<byte[]> fetcher = this::load;
    private final Function<Decoder, LargeArray> largeFetcher = this::loadParted;
    private final Map<WholeBlob, WholeBlob> cached = new HashMap<>();
    private final List<Blob> mentioned = new ArrayList<>();

    // These wait for the end of the flush, when the rows that take them over have been written.
    private final List<Blob> unmentioned = new ArrayList<>();
    private final List<WholeBlob> uncached = new ArrayList<>();

    /** The latest number. None is used twice. */
    long last;

    Blobs(Rows rows, int leastBytes) {
        this.rows = rows;
        encoder = new Encoder(1024).settingAside(leastBytes, this::mention).settingLargeAside(this::mentionParted);
    }

    /** Reads a stored row, and the blobs that it mentions, without a table. */
    static Decoder open(Rows rows, byte[] row, IntConsumer blobSizes) {
        return new Decoder(row)
                .fetching(number -> {
                    byte[] bytes = fetch(rows, number);
                    blobSizes.accept(bytes.length);
                    return bytes;
                })
                .fetchingLarge(in -> {
                    PartedBlob blob = PartedBlob.read(rows, in);
                    blobSizes.accept(blob.sizeBytes());
                    return LargeArray.of(blob.whole(), blob.partBytes());
                });
    }

    /** Numbers a blob whose parts have yet to be written. It counts as mentioned once, until {@link #unmention}. */
    PartedBlob start(int sizeBytes, int partBytes) {
        rows.insert(countKey(++last), encoded(1));
        return new PartedBlob(rows, last, sizeBytes, partBytes);
    }

    /** Encodes a row that is about to be stored. {@link #takeMentions} must follow. */
    <V> Encoder encode(V value, BiConsumer<V, Encoder> writer) {
        writer.accept(value, encoder);
        return encoder;
    }

    /** Decodes a stored row. {@link #takeMentions} must follow. */
    <V> V decode(byte[] row, Function<Decoder, V> reader) {
        return new Decoder(row).fetching(fetcher).fetchingLarge(largeFetcher).whole(reader);
    }

    /** Those of the row that has just been encoded or decoded. */
    List<Blob> takeMentions() {
        if (mentioned.isEmpty()) {
            return List.of();
        }
        List<Blob> taken = List.copyOf(mentioned);
        mentioned.clear();
        return taken;
    }

    /** Follows the replacement or deletion of a stored row. */
    void unmention(Blob blob) {
        unmentioned.add(blob);
        uncache(blob);
    }

    /** Follows a row's leaving memory. */
    void uncache(Blob blob) {
        if (blob instanceof WholeBlob whole) {
            uncached.add(whole);
        }
    }

    /** Deletes the blobs that no row mentions any more. */
    void flush() {
        unmentioned.forEach(this::release);
        unmentioned.clear();
        for (WholeBlob blob : uncached) {
            if (--blob.cachedMentions == 0) {
                cached.remove(blob);
            }
        }
        uncached.clear();
    }

    private long mention(byte[] bytes) {
        WholeBlob blob = note(bytes);
        if (blob.cachedMentions > 1) {
            rows.put(countKey(blob.number), encoded(count(blob.number) + 1));
        } else {
            blob.number = ++last;
            rows.insert(Key.toBytes(Space.BLOBS, last, 0), bytes);
            rows.insert(countKey(last), encoded(1));
        }
        return blob.number;
    }

    private byte[] load(long number) {
        byte[] bytes = fetch(rows, number);
        WholeBlob blob = cached.get(new WholeBlob(bytes));
        // The same array may have been stored again, while no row in memory knew its number.
        byte[] own = blob == null || blob.number == number ? bytes : bytes.clone();
        note(own).number = number;
        return own;
    }

    private void mentionParted(LargeArray array, Encoder out) {
        PartedBlob blob = (PartedBlob) array;
        rows.put(countKey(blob.number()), encoded(count(blob.number()) + 1));
        mentioned.add(blob);
        blob.write(out);
    }

    private LargeArray loadParted(Decoder in) {
        PartedBlob blob = PartedBlob.read(rows, in);
        mentioned.add(blob);
        return blob;
    }

    private WholeBlob note(byte[] bytes) {
        WholeBlob blob = cached.computeIfAbsent(new WholeBlob(bytes), Function.identity());
        blob.cachedMentions++;
        mentioned.add(blob);
        return blob;
    }

    private void release(Blob blob) {
        long count = count(blob.number());
        if (count > 1) {
            rows.put(countKey(blob.number()), encoded(count - 1));
            return;
        }
        rows.delete(countKey(blob.number()));
        if (blob instanceof PartedBlob parted) {
            IntStream.range(0, parted.parts()).forEach(index -> rows.delete(parted.partKey(index)));
        } else {
            rows.delete(Key.toBytes(Space.BLOBS, blob.number(), 0));
        }
    }

    private static byte[] fetch(Rows rows, long number) {
        return Objects.requireNonNull(rows.get(Key.toBytes(Space.BLOBS, number, 0)));
    }

    private long count(long number) {
        return Decoder.whole(Objects.requireNonNull(rows.get(countKey(number))), Decoder::number);
    }

    private static byte[] countKey(long number) {
        return Key.toBytes(Space.BLOB_COUNTS, number, 0);
    }

    private static byte[] encoded(long count) {
        return new Encoder(10).number(count).finish();
    }
}
