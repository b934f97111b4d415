package dev.vatline.audit.check;

import java.util.List;

/** What a node answered to one POST. */
public record WebReply(String node, int status, String body) {
    /** The connection failed, or the caller gave up. */
    public static final int NO_ANSWER = 0;

    /** Whether the manual leaves the caller to send it again. */
    public boolean callsForRetry() {
        return List.of(NO_ANSWER, 502, 503).contains(status);
    }
}
