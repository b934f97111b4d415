package dev.vatline.runtime;

import dev.vatline.runtime.vat.Code;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.*;

/** Compiles a program in memory. */
public final class Jars {
    /** It takes one line, so that the source's own lines keep their numbers. */
    private static final String IMPORTS =
            "package app; import dev.vatline.api.*; import dev.vatline.api.Timer; import java.util.*; import java.math.*;"
                    + " import java.time.*; import java.util.stream.*; import java.util.function.*; ";

    private static final JavaCompiler COMPILER = ToolProvider.getSystemJavaCompiler();

    /** Each is slow to make, and serves one compilation at a time. */
    private static final Deque<JavaFileManager> IDLE_FILES = new ConcurrentLinkedDeque<>();

    /** Each of those keeps several MiB for good, and the tests' heap is small however many cores there are. */
    private static final Semaphore COMPILATIONS = new Semaphore(4);

    private Jars() {}

    /** A jar of classes in the package {@code app}, from one file named App.java. */
    public static byte[] compile(String source, String... options) {
        return zip(classes(source, options));
    }

    public static Map<String, byte[]> classes(String source, String... options) {
        COMPILATIONS.acquireUninterruptibly();
        JavaFileManager files = Objects.requireNonNullElseGet(
                IDLE_FILES.poll(), () -> COMPILER.getStandardFileManager(null, null, null));
        try {
            return compileWith(files, source, options);
        } finally {
            IDLE_FILES.push(files);
            COMPILATIONS.release();
        }
    }

    private static Map<String, byte[]> compileWith(JavaFileManager input, String source, String... options) {
        Map<String, ByteArrayOutputStream> classes = new TreeMap<>();
        JavaFileManager output = new ForwardingJavaFileManager<>(input) {
            @Override
            public JavaFileObject getJavaFileForOutput(
                    Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
                return new SimpleJavaFileObject(URI.create("memory:///" + name), kind) {
                    @Override
                    public OutputStream openOutputStream() {
                        return classes.computeIfAbsent(name, _ -> new ByteArrayOutputStream());
                    }
                };
            }
        };
        StringWriter errors = new StringWriter();
        JavaFileObject file = SimpleJavaFileObject.forSource(URI.create("memory:///App.java"), IMPORTS + source);
        if (!COMPILER.getTask(
                        errors,
                        output,
                        null,
                        Stream.concat(
                                        Stream.of("-proc:none"),
                                        options.length == 0 ? Stream.of("-parameters") : Stream.of(options))
                                .toList(),
                        null,
                        List.of(file))
                .call()) {
            throw new AssertionError(errors.toString());
        }
        Map<String, byte[]> files = new TreeMap<>();
        classes.forEach((name, bytes) -> files.put(name.replace('.', '/') + ".class", bytes.toByteArray()));
        return files;
    }

    public static Bench bench(Code code) {
        return new Bench(delivery -> new TurnRunner(new TurnScope(delivery), code).run(_ -> null));
    }

    public static byte[] zip(Map<String, byte[]> files) {
        ByteArrayOutputStream jar = new ByteArrayOutputStream();
        try (ZipOutputStream out = new ZipOutputStream(jar)) {
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                ZipEntry entry = new ZipEntry(file.getKey());
                entry.setTime(0);
                out.putNextEntry(entry);
                out.write(file.getValue());
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return jar.toByteArray();
    }
}
