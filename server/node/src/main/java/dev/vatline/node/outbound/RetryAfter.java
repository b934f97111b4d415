package dev.vatline.node.outbound;

import java.time.Duration;
import java.time.Instant;
import org.apache.hc.client5.http.utils.DateUtils;

/** Reads the header {@code Retry-After}, which is a number of seconds or a date. */
final class RetryAfter {
    private RetryAfter() {}

    /** Zero if the date has passed, or the value is neither. */
    static Duration pause(String value, Instant now) {
        if (value.matches("\\d{1,15}")) {
            return Duration.ofSeconds(Long.parseLong(value));
        }
        Instant date = DateUtils.parseStandardDate(value);
        return date == null || date.isBefore(now) ? Duration.ZERO : Duration.between(now, date);
    }
}
