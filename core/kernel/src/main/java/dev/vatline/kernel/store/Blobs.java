package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.Limits;
import dev.vatline.base.Rows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The large arrays inside tables' rows. Each is stored once, under a number, and a row holds only that number. So an
 * answer is not written again when it moves from an inbox to a c-list and an event, or when a count beside it changes.
 *
 * <p>Arrays are told apart by identity. An equal array that came another way is another blob, but for a text in one batch, or one of many that look alike. One that is
 * larger than a part is a {@link PartedBlob}. A value's blob is never read with its row, since one step can touch any number of
 * rows only to change their counts.
 */
final class Blobs {
    /** One that rows in memory mention. */
    sealed interface Blob permits WholeBlob, SingleBlob, PartedBlob {
        long number();

        int sizeBytes();
    }

    /** One with a single row, whose bytes are in memory. */
    private static final class WholeBlob implements Blob {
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
    }

    /** How many rows mention a blob. */
    private record Count(long mentions, int sizeBytes) {

        byte[] encode() {
            return new Encoder(16).number(mentions).number(sizeBytes).finish();
        }

        static Count read(Decoder in) {
            return new Count(in.number(), in.count());
        }
    }

    private final Rows rows;
    private final int partBytes;
    private final Encoder encoder;
    private final ToLongFunction<byte[]> keeper = this::mention;
    private final LongFunction<LargeArray> laterFetcher = this::loadLater;
    private final LongFunction<byte[]> fetcher = this::load;
    private final Function<Decoder, LargeArray> largeFetcher = this::loadLarge;
    private final KnownArrays<WholeBlob> cached = new KnownArrays<>();
    private final List<Blob> mentioned = new ArrayList<>();

    /** The long texts that have been written since the last flush. Each call on a failed promise fails with the same ones. */
    private final Map<String, byte[]> texts = new HashMap<>();

    // These wait for the end of the flush, when the rows that take them over have been written.
    private final List<Blob> unmentioned = new ArrayList<>();
    private final List<WholeBlob> uncached = new ArrayList<>();

    /** The blob that was read last, until the flush. A large one is asked for a part at a time. */
    private @Nullable WholeBlob lastRead;

    /** The latest number. None is used twice. */
    long last;

    Blobs(Rows rows, int partBytes) {
        this.rows = rows;
        this.partBytes = partBytes;
        encoder = new Encoder(1024)
                .settingLargeAside(_ -> true, this::mentionLarge)
                .sharingTexts(this::utf8);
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
                    UnreadBlob blob = UnreadBlob.read(in);
                    blobSizes.accept(blob.sizeBytes());
                    return blob.partBytes() == SingleBlob.NO_PARTS
                            ? LargeArray.of(fetch(rows, blob.number()), Limits.PART_BYTES)
                            : LargeArray.of(PartedBlob.of(rows, blob).whole(), blob.partBytes());
                });
    }

    /** Numbers a blob whose parts have yet to be written. It counts as mentioned once, until {@link #unmention}. */
    PartedBlob start(int sizeBytes, int partBytes) {
        rows.insert(countKey(++last), new Count(1, sizeBytes).encode());
        return new PartedBlob(rows, last, sizeBytes, partBytes);
    }

    /** Encodes a row that is about to be stored, with blobs from {@code leastBytes} up. {@link #takeMentions} must follow. */
    <V> Encoder encode(V value, BiConsumer<V, Encoder> writer, int leastBytes) {
        writer.accept(value, encoder.settingAside(leastBytes, keeper));
        return encoder;
    }

    /** Decodes a stored row. {@link #takeMentions} must follow. */
    <V> V decode(byte[] row, Function<Decoder, V> reader) {
        return new Decoder(row)
                .fetching(fetcher)
                .fetchingLarge(largeFetcher)
                .fetchingLater(laterFetcher)
                .whole(reader);
    }

    /** The bytes of a blob that has a single row. */
    byte[] read(long number) {
        if (lastRead == null || lastRead.number != number) {
            lastRead = new WholeBlob(fetch(rows, number));
            lastRead.number = number;
        }
        return lastRead.bytes;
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
                cached.remove(blob.bytes, blob);
            }
        }
        uncached.clear();
        texts.clear();
        lastRead = null;
    }

    private byte[] utf8(String text) {
        return texts.computeIfAbsent(text, it -> it.getBytes(StandardCharsets.UTF_8));
    }

    private long mention(byte[] bytes) {
        WholeBlob blob = note(bytes, cached.findEqual(bytes));
        if (blob.cachedMentions > 1) {
            addMention(blob);
        } else {
            blob.number = ++last;
            rows.insert(Key.toBytes(Space.BLOBS, last, 0), bytes);
            rows.insert(countKey(last), new Count(1, bytes.length).encode());
        }
        return blob.number;
    }

    private byte[] load(long number) {
        byte[] bytes = fetch(rows, number);
        WholeBlob blob = cached.find(bytes);
        // The same array may have been stored again, while no row in memory knew its number.
        byte[] own = blob == null || blob.number == number ? bytes : bytes.clone();
        note(own, cached.find(own)).number = number;
        return own;
    }

    private void mentionLarge(LargeArray array, Encoder out) {
        switch (array) {
            case SharedArray shared -> mentionLarge(shared.array(), out);
            case PartedBlob blob -> {
                addMention(noted(blob));
                blob.write(out);
            }
            case SingleBlob blob -> {
                addMention(noted(blob));
                SingleBlob.write(blob.number(), blob.sizeBytes(), out);
            }
            default -> SingleBlob.write(mention(array.whole()), array.sizeBytes(), out);
        }
    }

    private void addMention(Blob blob) {
        rows.put(countKey(blob.number()), new Count(count(blob.number()).mentions + 1, blob.sizeBytes()).encode());
    }

    private LargeArray loadLarge(Decoder in) {
        UnreadBlob blob = UnreadBlob.read(in);
        return blob.partBytes() == SingleBlob.NO_PARTS
                ? noted(new SingleBlob(this, blob.number(), blob.sizeBytes(), partBytes))
                : noted(PartedBlob.of(rows, blob));
    }

    private LargeArray loadLater(long number) {
        return noted(new SingleBlob(this, number, count(number).sizeBytes, partBytes));
    }

    private <B extends Blob> B noted(B blob) {
        mentioned.add(blob);
        return blob;
    }

    private WholeBlob note(byte[] bytes, @Nullable WholeBlob known) {
        WholeBlob blob = known;
        if (blob == null) {
            blob = new WholeBlob(bytes);
            cached.add(bytes, blob);
        }
        blob.cachedMentions++;
        mentioned.add(blob);
        return blob;
    }

    private void release(Blob blob) {
        long mentions = count(blob.number()).mentions;
        if (mentions > 1) {
            rows.put(countKey(blob.number()), new Count(mentions - 1, blob.sizeBytes()).encode());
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

    private Count count(long number) {
        return Decoder.whole(Objects.requireNonNull(rows.get(countKey(number))), Count::read);
    }

    private static byte[] countKey(long number) {
        return Key.toBytes(Space.BLOB_COUNTS, number, 0);
    }
}
