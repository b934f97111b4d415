package dev.vatline.kernel.store;

import dev.vatline.base.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds what goes with an array, by its identity. Identity hashes differ from run to run, so it hashes an array's ends. Any
 * number of arrays can share those, and of such it knows only the few that were used last. It knows the rest by their bytes.
 */
final class KnownArrays<V> {
    private static final int HASHED_BYTES = 256;
    private static final int MOST_ALIKE = 16;

    @SuppressWarnings("ArrayRecordComponent")
    private record Known<V>(byte[] array, V value) {}

    /** The one that was used last comes last. */
    private final Map<Integer, List<Known<V>>> byHash = new HashMap<>();

    private final Map<byte[], V> byBytes = new TreeMap<>(Arrays::compare);

    @SuppressWarnings("ReferenceEquality")
    @Nullable
    V find(byte[] array) {
        List<Known<V>> alike = byHash.getOrDefault(hash(array), List.of());
        for (int index = alike.size() - 1; index >= 0; index--) {
            if (alike.get(index).array == array) {
                alike.add(alike.remove(index));
                return alike.getLast().value;
            }
        }
        return null;
    }

    /** As {@link #find}, or else what goes with an equal array that is no longer known by its identity. */
    @Nullable
    V findEqual(byte[] array) {
        V same = find(array);
        return same == null ? byBytes.get(array) : same;
    }

    void add(byte[] array, V value) {
        List<Known<V>> alike = byHash.computeIfAbsent(hash(array), _ -> new ArrayList<>(1));
        if (alike.size() == MOST_ALIKE) {
            Known<V> oldest = alike.removeFirst();
            byBytes.putIfAbsent(oldest.array, oldest.value);
        }
        alike.add(new Known<>(array, value));
    }

    /** Does nothing if the array has been forgotten, or has another value by now. */
    void remove(byte[] array, V value) {
        byBytes.remove(array, value);
        byHash.computeIfPresent(hash(array), (_, alike) -> {
            alike.removeIf(known -> known.value.equals(value));
            return alike.isEmpty() ? null : alike;
        });
    }

    private static int hash(byte[] array) {
        int head = Math.min(array.length, HASHED_BYTES);
        int tail = Math.max(head, array.length - HASHED_BYTES);
        return array.length + Hashes.of(array, 0, head) + 31 * Hashes.of(array, tail, array.length);
    }
}
