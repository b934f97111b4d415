package dev.vatline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A node is known by the end of its command line, and the launcher puts a long class path before that. */
@EnabledOnOs(OS.LINUX)
class LongCommandLineTest {
    @Test
    void aCommandLineOfSeveralPagesIsReadToItsEnd() throws IOException, InterruptedException {
        Process process = new ProcessBuilder("sh", "-c", "echo; read line", "x".repeat(10_000), "node.toml").start();
        try {
            assertThat(process.inputReader().readLine()).isEmpty();
            assertThat(ProcessFacts.commandLine(process.toHandle())).endsWith(" node.toml");
        } finally {
            process.destroyForcibly().waitFor();
        }
        assertThat(ProcessFacts.commandLine(process.toHandle())).isEmpty();
    }
}
