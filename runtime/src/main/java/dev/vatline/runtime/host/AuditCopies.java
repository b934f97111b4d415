package dev.vatline.runtime.host;

import dev.vatline.values.directory.AuditEntry;

/** A kernel's copies of the keepers' entries of the audit log, which outlive the keepers' disks. */
record AuditCopies(HostAuditLog log) implements Calls.OfAuditCopies {
    @Override
    public void auditCopy(long timeMillis, String who, String action, String subject, String detail, String outcome) {
        var entry = new AuditEntry(timeMillis, who, action, subject, detail, outcome);
        var _ = log.add(entry, entry.number());
    }
}
