package dev.vatline.runtime;

import java.util.Locale;

/** What a token may do beside calling vats. Stored by position, so new ones go at the end. */
public enum Role {
    /** Read all that diagnosis and monitoring show. Every other role includes it. */
    OBSERVE,
    /** Keep the cluster running: nodes, moves, parked turns and backups. */
    OPERATE,
    /** Change programs, and create vats. */
    DEPLOY,
    /** Anything, including tokens, and what destroys vats. */
    ADMINISTER;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
