package dev.vatline.runtime.program;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.TimeZone;

/**
 * Hides the host's settings from programs, so that a turn gives the same result on every node. Hundreds of the JDK's
 * methods read them without saying so, so they are replaced for the whole process.
 */
public final class HostSettings {
    private HostSettings() {}

    /** Sets the time zone to UTC, and the locale to that of the United States. */
    public static void standardize() {
        TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
        Locale.setDefault(Locale.US);
    }

    /** Throws if the JVM was started with a setting that programs would see, and that cannot be changed now. */
    public static void requireStandard() {
        require(Charset.defaultCharset().equals(StandardCharsets.UTF_8), "file.encoding");
        require(System.lineSeparator().equals("\n"), "line.separator");
        require(System.getProperty("java.locale.providers") == null, "java.locale.providers");
        require(System.getProperty("java.locale.useOldISOCodes") == null, "java.locale.useOldISOCodes");
        require(System.getProperty("java.util.currency.data") == null, "java.util.currency.data");
    }

    private static void require(boolean isStandard, String property) {
        if (!isStandard) {
            throw new IllegalStateException("this JVM sets " + property
                    + ", so programs could give other results here than on other nodes: remove -D" + property
                    + " from its options");
        }
    }
}
