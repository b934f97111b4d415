package dev.vatline.node.fatal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LastResortTest {
    /** Fills the heap to its last bytes, and keeps it full. */
    static final class Hoarder {
        static Object[] hoard = {};

        public static void main(String[] arguments) {
            Thread.setDefaultUncaughtExceptionHandler(new LastResort());
            while (true) {
                hoard = new Object[] {hoard};
            }
        }
    }

    /** Nobody reads its log, so its last words never end. Nor do they where each allocation takes several collections. */
    static final class Unheard {
        public static void main(String[] arguments) throws InterruptedException {
            Thread.setDefaultUncaughtExceptionHandler(new LastResort());
            Thread.ofPlatform()
                    .daemon()
                    .start(() -> System.err.print("x".repeat(2 << 20)))
                    .join(1000);
            throw new OutOfMemoryError();
        }
    }

    @Test
    @Timeout(120)
    void aProcessWhoseHeapStaysFullSaysSoAndExits(@TempDir Path folder) throws Exception {
        Path log = folder.resolve("log");
        Process process = java(Hoarder.class)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(process.waitFor()).isEqualTo(70);
            assertThat(log).content().contains("Exiting, because the heap is full");
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    @Timeout(120)
    void aProcessThatCannotFinishItsLastWordsExitsAllTheSame() throws Exception {
        Process process = java(Unheard.class).start();
        try {
            assertThat(process.waitFor()).isEqualTo(70);
        } finally {
            process.destroyForcibly();
        }
    }

    private static ProcessBuilder java(Class<?> main) {
        return new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName());
    }
}
