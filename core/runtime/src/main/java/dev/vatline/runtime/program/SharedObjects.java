package dev.vatline.runtime.program;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds a program's own objects that its static fields reach. All its vats see them, so reflection must not change them. */
final class SharedObjects {
    private final ProgramLoader loader;
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<Object> waiting = new ArrayDeque<>();

    private SharedObjects(ProgramLoader loader) {
        this.loader = loader;
    }

    /** It runs the code of libraries' collections, so it needs a budget. */
    static Set<Object> of(Collection<Class<?>> classes, ProgramLoader loader) {
        SharedObjects search = new SharedObjects(loader);
        classes.forEach(type -> search.addFields(type, null));
        return search.findOwn();
    }

    /** The same for one object of a library, such as a mapper that was given the program's serializers. */
    static Set<Object> inside(Object value, ProgramLoader loader) {
        SharedObjects search = new SharedObjects(loader);
        search.add(value);
        return search.findOwn();
    }

    private Set<Object> findOwn() {
        Set<Object> own = Collections.newSetFromMap(new IdentityHashMap<>());
        while (!waiting.isEmpty()) {
            Object value = waiting.remove();
            if (loader.owns(value.getClass())) {
                own.add(value);
            }
            addParts(value);
        }
        return own;
    }

    private void addParts(Object value) {
        Class<?> level = value.getClass();
        for (; level != null && (loader.owns(level) || loader.isOfLibrary(level)); level = level.getSuperclass()) {
            addFields(level, value);
        }
        if (value.getClass().getClassLoader() == null || value.getClass().isArray()) {
            switch (value) {
                case Object[] items -> {
                    for (Object item : items) {
                        add(item);
                    }
                }
                case Collection<?> items -> items.forEach(this::add);
                case Map<?, ?> map ->
                    map.forEach((key, item) -> {
                        add(key);
                        add(item);
                    });
                case Map.Entry<?, ?> entry -> {
                    add(entry.getKey());
                    add(entry.getValue());
                }
                case Optional<?> optional -> optional.ifPresent(this::add);
                default -> {}
            }
        }
    }

    /** With no owner, the static fields. A library's class can mention an optional one that is absent, and is then left out. */
    private void addFields(Class<?> type, @Nullable Object owner) {
        try {
            for (Field field : type.getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers()) == (owner == null)
                        && !field.getType().isPrimitive()
                        && field.trySetAccessible()) {
                    add(field.get(owner));
                }
            }
        } catch (IllegalAccessException error) {
            throw new IllegalStateException(error);
        } catch (NoClassDefFoundError _) {
            // What it holds cannot be read by a library's reflection either.
        }
    }

    private void add(@Nullable Object value) {
        if (value != null
                && !(value instanceof String)
                && !(value instanceof Number && value.getClass().getClassLoader() == null)
                && seen.add(value)) {
            waiting.add(value);
        }
    }
}
