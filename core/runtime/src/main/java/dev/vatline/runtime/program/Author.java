package dev.vatline.runtime.program;

import dev.vatline.values.PerClass;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who wrote the {@code hashCode} or the {@code toString} that a class has. */
enum Author {
    /** It is {@code Object}'s. */
    NOBODY,
    /** It was made from a record's components. */
    COMPILER,
    /** The program or a library, whose code has been through {@link IdentityHiding}. */
    JAR,
    /** The JDK or the node. */
    PLATFORM;

    static final ClassValue<Author> OF_HASH = new PerClass<>(type -> of(type, "hashCode", int.class));
    static final ClassValue<Author> OF_TEXT = new PerClass<>(type -> of(type, "toString", String.class));

    /** Before such a method's name, it names an empty one that says that a deployed record has the compiler's. */
    static final String GENERATED = "generated-";

    private static final ClassValue<List<Field>> COMPONENTS = new PerClass<>(type -> {
        List<Field> fields = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            try {
                fields.add(type.getDeclaredField(component.getName()));
                fields.getLast().setAccessible(true);
            } catch (NoSuchFieldException error) {
                throw new IllegalStateException(error);
            }
        }
        return fields;
    });

    /** A record's fields, in the order of its components. */
    static List<Field> fieldsOf(Object record) {
        return COMPONENTS.get(record.getClass());
    }

    static @Nullable Object read(Field field, Object record) {
        try {
            return field.get(record);
        } catch (IllegalAccessException error) {
            throw new IllegalStateException(error);
        }
    }

    private static Author of(Class<?> type, String name, Class<?> result) {
        try {
            if (type.isArray() || type.getModule().isNamed()) {
                return type.getMethod(name).getDeclaringClass() == Object.class ? NOBODY : PLATFORM;
            }
            // Reflection would load every class that a library's methods mention, and some may be absent.
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            MethodHandleInfo method =
                    lookup.revealDirect(lookup.findVirtual(type, name, MethodType.methodType(result)));
            Class<?> owner = method.getDeclaringClass();
            if (owner.getClassLoader() instanceof ProgramLoader || owner.getClassLoader() instanceof LibraryLoader) {
                return type.isRecord() && isMarked(lookup, GENERATED + name) ? COMPILER : JAR;
            } else if (owner.isRecord() && Modifier.isFinal(method.getModifiers())) {
                return COMPILER;
            }
            return owner == Object.class ? NOBODY : PLATFORM;
        } catch (IllegalArgumentException _) {
            // It inherits the method from a class that it cannot name.
            return of(type.getSuperclass(), name, result);
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException(error);
        }
    }

    private static boolean isMarked(MethodHandles.Lookup lookup, String mark) throws IllegalAccessException {
        try {
            var _ = lookup.findStatic(lookup.lookupClass(), mark, MethodType.methodType(void.class));
            return true;
        } catch (NoSuchMethodException _) {
            return false;
        }
    }
}
