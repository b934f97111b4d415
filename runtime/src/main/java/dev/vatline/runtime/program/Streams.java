package dev.vatline.runtime.program;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Metered forms of the stream operations that hash or join their elements. See {@link Replacements}. */
public final class Streams {
    private Streams() {}

    public static <T> Stream<T> distinct(Stream<T> stream) {
        return stream.peek(Forecast::compare).distinct();
    }

    public static Collector<CharSequence, ?, String> joining() {
        return joining("");
    }

    public static Collector<CharSequence, ?, String> joining(CharSequence delimiter) {
        return joining(delimiter, "", "");
    }

    public static Collector<CharSequence, ?, String> joining(
            CharSequence delimiter, CharSequence prefix, CharSequence suffix) {
        return Collector.of(
                () -> new StringJoiner(delimiter, prefix, suffix),
                Texts::addPart,
                StringJoiner::merge,
                StringJoiner::toString);
    }

    public static <T> Collector<T, ?, Set<T>> toSet() {
        return hashing(Collectors.toSet());
    }

    public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
        return hashing(Collectors.toUnmodifiableSet());
    }

    public static <T, C extends Collection<T>> Collector<T, ?, C> toCollection(Supplier<C> factory) {
        return Collector.<T, C>of(
                factory,
                (all, item) -> {
                    Forecast.add(all, item);
                    all.add(item);
                },
                (all, more) -> {
                    all.addAll(more);
                    return all;
                });
    }

    public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> keys) {
        return Collectors.groupingBy(hashed(keys));
    }

    public static <T, K, D> Collector<T, ?, Map<K, D>> groupingBy(Function<T, K> keys, Collector<T, ?, D> groups) {
        return Collectors.groupingBy(hashed(keys), groups);
    }

    public static <T, K, D, M extends Map<K, D>> Collector<T, ?, M> groupingBy(
            Function<T, K> keys, Supplier<M> factory, Collector<T, ?, D> groups) {
        return Collectors.groupingBy(hashed(keys), factory, groups);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(Function<T, K> keys, Function<T, V> values) {
        return Collector.<T, Map<K, V>>of(
                HashMap::new, (all, item) -> putNew(all, keys.apply(item), values.apply(item)), (all, more) -> {
                    more.forEach((key, value) -> putNew(all, key, value));
                    return all;
                });
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(Function<T, K> keys, Function<T, V> values) {
        return Collectors.collectingAndThen(toMap(keys, values), Map::copyOf);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
            Function<T, K> keys, Function<T, V> values, BinaryOperator<V> merge) {
        return Collectors.toUnmodifiableMap(hashed(keys), values, merge);
    }

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
            Function<T, K> keys, Function<T, V> values, BinaryOperator<V> merge) {
        return Collectors.toMap(hashed(keys), values, merge);
    }

    public static <T, K, V, M extends Map<K, V>> Collector<T, ?, M> toMap(
            Function<T, K> keys, Function<T, V> values, BinaryOperator<V> merge, Supplier<M> factory) {
        return Collectors.toMap(hashed(keys), values, merge, factory);
    }

    private static <K, V> void putNew(Map<K, V> all, K key, V value) {
        Forecast.compare(key);
        V earlier = all.putIfAbsent(key, Objects.requireNonNull(value));
        if (earlier != null) {
            Forecast.print(Arrays.asList(key, earlier, value));
            throw new IllegalStateException("Duplicate key " + key + ", with the values " + earlier + " and " + value);
        }
    }

    private static <T, R> Collector<T, ?, R> hashing(Collector<T, ?, R> collector) {
        return Collectors.mapping(hashed(Function.<T>identity()), collector);
    }

    private static <T, K> Function<T, K> hashed(Function<T, K> keys) {
        return item -> {
            K key = keys.apply(item);
            Forecast.compare(key);
            return key;
        };
    }
}
