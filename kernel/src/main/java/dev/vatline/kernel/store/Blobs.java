package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Hashes;
import dev.vatline.base.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The large arrays inside tables' rows. Each is stored once, under a number, and a row holds only that number. So an
 * answer is not written again when it moves from an inbox to a c-list and an event, or when a count beside it changes.
 *
 * <p>Arrays are told apart by identity and never compared. An equal array that came another way is another blob.
 */
final class Blobs {
    /** One that rows in memory mention. */
    static final class Blob {
        private static final int HASHED_BYTES = 256;

        private final byte[] bytes;
        private long number;
        private int cachedMentions;

        private Blob(byte[] bytes) {
            this.bytes = bytes;
        }

        int sizeBytes() {
            return bytes.length;
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(@Nullable Object other) {
            return other instanceof Blob blob && bytes == blob.bytes;
        }

        @Override
        public int hashCode() {
            return bytes.length + Hashes.of(bytes, 0, Math.min(bytes.length, HASHED_BYTES));
        }
    }

    private final Rows rows;
    private final Encoder encoder;
    private final Map<Blob, Blob> cached = new HashMap<>();
    private final List<Blob> mentioned = new ArrayList<>();

    // These wait for the end of the flush, when the rows that take them over have been written.
    private final List<Blob> unmentioned = new ArrayList<>();
    private final List<Blob> uncached = new ArrayList<>();

    /** The latest number. None is used twice. */
    long last;

    Blobs(Rows rows, int leastBytes) {
        this.rows = rows;
        encoder = new Encoder(1024).settingAside(leastBytes, this::mention);
    }

    /** The bytes of a blob that a row mentions. */
    static byte[] fetch(Rows rows, long number) {
        return Objects.requireNonNull(rows.get(Key.toBytes(Space.BLOBS, number, 0)));
    }

    /** Encodes a row that is about to be stored. {@link #takeMentions} must follow. */
    <V> byte[] encode(V value, BiConsumer<V, Encoder> writer) {
        writer.accept(value, encoder);
        return encoder.finish();
    }

    /** Decodes a stored row. {@link #takeMentions} must follow. */
    <V> V decode(byte[] row, Function<Decoder, V> reader) {
        return new Decoder(row).fetching(this::load).whole(reader);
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
        uncached.add(blob);
    }

    /** Deletes the blobs that no row mentions any more. */
    void flush() {
        unmentioned.forEach(blob -> release(blob.number));
        unmentioned.clear();
        for (Blob blob : uncached) {
            if (--blob.cachedMentions == 0) {
                cached.remove(blob);
            }
        }
        uncached.clear();
    }

    private long mention(byte[] bytes) {
        Blob blob = note(bytes);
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
        Blob blob = cached.get(new Blob(bytes));
        // The same array may have been stored again, while no row in memory knew its number.
        byte[] own = blob == null || blob.number == number ? bytes : bytes.clone();
        note(own).number = number;
        return own;
    }

    private Blob note(byte[] bytes) {
        Blob blob = cached.computeIfAbsent(new Blob(bytes), Function.identity());
        blob.cachedMentions++;
        mentioned.add(blob);
        return blob;
    }

    private void release(long number) {
        long count = count(number);
        if (count > 1) {
            rows.put(countKey(number), encoded(count - 1));
        } else {
            rows.delete(countKey(number));
            rows.delete(Key.toBytes(Space.BLOBS, number, 0));
        }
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
