package dev.vatline.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;

/** Does what docs/start/tutorial.md says, outside the checkout: types its commands, makes its edits and expects its output. */
class TutorialIT {
    private static final Path LAUNCHER = Path.of(System.getProperty("vatline.launcher"));

    @TempDir
    private Path home;

    private Terminal terminal;

    @BeforeEach
    void openTerminal() throws IOException {
        Path jdk = Path.of(System.getProperty("java.home"));
        String path = String.join(
                File.pathSeparator,
                LAUNCHER.getParent().toString(),
                jdk.resolve("bin").toString(),
                System.getenv("PATH"));
        terminal = new Terminal(
                home,
                Map.of(
                        "PATH",
                        path,
                        "JAVA_HOME",
                        jdk.toString(),
                        "VATLINE_STATE",
                        home.resolve("state").toString()));
    }

    @AfterEach
    void leaveNothingRunning() throws IOException {
        terminal.close();
        Path folder = home.resolve("state/cluster");
        if (LocalCluster.existsIn(folder)) {
            try (LocalCluster cluster = LocalCluster.open(folder)) {
                cluster.killAll();
            }
        }
    }

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = ThreadMode.SEPARATE_THREAD)
    void aNewProjectIsBuiltTestedDeployedCalledAndUpgradedUnderLoad() throws IOException {
        int audits = 0;
        for (Page.Block block : new Page(Page.REPOSITORY.resolve("docs/start/tutorial.md")).blocks()) {
            if (block.language().equals("diff")) {
                edit(block.text());
            } else if (block.language().equals("console")) {
                type(block.text());
                if (block.text().contains("$ kill")) {
                    assertNoPaymentWasLostOrRepeated();
                    audits++;
                }
            }
        }
        assertThat(audits).isOne();
    }

    /** Each of the client's rounds gives ann 500 and moves 200 of it to bob. It was stopped anywhere in a round. */
    private void assertNoPaymentWasLostOrRepeated() throws IOException {
        long countedSinceUpgrade = ask("ann", "payments");
        long paid = ask("bob", "balance") / 200;
        assertThat(ask("ann", "balance")).isIn(300 * paid, 300 * paid + 500);
        assertThat(countedSinceUpgrade).as("both versions ran under the load").isBetween(1L, paid - 2);
    }

    private long ask(String owner, String method) throws IOException {
        return Long.parseLong(terminal.run("vatline call bank open " + owner + " then " + method)
                .strip());
    }

    private void type(String transcript) throws IOException {
        String output = "";
        for (String line : transcript.lines().toList()) {
            if (line.startsWith("$ ")) {
                output = terminal.run(line.substring(2));
            } else {
                String expected =
                        Stream.of(line.split(" ?… ?", -1)).map(Pattern::quote).collect(Collectors.joining(".*"));
                assertThat(output).containsPattern("(?m)^" + expected + "$");
            }
        }
    }

    private void edit(String diff) throws IOException {
        List<String> lines = diff.lines().toList();
        Path file = Path.of(terminal.run("pwd").strip(), lines.getFirst().substring("--- ".length()));
        List<String> changes = lines.subList(1, lines.size());
        String source = Files.readString(file);
        assertThat(source).containsOnlyOnce(without(changes, "+"));
        Files.writeString(file, source.replace(without(changes, "+"), without(changes, "-")));
    }

    private static String without(List<String> changes, String sign) {
        return changes.stream()
                .filter(line -> !line.startsWith(sign))
                .map(line -> line.substring(1) + "\n")
                .collect(Collectors.joining());
    }
}
