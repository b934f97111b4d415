package dev.vatline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ErrorsTest {
    @Test
    void misuseIsOneLineWithAdvice() {
        assertThat(run(2, "clustre")).hasLineCount(1).contains("did you mean 'cluster'");
        assertThat(run(2, "cluster", "up", "--nodes", "many"))
                .hasLineCount(1)
                .contains("--nodes", "vatline cluster up --help");
    }

    @Test
    void aWrongArgumentIsNamedAsInTheHelp() {
        assertThat(run(2, "why", "xyz")).startsWith("vatline: Invalid value for PROMISE: 'xyz' is not a name");
        assertThat(run(2, "cycles", "now")).startsWith("vatline: Unexpected argument: 'now'");
    }

    @Test
    void noHelpShowsAnEmptyDefault() {
        assertThat(withSubcommands(Main.commandLine()).map(CommandLine::getUsageMessage))
                .anyMatch(help -> help.contains("Default: 60"))
                .allSatisfy(help -> assertThat(help).doesNotContainPattern("(?m)^ *Default: *(\\[]|null)?$"));
    }

    @Test
    void everyHelpHasAllTheWordsOfItsDescriptions() {
        withSubcommands(Main.commandLine()).forEach(command -> {
            String help = command.getUsageMessage().replaceAll("\\s", "");
            command.getCommandSpec().args().stream()
                    .filter(argument -> !argument.hidden())
                    .flatMap(argument -> Stream.of(argument.description()))
                    .forEach(line -> assertThat(help).contains(line.replaceAll("\\s", "")));
        });
    }

    @Test
    void aFailureIsOneLineWithNoTrace() {
        assertThat(run(1, "chaos", "--faults", "kill,flood")).hasLineCount(1).contains("\"flood\" is not a fault");
        assertThat(Errors.describe(new CompletionException(new NoSuchFileException("a.toml"))))
                .isEqualTo("a.toml does not exist");
        var denied = new AccessDeniedException("/opt");
        assertThat(Errors.describe(new UncheckedIOException("cannot make /opt/b: " + denied, denied)))
                .isEqualTo("cannot make /opt/b: no permission to use /opt");
    }

    private static Stream<CommandLine> withSubcommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(ErrorsTest::withSubcommands));
    }

    private static String run(int exitCode, String... arguments) {
        var errors = new StringWriter();
        assertThat(Main.commandLine(arguments).setErr(new PrintWriter(errors)).execute(arguments))
                .isEqualTo(exitCode);
        return errors.toString();
    }
}
