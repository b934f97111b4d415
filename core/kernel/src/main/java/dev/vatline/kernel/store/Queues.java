package dev.vatline.kernel.store;

import java.util.Objects;
import java.util.function.UnaryOperator;

/** First-in first-out queues of any length. Each item is a row, so a long queue is on disk and not in memory. */
public final class Queues<V> {
    /** Completes an item whenever it is read. */
    public interface Naming<V> {
        V name(long owner, long index, V item);
    }

    private final Table<V> items;
    private final Naming<V> naming;

    public Queues(Table<V> items) {
        this(items, (_, _, item) -> item);
    }

    public Queues(Table<V> items, Naming<V> naming) {
        this.items = items;
        this.naming = naming;
    }

    public void push(long owner, Span span, V item) {
        items.add(owner, span.tail++, item);
    }

    /** Puts an item in the place of the last that was taken. There must have been one. */
    public void pushFirst(long owner, Span span, V item) {
        items.add(owner, --span.head, item);
    }

    /** The item at an index from the span's head up to its tail. */
    public V get(long owner, long index) {
        return naming.name(owner, index, Objects.requireNonNull(items.peek(owner, index)));
    }

    /** Replaces the item at an index, if it is still there. */
    public void replace(long owner, long index, UnaryOperator<V> change) {
        items.replace(owner, index, change);
    }

    public V pop(long owner, Span span) {
        long index = span.head++;
        return naming.name(owner, index, Objects.requireNonNull(items.remove(owner, index)));
    }
    /** Puts an item at an index that its span already covers. */
    public void put(Key key, V item) {
        items.put(key.major(), key.minor(), item);
    }
}
