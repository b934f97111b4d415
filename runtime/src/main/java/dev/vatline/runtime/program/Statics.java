package dev.vatline.runtime.program;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.Currency;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a program's static fields hold only what can never change. It looks at the values after the initializers
 * have run, since a declared type such as {@code List} does not say.
 */
final class Statics {
    private static final Set<Class<?>> IMMUTABLE = Set.of(
            String.class,
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            BigDecimal.class,
            BigInteger.class,
            MathContext.class,
            UUID.class,
            Locale.class,
            Currency.class,
            Pattern.class,
            HexFormat.class,
            Class.class,
            Object.class,
            Base64.Encoder.class,
            Base64.Decoder.class,
            java.time.format.DateTimeFormatter.class);

    private final ClassLoader loader;

    private Statics(ClassLoader loader) {
        this.loader = loader;
    }

    static void check(Collection<Class<?>> classes, ClassLoader loader, Inspector places) {
        List<String> problems = new ArrayList<>();
        for (Class<?> type : classes) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    continue;
                }
                Object value = read(field, null);
                if (Metering.isCompilersArray(field.getName(), field.getType().isArray())) {
                    value = value instanceof Object[] items ? Stream.of(items).toList() : null;
                }
                String mutable = new Statics(loader).findMutable(value);
                if (mutable != null) {
                    problems.add(
                            places.placeOfStatic(type.getName().replace('.', '/'), field.getName()) + " holds "
                                    + mutable
                                    + ", which could change: vats cannot share mutable state. Use a record, List.of, Set.of or Map.of");
                }
            }
        }
        ProgramRefused.throwIfAny(problems);
    }

    /** Names something changeable that a value leads to, or returns null. */
    private @Nullable String findMutable(@Nullable Object root) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        List<@Nullable Object> pending = new ArrayList<>();
        pending.add(root);
        while (!pending.isEmpty()) {
            Object value = pending.removeLast();
            if (value != null && seen.add(value) && !addParts(value, pending)) {
                return "a " + value.getClass().getTypeName();
            }
        }
        return null;
    }

    /** Returns false if the value itself could change. */
    private boolean addParts(Object value, List<@Nullable Object> pending) {
        Class<?> type = value.getClass();
        if (type.isArray()) {
            return Array.getLength(value) == 0;
        } else if (loader.equals(type.getClassLoader())) {
            return addFields(value, pending);
        } else if (value instanceof Optional<?> optional) {
            pending.add(optional.orElse(null));
            return true;
        } else if (type.getName().startsWith("java.util.ImmutableCollections$")) {
            if (value instanceof Map<?, ?> map) {
                pending.addAll(map.keySet());
                pending.addAll(map.values());
            } else if (value instanceof Collection<?> items) {
                pending.addAll(items);
            }
            return value instanceof Map || value instanceof Collection;
        }
        return IMMUTABLE.contains(type)
                || value instanceof Enum
                || value instanceof Charset
                || (type.getPackageName().equals("java.time") && !(value instanceof Throwable) && !type.isHidden());
    }

    private boolean addFields(Object value, List<@Nullable Object> pending) {
        Class<?> level = value.getClass();
        for (; loader.equals(level.getClassLoader()); level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    if (!Modifier.isFinal(field.getModifiers())) {
                        return false;
                    }
                    pending.add(read(field, value));
                }
            }
        }
        return level == Object.class || level == Record.class || level == Enum.class;
    }

    private static @Nullable Object read(Field field, @Nullable Object owner) {
        try {
            field.setAccessible(true);
            return field.get(owner);
        } catch (IllegalAccessException error) {
            throw new IllegalStateException(error);
        }
    }
}
