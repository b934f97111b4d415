package dev.vatline.runtime.program;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * The JDK's unmodifiable and collected sets and maps can iterate in another order in each process, so a failover could change a program's
 * results. These keep the order in which their items were given. See {@link Replacements}.
 */
public final class OrderedCollections {
    private OrderedCollections() {}

    public static <T> Set<T> setOf(T[] items) {
        Set<T> set = new LinkedHashSet<>();
        for (T item : items) {
            if (!set.add(Objects.requireNonNull(item))) {
                Forecast.print(item);
                throw new IllegalArgumentException("duplicate element: " + StableTexts.printable(item));
            }
        }
        return frozen(set);
    }

    public static Map<Object, Object> mapOf(Object[] keysAndValues) {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int i = 0; i < keysAndValues.length; i += 2) {
            putNew(map, keysAndValues[i], keysAndValues[i + 1]);
        }
        return frozen(map);
    }

    public static <K, V> Map<K, V> ofEntries(Map.Entry<K, V>[] entries) {
        Map<K, V> map = new LinkedHashMap<>();
        for (Map.Entry<K, V> entry : entries) {
            putNew(map, entry.getKey(), entry.getValue());
        }
        return frozen(map);
    }

    public static <T> Set<T> copyOf(Collection<T> items) {
        Set<T> set = new LinkedHashSet<>(items);
        set.forEach(Objects::requireNonNull);
        return frozen(set);
    }

    private static <T> Set<T> frozen(Set<T> set) {
        Set<T> view = Collections.unmodifiableSet(set);
        Origins.note(view, set);
        return view;
    }

    public static <K, V> Map<K, V> copyOf(Map<K, V> entries) {
        Map<K, V> map = new LinkedHashMap<>();
        entries.forEach((key, value) -> putNew(map, key, value));
        return frozen(map);
    }

    public static <T> Collector<T, ?, Set<T>> toSet() {
        return Collectors.toCollection(LinkedHashSet::new);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
            Function<T, K> keys, Function<T, V> values, BinaryOperator<V> merge) {
        return Collectors.toMap(keys, values, merge, LinkedHashMap::new);
    }

    public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> keys) {
        return groupingBy(keys, Collectors.toList());
    }

    public static <T, K, A, V> Collector<T, ?, Map<K, V>> groupingBy(Function<T, K> keys, Collector<T, A, V> values) {
        return Collectors.groupingBy(keys, LinkedHashMap::new, values);
    }

    public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
        return Collectors.collectingAndThen(OrderedCollections.<T>toSet(), OrderedCollections::copyOf);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(Function<T, K> keys, Function<T, V> values) {
        return Collectors.collectingAndThen(Streams.toMap(keys, values), OrderedCollections::copyOf);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
            Function<T, K> keys, Function<T, V> values, BinaryOperator<V> merge) {
        return Collectors.collectingAndThen(toMap(keys, values, merge), OrderedCollections::copyOf);
    }

    private static <K, V> void putNew(Map<K, V> map, K key, V value) {
        if (map.put(Objects.requireNonNull(key), Objects.requireNonNull(value)) != null) {
            Forecast.print(key);
            throw new IllegalArgumentException("duplicate key: " + StableTexts.printable(key));
        }
    }

    /** Its contents are noted, so that it can be a static field's value. */
    private static <K, V> Map<K, V> frozen(Map<K, V> map) {
        Map<K, V> view = Collections.unmodifiableMap(map);
        if (Origins.areRecorded()) {
            Origins.note(view, Map.copyOf(map));
        }
        return view;
    }
}
