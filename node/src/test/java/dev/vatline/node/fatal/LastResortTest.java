package dev.vatline.node.fatal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    @Timeout(120)
    void aProcessWhoseHeapStaysFullSaysSoAndExits(@TempDir Path folder) throws Exception {
        Path log = folder.resolve("log");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx16m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Hoarder.class.getName())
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
}
