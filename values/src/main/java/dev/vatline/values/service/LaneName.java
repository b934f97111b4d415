package dev.vatline.values.service;

import dev.vatline.wire.Outcome;
import org.jspecify.annotations.Nullable;

/** One lane of one service. A caller has one reference for it at a time: see journal/lanes.md. */
public record LaneName(String service, String lane) {
    /**
     * A caller's runtime sends this behind its calls on a lane, and keeps the reference until the answer. That comes once the
     * service has queued or refused them all. No Java method has the name. It waits for cluster version 6.
     */
    public static final String FLUSH = "service.flush";

    /** Whether a request for a lane found no service, and so gave no reference that could be kept. */
    public static boolean foundNothing(@Nullable Outcome outcome) {
        return outcome instanceof Outcome.Failure failure && failure.type().equals("NoSuchVat");
    }
}
