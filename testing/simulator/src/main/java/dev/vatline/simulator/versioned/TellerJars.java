package dev.vatline.simulator.versioned;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.vatline.api.Blueprint;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Makes the program's versions with no compiler. */
public final class TellerJars {
    public static final String PROGRAM = "tellers";
    public static final Blueprint TELLER = Blueprint.of(TellerVat.class).fromProgram(PROGRAM);

    private static final List<Class<?>> CLASSES =
            List.of(Teller.class, Teller.Visit.class, TellerSteps.class, TellerVat.class);

    private TellerJars() {}

    public static byte[] of(int version) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
            for (Class<?> type : CLASSES) {
                ZipEntry entry = new ZipEntry(type.getName().replace('.', '/') + ".class");
                entry.setTime(0);
                jar.putNextEntry(entry);
                try (InputStream file = Objects.requireNonNull(type.getResourceAsStream("/" + entry.getName()))) {
                    jar.write(new String(file.readAllBytes(), ISO_8859_1)
                            .replace(TellerVat.VERSION, "+%08d".formatted(version))
                            .getBytes(ISO_8859_1));
                }
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteArray();
    }
}
