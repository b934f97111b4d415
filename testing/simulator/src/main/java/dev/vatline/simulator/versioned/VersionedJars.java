package dev.vatline.simulator.versioned;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Makes a program's versions with no compiler. */
final class VersionedJars {
    /** Each version's number is written over this. */
    static final String VERSION = "+00000000";

    private VersionedJars() {}

    static byte[] of(List<Class<?>> classes, int version) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
            for (Class<?> type : classes) {
                ZipEntry entry = new ZipEntry(type.getName().replace('.', '/') + ".class");
                entry.setTime(0);
                jar.putNextEntry(entry);
                try (InputStream file = Objects.requireNonNull(type.getResourceAsStream("/" + entry.getName()))) {
                    jar.write(new String(file.readAllBytes(), ISO_8859_1)
                            .replace(VERSION, "+%08d".formatted(version))
                            .getBytes(ISO_8859_1));
                }
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteArray();
    }
}
