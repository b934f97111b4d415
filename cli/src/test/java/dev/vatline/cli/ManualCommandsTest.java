package dev.vatline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cli.docs.Page;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Each command that the manual shows exists, and so does each of its options. */
class ManualCommandsTest {
    private static final Pattern COMMAND = Pattern.compile("(?m)(?:^|[`(]|[$&] |[.]/)vatline ([a-z][^`#&;|)\\n]*)");
    private static final Set<String> OF_THE_LAUNCHER = Set.of("test", "audit", "release", "prepare");

    /** The first is a file's magic words, and the second takes a whole command. */
    private static final Set<String> UNCHECKED = Set.of("log", "real-loss");

    private static final CommandLine VATLINE = Main.commandLine();

    @ParameterizedTest
    @MethodSource("dev.vatline.cli.docs.Page#manual")
    void everyCommandExists(Page page) throws IOException {
        assertThat(unknown(Files.readString(page.file()))).isEmpty();
    }

    @Test
    void aCommandThatHasDriftedIsNoticed() {
        assertThat(unknown("`./vatline cluster up [--nodes 3]`, `vatline stats`\nvatline cluster up --node=3"))
                .containsExactly("stats", "cluster up --node=3");
    }

    private static List<String> unknown(String text) {
        return COMMAND.matcher(text)
                .results()
                .map(found -> found.group(1))
                .filter(line -> !exists(line))
                .toList();
    }

    private static boolean exists(String line) {
        List<String> words = List.of(line.split("[ =\\[\\]]+", 0));
        if (UNCHECKED.contains(words.getFirst())) {
            return true;
        }
        if (!VATLINE.getSubcommands().containsKey(words.getFirst())) {
            return OF_THE_LAUNCHER.contains(words.getFirst());
        }
        CommandLine command = VATLINE;
        for (String word : words) {
            if (word.startsWith("--") && command.getCommandSpec().findOption(word) == null) {
                return false;
            }
            command = command.getSubcommands().getOrDefault(word, command);
        }
        return true;
    }
}
