package dev.vatline.values;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The names of some fields, methods or classes, encoded once into one array. So writing one is a copy, and reading one is a comparison. */
public final class Labels {
    /** The index of a name that is not among them. */
    public static final int UNKNOWN = -1;

    private final List<String> texts;
    private final Map<String, Integer> indexes = new HashMap<>();
    private final byte[] encoded;
    /** Where each starts, and where the last ends. */
    private final int[] offsets;

    public Labels(Collection<String> names) {
        texts = List.copyOf(names);
        offsets = new int[texts.size() + 1];
        CborWriter out = new CborWriter();
        for (int i = 0; i < texts.size(); i++) {
            indexes.put(texts.get(i), i);
            out.text(texts.get(i));
            offsets[i + 1] = out.size();
        }
        encoded = out.finish();
    }

    public static Labels of(String name) {
        return new Labels(List.of(name));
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
        return length <= bytes.length - offset
                        && bytes[offset] == encoded[from]
                        && Arrays.equals(bytes, offset, offset + length, encoded, from, from + length)
                ? length
                : 0;
    }

    void write(int index, CborWriter out) {
        out.raw(encoded, offsets[index], offsets[index + 1]);
    }
}
