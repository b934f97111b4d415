package dev.vatline.runtime.program;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterator;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Metered forms of the stream operations that can allocate a lot at once. See {@link Replacements}. */
public final class Streams {
    private Streams() {}

    /** A filter, because a stream with one no longer allocates for its whole size at once. */
    public static <T> Stream<T> watch(Stream<T> stream) {
        Meter meter = Meter.current();
        return stream.filter(_ -> {
            meter.calledSmall();
            return true;
        });
    }

    public static IntStream watch(IntStream stream) {
        Meter meter = Meter.current();
        return stream.filter(_ -> passes(meter));
    }

    public static LongStream watch(LongStream stream) {
        Meter meter = Meter.current();
        return stream.filter(_ -> passes(meter));
    }

    public static DoubleStream watch(DoubleStream stream) {
        Meter meter = Meter.current();
        return stream.filter(_ -> passes(meter));
    }

    /** A turn has no threads, so the stream is never parallel. */
    public static <T> Stream<T> stream(Spliterator<T> items, boolean isParallel) {
        return watch(StreamSupport.stream(items, false));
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

    public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(Function<T, K> keys, Function<T, V> values) {
        return Collector.of(
                LinkedHashMap::new, (all, item) -> putNew(all, keys.apply(item), values.apply(item)), (all, more) -> {
                    more.forEach((key, value) -> putNew(all, key, value));
                    return all;
                });
    }

    private static <K, V> void putNew(Map<K, V> all, K key, V value) {
        V earlier = all.putIfAbsent(key, Objects.requireNonNull(value));
        if (earlier != null) {
            Forecast.print(Arrays.asList(key, earlier, value));
            throw new IllegalStateException("Duplicate key %s, with the values %s and %s"
                    .formatted(
                            StableTexts.printable(key), StableTexts.printable(earlier), StableTexts.printable(value)));
        }
    }

    private static boolean passes(Meter meter) {
        meter.step();
        return true;
    }
}
