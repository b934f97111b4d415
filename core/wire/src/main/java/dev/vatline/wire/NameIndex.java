package dev.vatline.wire;

import dev.vatline.base.Names;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers the names in one turn or value. They are nearly always few, and then nothing is hashed or boxed. */
public final class NameIndex {
    public static final int ABSENT = -1;

    private static final int SEARCHED_IN_LINE = 16;

    private long[] names = Value.EMPTY.references();
    private @Nullable Map<Long, Integer> later;
    private int size;

    /** Has a bit for each name's serial number, so that most searches for another name end at once. */
    private long serials;

    public int indexOf(long name) {
        if ((serials & bitOf(name)) == 0) {
            return ABSENT;
        }
        for (int i = 0; i < Math.min(size, SEARCHED_IN_LINE); i++) {
            if (names[i] == name) {
                return i;
            }
        }
        return later == null ? ABSENT : later.getOrDefault(name, ABSENT);
    }

    public boolean contains(long name) {
        return indexOf(name) != ABSENT;
    }

    /** A name's number, which is the next one if it had none. */
    public int add(long name) {
        int known = indexOf(name);
        if (known != ABSENT) {
            return known;
        }
        if (size >= SEARCHED_IN_LINE) {
            later = later == null ? new HashMap<>() : later;
            later.put(name, size);
        }
        if (size == names.length) {
            names = Arrays.copyOf(names, Math.max(1, 2 * size));
        }
        names[size] = name;
        serials |= bitOf(name);
        return size++;
    }

    private static long bitOf(long name) {
        return 1L << (Names.serial(name) % Long.SIZE);
    }

    /** The names in order. No more may be added. */
    public long[] finish() {
        return size == names.length ? names : Arrays.copyOf(names, size);
    }
}
