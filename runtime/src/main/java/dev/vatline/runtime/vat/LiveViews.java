package dev.vatline.runtime.vat;

import dev.vatline.values.Repeats;
import dev.vatline.values.ValueException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a view of something else in an object's fields, such as its key set or an unmodifiable wrapper. It would come back as a copy,
 * which no longer follows the other. A view does not say what is behind it, so the other is changed for a moment.
 */
final class LiveViews {
    /** @param readBack notes the fields as a later turn will find them */
    private record Saved(LiveObject object, Repeats written, Supplier<Repeats> readBack) {}

    private final List<Saved> saved = new ArrayList<>();
    private final Set<Object> tried = identities();

    void add(LiveObject object, Repeats written, Supplier<Repeats> readBack) {
        saved.add(new Saved(object, written, readBack));
    }

    /** Comes after all that the turn writes, since a trial of a list breaks its sublists for good. */
    void requireNone() {
        for (Saved each : saved) {
            List<Object> fields = Arrays.stream(each.object.type().slotsInOrder())
                    .map(slot -> ObjectType.get(slot.field(), each.object.instance()))
                    .filter(Objects::nonNull)
                    .toList();
            List<Object> views = following(each.written, fields);
            // A record's constructor can make one component a view of another, and does so again when it is read.
            if (!views.isEmpty() && following(each.readBack.get(), List.of()).size() < views.size()) {
                throw refusal(views, each.object);
            }
        }
    }

    /** All that could be behind any view is changed at once, since there can be very many of both. */
    private List<Object> following(Repeats written, List<Object> fields) {
        // One that another object's trial has broken is a part of a list that was tried.
        boolean hasATriedOne = !tried.isEmpty() && written.containers().stream().anyMatch(tried::contains);
        List<Object> views = written.views().stream()
                .filter(view -> hasATriedOne || !isBroken(view))
                .toList();
        List<Object> broken = views.stream().filter(LiveViews::isBroken).toList();
        if (views.isEmpty() || !broken.isEmpty()) {
            return broken;
        }
        int[] sizes = views.stream().mapToInt(LiveViews::sizeOf).toArray();
        List<Trial> trials = suspects(written, views, fields).map(Trial::new).toList();
        List<Trial> changed = trials.stream().filter(Trial::change).toList();
        try {
            changed.forEach(trial -> tried.add(trial.container));
            return IntStream.range(0, sizes.length)
                    .filter(i -> hasChanged(views.get(i), sizes[i]))
                    .mapToObj(views::get)
                    .toList();
        } finally {
            changed.forEach(Trial::undo);
        }
    }

    /**
     * As little as possible is tried for wrappers: a record can make one each time that it is read, and on the class path a field
     * can hold a constant that other threads use. If what is inside is not known, it has the wrapper's first item, or is a field as large.
     */
    private static Stream<Object> suspects(Repeats written, List<Object> views, List<Object> fields) {
        Stream<Object> all = written.containers().stream().filter(container -> sizeOf(container) >= 0);
        if (!views.stream().allMatch(LiveViews::isWhole)) {
            return all;
        }
        Optional<List<Object>> wrapped = Wrapped.inside(views);
        if (wrapped.isPresent()) {
            Set<Object> behind = identities();
            behind.addAll(wrapped.get());
            return all.filter(behind::contains);
        }
        Set<@Nullable Object> firsts = identities();
        views.forEach(view -> firsts.add(firstOf(view)));
        Set<Object> asLarge = identities();
        for (Object field : fields) {
            if (views.stream().anyMatch(view -> isSame(view, field))) {
                fields.stream().filter(other -> sizeOf(other) == sizeOf(field)).forEach(asLarge::add);
            }
        }
        return all.filter(container -> asLarge.contains(container)
                || (sizeOf(container) == 0 && firsts.contains(null))
                || contentsOf(container).anyMatch(firsts::contains));
    }

    /** Names the fields, if one of them is a view of another. */
    private static ValueException refusal(List<Object> views, LiveObject object) {
        ObjectType type = object.type();
        String advice = ", and would stop following it: copy it, or make the view in the method that uses it";
        for (ObjectType.Slot slot : type.slotsInOrder()) {
            Object value = ObjectType.get(slot.field(), object.instance());
            if (value != null && views.stream().anyMatch(view -> isSame(view, value))) {
                String behind = Arrays.stream(type.slotsInOrder())
                        .filter(other -> follows(value, ObjectType.get(other.field(), object.instance())))
                        .map(other -> other.label().text())
                        .findFirst()
                        .orElse("another collection in the object's fields");
                return ValueException.unsupported("it is a view of " + behind + advice)
                        .in(SavedState.place(type, slot.label().text()));
            }
        }
        return ValueException.unsupported("a " + views.getLast().getClass().getSimpleName() + " in the fields of "
                + type.type().getSimpleName() + " is a view of another collection in them" + advice);
    }

    private static <T extends @Nullable Object> Set<T> identities() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(Object one, Object other) {
        return one == other;
    }

    private static Stream<?> contentsOf(Object container) {
        return container instanceof Map<?, ?> map
                ? Stream.concat(map.keySet().stream(), map.values().stream())
                : ((Collection<?>) container).stream();
    }

    private static @Nullable Object firstOf(Object container) {
        Iterator<?> items = (container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container).iterator();
        return items.hasNext() ? items.next() : null;
    }

    private static boolean isWhole(Object view) {
        return view.getClass().getName().contains("Collections$");
    }

    private static boolean follows(Object view, @Nullable Object other) {
        if (other == null || !Repeats.isMutable(other) || sizeOf(other) < 0 || isBroken(view)) {
            return false;
        }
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

    private static boolean isBroken(Object view) {
        try {
            return sizeOf(view) < 0;
        } catch (ConcurrentModificationException _) {
            return true;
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
            } catch (UnsupportedOperationException | ClassCastException | IllegalArgumentException _) {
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
