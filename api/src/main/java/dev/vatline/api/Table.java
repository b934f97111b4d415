package dev.vatline.api;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rows in key order, saved one by one, so a turn pays only for those that it touches. A table is a field of the object
 * that owns it: {@code private final Table<String, Long> balances = table();}
 *
 * <p>A key is a boolean, a whole number, a string, a {@code byte[]}, a {@code UUID}, an {@code Instant}, a {@code
 * LocalDate}, a {@code Currency}, an enum (by name), a reference, or a record of these (by its components in turn). Values are copies: a
 * change to one is saved only by {@link #put} or {@link #update}, and a turn that ends with an unsaved change fails.
 */
public interface Table<K, V> {
    /** One key and its value. */
    record Row<K, V>(K key, V value) {}

    /**
     * Some rows of a range.
     *
     * @param rest the part of the range after these rows
     * @param hasMore whether that part has rows now
     */
    record Page<K, V>(List<Row<K, V>> rows, Cursor rest, boolean hasMore) {}

    @Nullable
    V get(K key);

    default V getOrDefault(K key, V fallback) {
        V value = get(key);
        return value == null ? fallback : value;
    }

    boolean containsKey(K key);

    void put(K key, V value);

    void remove(K key);

    /**
     * Replaces a row's value with a function of it, and returns the result. For the function, null is no row: it gets null
     * if there is none, and returns null to remove it.
     */
    default @Nullable V update(K key, UnaryOperator<@Nullable V> change) {
        V changed = change.apply(get(key));
        if (changed == null) {
            remove(key);
        } else {
            put(key, changed);
        }
        return changed;
    }

    /** As above, but the function gets {@code initial} if there is no row: {@code totals.update(day, 0L, n -> n + 1)}. */
    default V update(K key, V initial, UnaryOperator<V> change) {
        V changed = change.apply(getOrDefault(key, initial));
        put(key, changed);
        return changed;
    }

    /** Every row. */
    default Cursor all() {
        return range(null, null);
    }

    /** The rows with {@code from <= key < to}. Null leaves that end open. */
    Cursor range(@Nullable K from, @Nullable K to);

    /** The rows whose key is a record that starts with these components, or is a string that starts with this text. */
    Cursor startingWith(Object... parts);

    /**
     * Reads up to {@code limit} rows, which is at most 10,000, and fewer once they pass 4 MiB. It sees the changes of
     * this turn.
     */
    Page<K, V> read(Cursor cursor, int limit);
}
