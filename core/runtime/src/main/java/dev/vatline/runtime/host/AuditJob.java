package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import java.util.List;

/** The tables and parts by which a host keeps its audit log, and the second copy of another's. */
record AuditJob(
        Table<AuditRetention.Key, AuditEntry> auditLog,
        Table<String, AuditRetention.Share> auditShares,
        Table<AuditRetention.Key, AuditEntry> auditCopies,
        Table<String, AuditRetention.Share> auditCopyShares) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(AuditOutcomes.class, AuditJob::outcomes),
            new Parts.Maker<>(AuditCopies.class, AuditJob::copies));

    static HostAuditLog log(Parts parts) {
        AuditJob job = parts.of(AuditJob.class);
        return new HostAuditLog(job.auditLog, job.auditShares);
    }

    private static AuditOutcomes outcomes(Parts parts) {
        return new AuditOutcomes(log(parts), parts.hosts);
    }

    private static AuditCopies copies(Parts parts) {
        AuditJob job = parts.of(AuditJob.class);
        return new AuditCopies(new HostAuditLog(job.auditCopies, job.auditCopyShares));
    }
}
