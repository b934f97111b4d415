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
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What was in a value at one moment, to tell whether the program has since changed it in place. */
final class Contents {
    private final Object value;
    private final List<@Nullable Object> leaves = new ArrayList<>();

    Contents(Object value) {
        this.value = value;
        add(value);
    }

    /** Whether what is read as this shape can itself be changed. */
    static boolean isContainer(Shape shape) {
        return shape instanceof ItemsShape || shape instanceof MapShape || shape == Scalar.BYTES || shape == Scalar.ANY;
    }

    boolean hasChanged() {
        return !leaves.equals(new Contents(value).leaves);
    }

    private void add(@Nullable Object part) {
        switch (part) {
            case String _, Number _ -> leaves.add(part);
            case Collection<?> items -> {
                leaves.add(items.size());
                items.forEach(this::add);
            }
            case Map<?, ?> map -> {
                add(map.keySet());
                add(map.values());
            }
            case Optional<?> optional -> add(optional.orElse(null));
            case Ready.Fulfilled<?> promise -> add(promise.value());
            case Record record -> {
                RecordType type = RecordType.of(record.getClass());
                for (int i = 0; i < type.names().size(); i++) {
                    add(type.component(record, i));
                }
            }
            case byte[] bytes -> {
                CRC32C sum = new CRC32C();
                sum.update(bytes);
                leaves.add(sum.getValue());
            }
            case Object array
            when array.getClass().isArray() -> {
                for (int i = 0; i < Array.getLength(array); i++) {
                    add(Array.get(array, i));
                }
            }
            case null, default -> leaves.add(part);
        }
    }
}
