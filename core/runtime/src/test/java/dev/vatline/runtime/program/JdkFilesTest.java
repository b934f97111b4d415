package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.InputStream;
import java.lang.ref.Reference;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import java.util.zip.CRC32;
import javax.crypto.Mac;
import org.junit.jupiter.api.Test;

class JdkFilesTest {
    @Test
    void theJdkNeedsNoFileHandleAfterwards() throws Exception {
        Process child = new ProcessBuilder(
                        "bash",
                        "-c",
                        "ulimit -n 256 && exec \"$@\"",
                        "bash",
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        WithoutHandles.class.getName())
                .redirectErrorStream(true)
                .start();

        try (var output = child.inputReader()) {
            assertThat(output.readAllLines()).endsWith("[+05:30, 32400000, JPY, 32, 0]");
        }
    }

    static final class WithoutHandles {
        private WithoutHandles() {}

        static void main() throws Exception {
            JdkFiles.read();
            List<InputStream> open = new ArrayList<>();
            try {
                while (true) {
                    open.add(new FileInputStream("/dev/null"));
                }
            } catch (FileNotFoundException noHandleLeft) {
                IO.println(List.of(
                        ZoneId.of("Asia/Kolkata").getRules().getOffset(Instant.EPOCH),
                        TimeZone.getTimeZone("Asia/Tokyo").getRawOffset(),
                        Currency.getInstance(Locale.JAPAN),
                        Mac.getInstance("HmacSHA256").getMacLength(),
                        new CRC32().getValue()));
            } finally {
                Reference.reachabilityFence(open);
            }
        }
    }
}
