package dev.vatline.runtime.program;

import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Visits a value as the JDK's {@code toString} would, at one step for each part.
 * So a shared part counts each time it is reached. The program's own objects are not entered: they meter themselves.
 *
 * @param countsPrimitiveArrays only the methods of {@link Arrays} look inside those
 */
record Extent(Meter meter, boolean countsPrimitiveArrays) {
    /** For a number, a date and the like. */
    private static final int SMALL_VALUE_CHARACTERS = 6;

    private static final int SEPARATOR_CHARACTERS = 2;
    private static final double BITS_PER_DIGIT = 3.3;

    /** About how many characters the value's text has. */
    static double of(@Nullable Object value) {
        return value instanceof String text ? text.length() : new Extent(Meter.current(), false).visit(value);
    }

    double visit(@Nullable Object value) {
        meter.step();
        return switch (value) {
            case null -> SMALL_VALUE_CHARACTERS;
            case String text -> text.length();
            case Integer _, Long _ -> SMALL_VALUE_CHARACTERS;
            case CharSequence text -> text.length();
            case Object[] items -> visitParts(value, Arrays.asList(items));
            case Object own when own.getClass().getClassLoader() != null -> SMALL_VALUE_CHARACTERS;
            case BigInteger whole -> whole.bitLength() / BITS_PER_DIGIT;
            case BigDecimal decimal -> decimal.precision() + Math.abs((double) decimal.scale());
            case Collection<?> items -> visitParts(value, items);
            case Map<?, ?> map -> visitParts(value, map.keySet()) + visitParts(value, map.values());
            case Map.Entry<?, ?> entry -> visitParts(value, Arrays.asList(entry.getKey(), entry.getValue()));
            case Optional<?> optional -> visitParts(value, Arrays.asList(optional.orElse(null), null));
            case AtomicReference<?> box -> visitParts(value, Arrays.asList(box.get(), null));
            case BitSet bits -> (double) bits.cardinality() * 2 * SMALL_VALUE_CHARACTERS;
            case StringJoiner joiner -> joiner.length();
            case Throwable error -> visit(error.getMessage());
            default -> {
                boolean isCounted = countsPrimitiveArrays && value.getClass().isArray();
                yield (isCounted ? Array.getLength(value) : 1.0) * SMALL_VALUE_CHARACTERS;
            }
        };
    }

    @SuppressWarnings("ReferenceEquality") // The JDK prints a collection that holds itself without descending.
    private double visitParts(Object whole, Iterable<?> parts) {
        int depth = meter.enter();
        double characters = 0;
        for (Object part : parts) {
            characters += SEPARATOR_CHARACTERS + visit(part == whole ? null : part);
        }
        meter.leave(depth);
        return characters;
    }
}
