package dev.vatline.base;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads what an {@link Encoder} wrote. Any fault in the bytes is a {@link MalformedException}, and no length makes it
 * allocate more than a small multiple of its input.
 */
public final class Decoder {
    private static final long[] NO_NAMES = {};

    /** About what an item of a list takes in memory, apart from its arrays. */
    private static final int ITEM_BYTES = 64;

    /** A byte that is not UTF-8 becomes a character of two bytes, which is written as three. */
    private static final int TEXT_GROWTH = 3;

    private final byte[] buffer;
    private final int end;
    private int offset;
    private @Nullable LongFunction<byte[]> keeper;
    private @Nullable Function<Decoder, LargeArray> largeKeeper;
    private @Nullable LongFunction<LargeArray> laterKeeper;

    private long allowedBytes = Long.MAX_VALUE;

    public Decoder(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public Decoder(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.offset = offset;
        this.end = offset + length;
    }

    /** Reads one item that must fill {@code bytes} exactly. */
    public static <T> T whole(byte[] bytes, Function<Decoder, T> reader) {
        return new Decoder(bytes).whole(reader);
    }

    /** Reads one item that must fill the rest exactly. */
    public <T> T whole(Function<Decoder, T> reader) {
        T item = reader.apply(this);
        if (remaining() != 0) {
            throw new MalformedException(remaining() + " bytes follow the end of the message");
        }
        return item;
    }

    /** Says where the arrays are that were {@linkplain Encoder#settingAside set aside}. Otherwise they are malformed. */
    public Decoder fetching(LongFunction<byte[]> keeper) {
        this.keeper = keeper;
        return this;
    }

    /** The same for those that were {@linkplain Encoder#settingLargeAside set aside in parts}. */
    public Decoder fetchingLarge(Function<Decoder, LargeArray> keeper) {
        largeKeeper = keeper;
        return this;
    }

    /** Lets {@link #large} return an array that was {@linkplain Encoder#settingAside set aside} whole, without reading it. */
    public Decoder fetchingLater(LongFunction<LargeArray> keeper) {
        laterKeeper = keeper;
        return this;
    }

    /** Bounds the memory of all that it reads from here on, for input that anyone can send. More is malformed. */
    public Decoder spendingAtMost(long memoryBytes) {
        allowedBytes = memoryBytes;
        return this;
    }

    public int tag() {
        if (offset == end) {
            throw new MalformedException("the message ends too soon");
        }
        return buffer[offset++] & 0xFF;
    }

    public boolean flag() {
        return below(2) == 1;
    }

    public long number() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = tag();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("a number is longer than ten bytes");
    }

    /** A number from zero up to, but not including, {@code bound}. */
    public int below(int bound) {
        return (int) numberBelow(bound);
    }

    /** A number that fits an {@code int} and is not negative. */
    public int count() {
        return (int) numberBelow(1L << 31);
    }

    /** A number that is not negative. */
    public long amount() {
        long value = number();
        if (value < 0) {
            throw new MalformedException("expected an amount, not " + value);
        }
        return value;
    }

    /** One of an enum's constants, by its position. */
    public <T extends Enum<T>> T choice(T[] constants) {
        return constants[below(constants.length)];
    }

    public long name() {
        return nameOf(numberBelow(1L << 15));
    }

    public CallId id() {
        long start = numberBelow(Encoder.PREFIXED_ID + 1);
        return start == Encoder.PREFIXED_ID ? new CallId(number(), name()) : new CallId(0, nameOf(start));
    }

    private long nameOf(long maker) {
        return maker << 48 | numberBelow(1L << 48);
    }

    public long[] names() {
        int length = length();
        spend((long) Long.BYTES * length);
        long[] names = length == 0 ? NO_NAMES : new long[length];
        for (int i = 0; i < length; i++) {
            names[i] = name();
        }
        return names;
    }

    public byte[] bytes() {
        long announced = amount();
        if (announced == Encoder.SET_ASIDE + Encoder.IN_PARTS && largeKeeper != null) {
            return largeKeeper.apply(this).whole();
        }
        if (announced >= Encoder.SET_ASIDE && keeper != null) {
            return keeper.apply(announced - Encoder.SET_ASIDE);
        }
        int length = within(announced);
        spend(length);
        offset += length;
        return Arrays.copyOfRange(buffer, offset - length, offset);
    }

    /** The next array, if it was set aside and need not be read now. Otherwise null, and {@link #bytes} reads it. */
    public @Nullable LargeArray large() {
        int start = offset;
        if (largeKeeper != null) {
            long announced = amount();
            if (announced == Encoder.SET_ASIDE + Encoder.IN_PARTS) {
                return largeKeeper.apply(this);
            }
            if (announced > Encoder.SET_ASIDE && laterKeeper != null) {
                return laterKeeper.apply(announced - Encoder.SET_ASIDE);
            }
        }
        offset = start;
        return null;
    }

    /** Passes over what {@link #bytes} would copy, and returns its length. It ends at {@link #offset}. */
    public int skipBytes() {
        int length = length();
        offset += length;
        return length;
    }

    /** The array that it reads, for those who {@linkplain #skipBytes copy nothing}. */
    public byte[] array() {
        return buffer;
    }

    /** How far into its array it has read. */
    public int offset() {
        return offset;
    }

    public String text() {
        // One that was sent in parts is read whole, so it is counted first.
        LargeArray large = large();
        spend(large == null ? 0 : (long) large.sizeBytes() * TEXT_GROWTH);
        byte[] bytes = large == null ? bytes() : large.whole();
        spend(large == null ? (long) bytes.length * TEXT_GROWTH : 0);
        String text = new String(bytes, StandardCharsets.UTF_8);
        // Any number of rows may mention one text that was set aside, and one step may load them all.
        return large == null ? text : text.intern();
    }

    public <T> List<T> list(Function<Decoder, T> reader) {
        int length = length();
        spend((long) ITEM_BYTES * length);
        if (length <= 1) {
            return length == 0 ? List.of() : List.of(reader.apply(this));
        }
        List<T> items = new ArrayList<>(Math.min(length, 1024));
        for (int i = 0; i < length; i++) {
            items.add(reader.apply(this));
        }
        return items;
    }

    public <T> @Nullable T optional(Function<Decoder, T> reader) {
        return flag() ? reader.apply(this) : null;
    }

    public int remaining() {
        return end - offset;
    }

    /** The error for a tag that names nothing. */
    public static MalformedException unknown(String what, int tag) {
        return new MalformedException("unknown kind of " + what + ": " + tag);
    }

    private void spend(long bytes) {
        allowedBytes -= bytes;
        if (allowedBytes < 0) {
            throw new MalformedException("the message would take more memory than this node's heap allows");
        }
    }

    private int length() {
        return within(count());
    }

    private int within(long length) {
        if (length > remaining()) {
            throw new MalformedException("a length of " + length + " passes the end of the message");
        }
        return (int) length;
    }

    private long numberBelow(long bound) {
        long value = number();
        if (value < 0 || value >= bound) {
            throw new MalformedException("expected a number below " + bound + ", not " + value);
        }
        return value;
    }
}
