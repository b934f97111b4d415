package dev.vatline.runtime.program;

import dev.vatline.values.EnumShape;
import java.lang.reflect.Field;
import java.math.MathContext;
import java.text.CompactNumberFormat;
import java.text.DecimalFormatSymbols;
import java.time.Period;
import java.time.chrono.ChronoPeriod;
import java.time.chrono.Chronology;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The hashes that a program sees, which are the same in every process. Each is the JDK's own wherever that uses no
 * identity. Programs may have placed their data by these, so they can never change. See {@link IdentityHiding}.
 */
public final class StableHashes {
    /** Of what is equal only to itself. Nothing else about it is sure to outlast a turn, or a change to its contents. */
    private static final int OF_AN_IDENTITY = 1;

    private static final int FACTOR = 31;

    /** The object whose own {@code hashCode} is running because a stable hash was asked of it. */
    private static final ThreadLocal<@Nullable Object> ASKED = new ThreadLocal<>();

    private StableHashes() {}

    /**
     * In place of a part's hash, in the {@code hashCode} of a class that must agree with the JDK's collections. That gives tables
     * the JDK's hash, and programs a stable one.
     */
    @SuppressWarnings("ReferenceEquality")
    public static int ofPartIfAsked(@Nullable Object part, Object whole) {
        return whole == ASKED.get() ? of(part) : Objects.hashCode(part);
    }

    /** The same, in place of {@code System.identityHashCode}. */
    @SuppressWarnings("ReferenceEquality")
    public static int ofIdentityIfAsked(@Nullable Object part, Object whole) {
        return whole == ASKED.get() ? ofIdentity(part) : System.identityHashCode(part);
    }

    /** In place of {@code value.hashCode()}. */
    public static int ofReceiver(Object value) {
        return of(Objects.requireNonNull(value));
    }

    /** In place of {@code System.identityHashCode}. */
    public static int ofIdentity(@Nullable Object value) {
        return value == null ? 0 : OF_AN_IDENTITY;
    }

    /** In place of {@code Objects.hash} and {@code Arrays.hashCode}. */
    public static int ofAll(@Nullable Object @Nullable [] items) {
        return items == null ? 0 : combine(Arrays.asList(items), 1, FACTOR, StableHashes::of);
    }

    /** In place of {@code Arrays.deepHashCode}. */
    public static int ofNested(@Nullable Object @Nullable [] items) {
        return items == null ? 0 : combine(Arrays.asList(items), 1, FACTOR, StableHashes::ofContents);
    }

    /** In place of {@code Objects.hashCode}. */
    public static int of(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case String text -> text.hashCode();
            case Enum<?> constant ->
                EnumShape.of(constant.getDeclaringClass()).nameOf(constant).hashCode();
            case Currency currency -> currency.getCurrencyCode().hashCode();
            case Class<?> type -> nameOf(type).hashCode();
            case Object _ when Author.OF_HASH.get(value.getClass()) == Author.NOBODY -> OF_AN_IDENTITY;
            case Record _ when Author.OF_HASH.get(value.getClass()) == Author.COMPILER -> ofRecord(value);
            case List<?> items -> combine(items, 1, FACTOR, StableHashes::of);
            case Set<?> items -> combine(items, 0, 1, StableHashes::of);
            case Map<?, ?> map -> combine(map.entrySet(), 0, 1, StableHashes::of);
            case Map.Entry<?, ?> entry -> ofPart(entry.getKey()) ^ ofPart(entry.getValue());
            case Optional<?> optional -> ofPart(optional.orElse(null));
            case Period period -> period.hashCode();
            // The JDK hashes these by an enum, a class or a currency.
            case MathContext _, Chronology _, ChronoPeriod _ -> value.toString().hashCode();
            case DecimalFormatSymbols symbols -> symbols.getLocale().hashCode();
            case CompactNumberFormat format -> format.getGroupingSize();
            case Comparator<?> _ when Author.OF_HASH.get(value.getClass()) == Author.PLATFORM -> OF_AN_IDENTITY;
            case Collection<?> items
            when Author.OF_HASH.get(value.getClass()) == Author.JAR
                    && ofBag(items, Objects::hashCode) == items.hashCode() -> ofBag(items, StableHashes::ofPart);
            case Object _ when Author.OF_HASH.get(value.getClass()) == Author.JAR -> ask(value);
            default -> value.hashCode();
        };
    }

    private static int ofRecord(Object record) {
        Meter meter = Meter.current();
        int depth = meter.enter();
        List<Field> fields = Author.fieldsOf(record);
        int hash = 0;
        for (int i = 0; i < fields.size(); i++) {
            meter.step();
            hash = FACTOR * hash + of(Author.read(fields.get(i), record));
        }
        meter.leave(depth);
        return hash;
    }

    /** The formula of libraries' multisets, some of which work their hash out when they are made. */
    private static int ofBag(Collection<?> items, ToIntFunction<@Nullable Object> hashing) {
        Map<@Nullable Object, Integer> counts = new HashMap<>();
        for (Object item : items) {
            Meter.current().step();
            counts.merge(item, 1, Integer::sum);
        }
        return counts.entrySet().stream()
                .mapToInt(each -> hashing.applyAsInt(each.getKey()) ^ each.getValue())
                .sum();
    }

    private static int ask(Object value) {
        Object outer = ASKED.get();
        ASKED.set(value);
        try {
            return value.hashCode();
        } finally {
            ASKED.set(outer);
        }
    }

    /** A lambda's class has an address in its name. */
    static String nameOf(Class<?> type) {
        String name = type.getName();
        return type.isHidden() ? name.substring(0, name.indexOf('/')) : name;
    }

    private static int ofContents(@Nullable Object item) {
        if (item instanceof Object[] items) {
            return ofNested(items);
        }
        // The JDK can tell the arrays of primitives apart.
        return item != null && item.getClass().isArray() ? Arrays.deepHashCode(new Object[] {item}) - FACTOR : of(item);
    }

    private static int ofPart(@Nullable Object part) {
        return combine(Collections.singleton(part), 0, 1, StableHashes::of);
    }

    private static int combine(Iterable<?> parts, int first, int factor, ToIntFunction<@Nullable Object> hashing) {
        Meter meter = Meter.current();
        int depth = meter.enter();
        int hash = first;
        for (Object part : parts) {
            meter.step();
            hash = factor * hash + hashing.applyAsInt(part);
        }
        meter.leave(depth);
        return hash;
    }
}
