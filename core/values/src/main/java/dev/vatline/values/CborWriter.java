package dev.vatline.values;

import dev.vatline.base.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Writes CBOR's items, up to the size of a value. It can be used again once it has finished. */
final class CborWriter {
    private static final int FIRST_BYTES = 256;
    private static final int SHORT_TEXT_CHARS = 64;

    /** The most memory that it holds between uses. */
    private static final int KEPT_BYTES = 16 << 10;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private byte[] buffer = new byte[FIRST_BYTES];
    private int size;

    /** The start of an item: its major type, and its length, tag or value in the fewest bytes. */
    void head(int major, long argument) {
        if (argument < Cbor.ONE_BYTE) {
            single(major | (int) argument);
        } else {
            int power = argument < 1L << 8 ? 0 : argument < 1L << 16 ? 1 : argument < 1L << 32 ? 2 : 3;
            wide(major | (Cbor.ONE_BYTE + power), argument, 1 << power);
        }
    }

    /** An item that is one byte, or the start or end of one with no stated length. */
    void single(int first) {
        reserve(1);
        buffer[size++] = (byte) first;
    }

    void number(long number) {
        head(number < 0 ? Cbor.NEGATIVE : Cbor.UNSIGNED, number < 0 ? ~number : number);
    }

    void number(float number) {
        wide(Cbor.FLOAT, Float.floatToRawIntBits(number), Float.BYTES);
    }

    void number(double number) {
        wide(Cbor.DOUBLE, Double.doubleToRawLongBits(number), Double.BYTES);
    }

    void number(BigInteger number) {
        head(Cbor.TAG, number.signum() < 0 ? Cbor.BIG_NEGATIVE_TAG : Cbor.BIG_UNSIGNED_TAG);
        bytes(Cbor.BYTES, (number.signum() < 0 ? number.not() : number).toByteArray());
    }

    void number(BigDecimal number) {
        head(Cbor.TAG, Cbor.DECIMAL_TAG);
        head(Cbor.LIST, 2);
        number(-(long) number.scale());
        BigInteger digits = number.unscaledValue();
        if (digits.bitLength() < Long.SIZE) {
            number(digits.longValue());
        } else {
            number(digits);
        }
    }

    void reference(long index) {
        head(Cbor.TAG, Cbor.REFERENCE_TAG);
        number(index);
    }

    void text(String text) {
        if (text.length() <= SHORT_TEXT_CHARS && ascii(text)) {
            return;
        }
        requireRoom(text.length());
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        // Half of a pair has become a question mark.
        if (hasSurrogate(text) && !new String(bytes, StandardCharsets.UTF_8).equals(text)) {
            throw Cbor.malformed("a string has half of a surrogate pair");
        }
        bytes(Cbor.TEXT, bytes);
    }

    void bytes(int major, byte[] bytes) {
        head(major, bytes.length);
        raw(bytes, 0, bytes.length);
    }

    /** As {@link #raw}, for a few bytes that have a word to spare after them. The JDK's copy takes longer to start than this does in all. */
    void words(byte[] bytes, int from, int to) {
        if (buffer.length - size < to - from + Long.BYTES) {
            raw(bytes, from, to);
            return;
        }
        for (int done = 0; done < to - from; done += Long.BYTES) {
            WORDS.set(buffer, size + done, (long) WORDS.get(bytes, from + done));
        }
        size += to - from;
    }

    void raw(byte[] bytes, int from, int to) {
        reserve(to - from);
        System.arraycopy(bytes, from, buffer, size, to - from);
        size += to - from;
    }

    int size() {
        return size;
    }

    /** Adds one to the length in the value's head. The value must be a list of fewer than 23 items. */
    void lengthenList() {
        buffer[0]++;
    }

    byte[] finish() {
        byte[] written = Arrays.copyOf(buffer, size);
        size = 0;
        if (buffer.length > KEPT_BYTES) {
            buffer = new byte[FIRST_BYTES];
        }
        return written;
    }

    /** Writes a text with no copy made of it, or nothing if it turns out not to be ASCII. */
    private boolean ascii(String text) {
        int start = size;
        head(Cbor.TEXT, text.length());
        reserve(text.length());
        int bits = 0;
        for (int i = 0; i < text.length(); i++) {
            bits |= text.charAt(i);
            buffer[size + i] = (byte) text.charAt(i);
        }
        size = bits < 0x80 ? size + text.length() : start;
        return size > start;
    }

    private static boolean hasSurrogate(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                return true;
            }
        }
        return false;
    }

    private void wide(int first, long bits, int length) {
        reserve(1 + length);
        byte[] bytes = buffer;
        int end = size;
        bytes[end++] = (byte) first;
        for (int shift = Byte.SIZE * (length - 1); shift >= 0; shift -= Byte.SIZE) {
            bytes[end++] = (byte) (bits >>> shift);
        }
        size = end;
    }

    private void reserve(int bytes) {
        if (bytes > buffer.length - size) {
            requireRoom(bytes);
            int wanted = Math.max(2 * size, size + bytes + FIRST_BYTES);
            buffer = Arrays.copyOf(buffer, Math.min(wanted, Limits.VALUE_BYTES));
        }
    }

    private void requireRoom(int bytes) {
        if (bytes > Limits.VALUE_BYTES - size) {
            throw Cbor.tooLarge();
        }
    }
}
