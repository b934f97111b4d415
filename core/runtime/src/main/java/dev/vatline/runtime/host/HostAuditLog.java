package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.AuditRetention.Line;
import dev.vatline.values.directory.AuditRetention.Share;
import org.jspecify.annotations.Nullable;

/** One kernel's part of the audit log. An entry is saved by the turn that starts its change, so neither can exist alone. */
record HostAuditLog(Table<AuditRetention.Key, AuditEntry> entries, Table<String, Share> shares)
        implements AuditRetention.Store {
    /** Adds the entry of a change that this turn starts. It fails the turn if the holder's share has no room. */
    AuditRetention.Key addOrRefuse(AuditEntry entry, long id) {
        if (!new AuditRetention(this).hasRoomFor(entry)) {
            throw new Refusals.NotAllowed(AuditRetention.fullness(entry.action()));
        }
        return add(entry, id);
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
}
