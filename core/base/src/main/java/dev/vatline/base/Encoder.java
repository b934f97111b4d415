package dev.vatline.base;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Writes the primitives of every binary format in the project. {@link Decoder} reads them. */
public final class Encoder {
    /** The most memory that an encoder holds between uses. */
    private static final int KEPT_BYTES = 256 << 10;

    private static final int BORROWED_BYTES = 512;
    private static final int MOST_BYTES_PER_CHAR = 3;

    /** In place of an array's length, this or more says that the array has been set aside. */
    static final long SET_ASIDE = 1L << 31;

    /** The number of an array that is set aside in parts. No other array has it. */
    public static final long IN_PARTS = 0;

    /** No name starts with this. */
    static final long PREFIXED_ID = 1L << 15;

    /** An array that belongs before an offset of the buffer. */
    private record Borrowed(int offset, byte[] bytes) {}

    private byte[] buffer;
    private int size;
    private @Nullable List<Borrowed> borrowed;
    private int borrowedBytes;
    private int leastAsideBytes = Integer.MAX_VALUE;
    private @Nullable ToLongFunction<byte[]> keeper;
    private @Nullable BiConsumer<LargeArray, Encoder> largeKeeper;
    private @Nullable Function<String, byte[]> textKeeper;
    private Predicate<LargeArray> isSetAside = _ -> false;

    public Encoder() {
        this(64);
    }

    public Encoder(int capacityBytes) {
        buffer = new byte[capacityBytes];
    }

    /** From now on, {@link #bytes} gives a large array to {@code keeper}, and writes only the number that it returns. */
    public Encoder settingAside(int leastBytes, ToLongFunction<byte[]> keeper) {
        this.leastAsideBytes = leastBytes;
        this.keeper = keeper;
        return this;
    }

    /** From now on, {@link #large} leaves some arrays to {@code keeper}, which may write where they are. */
    public Encoder settingLargeAside(Predicate<LargeArray> which, BiConsumer<LargeArray, Encoder> keeper) {
        isSetAside = which;
        largeKeeper = keeper;
        return this;
    }

    /** From now on, {@link #text} asks for the UTF-8 of a text that may be set aside, so that equal texts can be one array. */
    public Encoder sharingTexts(Function<String, byte[]> keeper) {
        textKeeper = keeper;
        return this;
    }

    /** One byte: the low eight bits of {@code value}. */
    public Encoder tag(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public Encoder flag(boolean value) {
        return tag(value ? 1 : 0);
    }

    /** Seven bits a byte, low bits first. A negative number takes ten bytes. */
    public Encoder number(long value) {
        reserve(10);
        byte[] bytes = buffer;
        int end = size;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[end++] = (byte) (rest | 0x80);
        }
        bytes[end] = (byte) rest;
        size = end + 1;
        return this;
    }

    /** One of an enum's constants, by its position. An enum that is written this way can only grow at its end. */
    @SuppressWarnings("EnumOrdinal")
    public Encoder choice(Enum<?> constant) {
        return number(constant.ordinal());
    }

    /** A name or a position: its kernel in the top sixteen bits, and the rest, as two numbers. */
    public Encoder name(long name) {
        return number(name >>> 48).number(name & 0xFFFF_FFFF_FFFFL);
    }

    /** A name with random bits above it. With none, it is written as that name. */
    public Encoder id(CallId id) {
        if (id.prefix() != 0) {
            number(PREFIXED_ID).number(id.prefix());
        }
        return name(id.name());
    }

    public Encoder names(long[] names) {
        number(names.length);
        for (long name : names) {
            name(name);
        }
        return this;
    }

    /** The array must not change before {@link #finish}, since a large one is copied only then. */
    public Encoder bytes(byte[] bytes) {
        if (bytes.length >= leastAsideBytes && keeper != null) {
            return number(SET_ASIDE + keeper.applyAsLong(bytes));
        }
        number(bytes.length);
        if (bytes.length < BORROWED_BYTES) {
            return raw(bytes, 0, bytes.length);
        }
        borrowed = borrowed == null ? new ArrayList<>() : borrowed;
        borrowed.add(new Borrowed(size, bytes));
        borrowedBytes = Math.addExact(borrowedBytes, bytes.length);
        return this;
    }

    /** As {@link #bytes}, unless such arrays are {@linkplain #settingLargeAside set aside}. */
    public Encoder large(LargeArray array) {
        if (largeKeeper == null || !isSetAside.test(array)) {
            return bytes(array.whole());
        }
        largeKeeper.accept(array, number(SET_ASIDE + IN_PARTS));
        return this;
    }

    public Encoder text(String text) {
        return bytes(
                textKeeper != null && text.length() >= leastAsideBytes / MOST_BYTES_PER_CHAR
                        ? textKeeper.apply(text)
                        : text.getBytes(StandardCharsets.UTF_8));
    }

    /** Bytes with no length before them. */
    public Encoder raw(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
        return this;
    }

    public <T> Encoder list(Collection<T> items, BiConsumer<T, Encoder> writer) {
        int length = items.size();
        number(length);
        if (length > 0) {
            for (T item : items) {
                writer.accept(item, this);
            }
        }
        return this;
    }

    public <T> Encoder optional(@Nullable T item, BiConsumer<T, Encoder> writer) {
        flag(item != null);
        if (item != null) {
            writer.accept(item, this);
        }
        return this;
    }

    public int size() {
        return Math.addExact(size, borrowedBytes);
    }

    /** Forgets what was written. */
    public Encoder clear() {
        size = 0;
        borrowed = null;
        borrowedBytes = 0;
        return this;
    }

    /** The encoder's own array, which starts with what was written. It is good until the next write. */
    public byte[] buffer() {
        if (borrowed != null) {
            throw new IllegalStateException("a large array has not been copied in");
        }
        return buffer;
    }

    /** Returns what was written, and leaves the encoder empty for its next use. */
    public byte[] finish() {
        byte[] written = borrowed == null ? Arrays.copyOf(buffer, size) : joinWith(borrowed);
        size = 0;
        if (buffer.length > KEPT_BYTES) {
            buffer = new byte[KEPT_BYTES];
        }
        return written;
    }

    private byte[] joinWith(List<Borrowed> arrays) {
        ByteBuffer joined = ByteBuffer.allocate(size());
        int from = 0;
        for (Borrowed array : arrays) {
            joined.put(buffer, from, array.offset - from).put(array.bytes);
            from = array.offset;
        }
        borrowed = null;
        borrowedBytes = 0;
        return joined.put(buffer, from, size - from).array();
    }

    private void reserve(int bytes) {
        if (bytes > buffer.length - size) {
            buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, bytes), buffer.length * 2));
        }
    }
}
