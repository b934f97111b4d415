package dev.vatline.node.diagnosis;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueReader;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * The changes that operators have made, oldest first, out of every kernel and the keepers.
 *
 * @param silent the groups that did not answer, whose entries are missing
 */
public record AuditLog(List<Line> entries, List<String> silent) {
    /** An {@link AuditEntry}, with its time in ISO 8601. */
    public record Line(String time, String who, String action, String subject, String detail, String outcome) {}

    public static AuditLog read(Probe probe, Instant since) {
        long fromMillis = Math.max(0, since.toEpochMilli());
        List<AuditEntry> ofKeepers = new ArrayList<>();
        boolean hasKeepers = readKeepers(
                request -> probe.ask(ClusterMetadata.KEEPERS, request), probe.hasAuditCopies(), fromMillis, ofKeepers);
        List<AuditEntry> entries = new ArrayList<>();
        Map<AuditEntry, AuditEntry> copies = new LinkedHashMap<>();
        IntFunction<Query> tables = kernel -> query(
                kernel,
                List.of(AuditEntry.TABLE, AuditEntry.COPIES_TABLE),
                new AuditRetention.Key(fromMillis, 0),
                new AuditRetention.Key(Long.MAX_VALUE, 0));
        probe.forEach(Probe.inEach(probe.hosts(), tables), Fact.Saved.class, (_, row) -> {
            AuditEntry entry = entry(row);
            if (TableKeys.table(row.key()).equals(AuditEntry.TABLE)) {
                entries.add(entry);
            } else {
                copies.merge(identity(entry), entry, (one, other) -> other.updatedBy(one));
            }
        });
        Set<AuditEntry> originals =
                entries.stream().map(entry -> entry.ending("")).collect(Collectors.toSet());
        ofKeepers.removeIf(entry -> originals.contains(entry.ending("")));
        ofKeepers.replaceAll(
                entry -> copies.getOrDefault(identity(entry), entry).updatedBy(entry));
        entries.addAll(0, ofKeepers);
        entries.forEach(entry -> copies.remove(identity(entry)));
        entries.addAll(copies.values());
        List<String> silent = new ArrayList<>(
                probe.silentKernels().stream().map(ClusterMetadata::show).toList());
        if (!hasKeepers) {
            silent.add(ClusterMetadata.show(ClusterMetadata.KEEPERS));
        }
        return new AuditLog(
                entries.stream()
                        .sorted(Comparator.comparingLong(AuditEntry::timeMillis))
                        .map(entry -> new Line(
                                Instant.ofEpochMilli(entry.timeMillis()).toString(),
                                entry.who(),
                                entry.action(),
                                entry.subject(),
                                entry.detail(),
                                entry.outcome()))
                        .toList(),
                silent);
    }

    /**
     * Adds the keepers' entries to a list, and returns whether those are all.
     *
     * @param withCopies whether to add those that they have of abandoned kernels
     */
    public static boolean readKeepers(
            Function<AdminRequest, AdminReply> keepers, boolean withCopies, long fromMillis, List<AuditEntry> entries) {
        return readPages(
                        keepers.compose(key -> new AdminRequest.ReadEntries(key.timeMillis(), key.id())),
                        fromMillis,
                        entries)
                && (!withCopies
                        || readPages(
                                keepers.compose(key -> new AdminRequest.ReadCopies(key.timeMillis(), key.id())),
                                fromMillis,
                                entries));
    }

    /** Whether the keepers may have copies whose originals are lost, with a kernel or with their own disks. */
    public static boolean hasCopies(ClusterMap map) {
        return !map.heirs().isEmpty() || map.version() > ClusterMetadata.LEAST_SKIP;
    }

    /** For the entries in some of a host's tables, from one key to another, both included. */
    public static Query query(int host, List<String> tables, AuditRetention.Key first, AuditRetention.Key last) {
        return Query.of(tables.stream()
                        .map(table -> TableKeys.range(Names.host(host), table, bytesOf(first), bytesOf(last)))
                        .toList())
                .withValues(Limits.VALUE_BYTES);
    }

    /** Whether a kernel's own host has room for more of a holder's entries of one action. */
    public static boolean hasRoom(Kernel kernel, int id, String who, String action) {
        byte[] key = TableKeys.ofText(AuditRetention.shareOf(action, who));
        var page = kernel.examine(Query.of(TableKeys.range(Names.host(id), AuditEntry.SHARES_TABLE, key, key))
                .withValues(Limits.VALUE_BYTES));
        return page.facts().stream()
                .map(fact -> valueOf((Fact.Saved) fact, AuditRetention.Share.class))
                .allMatch(share -> share.hasRoomFor(action, 1, page.timeMillis()));
    }

    public static AuditRetention.Line lineOf(Fact.Saved row) {
        ByteBuffer key = ByteBuffer.wrap(TableKeys.key(row.key()));
        return new AuditRetention.Line(
                new AuditRetention.Key(key.getLong() ^ Long.MIN_VALUE, key.getLong() ^ Long.MIN_VALUE), entry(row));
    }

    private static byte[] bytesOf(AuditRetention.Key key) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .put(TableKeys.ofNumber(key.timeMillis()))
                .put(TableKeys.ofNumber(key.id()))
                .array();
    }

    private static boolean readPages(
            Function<AuditRetention.Key, AdminReply> pages, long fromMillis, List<AuditEntry> entries) {
        AuditRetention.Key next = new AuditRetention.Key(fromMillis, 0);
        while (pages.apply(next) instanceof AdminReply.Entries page) {
            if (page.entries().isEmpty() && page.nextMillis() == 0) {
                return true;
            }
            entries.addAll(page.entries());
            next = new AuditRetention.Key(page.nextMillis(), page.nextNumber());
        }
        return false;
    }

    /** What an entry and its copy have in common. Each side makes its own note of what it has dropped. */
    private static AuditEntry identity(AuditEntry entry) {
        return entry.action().equals(AuditRetention.DROPPED)
                ? new AuditEntry(0, entry.who(), entry.action(), entry.subject(), "", "")
                : entry.ending("");
    }

    private static AuditEntry entry(Fact.Saved row) {
        return valueOf(row, AuditEntry.class);
    }

    private static <T> T valueOf(Fact.Saved row, Class<T> type) {
        Value value = new Value(row.value().bytes(), row.value().references());
        return type.cast(ValueReader.read(value, null, in -> Objects.requireNonNull(in.value(Shapes.of(type)))));
    }
}
