package dev.vatline.node.map;

import dev.vatline.log.Leadership;
import dev.vatline.node.auditlog.KeeperCopies;
import dev.vatline.node.auditlog.KeeperEntries;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.values.directory.AuditEntry;
import java.util.List;

/**
 * Decides which entries of the audit log a {@linkplain ClusterMetadata#changes metadata lists}. An override can go on from any one
 * keeper's log and a newer copy of the metadata, so an entry stays listed until every keeper has it, and a kernel has its second copy. So no change outlives its entry.
 */
final class ListedChanges {
    private static final int MOST = 1_000;

    static final String FULL =
            ("a replica of the map, or the kernel with its copies, lacks about %,d changes, and the audit log could lose the entries of any more."
                            + " Bring its node back, or replace it: `vatline status` names it")
                    .formatted(MOST);

    /** These stay listed even so, in case every keeper loses its disk. */
    private static final int LATEST = 32;

    private final Leadership leadership;
    private final int self;
    private final KeeperCopies copies;
    private long committedVersion;

    ListedChanges(Leadership leadership, int self, KeeperCopies copies) {
        this.copies = copies;
        this.leadership = leadership;
        this.self = self;
    }

    /** The keepers' log has this metadata, and all the entries that it lists. */
    void committed(ClusterMetadata metadata) {
        committedVersion = metadata.version();
    }

    /** Whether a change must wait for a keeper. A revocation never does, nor one that may be needed to replace that keeper. */
    boolean holdsBack(ClusterMetadata latest, MetadataChange amendment) {
        return switch (amendment) {
            case MetadataChange.Revoke _,
                    MetadataChange.Add _,
                    MetadataChange.Accept _,
                    MetadataChange.Drain _,
                    MetadataChange.Replace _,
                    MetadataChange.Abandon _,
                    MetadataChange.Expel _,
                    MetadataChange.Repaired _,
                    MetadataChange.Emptied _ -> false;
            default -> toKeep(latest) >= MOST;
        };
    }

    /** Lists the change that makes {@code next} of {@code latest}, as its last. */
    ClusterMetadata add(
            ClusterMetadata latest, ClusterMetadata next, String who, MetadataChange amendment, long nowMillis) {
        // Entries of one millisecond could have one key.
        List<Long> taken = latest.changes().stream().map(AuditEntry::timeMillis).toList();
        long timeMillis = nowMillis;
        while (taken.contains(timeMillis)) {
            timeMillis++;
        }
        return next.withChange(KeeperEntries.entryOf(timeMillis, who, amendment), Math.max(LATEST, toKeep(latest) + 1));
    }

    /** How many of the latest entries a keeper may lack, or have no copy. Each has a version of its own. */
    private int toKeep(ClusterMetadata latest) {
        List<Integer> others =
                latest.keepers().holders().stream().filter(node -> node != self).toList();
        int listed = latest.changes().size();
        long sinceMillis = copies.uncopiedSinceMillis().orElse(Long.MAX_VALUE);
        long uncopied = latest.changes().stream()
                .dropWhile(entry -> entry.timeMillis() < sinceMillis)
                .count();
        return leadership.isCopiedTo(others)
                ? Math.clamp(latest.version() - committedVersion, (int) uncopied, listed)
                : listed;
    }
}
