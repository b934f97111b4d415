package dev.vatline.values;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What is behind the JDK's views and wrappers. Nothing here changes a collection. */
public final class Views {
    static final Class<?> ARRAY_AS_LIST = Arrays.asList().getClass();

    private static final ClassValue<Optional<MethodHandle>> BEHIND = new PerClass<>(type -> {
        if (type == TreeSet.class || type == ARRAY_AS_LIST) {
            return Optional.of(JdkFields.getter(type, type == TreeSet.class ? "m" : "a"));
        } else if (type.getClassLoader() == null && type.getName().startsWith("java.util.")) {
            for (Field field : type.getDeclaredFields()) {
                if (holdsWhatIsShown(field)) {
                    return Optional.of(JdkFields.getter(type, field.getName()));
                }
            }
        }
        return type == Object.class ? Optional.empty() : Views.BEHIND.get(type.getSuperclass());
    });

    /** Whether it is a wrapper that passes changes on. */
    private static final ClassValue<Boolean> IS_OPEN_WRAPPER = new PerClass<>(type ->
            type.getName().matches("java\\.util\\.Collections\\$(Synchronized\\w+|Checked\\w+|\\w*SetFromMap)"));

    private static final MethodHandle ACCESS_ORDER = JdkFields.getter(LinkedHashMap.class, "accessOrder");

    private Views() {}

    /** The collection, map or array that this one shows or keeps its items in, which may be a view too. Null if there is none. */
    static @Nullable Object behind(Object collection) {
        Optional<MethodHandle> getter = BEHIND.get(collection.getClass());
        return getter.isEmpty() ? null : JdkFields.read(getter.get(), collection);
    }

    /** What holds the items that this one shows, behind all views and wrappers. */
    public static Object innermost(Object collection) {
        Object inside = behind(collection);
        return inside == null ? collection : innermost(inside);
    }

    /** What is inside wrappers that pass changes on, or the collection itself if it is not one. */
    static Object unwrapped(Object collection) {
        Object inside = IS_OPEN_WRAPPER.get(collection.getClass()) ? behind(collection) : null;
        return inside == null ? collection : unwrapped(inside);
    }

    /** What a view of all or part of a collection leads to. A range of a {@code TreeSet} knows only the set's map. */
    static Object storeOf(Object collection) {
        Object inside = unwrapped(collection);
        return inside instanceof TreeSet && behind(inside) instanceof TreeMap<?, ?> map ? map : inside;
    }

    /** Whether it is a set that passes additions on to another set, or such a map. It then bounds them, or puts them first. */
    static boolean hasRulesForAdding(Object collection) {
        Object view = unwrapped(collection);
        Object shown = behind(view);
        if (view instanceof TreeSet) {
            return !(shown instanceof TreeMap);
        }
        return ((view instanceof Map && shown instanceof Map) || (view instanceof Set && shown instanceof Set))
                && view.getClass().getNestHost() != Collections.class;
    }

    @SuppressWarnings("NonApiType")
    public static boolean isInAccessOrder(LinkedHashMap<?, ?> map) {
        return Boolean.TRUE.equals(JdkFields.read(ACCESS_ORDER, map));
    }

    /** A collection's fields that are not final are caches of its own views. */
    private static boolean holdsWhatIsShown(Field field) {
        return Modifier.isFinal(field.getModifiers())
                && !Modifier.isStatic(field.getModifiers())
                && (Collection.class.isAssignableFrom(field.getType()) || Map.class.isAssignableFrom(field.getType()));
    }
}
