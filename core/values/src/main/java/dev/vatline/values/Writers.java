package dev.vatline.values;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which classes wrote the records of one value, by hashes of their full names. A form's number means nothing without that.
 * A note holds from its offset on, for the records with its {@link #group} of keys, so most values have one for each class.
 */
final class Writers {
    /** Of a map, and of a record that does not say. */
    static final int NONE = 0;

    /** Of plain data that is known to have been a record, and no more. */
    static final int UNNAMED = 1;

    /** Classes with alike keys may take turns in a long list, which must not grow by much. */
    private static final int MOST_NAMES = 10_000;

    private static final int GROUPS = 256;

    private final Map<Integer, NavigableMap<Integer, Integer>> byGroup = new TreeMap<>();
    private int count;

    /** A case of a sealed interface has its name among its fields. */
    static int of(Class<?> record) {
        return SealedShape.tagOf(record) == null ? named(record) : NONE;
    }

    static int named(Class<?> record) {
        return Math.max(UNNAMED + 1, record.getName().hashCode() & Integer.MAX_VALUE);
    }

    static int group(Collection<?> keys) {
        int group = 0;
        for (Object key : keys) {
            group = with(group, String.valueOf(key));
        }
        return group;
    }

    static int with(int group, String key) {
        return Math.floorMod(group + key.hashCode(), GROUPS);
    }

    boolean isEmpty() {
        return count == 0;
    }

    int count() {
        return count;
    }

    int at(int offset, int group) {
        NavigableMap<Integer, Integer> notes = byGroup.get(group);
        Map.Entry<Integer, Integer> note = notes == null ? null : notes.floorEntry(offset);
        return note == null ? NONE : note.getValue();
    }

    /** Offsets must rise within a group. */
    void note(int offset, int group, int writer) {
        int noted = count < MOST_NAMES ? writer : Math.min(writer, UNNAMED);
        int last = at(offset, group);
        if (last != writer && last != noted) {
            put(offset, group, noted);
        }
    }

    void put(int offset, int group, int writer) {
        if (byGroup.computeIfAbsent(group, _ -> new TreeMap<>()).put(offset, writer) == null) {
            count++;
        }
    }

    /** Each note is three numbers, like a date. The second is negative, as no date's is. */
    void write(CborWriter out) {
        byGroup.forEach((group, notes) -> notes.forEach((offset, writer) -> {
            out.number(offset.longValue());
            out.number(~group.longValue());
            out.number(writer.longValue());
        }));
    }
}
