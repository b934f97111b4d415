package dev.vatline.node.diagnosis;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Charter;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueReader;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.wire.Value;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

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
        List<AuditEntry> entries = new ArrayList<>();
        boolean hasKeepers = readKeepers(probe, fromMillis, entries);
        byte[] first = TableKeys.ofNumber(fromMillis);
        byte[] last = TableKeys.ofNumber(Long.MAX_VALUE);
        IntFunction<Query> table =
                kernel -> Query.of(TableKeys.range(Names.host(kernel), AuditEntry.TABLE, first, last))
                        .withValues(Limits.VALUE_BYTES);
        probe.forEach(Probe.inEach(probe.hosts(), table), Fact.Saved.class, (_, row) -> entries.add(entry(row)));

        List<String> silent = new ArrayList<>(
                probe.silentKernels().stream().map(Charter::show).toList());
        if (!hasKeepers) {
            silent.add(Charter.show(Charter.KEEPERS));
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

    private static boolean readKeepers(Probe probe, long fromMillis, List<AuditEntry> entries) {
        var next = new AdminRequest.ReadEntries(fromMillis, 0);
        while (probe.ask(Charter.KEEPERS, next) instanceof AdminReply.Entries page) {
            if (page.entries().isEmpty()) {
                return true;
            }
            entries.addAll(page.entries());
            next = new AdminRequest.ReadEntries(page.nextMillis(), page.nextNumber());
        }
        return false;
    }

    private static AuditEntry entry(Fact.Saved row) {
        Value value = new Value(row.value().bytes(), row.value().references());
        return (AuditEntry)
                ValueReader.read(value, null, in -> Objects.requireNonNull(in.value(Shapes.of(AuditEntry.class))));
    }
}
