package dev.vatline.values;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds what is written twice in one value, and could be changed: a collection, an array, or a record with one inside.
 * Each place still gets the whole of it, so only {@link SharedValues} needs to know.
 */
public final class Repeats {
    private static final Class<?> ARRAY_AS_LIST = Arrays.asList().getClass();

    /** An object's first identity hash costs more than a search of this many. */
    private static final int MOST_SEARCHED = 16;

    private static final ClassValue<Boolean> MAY_BE_VIEW = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return type.getName().equals("java.util.ReverseOrderDequeView")
                    || type.getName()
                            .matches(
                                    "java\\.util\\.(?!ImmutableCollections|Collections\\$(Empty|Singleton|Copies))\\w+\\$.*");
        }
    };

    private record Written(Object value, int offset) {}

    private final List<Written> first = new ArrayList<>();
    private @Nullable Map<Object, Integer> others;
    private final List<List<Integer>> pairs = new ArrayList<>();
    private int mutableCount;
    private final List<Object> containers = new ArrayList<>();
    private final List<Object> views = new ArrayList<>();

    /** Whether it is an array, or one of the JDK's collections that owns its items and can be changed. */
    public static boolean isMutable(Object value) {
        return value instanceof ArrayList
                || value instanceof HashMap
                || value instanceof HashSet
                || value instanceof TreeMap
                || value instanceof TreeSet
                || value instanceof ArrayDeque
                || value instanceof LinkedList
                || value instanceof EnumMap
                || value instanceof EnumSet
                || value.getClass() == ARRAY_AS_LIST
                || value.getClass().isArray();
    }

    /** The collections, maps and arrays that can be changed, each after those that are inside it. */
    public List<Object> containers() {
        return containers;
    }

    /** Those of the JDK's collections and maps that may only show another. */
    public List<Object> views() {
        return views;
    }

    /** For each repeat, the offset of its first place and then its own. */
    List<List<Integer>> pairs() {
        return pairs;
    }

    int mutableCount() {
        return mutableCount;
    }

    /** A record counts too, since its constructor may copy what it is read with. */
    void written(Object value, int offset, int mutableCountBefore) {
        if (value instanceof Record ? mutableCount > mutableCountBefore : isMutable(value)) {
            int repeated = pairs.size();
            note(value, offset);
            if (pairs.size() == repeated && !(value instanceof Record)) {
                containers.add(value);
            }
        } else if (MAY_BE_VIEW.get(value.getClass())) {
            views.add(value);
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
