package dev.vatline.runtime.vat;

import dev.vatline.api.spi.Ready;
import dev.vatline.values.ItemsShape;
import dev.vatline.values.MapShape;
import dev.vatline.values.Parts;
import dev.vatline.values.RecordType;
import dev.vatline.values.Scalar;
import dev.vatline.values.Shape;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What was in each collection and array of a value at one moment, to tell which the program has since changed. */
final class Contents {
    /**
     * One collection, map or array, and what was directly in it.
     *
     * @param outer the nearest one that it was in
     */
    record Container(Object object, List<?> items, @Nullable Container outer) {
        Container asItIsNow() {
            return new Container(object, itemsOf(object), outer);
        }

        boolean hasChanged() {
            if (object instanceof Map<?, ?> map) {
                return 2 * map.size() != items.size() || differs(map.keySet(), 0) || differs(map.values(), map.size());
            }
            Collection<?> now = object instanceof Collection<?> collection ? collection : itemsOf(object);
            return now.size() != items.size() || differs(now, 0);
        }

        private boolean differs(Collection<?> now, int from) {
            int at = from;
            for (Object item : now) {
                if (at == items.size() || !Parts.areSame(items.get(at++), item)) {
                    return true;
                }
            }
            return false;
        }
    }

    static final Contents NONE = new Contents(null, List.of());

    private final @Nullable Object value;
    private final List<Container> containers;

    private Contents(@Nullable Object value, List<Container> containers) {
        this.value = value;
        this.containers = containers;
    }

    static Contents of(@Nullable Object value) {
        List<Container> containers = new ArrayList<>(2);
        collect(value, null, containers);
        return new Contents(value, containers);
    }

    static boolean isEmpty(Object container) {
        return itemsOf(container).isEmpty();
    }

    /** A set by identity. */
    static Set<Object> objectsOf(Stream<Container> containers) {
        Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
        containers.forEach(container -> objects.add(container.object()));
        return objects;
    }

    @Nullable
    Object value() {
        return value;
    }

    List<Container> containers() {
        return containers;
    }

    boolean hasChanged() {
        for (int i = 0; i < containers.size(); i++) {
            if (containers.get(i).hasChanged()) {
                return true;
            }
        }
        return false;
    }

    /** Whether what is read as this shape can itself be changed. */
    static boolean isContainer(Shape shape) {
        return shape instanceof ItemsShape || shape instanceof MapShape || shape == Scalar.BYTES || shape == Scalar.ANY;
    }

    /** Adds the containers in a value, at every depth. */
    private static void collect(@Nullable Object value, @Nullable Container outer, List<Container> found) {
        if (value == null || value instanceof String || value instanceof Number) {
            return;
        }
        if (value instanceof Collection
                || value instanceof Map
                || value.getClass().isArray()) {
            List<?> items = itemsOf(value);
            Container container = new Container(value, items, outer);
            found.add(container);
            for (int i = 0; i < items.size(); i++) {
                collect(items.get(i), container, found);
            }
        } else if (value instanceof Optional<?> optional) {
            collect(optional.orElse(null), outer, found);
        } else if (value instanceof Ready.Fulfilled<?> promise) {
            collect(promise.value(), outer, found);
        } else if (value instanceof Record) {
            for (Object component : RecordType.of(value.getClass()).components(value)) {
                collect(component, outer, found);
            }
        }
    }

    /** A checksum stands for bytes, which can be many. */
    private static List<?> itemsOf(Object container) {
        if (container instanceof Collection<?> items) {
            return Arrays.asList(items.toArray());
        } else if (container instanceof Map<?, ?> map) {
            List<@Nullable Object> items = new ArrayList<>(map.keySet());
            items.addAll(map.values());
            return items;
        } else if (container instanceof byte[] bytes) {
            CRC32C sum = new CRC32C();
            sum.update(bytes);
            return List.of(sum.getValue());
        }
        return IntStream.range(0, Array.getLength(container))
                .mapToObj(i -> Array.get(container, i))
                .toList();
    }
}
