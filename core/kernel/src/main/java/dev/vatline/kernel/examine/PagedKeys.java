package dev.vatline.kernel.examine;

import dev.vatline.kernel.store.Key;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A set of keys in {@link Longs}, so that it can be larger than the heap. They are numbered from 1, in the order of their coming. */
public final class PagedKeys {
    static final long NONE = 0;

    private final Longs majors;
    private final Longs minors;

    /** A hash table of numbers, at most half full. */
    private final Longs slots;

    private long capacity = Longs.PAGE_LONGS;
    private long size;

    public PagedKeys(Longs.Pages pages) {
        majors = new Longs(pages);
        minors = new Longs(pages);
        slots = new Longs(pages);
    }

    public boolean contains(Key key) {
        return find(key) != NONE;
    }

    public boolean contains(long name) {
        return contains(new Key(name, 0));
    }

    /** Returns its number, also if it is not new. */
    public long add(Key key) {
        long slot = slotOf(key);
        if (slots.get(slot) != NONE) {
            return slots.get(slot);
        }
        slots.set(slot, ++size);
        majors.set(size, key.major());
        if (key.minor() != 0) {
            minors.set(size, key.minor());
        }
        if (2 * size > capacity) {
            LongStream.range(0, capacity).forEach(old -> slots.set(old, NONE));
            capacity *= 2;
            numbers().forEach(number -> slots.set(slotOf(keyOf(number)), number));
        }
        return size;
    }

    public long add(long name) {
        return add(new Key(name, 0));
    }

    public Stream<Key> stream() {
        return numbers().mapToObj(this::keyOf);
    }

    long size() {
        return size;
    }

    /** Or {@link #NONE}. */
    long find(Key key) {
        return slots.get(slotOf(key));
    }

    Key keyOf(long number) {
        return new Key(majors.get(number), minors.get(number));
    }

    LongStream numbers() {
        return LongStream.rangeClosed(1, size);
    }

    private long slotOf(Key key) {
        for (long slot = mix(mix(key.major()) + key.minor()); ; slot++) {
            long number = slots.get(slot & (capacity - 1));
            if (number == NONE || (majors.get(number) == key.major() && minors.get(number) == key.minor())) {
                return slot & (capacity - 1);
            }
        }
    }

    private static long mix(long bits) {
        long product = (bits ^ bits >>> 32) * 0x9E37_79B9_7F4A_7C15L;
        return product ^ product >>> 29;
    }
}
