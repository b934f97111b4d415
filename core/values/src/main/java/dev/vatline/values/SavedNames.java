package dev.vatline.values;

import dev.vatline.api.SavedAs;
import java.lang.reflect.AnnotatedElement;

/** The names under which things are saved and sent. */
public final class SavedNames {
    private SavedNames() {}

    /** The name that {@link SavedAs} gives, or else {@code own}. */
    public static String of(AnnotatedElement element, String own) {
        SavedAs savedAs = element.getAnnotation(SavedAs.class);
        return savedAs == null ? own : savedAs.value();
    }

    public static String ofClass(Class<?> type) {
        return of(type, type.getName());
    }

    /** The name that a vat exports an object under, and that a caller chooses among its class's interfaces by. */
    public static String ofInterface(Class<?> remote) {
        return of(remote, remote.getSimpleName());
    }
}
