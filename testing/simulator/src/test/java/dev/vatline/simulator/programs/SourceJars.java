package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** Builds programs from their source, which is one file in the package {@code app}. */
public final class SourceJars {
    private SourceJars() {}

    /** Works in a new folder inside {@code builds}. */
    public static byte[] compile(String source, Path builds) {
        try {
            Path home = Files.createTempDirectory(builds, "version");
            Path file = Files.writeString(home.resolve("Vat.java"), source);
            Path jar = home.resolve("app.jar");
            String classPath = System.getProperty("java.class.path");
            run("javac", "-proc:none", "-parameters", "-cp", classPath, "-d", home.toString(), file.toString());
            run("jar", "--create", "--file=" + jar, "--date=2030-01-01T00:00:00Z", "-C", home.toString(), "app");
            return Files.readAllBytes(jar);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static void run(String tool, String... words) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, words))
                .isZero();
    }
}
