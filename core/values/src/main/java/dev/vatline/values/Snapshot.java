package dev.vatline.values;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the collections and arrays among a record's components hold, to tell whether its constructor changes one in place. */
final class Snapshot {
    static final Snapshot NOTHING = new Snapshot(List.of());

    private record Held(Object container, Object contents) {}

    private final List<Held> containers;

    private Snapshot(List<Held> containers) {
        this.containers = containers;
    }

    static Snapshot of(@Nullable Object[] components) {
        Snapshot snapshot = NOTHING;
        for (Object component : components) {
            if (isContainer(component)) {
                snapshot = snapshot.containers.isEmpty() ? new Snapshot(new ArrayList<>()) : snapshot;
                snapshot.add(component);
            }
        }
        return snapshot;
    }

    /** Filling an empty one does not count, since that loses nothing. */
    boolean isOutdated() {
        for (Held held : containers) {
            if (!Parts.areSame(held.contents, contentsOf(held.container))) {
                return true;
            }
        }
        return false;
    }

    private void add(@Nullable Object value) {
        if (value instanceof Optional<?> optional) {
            add(optional.orElse(null));
        } else if (value != null && isContainer(value)) {
            Object contents = contentsOf(value);
            if (Array.getLength(contents) > 0) {
                containers.add(new Held(value, contents));
            }
            if (contents instanceof Object[] items) {
                for (Object item : items) {
                    add(item);
                }
            }
        }
    }

    private static boolean isContainer(@Nullable Object value) {
        if (value instanceof Long || value instanceof Integer || value instanceof String) {
            // A test for a class is far quicker than one for an interface.
            return false;
        }
        return value instanceof Optional<?> optional
                ? isContainer(optional.orElse(null))
                : value instanceof Collection
                        || value instanceof Map
                        || (value != null && value.getClass().isArray());
    }

    /** A new array. */
    private static Object contentsOf(Object container) {
        if (container instanceof Collection<?> items) {
            return items.toArray();
        } else if (container instanceof Map<?, ?> map) {
            List<Object> entries = new ArrayList<>(map.keySet());
            entries.addAll(map.values());
            return entries.toArray();
        }
        return Copies.shallow(container);
    }
}
