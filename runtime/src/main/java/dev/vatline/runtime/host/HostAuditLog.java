package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.ProgramInfo;

/** One kernel's part of the audit log. An entry is saved by the turn that starts its change, so neither can exist alone. */
record HostAuditLog(Table<Key, AuditEntry> entries) implements Steps.OfAuditLog {
    private static final int REASON_CHARACTERS = 400;

    record Key(long timeMillis, long id) {}

    Key add(AuditEntry entry, long id) {
        Key key = new Key(entry.timeMillis(), id);
        entries.put(key, entry);
        Key oldestKept = new Key(entry.timeMillis() - AuditEntry.KEPT_MILLIS, 0);
        entries.read(entries.range(null, oldestKept), AuditEntry.EXPIRED_AT_ONCE)
                .rows()
                .forEach(row -> entries.remove(row.key()));
        return key;
    }

    @Override
    public Promise<ProgramInfo> auditProgram(Key entry, Promise<ProgramInfo> result) {
        return finish(entry, result);
    }

    @Override
    public Promise<Void> auditEnd(Key entry, Promise<Void> result) {
        return finish(entry, result);
    }

    @Override
    public Promise<Directory.Entry> auditMove(Key entry, Promise<Directory.Entry> result) {
        return finish(entry, result);
    }

    /** Notes how a change has ended, and passes its result on. */
    private <T> Promise<T> finish(Key key, Promise<T> result) {
        String outcome = result.failure()
                .map(failure -> "failed: " + failure.type() + ": " + firstLine(failure.message()))
                .orElse(AuditEntry.DONE);
        var _ = entries.update(key, entry -> entry == null ? null : entry.ending(outcome));
        return result;
    }

    private static String firstLine(String text) {
        int[] start = text.lines()
                .findFirst()
                .orElse("")
                .codePoints()
                .limit(REASON_CHARACTERS)
                .toArray();
        return new String(start, 0, start.length);
    }
}
