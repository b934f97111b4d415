package dev.vatline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Cron, systemd and containers often run a command with no locale, or with one that is not installed. */
@EnabledOnOs(OS.LINUX)
class LocaleIT {
    @Test
    void anArgumentInUtf8ArrivesWholeAndOtherBytesAreRefused() throws IOException {
        assertThat(run("", "caf\\xc3\\xa9")).contains("café");
        assertThat(run("xx_XX.UTF-8", "caf\\xc3\\xa9")).contains("café");
        assertThat(run("", "caf\\xe9")).contains("not text in this locale's encoding");
    }

    /** The command is unknown, so its error shows the word as it was read. */
    private static String run(String locale, String escapedWord) throws IOException {
        var builder = new ProcessBuilder(
                "bash", "-c", "exec \"$0\" $'" + escapedWord + "'", System.getProperty("vatline.launcher"));
        builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
        builder.environment().put("LANG", locale);
        return new String(
                builder.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    }
}
