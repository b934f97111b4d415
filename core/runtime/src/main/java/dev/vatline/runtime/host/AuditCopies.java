package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;

/**
 * A kernel's copies of other groups' entries of the audit log, which outlive those groups' disks. Any may be the last, so each is
 * kept as long as an original. The originals' shares bound them.
 */
record AuditCopies(HostAuditLog log) implements Calls.OfAuditCopies {
    @Override
    public void auditCopy(long timeMillis, String who, String action, String subject, String detail, String outcome) {
        var _ = keepAuditCopy(new AuditEntry(timeMillis, who, action, subject, detail, outcome));
    }

    @Override
    public Promise<Void> keepAuditCopy(AuditEntry entry) {
        var retention = new AuditRetention(log);
        var key = retention.keyFor(new AuditRetention.Key(entry.timeMillis(), entry.number()), entry);
        AuditEntry earlier = log.entries().get(key);
        retention.add(key, earlier == null ? entry : earlier.updatedBy(entry));
        return Promise.done();
    }
}
