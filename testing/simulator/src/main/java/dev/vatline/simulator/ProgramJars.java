package dev.vatline.simulator;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Reads a program for a test, which runs before its own jar is built. */
public final class ProgramJars {
    private ProgramJars() {}

    /** The jar or folder that a class was loaded from. */
    public static byte[] holding(Class<?> type) {
        return read(sourceOf(type));
    }

    /** One package of the folder that a class was loaded from. */
    public static byte[] packageOf(Class<?> type) {
        try {
            return pack(sourceOf(type), type.getPackageName().replace('.', '/'));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static Path sourceOf(Class<?> type) {
        try {
            return Path.of(
                    type.getProtectionDomain().getCodeSource().getLocation().toURI());
        } catch (URISyntaxException error) {
            throw new IllegalArgumentException(error);
        }
    }

    /** A jar as it is, or a folder of classes and resources as a jar whose bytes depend only on their names and contents. */
    static byte[] read(Path jarOrFolder) {
        try {
            return Files.isDirectory(jarOrFolder) ? pack(jarOrFolder, "") : Files.readAllBytes(jarOrFolder);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static byte[] pack(Path folder, String part) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream jar = new ZipOutputStream(bytes);
                Stream<Path> files = Files.walk(folder.resolve(part))) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                ZipEntry entry = new ZipEntry(folder.relativize(file).toString());
                entry.setTime(0);
                jar.putNextEntry(entry);
                Files.copy(file, jar);
            }
        }
        return bytes.toByteArray();
    }
}
