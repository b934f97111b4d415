package dev.vatline.kernel.examine;

import dev.vatline.kernel.store.Key;
import java.util.stream.LongStream;

/** A map from names to numbers, in {@link Longs}. */
public final class PagedNumbers {
    private final PagedKeys names;
    private final Longs values;

    public PagedNumbers(Longs.Pages pages) {
        names = new PagedKeys(pages);
        values = new Longs(pages);
    }

    public boolean containsKey(long name) {
        return names.contains(name);
    }

    public long getOrDefault(long name, long otherwise) {
        long number = names.find(new Key(name, 0));
        return number == PagedKeys.NONE ? otherwise : values.get(number);
    }

    public void put(long name, long value) {
        values.set(names.add(name), value);
    }

    /** A new name begins at zero. */
    public void add(long name, long change) {
        values.add(names.add(name), change);
    }

    public long size() {
        return names.size();
    }

    /** In the order of their coming. */
    public LongStream names() {
        return names.stream().mapToLong(Key::major);
    }
}
