package dev.vatline.bench.sizes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;

/** Compiles a program of any size. Each class is an {@link Adder} in all but name, whose answers add the version. */
final class MadeUpProgram {
    private MadeUpProgram() {}

    static String className(int number) {
        return "made.Adder" + number;
    }

    /** The {@code mark} makes the jar differ from any that a node has cached. */
    static byte[] jar(int classes, int version, String mark, Path folder) {
        StringBuilder source = new StringBuilder("""
                package made;
                import dev.vatline.api.*;
                import java.util.*;
                interface Adding extends Remote { Promise<Long> add(long amount); }
                """);
        IntStream.range(0, classes).forEach(number -> source.append(source(number, mark, version)));
        try {
            Path work = Files.createTempDirectory(folder, "program");
            Path file = Files.writeString(work.resolve("Program.java"), source);
            Path jar = work.resolve("program.jar");
            run("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), "-d", "" + work, "" + file);
            run("jar", "--create", "--file", "" + jar, "-C", "" + work, "made");
            return Files.readAllBytes(jar);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static String source(int number, String mark, int version) {
        return """
            final class Adder%1$d extends Durable<Void> implements Adding {
                record Entry(long amount, String note, List<Long> earlier) {}
                private final Table<Long, Entry> entries = table();
                private final List<Long> amounts = new ArrayList<>();

                public Promise<Long> add(long amount) {
                    entries.put(uniqueId(), new Entry(amount, "%2$s in class %1$d", amounts));
                    amounts.add(amount);
                    return Promise.of(amounts.stream().mapToLong(each -> each).sum() + %3$d);
                }
            }
            """.formatted(number, mark, version);
    }

    private static void run(String tool, String... arguments) {
        if (ToolProvider.findFirst(tool).orElseThrow().run(System.err, System.err, arguments) != 0) {
            throw new IllegalStateException(tool + " failed on the made-up program");
        }
    }
}
