package dev.vatline.node.backup;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Probe.Waiter;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.values.directory.AuditEntry;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Writes a {@link Snapshot} of a running cluster to a folder. It blocks. */
public final class Backup implements Snapshot.Reader<Manifest> {

    /** Hears after each part. */
    public interface Progress {
        void copied(int kernelsDone, int kernels, long bytes);
    }

    private final long id;
    private final ClusterMetadata metadata;
    private final List<AuditEntry> auditLog;
    private final BackupFolder folder;
    private final Instant now;
    private final Progress progress;
    private final Map<Integer, KernelFile.Writer> writers = new HashMap<>();
    private final Map<Integer, KernelFile> done = new HashMap<>();
    private long bytes;

    Backup(
            long id,
            ClusterMetadata metadata,
            List<AuditEntry> auditLog,
            BackupFolder folder,
            Instant now,
            Progress progress) {
        this.id = id;
        this.metadata = metadata;
        this.auditLog = auditLog;
        this.folder = folder;
        this.now = now;
        this.progress = progress;
    }

    /**
     * Returns once the backup is complete and synced.
     *
     * @param random a number that no other backup has had
     * @param now the backup will hold all that had committed by this time
     * @throws BackupException and then nothing is left in the folder
     */
    public static Manifest take(
            AdminClient admin, Waiter waiter, Path path, long random, Instant now, Progress progress) {
        BackupFolder folder = BackupFolder.create(path, BackupFolder.MANIFEST);
        BiFunction<Long, ClusterMetadata, Snapshot.Reader<Manifest>> writers = (id, metadata) -> new Backup(
                id, metadata, describe(admin, waiter, id, now, metadata).auditLog(), folder, now, progress);
        try {
            return Snapshot.take(admin, waiter, random, Step.PREPARE_HOLDING, writers, folder::discard);
        } catch (BackupException | UncheckedIOException e) {
            throw new BackupException("no backup was made: " + e.getMessage());
        }
    }

    /** The manifest of a cut that has just been made, but for its files. */
    public static Manifest describe(
            AdminClient admin, Waiter waiter, long id, Instant started, ClusterMetadata metadata) {
        if (!metadata.map().unrepaired().isEmpty()) {
            throw new BackupException("kernels are being abandoned, and `vatline abandon` must finish first");
        }
        return new Manifest(
                id, started, metadata, List.of(), metadata.clusterVersion(), readAuditLog(admin, waiter, metadata));
    }

    /** Writes a backup of a cut whose rows come from elsewhere. If that fails, nothing is left in the folder. */
    public static void write(Path path, Manifest cut, Consumer<Snapshot.Reader<Manifest>> rows) {
        BackupFolder folder = BackupFolder.create(path, BackupFolder.MANIFEST);
        try (Backup backup =
                new Backup(cut.id(), cut.metadata(), cut.auditLog(), folder, cut.started(), (_, _, _) -> {})) {
            rows.accept(backup);
            var _ = backup.finish();
        } catch (RuntimeException e) {
            folder.discard();
            throw e;
        }
    }

    @Override
    public void add(int kernel, AdminReply.Part part) {
        bytes += writer(kernel).add(part);
        report();
    }

    @Override
    public void finish(int kernel) {
        done.put(kernel, writer(kernel).finish());
        report();
    }

    @Override
    public Manifest finish() {
        List<KernelFile> files = metadata.map().kernels().stream()
                .map(seat -> done.getOrDefault(seat.kernel(), KernelFile.NONE))
                .toList();
        Manifest manifest = new Manifest(id, now, metadata, files, metadata.clusterVersion(), auditLog);
        folder.complete(manifest);
        return manifest;
    }

    private static List<AuditEntry> readAuditLog(AdminClient admin, Waiter waiter, ClusterMetadata metadata) {
        List<AuditEntry> entries = new ArrayList<>();
        boolean hasCopies = AuditLog.hasCopies(metadata.map());
        if (!AuditLog.readKeepers(request -> waiter.await(admin.ask(request)), hasCopies, 0, entries)) {
            throw new BackupException("the map did not give its part of the audit log; see `vatline status`");
        }
        return entries;
    }

    private KernelFile.Writer writer(int kernel) {
        return writers.computeIfAbsent(kernel, folder::write);
    }

    private void report() {
        progress.copied(done.size(), metadata.map().liveKernels().size(), bytes);
    }
}
