package dev.vatline.values;

import java.lang.reflect.Constructor;

/**
 * Makes objects by way of the factory that the JDK exports for serialization libraries, since a user's tests run with no options of ours.
 * Naming its class in the source is a warning that cannot be suppressed.
 */
public final class Instances {
    private Instances() {}

    /** Makes instances on which no constructor has run. */
    public static Constructor<?> blank(Class<?> type) {
        return constructedBy(type, Object.class.getConstructors()[0]);
    }

    /** The constructor may be private, or an ancestor's. */
    static Constructor<?> constructedBy(Class<?> type, Constructor<?> constructor) {
        try {
            Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
            return (Constructor<?>) factory.getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                    .invoke(factory.getMethod("getReflectionFactory").invoke(null), type, constructor);
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException(
                    "the JDK's module jdk.unsupported is needed: add it with --add-modules, to java or to jlink",
                    error);
        }
    }
}
