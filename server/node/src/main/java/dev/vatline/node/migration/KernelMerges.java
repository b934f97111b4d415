package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Table;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.UnfinishedMerge;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/**
 * Format 3 retired a kernel by merging it into an heir, and every kernel kept a row on how far that had got. The row of a merge
 * that has ended becomes an alias. One that was abandoned half way is dropped, and one that is under way is refused.
 */
final class KernelMerges implements Obstacle {
    /** The stage from which all that the merged kernel sent or was sent has passed. */
    private static final int FLUSHED = 3;

    private static final byte[] OWN_MERGE = {63};

    private record Merge(int heir, int stage, int doubt) {
        static Merge read(Decoder in) {
            Merge merge = new Merge(in.count(), in.count(), in.count());
            in.name();
            return merge;
        }

        void writeAlias(Encoder out) {
            out.number(heir).number(doubt);
        }
    }

    static void migrate(StoredGroup kernel, Rows.Row row) {
        Table<Merge> merges = kernel.table(Space.ALIASES, Merge::writeAlias, Merge::read);
        long merged = Key.of(row.key()).major();
        if (Objects.requireNonNull(merges.edit(merged, 0)).stage < FLUSHED) {
            merges.remove(merged, 0);
        }
    }

    @Override
    public Optional<String> inMetadata(ClusterMetadata metadata) {
        return metadata.map().replaced().values().stream()
                .filter(UnfinishedMerge.class::isInstance)
                .map(merge -> refusal(merge.kernel(), merge.heir()))
                .findFirst();
    }

    /** A kernel can be ahead of its node's map, or behind it. */
    @Override
    public Optional<String> inKernel(StoredGroup kernel) {
        return kernel.all(OWN_MERGE)
                .map(row -> refusal(kernel.id(), kernel.open(row).count()))
                .findFirst()
                .or(() -> kernel.all(Space.ALIASES)
                        .flatMap(row -> unfinished(kernel, row).stream())
                        .findFirst());
    }

    private static Optional<String> unfinished(StoredGroup kernel, Rows.Row row) {
        int merged = (int) Key.of(row.key()).major();
        Merge merge = Merge.read(kernel.open(row));
        boolean isOver = (merge.stage >= FLUSHED || hasRow(kernel, Space.ABANDONED, merged))
                && !hasRow(kernel, Space.OUTBOXES, merged)
                && !(merge.heir == kernel.id() && isTidying(kernel));
        return isOver ? Optional.empty() : Optional.of(refusal(merged, merge.heir));
    }

    /** An heir went through the alarms and entries that it was given in steps, each of which set an alarm for the next. */
    private static boolean isTidying(StoredGroup heir) {
        return heir.all(Space.ALARMS).anyMatch(row -> Names.isSystemVat(WaitingTimers.vatWithBacklog(row)));
    }

    private static boolean hasRow(StoredGroup kernel, Space space, int peer) {
        byte[] prefix = Arrays.copyOf(Key.toBytes(space, peer, 0), 1 + Long.BYTES);
        return kernel.all(prefix).findFirst().isPresent();
    }

    private static String refusal(int merged, int heir) {
        return ("kernel %d is being merged into kernel %d. Start the cluster with the third release, wait until `vatline status`"
                        + " has shown no retirement for a few seconds, and then upgrade")
                .formatted(merged, heir);
    }
}
