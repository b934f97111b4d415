package dev.vatline.values;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds what is written twice in one value, and could be changed: a collection, an array, or a record with one inside.
 * Each place still gets the whole of it, so only {@link SharedValues} needs to know. It also finds views of what is written.
 */
public final class Repeats {
    /** Both were written, and the first follows the second. */
    public record View(Object view, Object shown) {}

    /** An object's first identity hash costs more than a search of this many. */
    private static final int MOST_SEARCHED = 16;

    private record Written(Object value, int offset) {}

    private final List<Written> first = new ArrayList<>(2);
    private @Nullable Map<Object, Integer> others;
    private final List<List<Integer>> pairs = new ArrayList<>();
    private int mutableCount;
    private final List<Object> containers = new ArrayList<>(2);
    private final List<Object> mayBeViews = new ArrayList<>();

    /** Whether it is an array, or one of the JDK's collections that can be changed, and whose class is not only for views. */
    static boolean isMutable(Object value) {
        return value instanceof ArrayList
                || value instanceof HashMap
                || value instanceof HashSet
                || value instanceof TreeMap
                || value instanceof TreeSet
                || value instanceof ArrayDeque
                || value instanceof LinkedList
                || value instanceof EnumMap
                || value instanceof EnumSet
                || value.getClass() == Views.ARRAY_AS_LIST
                || value.getClass().isArray()
                || value instanceof ConcurrentHashMap
                || value instanceof ConcurrentSkipListMap
                || value instanceof CopyOnWriteArrayList
                || value instanceof ConcurrentLinkedDeque
                || value.getClass() == Hashtable.class
                || value instanceof Vector;
    }

    /** Whether it is of one of the commonest classes, which can be changed, have no rules of their own and are no views. */
    static boolean isPlain(Object value) {
        return value.getClass() == ArrayList.class || value instanceof byte[];
    }

    /** Each place where a view was written of something that can change, and that was written too. */
    @SuppressWarnings("ReferenceEquality")
    public List<View> views() {
        if (mayBeViews.isEmpty()) {
            return List.of();
        }
        IdentityHashMap<Object, Object> owners = new IdentityHashMap<>();
        containers.forEach(container -> owners.put(container, container));
        containers.forEach(container -> owners.putIfAbsent(Views.storeOf(container), container));
        List<View> views = new ArrayList<>();
        for (Object view : mayBeViews) {
            for (Object behind = Views.behind(view); behind != null; behind = Views.behind(behind)) {
                Object owner = owners.get(behind);
                if (owner != null && owner != view) {
                    views.add(new View(view, owner));
                    break;
                }
            }
        }
        return views;
    }

    /** How many ranges and reversed views of sets and maps were written. */
    public long viewsWithRules() {
        return mayBeViews.isEmpty()
                ? 0
                : mayBeViews.stream().filter(Views::hasRulesForAdding).count();
    }

    /** For each repeat, the offset of its first place and then its own. */
    List<List<Integer>> pairs() {
        return pairs;
    }

    void writePairs(CborWriter out) {
        out.head(Cbor.LIST, pairs.size());
        for (List<Integer> pair : pairs) {
            out.head(Cbor.LIST, pair.size());
            pair.forEach(offset -> out.number(offset.longValue()));
        }
    }

    int mutableCount() {
        return mutableCount;
    }

    /** A record counts too, since its constructor may copy what it is read with. */
    void written(Object value, int offset, int mutableCountBefore) {
        if (value instanceof Record) {
            if (mutableCount > mutableCountBefore) {
                note(value, offset);
            }
            return;
        }
        if (isMutable(value) || isMutable(Views.unwrapped(value))) {
            note(value, offset);
            containers.add(value);
        }
        if (!isPlain(value) && Views.behind(value) != null) {
            mayBeViews.add(value);
        }
    }

    /** Notes a place of something that can change, or of what stands for that. */
    void note(Object value, int offset) {
        mutableCount++;
        Integer earlier = putIfAbsent(value, offset);
        if (earlier != null) {
            pairs.add(List.of(earlier, offset));
        }
    }

    @SuppressWarnings({"ReferenceEquality", "IdentityHashMapUsage"})
    private @Nullable Integer putIfAbsent(Object value, int offset) {
        for (int i = 0; i < first.size(); i++) {
            if (first.get(i).value == value) {
                return first.get(i).offset;
            }
        }
        if (first.size() < MOST_SEARCHED) {
            first.add(new Written(value, offset));
            return null;
        }
        if (others == null) {
            others = new IdentityHashMap<>();
        }
        return others.putIfAbsent(value, offset);
    }
}
