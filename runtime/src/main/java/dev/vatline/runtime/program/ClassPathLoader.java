package dev.vatline.runtime.program;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.net.URL;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Defines metered copies of a class path's classes, and shares only the JDK's and the node's own. */
final class ClassPathLoader extends ClassLoader {
    private static final String NAME = "class-path-program";

    /** What a program and the runtime pass to each other, and libraries of which a process can have only one copy. */
    private static final Pattern SHARED = Pattern.compile(
            "(java|dev\\.vatline\\.(api|base|client|kernel|runtime|values|wire)|io\\.netty|org\\.(rocksdb|slf4j))\\.");

    static {
        registerAsParallelCapable();
    }

    private final Map<String, byte[]> metered;
    private final ClassHierarchyResolver hierarchy;

    ClassPathLoader(ClassLoader classPath) {
        this(classPath, new ConcurrentHashMap<>());
    }

    private ClassPathLoader(ClassLoader classPath, Map<String, byte[]> metered) {
        super(NAME, classPath);
        this.metered = metered;
        this.hierarchy = ClassHierarchyResolver.ofResourceParsing(classPath).cached(ConcurrentHashMap::new);
    }

    static boolean owns(StackTraceElement frame) {
        return NAME.equals(frame.getClassLoaderName());
    }

    static boolean isShared(String name) {
        return SHARED.matcher(name).lookingAt();
    }

    /** A loader of the same classes, none of which has been initialized. */
    ClassPathLoader afresh() {
        return new ClassPathLoader(getParent(), metered);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        Headroom.require();
        if (isShared(name)) {
            return getParent().loadClass(name);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            byte[] bytes = metered.computeIfAbsent(name, this::meter);
            return bytes == null ? getParent().loadClass(name) : defineClass(name, bytes, 0, bytes.length);
        }
    }

    /** Null for a class of the JDK, or one that is not there. */
    private byte @Nullable [] meter(String name) {
        URL file = getParent().getResource(name.replace('.', '/') + ".class");
        if (file == null || file.getProtocol().equals("jrt")) {
            return null;
        }
        try (InputStream in = file.openStream()) {
            return meter(in.readAllBytes());
        } catch (IOException error) {
            throw new LinkageError("the class " + name + " cannot be read", error);
        }
    }

    private byte[] meter(byte[] original) {
        try {
            return Metering.rewrite(ClassFile.of().parse(original), hierarchy, true, null);
        } catch (IllegalArgumentException cannotBeRewritten) {
            // A method would grow too long, or mentions a library that is absent. The watchdog can still stop it.
            return original;
        }
    }
}
