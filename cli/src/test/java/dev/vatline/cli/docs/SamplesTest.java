package dev.vatline.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.config.ConfigFile;
import dev.vatline.node.config.NodeConfig;
import dev.vatline.platform.PrivateFiles;
import dev.vatline.platform.tls.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each Java sample in the README and in docs is an excerpt of source that the build compiles: one file has all of its
 * statements, in order. Layout and comments may differ.
 */
class SamplesTest {
    private static final Pattern AFTER_STATEMENT = Pattern.compile("(?<=[;{}])");

    /** A string is kept whole, so that the slashes of a URL do not start a comment. */
    private static final Pattern STRING_OR_IGNORED =
            Pattern.compile("(\"(?:[^\"\\\\\\n]++|\\\\.)*+\")|//.*|(?s:/\\*.*?\\*/)|\\s+");

    private static List<String> sources;

    /** The templates of {@code vatline new} count, because {@link TutorialIT} builds them. */
    @BeforeAll
    static void readSources() throws IOException {
        sources = new ArrayList<>();
        try (Stream<Path> modules = Files.walk(Page.REPOSITORY, 2)) {
            for (Path folder : modules.map(module -> module.resolve("src"))
                    .filter(Files::isDirectory)
                    .toList()) {
                for (Path file : find(folder, ".*\\.java(\\.txt)?")) {
                    sources.add(bare(Files.readString(file)));
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("dev.vatline.cli.docs.Page#manual")
    void everySampleIsCompiled(Page page) throws IOException {
        assertThat(page.blocks())
                .filteredOn(block -> block.language().equals("java") && !isCompiled(block.text()))
                .as(
                        "samples in %s that are in no source file (if it has no home, add it to a *SamplesTest in examples)",
                        page)
                .isEmpty();
    }

    /** One sample is a whole file, and each of the others adds its tables to that. */
    @Test
    void theSamplesOfConfigurationAreValid(@TempDir Path folder) throws IOException {
        Path secrets = folder.resolve("secrets");
        Authority.create(secrets, Instant.now()).issue("eu-1", List.of(), secrets, Instant.now());
        StringBuilder toml = new StringBuilder();
        for (Page page : Page.manual()) {
            page.blocks().stream()
                    .filter(block -> block.language().equals("toml"))
                    .map(Page.Block::text)
                    .forEach(sample -> toml.insert(sample.startsWith("[") ? toml.length() : 0, sample));
        }
        Path file = folder.resolve("eu-1.toml");
        PrivateFiles.create(file, toml.toString());
        NodeConfig config = ConfigFile.read(file);
        assertThat(config.readTls().nodeName()).isEqualTo("eu-1");
        assertThat(config.tracing().oneIn()).isPositive();
    }

    @Test
    void aSampleThatHasDriftedIsNoticed() {
        assertThat(isCompiled("inFlight += cents;  // a remark\n// ...\ninFlight -= cents;"))
                .isTrue();
        assertThat(isCompiled("inFlight " + "*= cents;")).isFalse();
    }

    private static boolean isCompiled(String sample) {
        List<String> statements = AFTER_STATEMENT.splitAsStream(bare(sample)).toList();
        return sources.stream().anyMatch(source -> containsInOrder(source, statements));
    }

    private static boolean containsInOrder(String source, List<String> statements) {
        int position = 0;
        for (String statement : statements) {
            position = source.indexOf(statement, position);
            if (position < 0) {
                return false;
            }
            position += statement.length();
        }
        return true;
    }

    private static String bare(String code) {
        return STRING_OR_IGNORED.matcher(code).replaceAll("$1");
    }

    private static List<Path> find(Path folder, String namePattern) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .sorted()
                    .toList();
        }
    }
}
