package dev.vatline.node.auditlog;

import dev.vatline.log.Leadership;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The map leader's side of an {@link AuditCopier}: it keeps the kernels' entries, and gives them and its own to one kernel. */
public record KeeperCopies(Leadership leadership, Self self) {
    private static final byte SPACE = 20;
    private static final byte SHARES_SPACE = 21;

    public void keep(AdminRequest.KeepCopies batch, Consumer<AdminReply> reply) {
        for (AuditEntry entry : batch.entries()) {
            int host = Math.min(batch.host(), CopyCursor.OF_COPIES);
            if (host < CopyCursor.OF_COPIES || isMissing(entry)) {
                copies().add(
                                new AuditRetention.Key(
                                        entry.timeMillis(), ((long) host << Integer.SIZE) | entry.number()),
                                entry);
            }
        }
        CopyMarks marks = new CopyMarks(leadership.rows());
        long before = marks.wholeBeforeMillis(batch.host());
        long whole = before < batch.fromMillis() ? before : Math.max(before, batch.untilMillis());
        marks.setWholeBefore(batch.host(), whole);
        leadership.commit(() -> reply.accept(new AdminReply.Entries(List.of(), whole, 0)));
    }

    /** All kernels' copies count in the same shares, so a note of dropped ones may stand for any kernel's. */
    public void read(AdminRequest.ReadCopies from, Consumer<AdminReply> reply) {
        AdminReply page =
                copies().read(new AuditRetention.Key(from.fromMillis(), from.fromNumber()), this::mayLackOriginal);
        leadership.confirm(() -> reply.accept(page));
    }

    /** The keepers' next entries that no kernel has, or null. */
    @Nullable
    Unsent unsent() {
        Unsent ofMap = unsent(own());
        return ofMap == null ? unsent(copies()) : ofMap;
    }

    /** The time from which the keepers' own entries have no copy yet. There is none if no kernel could keep one. */
    public OptionalLong uncopiedSinceMillis() {
        CopyMarks.Sent sent = progress(own());
        return sent == null ? OptionalLong.empty() : OptionalLong.of(sent.next().timeMillis());
    }

    private @Nullable Unsent unsent(KeeperEntries part) {
        CopyMarks.Sent sent = progress(part);
        if (sent == null) {
            return null;
        }
        AdminReply.Entries page = part.read(sent.next(), _ -> true);
        return page.entries().isEmpty() ? null : new Unsent(part, sent.kernel(), page);
    }

    /** The kernel that should have the copies, and how far it does. Null if all kernels are on the keepers' nodes. */
    private CopyMarks.@Nullable Sent progress(KeeperEntries part) {
        CopyMarks.Sent sent = new CopyMarks(leadership.rows()).sent(part.space());
        int present = sent == null ? ClusterMetadata.KEEPERS : sent.kernel();
        List<Integer> keepers = self.metadata().keepers().replicas();
        return self.map().liveKernels().stream()
                .filter(seat -> !keepers.containsAll(seat.replicas()))
                .min(Comparator.comparing((ReplicaSet seat) -> 2
                                        * seat.replicas().stream()
                                                .filter(keepers::contains)
                                                .count()
                                > seat.replicas().size())
                        .thenComparing(seat -> seat.kernel() != present))
                .map(safest -> safest.kernel() == present
                        ? sent
                        : new CopyMarks.Sent(safest.kernel(), new AuditRetention.Key(0, 0)))
                .orElse(null);
    }

    /** Does nothing if an entry has been added among these, or changed, while they were on their way. Later ones do not matter. */
    void markSent(Unsent batch, Runnable then) {
        var next = new AuditRetention.Key(batch.page.nextMillis(), batch.page.nextNumber());
        CopyMarks.Sent sent = progress(batch.part);
        if (sent != null
                && sent.kernel() == batch.kernel
                && batch.part
                        .read(sent.next(), line -> line.key().isBefore(next))
                        .entries()
                        .equals(batch.page.entries())) {
            new CopyMarks(leadership.rows()).setSent(batch.part.space(), new CopyMarks.Sent(batch.kernel, next));
            leadership.commit(then);
        }
    }

    /** Whether the keepers lack an entry that a kernel gives back, or its end. */
    private boolean isMissing(AuditEntry entry) {
        return Stream.concat(own().linesOf(entry), copies().linesOf(entry))
                .map(line -> line.entry().outcome())
                .allMatch(outcome -> outcome.equals(AuditEntry.STARTED) && !outcome.equals(entry.outcome()));
    }

    private boolean mayLackOriginal(AuditRetention.Line line) {
        int host = (int) (line.key().id() >> Integer.SIZE);
        ClusterMap map = self.map();
        return line.entry().action().equals(AuditRetention.DROPPED)
                || (host == CopyCursor.OF_COPIES
                        ? Stream.concat(own().linesOf(line.entry()), copies().linesOf(line.entry()))
                                .allMatch(line::equals)
                        : map.isAbandoned(map.successorOf(host)));
    }

    private KeeperEntries own() {
        return new KeeperEntries(leadership.rows());
    }

    private KeeperEntries copies() {
        return new KeeperEntries(leadership.rows(), SPACE, SHARES_SPACE);
    }

    record Unsent(KeeperEntries part, int kernel, AdminReply.Entries page) {}
}
