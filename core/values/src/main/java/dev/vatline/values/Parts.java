package dev.vatline.values;

import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares two values part by part. A program's own {@code equals} cannot be asked, since it may look only at an id. */
public final class Parts {
    private Parts() {}

    /** Whether they hold the same data. The order of a set or a map does not count, nor the class of a collection. */
    public static boolean areSame(@Nullable Object one, @Nullable Object other) {
        return areSame(one, other, true);
    }

    /** As {@link #areSame}, but 10.5 is the same as 10.50, as it is in JavaScript. */
    static boolean areSameAtAnyScale(@Nullable Object one, @Nullable Object other) {
        return areSame(one, other, false);
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean areSame(@Nullable Object one, @Nullable Object other, boolean scaleCounts) {
        if (!scaleCounts && one instanceof BigDecimal number && other instanceof BigDecimal rescaled) {
            return number.compareTo(rescaled) == 0;
        }
        if (one == other || one == null || other == null) {
            return one == other;
        }
        List<?> parts = of(one);
        if (parts == null) {
            return isSameSimpleValue(one, other);
        }
        List<?> others = inOrderOf(one, other);
        boolean isSame = others != null && parts.size() == others.size();
        for (int i = 0; isSame && others != null && i < parts.size(); i++) {
            isSame = areSame(parts.get(i), others.get(i), scaleCounts);
        }
        return isSame;
    }

    /**
     * Whether whatever can change, and is in several places of a value, is one object in those places of its copy too.
     *
     * @param copies what has been met so far, with its copy
     */
    @SuppressWarnings("ReferenceEquality")
    public static boolean shareAlike(
            @Nullable Object value, @Nullable Object copy, IdentityHashMap<Object, Object> copies) {
        if (value == null || copy == null) {
            return true;
        }
        Object earlier = canChange(value) ? copies.putIfAbsent(value, copy) : null;
        if (earlier != null) {
            return Views.unwrapped(earlier) == Views.unwrapped(copy);
        }
        List<?> parts = of(value);
        List<?> copied = parts == null ? null : inOrderOf(value, copy);
        for (int i = 0; parts != null && copied != null && i < Math.min(parts.size(), copied.size()); i++) {
            if (!shareAlike(parts.get(i), copied.get(i), copies)) {
                return false;
            }
        }
        return true;
    }

    /** False for a constant such as {@code List.of()}, which unrelated values can share. */
    public static boolean canChange(Object value) {
        return value.getClass().isArray() ? Array.getLength(value) > 0 : Repeats.isMutable(Views.unwrapped(value));
    }

    private static boolean isSameSimpleValue(Object one, Object other) {
        if (one.getClass().getClassLoader() == null || one instanceof Enum || References.isReference(one)) {
            return Objects.deepEquals(one, other);
        }
        return ConvertedShape.covering(one.getClass())
                .filter(shape -> shape.type().isInstance(other))
                .map(shape -> areSame(shape.save(one), shape.save(other)))
                .orElseGet(() -> one.equals(other));
    }

    /** What is directly in a value, with a map's keys before its values. Null if it is simple. */
    private static @Nullable List<?> of(Object value) {
        return switch (value) {
            case String _, Number _ -> null;
            case Optional<?> optional -> Collections.singletonList(optional.orElse(null));
            case Record _ -> Arrays.asList(RecordType.of(value.getClass()).components(value));
            case Collection<?> items -> new ArrayList<>(items);
            case Map<?, ?> map -> {
                List<@Nullable Object> parts = new ArrayList<>(map.keySet());
                parts.addAll(map.values());
                yield parts;
            }
            case Object[] items -> Arrays.asList(items);
            default -> null;
        };
    }

    /** The parts of a value, each where the model has its like. Null if the two are of different kinds. */
    private static @Nullable List<?> inOrderOf(Object model, Object value) {
        if (model instanceof Set<?> order && value instanceof Set<?> set) {
            return arranged(set, order);
        } else if (model instanceof Map<?, ?> order && value instanceof Map<?, ?> map) {
            IdentityHashMap<@Nullable Object, @Nullable Object> held = new IdentityHashMap<>();
            List<@Nullable Object> keys = new ArrayList<>();
            map.forEach((key, item) -> {
                keys.add(key);
                held.put(key, item);
            });
            List<@Nullable Object> parts = arranged(keys, order.keySet());
            for (int i = 0; i < keys.size(); i++) {
                parts.add(held.get(parts.get(i)));
            }
            return parts;
        }
        boolean isAlike = model.getClass() == value.getClass()
                || (model instanceof Collection && value instanceof Collection)
                || (model instanceof Object[] && value instanceof Object[]);
        return isAlike ? of(value) : null;
    }

    /** They stay as they are unless each has an equal. */
    private static List<@Nullable Object> arranged(Collection<?> items, Set<?> order) {
        Map<@Nullable Object, @Nullable Object> left = new HashMap<>();
        items.forEach(item -> left.put(item, item));
        List<@Nullable Object> arranged = new ArrayList<>();
        for (Object wanted : order) {
            if (left.containsKey(wanted)) {
                arranged.add(left.remove(wanted));
            }
        }
        return arranged.size() == items.size() ? arranged : new ArrayList<>(items);
    }
}
