package dev.vatline.simulator.programs;

import dev.vatline.simulator.programs.first.Shop;
import dev.vatline.simulator.programs.second.Store;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** The two versions of a deployed program. */
public final class ShopJars {
    public static final byte[] FIRST = jar(Shop.class);
    public static final byte[] SECOND = jar(Store.class);

    private ShopJars() {}

    /** One version's package, and the interface that both have. */
    static byte[] jar(Class<?> version) {
        String home = Till.class.getPackageName().replace('.', '/');
        Path classes = Path.of(URI.create(
                version.getProtectionDomain().getCodeSource().getLocation().toString()));
        ByteArrayOutputStream jar = new ByteArrayOutputStream();
        try (ZipOutputStream out = new ZipOutputStream(jar);
                Stream<Path> files =
                        Files.list(classes.resolve(version.getPackageName().replace('.', '/')))) {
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
