package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Period;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the JDK does at the bottom of its own recursions runs no initializer, which an overflow could break for good. */
class RehearsalTest {
    private static final String START = "start of the work";
    private static final String END = "end of the work";

    @Test
    void matchingAndPrintingInitializeNoClassOnceAProgramIsLoaded(@TempDir Path folder)
            throws IOException, InterruptedException {
        Path jar = Files.write(folder.resolve("app.jar"), Jars.compile("class App extends Durable<Void> {}"));
        Process fresh = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xlog:class+init",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Work.class.getName(),
                        jar.toString())
                .redirectErrorStream(true)
                .start();
        List<String> lines;
        try (BufferedReader output = fresh.inputReader()) {
            lines = output.lines()
                    .filter(line -> !line.startsWith("[")
                            || (line.contains("Initializing")
                                    && line.contains("by thread \"main\"")
                                    && !line.contains("(no method)")))
                    .toList();
        }

        assertThat(fresh.waitFor()).isZero();
        assertThat(lines).anyMatch(line -> line.contains("Initializing 'java/util/regex/Pattern'"));
        assertThat(lines.subList(lines.indexOf(START) + 1, lines.indexOf(END))).isEmpty();
    }

    static final class Work {
        private Work() {}

        public static void main(String[] arguments) throws IOException {
            var _ = LoadedProgram.load(Files.readAllBytes(Path.of(arguments[0])));
            List<Matcher> matchers = new ArrayList<>();
            for (String expression : List.of(
                    "\\p{L}",
                    "(?iu)x",
                    "(?U)\\w",
                    "\\b.",
                    "\\X",
                    ".\\b{g}",
                    "\\p{IsGreek}",
                    "\\p{InGreek}",
                    "\\p{IsEmoji}",
                    "[\\w\\s]",
                    "\\R",
                    "(?i)(.)\\1")) {
                for (int point = 0x301; point <= Character.MAX_CODE_POINT; point += 0x4000) {
                    String text = "e" + Character.toString(point);
                    matchers.add(Pattern.compile(expression).matcher(text));
                    matchers.add(Pattern.compile(expression, Pattern.CANON_EQ).matcher(text));
                }
            }
            List<Object> values = List.of(
                    0.1,
                    0.1f,
                    BigDecimal.valueOf(1, 2),
                    BigDecimal.valueOf(1, 30),
                    BigInteger.ONE.shiftLeft(9000),
                    Instant.EPOCH,
                    Instant.EPOCH.atZone(ZoneId.of("Europe/Paris")),
                    LocalDate.EPOCH,
                    Duration.ofMillis(1),
                    Period.ofDays(1),
                    Currency.getInstance("EUR"),
                    new UUID(1, 2));
            StringBuilder seen = new StringBuilder();
            System.out.println("The first line that is printed initializes classes too.");
            System.out.println(START);
            for (Matcher matcher : matchers) {
                while (matcher.find()) {
                    seen.append(matcher.end());
                }
            }
            for (Object value : values) {
                seen.append(value).append(value.hashCode());
            }
            System.out.println(END);
            System.out.println(seen.length());
        }
    }
}
