package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.TurnRunner;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Defines a program's libraries' classes as they are needed, and serves the resources of its jar from memory. */
final class LibraryLoader extends ClassLoader {
    static final String PROTOCOL = "vat-resource";
    private static final String NAME = TurnRunner.LIBRARY_LOADER;

    static {
        registerAsParallelCapable();
    }

    private final Rewriter classes;
    private @Nullable ProgramLoader program;

    LibraryLoader(Rewriter classes) {
        super(NAME, ClassLoader.getPlatformClassLoader());
        this.classes = classes;
    }

    static boolean owns(StackTraceElement frame) {
        return NAME.equals(frame.getClassLoaderName());
    }

    /** Lets libraries find a program's classes by name, as they would on a class path. */
    void serve(ProgramLoader own) {
        program = own;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        Headroom.require();
        String internalName = name.replace('.', '/');
        if (ProgramLoader.isShared(name)) {
            return Class.forName(name, false, Meter.class.getClassLoader());
        } else if (classes.ownClass(internalName) != null) {
            return Objects.requireNonNull(program).loadClass(name);
        } else if (!classes.libraries().has(internalName)) {
            return getParent().loadClass(name);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded != null
                    ? loaded
                    : Meter.current().excuseLoading(() -> {
                        byte[] bytes = Objects.requireNonNull(classes.libraryClass(internalName));
                        return defineClass(name, bytes, 0, bytes.length);
                    });
        }
    }

    @Override
    protected @Nullable URL findResource(String path) {
        return addressesOf(path).stream().findFirst().orElse(null);
    }

    @Override
    protected Enumeration<URL> findResources(String path) {
        return Collections.enumeration(addressesOf(path));
    }

    private List<URL> addressesOf(String path) {
        return classes.libraries().resources(path).stream()
                .map(bytes -> addressOf(path, bytes))
                .toList();
    }

    private static URL addressOf(String path, byte[] bytes) {
        URLStreamHandler handler = new URLStreamHandler() {
            @Override
            protected URLConnection openConnection(URL address) {
                return new URLConnection(address) {
                    @Override
                    public void connect() {}

                    @Override
                    public InputStream getInputStream() {
                        return new ByteArrayInputStream(bytes);
                    }
                };
            }
        };
        try {
            return URL.of(new URI(PROTOCOL, null, "/" + path, null), handler);
        } catch (MalformedURLException | URISyntaxException error) {
            throw new IllegalArgumentException(error);
        }
    }
}
