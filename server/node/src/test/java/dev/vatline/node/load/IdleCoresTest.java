package dev.vatline.node.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleCoresTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void onlyTheAllowedCoresCountAndWorkOfLowPriorityDoesNot(@TempDir Path proc) throws IOException {
        Files.writeString(
                Files.createDirectory(proc.resolve("self")).resolve("status"),
                "Cpus_allowed:\t803\nCpus_allowed_list:\t0-1,11\n");
        IdleCores cores = new IdleCores(proc);
        Files.writeString(proc.resolve("stat"), """
                cpu  2000 0 0 0 0 0 0 0 0 0
                cpu0 500 0 0 0 0 0 0 0 0 0
                cpu1 500 0 0 0 0 0 0 0 0 0
                cpu2 500 0 0 0 0 0 0 0 0 0
                cpu11 500 0 0 0 0 0 0 0 0 0
                intr 7 0 0
                """);
        assertThat(cores.take(SECOND_NANOS)).isEqualTo(3);

        Files.writeString(proc.resolve("stat"), """
                cpu  2170 100 20 25 25 5 5 50 0 0
                cpu0 570 0 20 0 0 5 5 0 0 0
                cpu1 500 100 0 0 0 0 0 0 0 0
                cpu2 600 0 0 0 0 0 0 0 0 0
                cpu11 500 0 0 25 25 0 0 50 0 0
                intr 9 0 0
                """);

        assertThat(cores.take(SECOND_NANOS)).isEqualTo(1.5);
    }

    @Test
    void aSystemThatTellsNothingHasAnIdleCore(@TempDir Path proc) {
        assertThat(new IdleCores(proc).take(SECOND_NANOS)).isEqualTo(1);
    }
}
