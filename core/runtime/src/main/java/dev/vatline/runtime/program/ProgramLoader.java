package dev.vatline.runtime.program;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Defines a program's own classes, and leaves the rest to its {@link LibraryLoader}. Together they see the JDK, the API,
 * SLF4J and the meter. They cannot see the rest of the node.
 */
final class ProgramLoader extends ClassLoader {
    private static final String NAME = "vat-program";
    private static final Set<String> METERING_CLASSES = Stream.of(
                    Meter.class,
                    Forecast.class,
                    OrderedCollections.class,
                    Origins.class,
                    StableHashes.class,
                    StableTexts.class,
                    Streams.class,
                    Texts.class,
                    Guards.class,
                    Substitutes.class)
            .map(Class::getName)
            .collect(Collectors.toUnmodifiableSet());

    private final Rewriter classes;
    private final LibraryLoader libraries;

    private volatile Set<Object> constants = Set.of();

    ProgramLoader(Rewriter classes) {
        this(classes, new LibraryLoader(classes));
    }

    private ProgramLoader(Rewriter classes, LibraryLoader libraries) {
        super(NAME, libraries);
        this.classes = classes;
        this.libraries = libraries;
        libraries.serve(this);
    }

    static boolean owns(StackTraceElement frame) {
        return NAME.equals(frame.getClassLoaderName());
    }

    /** Whether a class is the node's own, and programs see it all the same. */
    static boolean isShared(String name) {
        return name.startsWith("dev.vatline.api.") || name.startsWith("org.slf4j.") || METERING_CLASSES.contains(name);
    }

    boolean owns(Class<?> type) {
        return equals(type.getClassLoader());
    }

    boolean isOfLibrary(Class<?> type) {
        return libraries.equals(type.getClassLoader());
    }

    /** Takes the program's objects that all its vats see. */
    void share(Set<Object> objects) {
        constants = objects;
    }

    static boolean isConstant(Object object) {
        return object.getClass().getClassLoader() instanceof ProgramLoader loader
                && !loader.constants.isEmpty()
                && loader.constants.contains(object);
    }

    /** A loader of the same classes, none of which has been initialized. */
    ProgramLoader afresh() {
        return new ProgramLoader(classes);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        Headroom.require();
        byte[] bytes = classes.ownClass(name.replace('.', '/'));
        if (bytes == null) {
            return libraries.loadClass(name);
        }
        synchronized (this) {
            Class<?> loaded = findLoadedClass(name);
            return loaded == null ? defineClass(name, bytes, 0, bytes.length) : loaded;
        }
    }
}
