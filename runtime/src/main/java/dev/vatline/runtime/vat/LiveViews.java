package dev.vatline.runtime.vat;

import dev.vatline.values.Repeats;
import dev.vatline.values.ValueException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a field that is a view of another, such as its key set or an unmodifiable wrapper. It would come back as a copy,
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

    /** The JDK's wrappers and constants are common, and each is as large as what is behind it. */
    private static boolean mayBeBehind(Object view, Object other) {
        boolean isWhole = view.getClass().getName().contains("Collections$");
        return Repeats.isMutable(other) && (isWhole ? sizeOf(other) == sizeOf(view) : sizeOf(other) >= 0);
    }

    @SuppressWarnings("unchecked")
    private static boolean follows(Object view, Object other) {
        if (other instanceof Map<?, ?> map) {
            Map<Object, Object> entries = (Map<Object, Object>) map;
            Map<Object, Object> before = new LinkedHashMap<>(entries);
            return isAffected(view, before.isEmpty() ? () -> entries.put("", "") : entries::clear, () -> {
                entries.clear();
                entries.putAll(before);
            });
        }
        Collection<Object> items = (Collection<Object>) other;
        Collection<Object> before = new ArrayList<>(items);
        return isAffected(view, before.isEmpty() ? () -> items.add("") : items::clear, () -> {
            items.clear();
            items.addAll(before);
        });
    }

    private static boolean isAffected(Object view, Runnable change, Runnable undo) {
        int size = sizeOf(view);
        try {
            change.run();
        } catch (UnsupportedOperationException | ClassCastException _) {
            return false;
        }
        try {
            return sizeOf(view) != size;
        } catch (ConcurrentModificationException | ClassCastException _) {
            return true;
        } finally {
            undo.run();
        }
    }

    private static int sizeOf(Object value) {
        return value instanceof Collection<?> items ? items.size() : value instanceof Map<?, ?> map ? map.size() : -1;
    }
}
