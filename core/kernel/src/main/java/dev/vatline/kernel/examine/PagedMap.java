package dev.vatline.kernel.examine;

import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;

/** A map from names to {@link PagedRecords}. The room of a value that is replaced is not used again. */
public final class PagedMap<T> {
    private final PagedNumbers places;
    private final PagedRecords<T> values;

    public PagedMap(Longs.Pages pages, Function<T, long[]> pack, Function<long[], T> unpack) {
        places = new PagedNumbers(pages);
        values = new PagedRecords<>(pages, pack, unpack);
    }

    public Optional<T> find(long name) {
        long place = places.getOrDefault(name, -1);
        return place < 0 ? Optional.empty() : Optional.of(values.at(place));
    }

    public void put(long name, T value) {
        places.put(name, values.add(value));
    }

    /** In the order of their coming. */
    public LongStream names() {
        return places.names();
    }
}
