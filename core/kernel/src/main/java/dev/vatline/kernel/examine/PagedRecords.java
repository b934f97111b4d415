package dev.vatline.kernel.examine;

import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A list in {@link Longs} that only grows. Each item is kept as some numbers, and is made anew whenever it is read. */
public final class PagedRecords<T> {
    private final Longs numbers;
    private final Function<T, long[]> pack;
    private final Function<long[], T> unpack;

    public PagedRecords(Longs.Pages pages, Function<T, long[]> pack, Function<long[], T> unpack) {
        numbers = new Longs(pages);
        this.pack = pack;
        this.unpack = unpack;
    }

    /** Returns its place, which is not negative. */
    public long add(T item) {
        long place = numbers.size();
        long[] packed = pack.apply(item);
        numbers.push(packed.length);
        for (long number : packed) {
            numbers.push(number);
        }
        return place;
    }

    public T at(long place) {
        long[] packed = new long[(int) numbers.get(place)];
        Arrays.setAll(packed, index -> numbers.get(place + 1 + index));
        return unpack.apply(packed);
    }

    public Stream<T> stream() {
        return LongStream.iterate(0, place -> place < numbers.size(), place -> place + 1 + numbers.get(place))
                .mapToObj(this::at);
    }
}
