package dev.vatline.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each scenario is a text file of commands, with what Raft must do indented under each. {@code -Drewrite} records it. */
final class ScenariosTest {
    private static final String INDENT = "    ";

    static List<Path> scenarios() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/scenarios"))) {
            return files.filter(file -> file.toString().endsWith(".txt"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void goesAsWritten(Path file) throws IOException {
        List<String> expected = Files.readAllLines(file);
        List<String> actual = new ArrayList<>();
        Script script = new Script();
        for (String line : expected) {
            if (!line.startsWith(INDENT)) {
                actual.add(line);
                if (!line.isBlank() && !line.startsWith("#")) {
                    script.run(line).forEach(said -> actual.add(INDENT + said));
                }
            }
        }
        // Spares editing transcripts by hand. Off, since it overwrites what the test expects. Turn it on after a change
        // that is meant, and read the diff. Its gain was not measured. See journal/design/raft.md.
        if (Boolean.getBoolean("rewrite")) {
            Files.write(file, actual);
        }
        assertThat(String.join("\n", actual)).isEqualTo(String.join("\n", Files.readAllLines(file)));
    }
}
