package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.AuditRetention.Line;
import dev.vatline.values.directory.AuditRetention.Share;
import dev.vatline.values.directory.ProgramInfo;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One kernel's part of the audit log. An entry is saved by the turn that starts its change, so neither can exist alone. */
record HostAuditLog(Table<AuditRetention.Key, AuditEntry> entries, Table<String, Share> shares)
        implements Steps.OfAuditLog, AuditRetention.Store {
    private static final int REASON_CHARACTERS = 400;

    private static final Duration SURELY_KEPT = Duration.ofDays(30);

    /** Applications and scripts do these by the thousand, so they are never refused. */
    private static final Set<String> ROUTINE_ACTIONS = Set.of("end", "move");

    /** Adds the entry of a change that this turn starts. It fails the turn if that would push out a recent entry. */
    AuditRetention.Key addOrRefuse(AuditEntry entry, long id) {
        AuditRetention.Key key = add(entry, id);
        long droppedMillis = new AuditRetention(this).droppedUntilMillis(entry).orElse(Long.MIN_VALUE);
        if (droppedMillis > entry.timeMillis() - SURELY_KEPT.toMillis() && !ROUTINE_ACTIONS.contains(entry.action())) {
            throw new Refusals.NotAllowed(
                    "this holder's entries of `%s` have filled their %d MiB of the audit log within %d days: use a token of another holder"
                            .formatted(entry.action(), AuditRetention.SHARE_BYTES >> 20, SURELY_KEPT.toDays()));
        }
        return key;
    }

    AuditRetention.Key add(AuditEntry entry, long id) {
        AuditRetention.Key key = new AuditRetention.Key(entry.timeMillis(), id);
        new AuditRetention(this).add(key, entry);
        return key;
    }

    @Override
    public @Nullable Line firstFrom(AuditRetention.Key key) {
        return entries.read(entries.range(key, null), 1).rows().stream()
                .map(row -> new Line(row.key(), row.value()))
                .findFirst()
                .orElse(null);
    }

    @Override
    public void setEntry(AuditRetention.Key key, @Nullable AuditEntry entry) {
        var _ = entries.update(key, _ -> entry);
    }

    @Override
    public @Nullable Share share(String name) {
        return shares.get(name);
    }

    @Override
    public void setShare(String name, @Nullable Share share) {
        var _ = shares.update(name, _ -> share);
    }

    @Override
    public Promise<ProgramInfo> auditProgram(AuditRetention.Key entry, Promise<ProgramInfo> result) {
        return finish(entry, result);
    }

    @Override
    public Promise<Void> auditEnd(AuditRetention.Key entry, Promise<Void> result) {
        return finish(entry, result);
    }

    @Override
    public Promise<Directory.Entry> auditMove(AuditRetention.Key entry, Promise<Directory.Entry> result) {
        return finish(entry, result);
    }

    /** Notes how a change has ended, and passes its result on. */
    private <T> Promise<T> finish(AuditRetention.Key key, Promise<T> result) {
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
