package dev.vatline.runtime.program;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives the JDK a stand-in for a value whose text would have an identity hash in it, as an array's does. The stand-in's
 * has one of the {@link StableHashes}. See {@link IdentityHiding}.
 */
@SuppressWarnings("ReferenceEquality") // What needs no stand-in is returned as it is.
public final class StableTexts {
    /** What can stand between a format's percent sign and the conversion that asks for a hash. */
    private static final String HASH_FLAGS = "-<$.0123456789";

    private static final int USUAL_RECORD_CHARS = 64;

    private record StandIn(Object value, Supplier<String> text) {
        @Override
        public boolean equals(@Nullable Object other) {
            return this == other;
        }

        @Override
        public int hashCode() {
            return StableHashes.of(value);
        }

        @Override
        public String toString() {
            return text.get();
        }
    }

    private StableTexts() {}

    /** In place of {@code value.toString()}. */
    public static String ofReceiver(Object value) {
        return showsAnIdentity(value) ? textOf(value) : value.toString();
    }

    /** In place of {@code Objects.toIdentityString}. */
    public static String ofIdentity(Object value) {
        return withHash(value, StableHashes.ofIdentity(value));
    }

    /** In place of {@code Object}'s own {@code toString}. */
    public static String ofObject(Object value) {
        return withHash(value, StableHashes.of(value));
    }

    /** In place of the {@code toString} that a compiler gives a record. */
    public static String ofRecord(Object record) {
        StringBuilder text = new StringBuilder(USUAL_RECORD_CHARS);
        text.append(record.getClass().getSimpleName()).append('[');
        List<Field> fields = Author.fieldsOf(record);
        for (int i = 0; i < fields.size(); i++) {
            text.append(i == 0 ? "" : ", ").append(fields.get(i).getName()).append('=');
            text.append(printable(Author.read(fields.get(i), record)));
        }
        return text.append(']').toString();
    }

    /** The value itself, unless it needs a stand-in. */
    public static @Nullable Object printable(@Nullable Object value) {
        return value != null && showsAnIdentity(value) ? new StandIn(value, () -> textOf(value)) : value;
    }

    public static @Nullable Object @Nullable [] printableItems(@Nullable Object @Nullable [] items) {
        return replaced(items, StableTexts::printable);
    }

    /** For {@code Arrays.deepToString}. */
    public static @Nullable Object @Nullable [] printableLeaves(@Nullable Object @Nullable [] items) {
        return items == null ? null : leavesOf(items, new IdentityHashMap<>());
    }

    /** A format can also ask for an argument's hash. */
    public static @Nullable Object @Nullable [] formattable(@Nullable Object @Nullable [] arguments, String format) {
        if (!asksForAHash(format)) {
            return printableItems(arguments);
        }
        return replaced(
                arguments,
                each -> each == null || each.hashCode() == StableHashes.of(each)
                        ? printable(each)
                        : new StandIn(each, () -> String.valueOf(printable(each))));
    }

    private static boolean asksForAHash(String format) {
        boolean isInSpecifier = false;
        for (int i = 0; i < format.length(); i++) {
            char next = format.charAt(i);
            if (isInSpecifier && (next == 'h' || next == 'H')) {
                return true;
            }
            isInSpecifier = next == '%' || (isInSpecifier && HASH_FLAGS.indexOf(next) >= 0);
        }
        return false;
    }

    /** The turn is charged for what this allocates, so it copies nothing. */
    private static boolean showsAnIdentity(Object value) {
        if (value instanceof String) {
            return false;
        }
        Author author = Author.OF_TEXT.get(value.getClass());
        if (author == Author.NOBODY || author == Author.JAR) {
            return author == Author.NOBODY;
        }
        Meter meter = Meter.current();
        int depth = meter.enter();
        boolean shows = switch (value) {
            case Collection<?> items -> anyShowsOne(items, value);
            case Map<?, ?> map -> anyShowsOne(map.keySet(), value) || anyShowsOne(map.values(), value);
            case Map.Entry<?, ?> entry -> showsOne(entry.getKey(), value) || showsOne(entry.getValue(), value);
            case Optional<?> optional -> showsOne(optional.orElse(null), value);
            case AtomicReference<?> box -> showsOne(box.get(), value);
            default -> author == Author.COMPILER && anyComponentShowsOne(value);
        };
        meter.leave(depth);
        return shows;
    }

    private static boolean anyShowsOne(Collection<?> parts, Object whole) {
        for (Object part : parts) {
            if (showsOne(part, whole)) {
                return true;
            }
        }
        return false;
    }

    private static boolean anyComponentShowsOne(Object record) {
        List<Field> fields = Author.fieldsOf(record);
        for (int i = 0; i < fields.size(); i++) {
            if (!fields.get(i).getType().isPrimitive() && showsOne(Author.read(fields.get(i), record), record)) {
                return true;
            }
        }
        return false;
    }

    private static boolean showsOne(@Nullable Object part, Object whole) {
        return part != null && part != whole && showsAnIdentity(part);
    }

    private static String textOf(Object value) {
        Function<@Nullable Object, String> show = part -> part == value ? "(this)" : String.valueOf(printable(part));
        return switch (value) {
            case Object _ when Author.OF_TEXT.get(value.getClass()) == Author.NOBODY -> ofObject(value);
            case Collection<?> items -> items.stream().map(show).collect(Collectors.joining(", ", "[", "]"));
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .map(entry -> show.apply(entry.getKey()) + "=" + show.apply(entry.getValue()))
                        .collect(Collectors.joining(", ", "{", "}"));
            case Map.Entry<?, ?> entry -> show.apply(entry.getKey()) + "=" + show.apply(entry.getValue());
            case Optional<?> optional -> "Optional[" + show.apply(optional.orElseThrow()) + "]";
            case AtomicReference<?> box -> show.apply(box.get());
            default -> ofRecord(value);
        };
    }

    private static String withHash(Object value, int hash) {
        return StableHashes.nameOf(value.getClass()) + "@" + Integer.toHexString(hash);
    }

    private static @Nullable Object @Nullable [] replaced(
            @Nullable Object @Nullable [] items, UnaryOperator<@Nullable Object> change) {
        if (items == null) {
            return null;
        }
        @Nullable Object[] changed = items;
        for (int i = 0; i < items.length; i++) {
            Object item = change.apply(items[i]);
            if (item != items[i]) {
                changed = changed == items ? Arrays.copyOf(items, items.length, Object[].class) : changed;
                changed[i] = item;
            }
        }
        return changed;
    }

    /** @param copies so that an array which holds itself still does */
    private static @Nullable Object[] leavesOf(
            @Nullable Object[] items, IdentityHashMap<Object, @Nullable Object[]> copies) {
        @Nullable Object[] copy = copies.get(items);
        if (copy == null) {
            copy = new Object[items.length];
            copies.put(items, copy);
            for (int i = 0; i < items.length; i++) {
                Object item = items[i];
                boolean isArray = item != null && item.getClass().isArray();
                copy[i] = item instanceof Object[] inner ? leavesOf(inner, copies) : isArray ? item : printable(item);
            }
        }
        return copy;
    }
}
