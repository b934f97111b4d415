package dev.vatline.runtime.program;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the JDK a stand-in for a value whose text would have an identity hash in it, as an array's does. The stand-in's
 * has one of the {@link StableHashes}. See {@link IdentityHiding}.
 */
@SuppressWarnings("ReferenceEquality") // What needs no stand-in is returned as it is.
public final class StableTexts {
    private static final Pattern HASH_SPECIFIER = Pattern.compile("%[-<$.\\d]*+[hH]");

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
        StringJoiner text = new StringJoiner(", ", record.getClass().getSimpleName() + "[", "]");
        Author.componentsOf(record).forEach((name, component) -> text.add(name + "=" + printable(component)));
        return text.toString();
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
        if (!HASH_SPECIFIER.matcher(format).find()) {
            return printableItems(arguments);
        }
        return replaced(
                arguments,
                each -> each == null || each.hashCode() == StableHashes.of(each)
                        ? printable(each)
                        : new StandIn(each, () -> String.valueOf(printable(each))));
    }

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
        boolean shows = false;
        for (Iterator<?> parts = partsOf(value, author).iterator(); !shows && parts.hasNext(); ) {
            Object part = parts.next();
            shows = part != null && part != value && showsAnIdentity(part);
        }
        meter.leave(depth);
        return shows;
    }

    private static Collection<?> partsOf(Object value, Author author) {
        return switch (value) {
            case Collection<?> items -> items;
            case Map<?, ?> map ->
                Stream.concat(map.keySet().stream(), map.values().stream()).toList();
            case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
            case Optional<?> optional -> Collections.singleton(optional.orElse(null));
            case AtomicReference<?> box -> Collections.singleton(box.get());
            default -> author == Author.COMPILER ? Author.componentsOf(value).values() : List.of();
        };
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
        return items == null ? null : Arrays.stream(items).map(change).toArray();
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
