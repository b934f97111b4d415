package dev.vatline.values;

import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A list, set, queue or array. What is read can be changed, and keeps its order. A set stays a set, and a sorted one
 * stays sorted, if the declared class allows that.
 *
 * @param type the declared class
 */
public record ItemsShape(Class<?> type, Shape item) implements Shape {
    static boolean covers(Class<?> type, Shape item) {
        if (type == EnumSet.class) {
            return item instanceof EnumShape;
        }
        return Collection.class.isAssignableFrom(type)
                && (type.isAssignableFrom(ArrayList.class)
                        || type.isAssignableFrom(LinkedHashSet.class)
                        || type.isAssignableFrom(TreeSet.class)
                        || type.isAssignableFrom(ArrayDeque.class)
                        || type.isAssignableFrom(LinkedList.class));
    }

    /** Whether it is a queue of no particular class. */
    boolean isAnyQueue() {
        return type == Queue.class || type == Deque.class;
    }

    @Override
    @SuppressWarnings("JdkObsolete")
    public Object read(ValueReader in) {
        in.startList();
        int tag = in.cbor().tag();
        boolean isLinked = !in.cbor().isCounted() && isAnyQueue();
        List<@Nullable Object> items = new ArrayList<>();
        while (in.nextItem()) {
            items.add(in.value(item));
        }
        try {
            Object collection = isLinked ? new LinkedList<>(items) : collect(items, tag);
            if (collection instanceof Set<?> set && set.size() < items.size()) {
                throw ValueException.wrongType("a " + describe() + " has an item twice");
            }
            if (in.mayBeOfALaterVersion()
                    && !wasSorted(tag)
                    && (collection instanceof SortedSet || collection instanceof EnumSet)) {
                requireSameOrder(items, (Collection<?>) collection, this);
            }
            return collection;
        } catch (NullPointerException | ClassCastException error) {
            throw ValueException.wrongType("an item cannot be kept in a " + describe());
        }
    }

    static boolean wasSorted(int tag) {
        return tag == Cbor.SORTED_TAG || tag == Cbor.BY_ENUM_TAG;
    }

    /** A later version may have widened a sorted type, and saved an order of its own. */
    static void requireSameOrder(List<@Nullable Object> saved, Collection<?> sorted, Shape shape) {
        if (!saved.equals(new ArrayList<>(sorted))) {
            throw new ValueException(
                    ValueException.Kind.WOULD_LOSE_DATA,
                    "a " + shape.describe() + " would lose the order in which another version saved it");
        }
    }

    @Override
    public Object ofAbsent() {
        return collect(new ArrayList<>(), 0);
    }

    @Override
    public String describe() {
        return type.isArray() ? item.describe() + "[]" : type.getSimpleName() + "<" + item.describe() + ">";
    }

    @SuppressWarnings({"rawtypes", "unchecked", "JdkObsolete"})
    private Object collect(List<@Nullable Object> items, int tag) {
        if (type.isInstance(items) && (tag == 0 || List.class.isAssignableFrom(type))) {
            return items;
        } else if (type == EnumSet.class
                || (tag == Cbor.BY_ENUM_TAG && item instanceof EnumShape && type.isAssignableFrom(EnumSet.class))) {
            Collection<@Nullable Object> set = EnumSet.noneOf((Class) ((EnumShape) item).type());
            set.addAll(items);
            return set;
        } else if (SortedSet.class.isAssignableFrom(type)
                || (tag == Cbor.SORTED_TAG && item.hasNaturalOrder() && type.isAssignableFrom(TreeSet.class))) {
            return new TreeSet<>(items);
        } else if (type.isAssignableFrom(LinkedHashSet.class)) {
            return new LinkedHashSet<>(items);
        } else if (type.isAssignableFrom(ArrayDeque.class) && !items.contains(null)) {
            return new ArrayDeque<>(items);
        } else if (type.isAssignableFrom(LinkedList.class)) {
            return new LinkedList<>(items);
        } else if (!type.isArray()) {
            throw ValueException.wrongType("a " + describe() + " cannot hold null");
        }
        Object array = Array.newInstance(type.componentType(), items.size());
        for (int i = 0; i < items.size(); i++) {
            Array.set(array, i, items.get(i));
        }
        return array;
    }
}
