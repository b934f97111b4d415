package dev.vatline.kernel.store;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.bytes.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The large arrays inside tables' rows. Each is stored once, under a number, and a row holds only that number. So an
 * answer is not written again when it moves from an inbox to a c-list and an event, or when a count beside it changes.
 *
 * <p>Arrays are told apart by identity and never compared. An equal array that came another way is another blob.
 */
final class Blobs {
    /** The blobs that one stored row mentions, and the bytes that they come to. */
    record Mentions(long[] numbers, int sizeBytes) {
        static final Mentions NONE = new Mentions(new long[0], 0);
    }

    private final Rows rows;
    private final Encoder encoder;

    /** The number that an array had when it was last stored or loaded. That blob may have gone since. */
    @SuppressWarnings("UndefinedEquals") // Identity is what is wanted.
    private final Map<byte[], Long> numbers = new WeakHashMap<>();

    /** Released at the next flush, when the rows that take them over have been written. */
    private final List<Mentions> unmentioned = new ArrayList<>();

    private final List<Long> mentioned = new ArrayList<>();
    private int mentionedBytes;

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
    Mentions takeMentions() {
        if (mentioned.isEmpty()) {
            return Mentions.NONE;
        }
        Mentions taken =
                new Mentions(mentioned.stream().mapToLong(Long::longValue).toArray(), mentionedBytes);
        mentioned.clear();
        mentionedBytes = 0;
        return taken;
    }

    /** Follows the replacement or deletion of a stored row. */
    void unmention(Mentions mentions) {
        if (mentions.numbers.length > 0) {
            unmentioned.add(mentions);
        }
    }

    /** Deletes the blobs that no row mentions any more. */
    void flush() {
        for (Mentions mentions : unmentioned) {
            Arrays.stream(mentions.numbers).forEach(this::release);
        }
        unmentioned.clear();
    }

    private long mention(byte[] bytes) {
        Long known = numbers.get(bytes);
        long count = known == null ? 0 : count(known);
        if (known != null && count > 0) {
            rows.put(countKey(known), encoded(count + 1));
            note(known, bytes);
            return known;
        }
        last++;
        rows.insert(Key.toBytes(Space.BLOBS, last, 0), bytes);
        rows.insert(countKey(last), encoded(1));
        note(last, bytes);
        return last;
    }

    private byte[] load(long number) {
        byte[] bytes = fetch(rows, number);
        note(number, bytes);
        return bytes;
    }

    private void note(long number, byte[] bytes) {
        numbers.put(bytes, number);
        mentioned.add(number);
        mentionedBytes += bytes.length;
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
        byte[] row = rows.get(countKey(number));
        return row == null ? 0 : Decoder.whole(row, Decoder::number);
    }

    private static byte[] countKey(long number) {
        return Key.toBytes(Space.BLOB_COUNTS, number, 0);
    }

    private static byte[] encoded(long count) {
        return new Encoder(10).number(count).finish();
    }
}
