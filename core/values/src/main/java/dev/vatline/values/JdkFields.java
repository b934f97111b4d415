package dev.vatline.values;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.UndeclaredThrowableException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the private fields of the JDK's collections, and cannot write them. No method says what is behind a view, and the only other way
 * to learn it is to change a collection that other threads may be using.
 */
public final class JdkFields {
    /** Made on first use. */
    private static volatile @Nullable Constructor<?> lookups;

    private JdkFields() {}

    /** Throws if this JDK does not allow it, since a value that is saved unchecked could come back changed. */
    static MethodHandle getter(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            Lookup lookup = field.trySetAccessible() ? MethodHandles.lookup() : lookupIn(owner);
            return lookup.unreflectGetter(field).asType(MethodType.genericMethodType(1));
        } catch (ReflectiveOperationException | RuntimeException error) {
            throw new IllegalStateException(
                    "cannot check a %s before it is saved: start Java with --add-opens java.base/%s=ALL-UNNAMED"
                            .formatted(owner.getName(), owner.getPackageName()),
                    error);
        }
    }

    static @Nullable Object read(MethodHandle getter, Object collection) {
        try {
            return (Object) getter.invokeExact(collection);
        } catch (RuntimeException | Error error) {
            throw error;
        } catch (Throwable error) {
            throw new UndeclaredThrowableException(error);
        }
    }

    /** One with all the rights of the class's own code. */
    public static Lookup lookupIn(Class<?> owner) throws ReflectiveOperationException {
        Constructor<?> maker = lookups;
        if (maker == null) {
            maker = Instances.constructedBy(Lookup.class, Lookup.class.getDeclaredConstructor(Class.class));
            lookups = maker;
        }
        return (Lookup) maker.newInstance(owner);
    }
}
