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
    ADMINISTER,
    /** Read the recorded turns, with their arguments. From cluster version 6 on. */
    HISTORY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
