package dev.vatline.runtime.vat;

import dev.vatline.values.Repeats;
import dev.vatline.values.ValueException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a view of something else in an object's fields, such as its key set or an unmodifiable wrapper. It would come back as a copy,
 * which no longer follows the other. A view does not say what is behind it, so the other is changed for a moment.
 */
final class LiveViews {
    private LiveViews() {}

    /** Whether a field's value needs the check. What has been read back never does. */
    static boolean mayBeView(@Nullable Object value) {
        return value != null
                && value.getClass().getName().startsWith("java.util.")
                && !Repeats.isMutable(value)
                && sizeOf(value) >= 0;
    }

    static void requireIndependent(Object view, LiveObject object) {
        for (ObjectType.Slot slot : object.type().slotsInOrder()) {
            Object other = ObjectType.get(slot.field(), object.instance());
            if (other != null && mayBeBehind(view, other) && follows(view, other)) {
                throw ValueException.unsupported(
                        "it is a view of " + slot.label().text()
                                + ", and would stop following it: copy it, or make the view in the method that uses it");
            }
        }
    }

    /** The same at any depth. All that could be behind any view is changed at once, since there can be very many of both. */
    static void requireNone(@Nullable Repeats written, ObjectType type) {
        if (written == null || written.views().isEmpty()) {
            return;
        }
        List<Object> views = written.views();
        int[] sizes = views.stream().mapToInt(LiveViews::sizeOf).toArray();
        List<Trial> trials = suspects(written).map(Trial::new).toList();
        List<Trial> changed = trials.stream().filter(Trial::change).toList();
        try {
            for (int i = 0; i < sizes.length; i++) {
                if (hasChanged(views.get(i), sizes[i])) {
                    throw ValueException.unsupported("a "
                            + views.get(i).getClass().getSimpleName() + " in the fields of "
                            + type.type().getSimpleName() + " is a view of another collection in them, and would stop"
                            + " following it: copy it, or make the view in the method that uses it");
                }
            }
        } finally {
            changed.forEach(Trial::undo);
        }
    }

    /** A record's constructor can wrap a list each time that it is read. A wrapper starts with the same item as what it wraps. */
    private static Stream<Object> suspects(Repeats written) {
        Stream<Object> all = written.containers().stream().filter(container -> sizeOf(container) >= 0);
        if (!written.views().stream().allMatch(LiveViews::isWhole)) {
            return all;
        }
        Set<@Nullable Object> firsts = Collections.newSetFromMap(new IdentityHashMap<>());
        written.views().forEach(view -> firsts.add(firstOf(view)));
        return all.filter(container -> firsts.contains(firstOf(container))
                || (container instanceof Map<?, ?> map && firsts.contains(firstOf(map.values()))));
    }

    private static @Nullable Object firstOf(Object container) {
        Iterator<?> items = (container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container).iterator();
        return items.hasNext() ? items.next() : null;
    }

    private static boolean isWhole(Object view) {
        return view.getClass().getName().contains("Collections$");
    }

    /** The JDK's wrappers and constants are common, and each is as large as what is behind it. */
    private static boolean mayBeBehind(Object view, Object other) {
        return Repeats.isMutable(other) && (isWhole(view) ? sizeOf(other) == sizeOf(view) : sizeOf(other) >= 0);
    }

    private static boolean follows(Object view, Object other) {
        int size = sizeOf(view);
        Trial trial = new Trial(other);
        if (!trial.change()) {
            return false;
        }
        try {
            return hasChanged(view, size);
        } finally {
            trial.undo();
        }
    }

    private static boolean hasChanged(Object view, int size) {
        try {
            return sizeOf(view) != size;
        } catch (ConcurrentModificationException | ClassCastException _) {
            return true;
        }
    }

    /** Changes the size of a collection or a map, and then puts back what it held. */
    @SuppressWarnings("unchecked")
    private static final class Trial {
        private final Object container;
        private final List<Object> items;
        private final List<Object> values;

        Trial(Object container) {
            this.container = container;
            items = new ArrayList<>(container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container);
            values = container instanceof Map<?, ?> map ? new ArrayList<>(map.values()) : List.of();
        }

        /** Returns whether it could. */
        boolean change() {
            try {
                if (!items.isEmpty()) {
                    clear();
                } else if (container instanceof Map<?, ?> map) {
                    ((Map<Object, Object>) map).put("", "");
                } else {
                    ((Collection<Object>) container).add("");
                }
                return true;
            } catch (UnsupportedOperationException | ClassCastException _) {
                return false;
            }
        }

        void undo() {
            clear();
            if (container instanceof Map<?, ?> map) {
                for (int i = 0; i < items.size(); i++) {
                    ((Map<Object, Object>) map).put(items.get(i), values.get(i));
                }
            } else {
                ((Collection<Object>) container).addAll(items);
            }
        }

        private void clear() {
            if (container instanceof Map<?, ?> map) {
                map.clear();
            } else {
                ((Collection<?>) container).clear();
            }
        }
    }

    private static int sizeOf(Object value) {
        return value instanceof Collection<?> items ? items.size() : value instanceof Map<?, ?> map ? map.size() : -1;
    }
}
