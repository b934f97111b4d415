package dev.vatline.values;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to send a record that its own constructor would change, since the reader runs that again. The reader would
 * refuse it too, but only the sender can still undo its turn.
 */
final class SentRecords {
    private SentRecords() {}

    /** The record has been written, so it does not contain itself. */
    static void requireStable(Record record) {
        RecordType type = RecordType.of(record.getClass());
        if (type.isPlain()) {
            return;
        }
        @Nullable Object[] components = type.components(record);
        Snapshot before = Snapshot.of(components);
        @Nullable Object[] again;
        try {
            again = type.components(type.make(components));
        } catch (ValueException _) {
            // A reader that refuses it too says so.
            return;
        }
        if (before.isOutdated()) {
            throw RoundTrip.constructorWouldChange(record.getClass(), "a collection");
        }
        for (int i = 0; i < components.length; i++) {
            if (differ(components[i], again[i])) {
                throw RoundTrip.constructorWouldChange(
                        record.getClass(), type.names().get(i));
            }
        }
    }

    /** A deep copy is no change, though arrays and some libraries' classes are equal only to themselves. */
    static boolean differ(@Nullable Object one, @Nullable Object other) {
        if (Objects.deepEquals(one, other)) {
            return false;
        }
        return switch (one) {
            case null -> true;
            case Optional<?> optional
            when other instanceof Optional<?> copy -> differ(optional.orElse(null), copy.orElse(null));
            case Record record
            when record.getClass().isInstance(other) -> {
                RecordType type = RecordType.of(record.getClass());
                yield anyDiffer(type.components(record), type.components(Objects.requireNonNull(other)));
            }
            case Collection<?> items
            when other instanceof Collection<?> copy -> anyDiffer(items.toArray(), copy.toArray());
            case Map<?, ?> map
            when other instanceof Map<?, ?> copy ->
                map.size() != copy.size()
                        || map.entrySet().stream()
                                .anyMatch(entry -> differ(entry.getValue(), valueIn(copy, entry.getKey())));
            case Object[] items when other instanceof Object[] copy -> anyDiffer(items, copy);
            default ->
                other == null
                        || one instanceof Enum
                        || one instanceof Record
                        || one.getClass().getClassLoader() == null;
        };
    }

    private static @Nullable Object valueIn(Map<?, ?> map, @Nullable Object key) {
        return key == null ? null : map.get(key);
    }

    private static boolean anyDiffer(@Nullable Object[] some, @Nullable Object[] others) {
        boolean isFound = some.length != others.length;
        for (int i = 0; !isFound && i < some.length; i++) {
            isFound = differ(some[i], others[i]);
        }
        return isFound;
    }
}
