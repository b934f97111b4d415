package dev.vatline.values;

import dev.vatline.api.Remote;
import dev.vatline.api.spi.Ready;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Copies a value whose declared type is not known, so that the two share no collection or array. */
final class Copies {
    private Copies() {}

    /** The value must have been written, which refuses one that contains itself. */
    static @Nullable Object of(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case Ready.Fulfilled<?> settled -> new Ready.Fulfilled<>(of(settled.value()));
            case Remote _ -> value;
            case Record record -> record(record);
            case Optional<?> optional -> optional.map(Copies::of);
            case EnumSet<?> constants -> constants.clone();
            case Collection<?> items -> items(items);
            case Map<?, ?> map -> map(map);
            default -> value.getClass().isArray() ? array(value) : value;
        };
    }

    private static Object record(Record record) {
        RecordType type = RecordType.of(record.getClass());
        return type.make((Object[]) array(type.components(record)));
    }

    @SuppressWarnings({"rawtypes", "unchecked", "JdkObsolete"})
    private static Object items(Collection<?> items) {
        Collection<@Nullable Object> copy = switch (items) {
            case SortedSet sorted -> new TreeSet<>(sorted.comparator());
            case Set<?> _ -> new LinkedHashSet<>();
            case LinkedList<?> _ -> new LinkedList<>();
            case Queue<?> _ -> new ArrayDeque<>();
            default -> new ArrayList<>();
        };
        items.forEach(item -> copy.add(of(item)));
        return copy;
    }

    @SuppressWarnings({"rawtypes", "unchecked"})
    private static Object map(Map<?, ?> map) {
        Map<@Nullable Object, @Nullable Object> copy = switch (map) {
            case PlainRecord plain -> plain.emptied();
            case EnumMap constants -> constants.clone();
            case SortedMap sorted -> new TreeMap<>(sorted.comparator());
            default -> new LinkedHashMap<>();
        };
        map.forEach((key, value) -> copy.put(of(key), of(value)));
        if (copy instanceof PlainRecord plain) {
            plain.noteOriginal();
        }
        return copy;
    }

    @SuppressWarnings("SuspiciousSystemArraycopy")
    static Object shallow(Object array) {
        int length = Array.getLength(array);
        Object copy = Array.newInstance(array.getClass().componentType(), length);
        System.arraycopy(array, 0, copy, 0, length);
        return copy;
    }

    private static Object array(Object array) {
        Object copy = shallow(array);
        if (copy instanceof Object[] items) {
            for (int i = 0; i < items.length; i++) {
                items[i] = of(items[i]);
            }
        }
        return copy;
    }
}
