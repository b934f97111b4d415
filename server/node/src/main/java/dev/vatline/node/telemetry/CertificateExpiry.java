package dev.vatline.node.telemetry;

import java.time.Duration;
import java.time.Instant;

/**
 * When a certificate that a node uses stops being valid.
 *
 * @param kind {@code authority}, {@code node} or {@code web}
 * @param leftMillis by that node's clock. It is negative afterwards.
 */
public record CertificateExpiry(String kind, long atMillis, long leftMillis) {
    private static final Duration WARNING = Duration.ofDays(30);

    /** A new authority must reach every client first. */
    private static final Duration AUTHORITY_WARNING = Duration.ofDays(180);

    public static CertificateExpiry of(String kind, Instant at, Instant now) {
        return new CertificateExpiry(kind, at.toEpochMilli(), at.toEpochMilli() - now.toEpochMilli());
    }

    public boolean hasPassed() {
        return leftMillis < 0;
    }

    public boolean comesSoon() {
        return !hasPassed() && leftMillis < (kind.equals("authority") ? AUTHORITY_WARNING : WARNING).toMillis();
    }

    public String describe() {
        return "the %s certificate %s at %s"
                .formatted(kind, hasPassed() ? "expired" : "expires", Instant.ofEpochMilli(atMillis));
    }
}
