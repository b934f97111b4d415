package dev.vatline.runtime.program;

import dev.vatline.runtime.logging.Loggers;
import dev.vatline.values.Views;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.security.Key;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Consumer;
import javax.xml.namespace.QName;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/** Judges whether one of the JDK's values can change. A declared type such as {@code List} does not say. */
final class Constancy {
    private static final int MAX_NESTING = 32;

    private static final Set<String> IMMUTABLE = AllowList.words("java.", """
            lang.Boolean lang.Byte lang.Character lang.Class lang.Double lang.Float lang.Integer lang.Long lang.Object
            lang.Short lang.String lang.String$CaseInsensitiveComparator math.BigDecimal math.BigInteger
            math.MathContext nio.ByteOrder time.chrono.IsoChronology time.format.DateTimeFormatter
            time.format.DecimalStyle time.temporal.ValueRange time.temporal.WeekFields
            time.temporal.WeekFields$ComputedDayOfField time.zone.ZoneRules util.Base64$Decoder util.Base64$Encoder
            util.Currency util.HexFormat util.Locale util.OptionalDouble util.OptionalInt util.OptionalLong util.UUID
            util.regex.Pattern
            """);

    private static final Set<String> FIXED_CONTAINERS = AllowList.words("java.util.", """
            AbstractMap$SimpleImmutableEntry Collections$CopiesList Collections$EmptyList Collections$EmptyMap
            Collections$EmptySet Collections$SingletonList Collections$SingletonMap Collections$SingletonSet
            KeyValueHolder Optional
            """);

    /** Reading these changes nothing, so any number of threads can do it. */
    private static final Set<String> OPEN_CONTAINERS = AllowList.words("java.util.", """
            ArrayList Arrays$ArrayList EnumMap HashMap HashSet LinkedHashMap LinkedHashSet LinkedList TreeMap TreeSet
            """);

    private static final List<String> EMPTYING_METHODS = List.of("clear", "invalidateAll", "reset");

    /** Names something that could change however it is used. */
    static final class Changeable extends Exception {
        Changeable(String what) {
            super(what, null, false, false);
        }

        Changeable(Object value) {
            this(show(value));
        }
    }

    private final ProgramLoader loader;
    private final Origins origins;
    private final boolean judgesLibraries;
    private final Consumer<Object> objects;
    private final IdentityHashMap<Object, Integer> known = new IdentityHashMap<>();
    private boolean hasMetMapper;

    /** @param objects is given each object that is met and must be judged by its fields */
    Constancy(ProgramLoader loader, Origins origins, boolean judgesLibraries, Consumer<Object> objects) {
        this.judgesLibraries = judgesLibraries;
        this.loader = loader;
        this.origins = origins;
        this.objects = objects;
    }

    /** Whether it is a library's class whose fields must be looked at. */
    boolean isJudged(Class<?> type) {
        return judgesLibraries && loader.isOfLibrary(type) && !ReviewedLibraries.isConstant(type);
    }

    boolean hasMetMapper() {
        return hasMetMapper;
    }

    void forget() {
        known.clear();
    }

    static String show(Object value) {
        Class<?> type = value instanceof EnumSet ? EnumSet.class : value.getClass();
        return (type.isArray() ? "an array, " : "a ") + type.getTypeName();
    }

    /**
     * Through how many levels of arrays and collections a change could be made: zero for a constant, one for an array of
     * constants, and two for a list of such arrays.
     */
    int openLevels(@Nullable Object value) throws Changeable {
        return openLevels(value, 0);
    }

    private int openLevels(@Nullable Object value, int nesting) throws Changeable {
        if (value == null || isImmutable(value)) {
            return 0;
        } else if (nesting > MAX_NESTING) {
            throw new Changeable("values nested more than " + MAX_NESTING + " deep");
        }
        Integer levels = known.get(value);
        if (levels == null) {
            levels = measure(value, nesting + 1);
            known.put(value, levels);
        }
        return levels;
    }

    private int measure(Object value, int nesting) throws Changeable {
        List<@Nullable Object> operands = origins.of(value);
        hasMetMapper |= ReviewedLibraries.isMapper(value.getClass());
        if (!value.getClass().isArray() && loader.owns(value.getClass())) {
            objects.accept(value);
            return 0;
        } else if (!value.getClass().isArray() && loader.isOfLibrary(value.getClass())) {
            return levelsOfLibraryObject(value, nesting);
        } else if (isOpen(value)) {
            return 1 + levelsOfContents(value, nesting);
        } else if (isFixed(value)) {
            return around(levelsOfContents(value, nesting));
        } else if (operands == null) {
            throw new Changeable(value);
        } else if (value instanceof Collection || value instanceof Map) {
            // What is behind a view can change only if it is also reached another way, and then that way is judged.
            Object behind = operands.getFirst();
            return behind != null && isOpen(behind)
                    ? around(levelsOfContents(behind, nesting))
                    : openLevels(behind, nesting);
        }
        // Reversing a comparator twice gives it back, so it can be among its own origins.
        known.put(value, 0);
        requireConstant(operands, nesting);
        return 0;
    }

    private int levelsOfLibraryObject(Object value, int nesting) throws Changeable {
        Optional<String> view = ReviewedLibraries.viewOf(value.getClass());
        if (isJudged(value.getClass()) && view.isEmpty()) {
            objects.accept(value);
            return 0;
        }
        // A container or a counter has a method that empties it. Trying that does no harm to what is then refused.
        if (EMPTYING_METHODS.stream().anyMatch(method -> call(value, method).isPresent())) {
            throw new Changeable(value);
        }
        if (judgesLibraries && view.isPresent()) {
            return around(levelsOfContents(call(value, view.get()).orElseThrow(() -> new Changeable(value)), nesting));
        } else if (judgesLibraries) {
            ownObjectsInside(value).forEach(objects);
        }
        return 0;
    }

    private Set<Object> ownObjectsInside(Object value) throws Changeable {
        Meter.current().start(TurnBudget.DEPLOYED);
        try {
            return SharedObjects.inside(value, loader);
        } catch (Meter.TurnAborted _) {
            throw new Changeable(show(value) + " that is too large to look through");
        } finally {
            Meter.current().end();
        }
    }

    private int levelsOfContents(Object container, int nesting) throws Changeable {
        List<@Nullable Object> keys = new ArrayList<>();
        Collection<?> contents = switch (container) {
            case Object[] items -> Arrays.asList(items);
            case Collection<?> items -> items;
            case Map<?, ?> map -> {
                keys.addAll(map.keySet());
                yield map.values();
            }
            case Map.Entry<?, ?> entry -> {
                keys.add(entry.getKey());
                yield Collections.singleton(entry.getValue());
            }
            case Optional<?> optional -> optional.stream().toList();
            default -> List.of();
        };
        if (container instanceof SortedMap<?, ?> map) {
            keys.add(map.comparator());
        } else if (container instanceof SortedSet<?> set) {
            keys.add(set.comparator());
        }
        requireConstant(keys, nesting);
        int levels = 0;
        for (Object item : contents) {
            levels = Math.max(levels, openLevels(item, nesting));
        }
        return levels;
    }

    private void requireConstant(List<@Nullable Object> values, int nesting) throws Changeable {
        for (Object value : values) {
            if (value != null && openLevels(value, nesting) > 0) {
                throw new Changeable(value);
            }
        }
    }

    /** Empty if there is no such method, or it throws. A library's collection is copied, since reading it needs a budget. */
    private static Optional<Object> call(Object value, String name) {
        Meter.current().start(TurnBudget.DEPLOYED);
        try {
            Method method = value.getClass().getMethod(name);
            method.setAccessible(method.getDeclaringClass().getClassLoader() != null);
            return Optional.of(
                    switch (method.invoke(value)) {
                        case null -> List.of();
                        case Map<?, ?> map -> copyOf(map.entrySet());
                        case Collection<?> items -> copyOf(items);
                        case Object other -> other;
                    });
        } catch (ReflectiveOperationException | Meter.TurnAborted _) {
            return Optional.empty();
        } finally {
            Meter.current().end();
        }
    }

    private static List<?> copyOf(Collection<?> items) {
        return items.stream()
                .map(item -> item instanceof Map.Entry<?, ?> entry ? new SimpleImmutableEntry<>(entry) : item)
                .toList();
    }

    private static boolean isOpen(Object value) {
        return value.getClass().isArray()
                || value instanceof EnumSet
                || (OPEN_CONTAINERS.contains(value.getClass().getName())
                        && !(value instanceof LinkedHashMap<?, ?> map && Views.isInAccessOrder(map)));
    }

    private static boolean isFixed(Object value) {
        String name = value.getClass().getName();
        return FIXED_CONTAINERS.contains(name)
                || (name.startsWith("java.util.ImmutableCollections$")
                        && (value instanceof Collection || value instanceof Map));
    }

    private boolean isImmutable(Object value) {
        Class<?> type = value.getClass();
        if (type.isArray()) {
            return Array.getLength(value) == 0;
        }
        return !loader.owns(type)
                && !isJudged(type)
                && (IMMUTABLE.contains(type.getName())
                        || value instanceof Enum
                        || value instanceof Key
                        || value instanceof QName
                        || value instanceof Marker
                        || Loggers.isLogger(value)
                        || value instanceof java.nio.charset.Charset
                        || (type.getPackageName().equals("java.time")
                                && !(value instanceof Throwable)
                                && !type.isHidden()));
    }

    private static int around(int levels) {
        return levels == 0 ? 0 : levels + 1;
    }
}
