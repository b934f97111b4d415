package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import java.time.Instant;
import java.util.List;

/** The tables and the part by which a host knows which kernel has each named session. */
record SessionsJob(
        Table<SessionNames.Name, Integer> sessions,
        Table<SessionNames.Name, Long> sessionClaims,
        Table<String, Integer> sessionsByHolder,
        Table<String, Instant> sessionsCountedSince) {
    static final List<Parts.Maker<?>> PARTS = List.of(new Parts.Maker<>(SessionNames.class, SessionsJob::names));

    private static SessionNames names(Parts parts) {
        SessionsJob job = parts.of(SessionsJob.class);
        return new SessionNames(
                job.sessions,
                job.sessionClaims,
                job.sessionsByHolder,
                job.sessionsCountedSince,
                KeysJob.lost(parts),
                parts.hosts);
    }
}
