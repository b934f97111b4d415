package dev.vatline.runtime.vat;

import dev.vatline.api.spi.Ready;
import dev.vatline.values.ItemsShape;
import dev.vatline.values.MapShape;
import dev.vatline.values.RecordType;
import dev.vatline.values.Scalar;
import dev.vatline.values.Shape;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What was in each collection and array of a value at one moment, to tell which the program has since changed. */
final class Contents {
    /** One collection, map or array, and what was directly in it. */
    record Container(Object object, List<?> items) {
        boolean hasChanged() {
            return !items.equals(itemsOf(object));
        }
    }

    private Contents() {}

    /** Whether what is read as this shape can itself be changed. */
    static boolean isContainer(Shape shape) {
        return shape instanceof ItemsShape || shape instanceof MapShape || shape == Scalar.BYTES || shape == Scalar.ANY;
    }

    /** Adds the containers in a value, at every depth. */
    static void collect(@Nullable Object value, List<Container> found) {
        if (value == null || value instanceof String || value instanceof Number) {
            return;
        }
        if (value instanceof Collection
                || value instanceof Map
                || value.getClass().isArray()) {
            List<?> items = itemsOf(value);
            found.add(new Container(value, items));
            items.forEach(item -> collect(item, found));
        } else if (value instanceof Optional<?> optional) {
            collect(optional.orElse(null), found);
        } else if (value instanceof Ready.Fulfilled<?> promise) {
            collect(promise.value(), found);
        } else if (value instanceof Record) {
            for (Object component : RecordType.of(value.getClass()).components(value)) {
                collect(component, found);
            }
        }
    }

    static boolean isEmpty(Object container) {
        return itemsOf(container).isEmpty();
    }

    /** A checksum stands for bytes, which can be many. */
    private static List<?> itemsOf(Object container) {
        if (container instanceof Collection<?> items) {
            return new ArrayList<>(items);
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
