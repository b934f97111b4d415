package dev.vatline.simulator.programs;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** The two versions of a deployed program. */
public final class ShopJars {
    public static final byte[] FIRST = jar("first");
    public static final byte[] SECOND = jar("second");

    private ShopJars() {}

    /** One version's package, and the interface that both have. */
    static byte[] jar(String version) {
        String home = Till.class.getPackageName().replace('.', '/');
        Path classes = Path.of("target/test-classes");
        ByteArrayOutputStream jar = new ByteArrayOutputStream();
        try (ZipOutputStream out = new ZipOutputStream(jar);
                Stream<Path> files = Files.list(classes.resolve(home).resolve(version))) {
            for (Path file : Stream.concat(files.sorted(), Stream.of(classes.resolve(home + "/Till.class")))
                    .toList()) {
                ZipEntry entry = new ZipEntry(classes.relativize(file).toString());
                entry.setTime(0);
                out.putNextEntry(entry);
                Files.copy(file, out);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return jar.toByteArray();
    }
}
