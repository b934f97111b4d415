package dev.vatline.node.config;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lengths of time as operators write them, such as {@code 250ms} or {@code 7d}. */
public final class Times {
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,9}) ?(ms|s|m|h|d)");

    private Times() {}

    /** Empty if the text is not one. */
    public static OptionalLong millis(String text) {
        Matcher parts = DURATION.matcher(text.strip());
        if (!parts.matches()) {
            return OptionalLong.empty();
        }
        Duration unit = switch (parts.group(2)) {
            case "ms" -> Duration.ofMillis(1);
            case "s" -> Duration.ofSeconds(1);
            case "m" -> Duration.ofMinutes(1);
            case "h" -> Duration.ofHours(1);
            default -> Duration.ofDays(1);
        };
        return OptionalLong.of(unit.toMillis() * Long.parseLong(parts.group(1)));
    }
}
