package dev.vatline.node.backup;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminLines;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.diagnosis.Probe.Waiter;
import dev.vatline.node.metadata.ClusterMetadata;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Writes what is left of one kernel that has lost history to a folder.
 * It is no part of any consistent cut, so it can be exported and never restored. It blocks.
 */
public final class StoppedCopy {
    private record Holder(int node, int term) {}

    private StoppedCopy() {}

    /**
     * Returns once the copy is complete and synced.
     *
     * @param random a number that no backup has had
     * @throws BackupException and then nothing is left in the folder
     */
    public static Manifest take(AdminClient admin, Waiter waiter, int kernel, Path path, long random, Instant now) {
        BackupFolder folder = BackupFolder.create(path, BackupFolder.STOPPED_MANIFEST);
        long id = new SplittableRandom(random).nextLong(Capture.NONE + 1, Long.MAX_VALUE);
        AdminLines lines = admin.lines();
        try {
            AdminReply.Reports reports = Snapshot.status(admin, waiter);
            ClusterMetadata metadata = Snapshot.metadata(admin, waiter);
            Source source = new Source(lines, id, kernel, leaderOf(kernel, reports), reports);
            return copy(
                    source,
                    new Claim(lines, List.of(source)),
                    waiter,
                    new Backup(id, metadata, List.of(), folder, now, (_, _, _) -> {}));
        } catch (BackupException | UncheckedIOException e) {
            folder.discard();
            throw new BackupException("no copy was made: " + e.getMessage());
        } finally {
            waiter.await(lines.close());
        }
    }

    private static int leaderOf(int kernel, AdminReply.Reports reports) {
        return reports.nodes().stream()
                .flatMap(node -> node.replicas().stream()
                        .filter(replica -> replica.group() == kernel && replica.refusesForLostHistory())
                        .map(replica -> new Holder(node.node(), replica.term())))
                .max(Comparator.comparingInt(Holder::term))
                .map(Holder::node)
                .orElseThrow(() -> new BackupException(
                        "kernel " + kernel + " has no leader that has lost history; see `vatline status`"));
    }

    private static Manifest copy(Source source, Claim claim, Waiter waiter, Backup writer) {
        try {
            source.expect(waiter.await(source.ask(Step.OPEN_STOPPED)), AdminReply.Done.class);
            return Snapshot.copy(List.of(source), claim, waiter, writer);
        } finally {
            source.end();
        }
    }
}
