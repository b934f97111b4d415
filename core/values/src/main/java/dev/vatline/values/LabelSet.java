package dev.vatline.values;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The names of some fields, methods or classes, encoded once into one array. So writing one is a copy, and reading one is a comparison. */
public final class LabelSet {
    /** The index of a name that is not among them. */
    public static final int UNKNOWN = -1;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final List<String> texts;
    private final Map<String, Integer> indexes = new HashMap<>();
    /** With a word to spare. */
    private final byte[] encoded;
    /** Where each starts, and where the last ends. */
    private final int[] offsets;

    public LabelSet(Collection<String> names) {
        texts = List.copyOf(names);
        offsets = new int[texts.size() + 1];
        CborWriter out = new CborWriter();
        for (int i = 0; i < texts.size(); i++) {
            indexes.put(texts.get(i), i);
            out.text(texts.get(i));
            offsets[i + 1] = out.size();
        }
        encoded = Arrays.copyOf(out.finish(), offsets[texts.size()] + Long.BYTES);
    }

    public static LabelSet of(String name) {
        return new LabelSet(List.of(name));
    }

    List<String> texts() {
        return texts;
    }

    int size() {
        return offsets.length - 1;
    }

    int indexOf(String text) {
        return indexes.getOrDefault(text, UNKNOWN);
    }

    /** The length of a label's encoding if an array has that at an offset, and otherwise zero. */
    int lengthAt(int index, byte[] bytes, int offset) {
        int from = offsets[index];
        int length = offsets[index + 1] - from;
        if (length > bytes.length - offset) {
            return 0;
        }
        // Arrays.equals takes several times as long on so few bytes.
        for (int done = 0; done < length; done += Long.BYTES) {
            long difference = word(bytes, offset + done) ^ (long) WORDS.get(encoded, from + done);
            if (Long.numberOfTrailingZeros(difference) < Byte.SIZE * Math.min(length - done, Long.BYTES)) {
                return 0;
            }
        }
        return length;
    }

    void write(int index, CborWriter out) {
        out.words(encoded, offsets[index], offsets[index + 1]);
    }

    /** Up to eight bytes, the first of them lowest. */
    private static long word(byte[] bytes, int offset) {
        if (bytes.length - offset >= Long.BYTES) {
            return (long) WORDS.get(bytes, offset);
        }
        long word = 0;
        for (int i = bytes.length - 1; i >= offset; i--) {
            word = word << Byte.SIZE | (bytes[i] & 0xFF);
        }
        return word;
    }
}
