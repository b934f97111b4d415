package dev.vatline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class ErrorsTest {
    @Test
    void misuseIsOneLineWithAdvice() {
        assertThat(run(2, "clustre")).hasLineCount(1).contains("did you mean 'cluster'");
        assertThat(run(2, "cluster", "up", "--nodes", "many"))
                .hasLineCount(1)
                .contains("--nodes", "vatline cluster up --help");
    }

    @Test
    void aFailureIsOneLineWithNoTrace() {
        assertThat(run(1, "chaos", "--faults", "kill,flood")).hasLineCount(1).contains("\"flood\" is not a fault");
        assertThat(Errors.describe(new CompletionException(new NoSuchFileException("a.toml"))))
                .isEqualTo("a.toml does not exist");
    }

    private static String run(int exitCode, String... arguments) {
        var errors = new StringWriter();
        assertThat(Main.commandLine(arguments).setErr(new PrintWriter(errors)).execute(arguments))
                .isEqualTo(exitCode);
        return errors.toString();
    }
}
