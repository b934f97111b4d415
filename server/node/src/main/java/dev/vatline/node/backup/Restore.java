package dev.vatline.node.backup;

import dev.vatline.base.Rows;
import dev.vatline.base.Rows.Row;
import dev.vatline.base.Versions;
import dev.vatline.kernel.host.CutReader;
import dev.vatline.kernel.store.Restored;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.log.Seed;
import dev.vatline.log.Storage;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.node.auditlog.KeeperEntries;
import dev.vatline.node.map.MapLeader;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.migration.CannotMigrateException;
import dev.vatline.node.migration.OldBackupKernel;
import dev.vatline.node.peer.RestoreMarks;
import dev.vatline.platform.wire.ClusterMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads a backup, and fills the empty storage of a new cluster's nodes from it. It blocks. */
public record Restore(Path folder, Manifest manifest) {
    private static final long MAX_MANIFEST_BYTES = 1 << 30;
    private static final String UNFINISHED_FILE = "restoring";

    /** Reads only the manifest. */
    public static Restore open(Path folder) {
        if (isStoppedCopy(folder)) {
            throw new BackupException(
                    folder
                            + " has only what was left of a kernel that had lost history. It can be exported, but not restored");
        }
        return openToList(folder);
    }

    /** As {@link #open}, but it also takes a {@link StoppedCopy}, which must only be {@linkplain #list listed}. */
    public static Restore openToList(Path folder) {
        Path file = folder.resolve(isStoppedCopy(folder) ? BackupFolder.STOPPED_MANIFEST : BackupFolder.MANIFEST);
        try {
            if (Files.size(file) > MAX_MANIFEST_BYTES) {
                throw new BackupException(file + " is too large to be the manifest of a Vatline backup");
            }
            return new Restore(folder, Manifest.decode(file, Files.readAllBytes(file)));
        } catch (NoSuchFileException e) {
            throw new BackupException(
                    Files.isDirectory(folder)
                            ? folder + " has no manifest: the backup did not finish, or this is not one"
                            : "there is no folder " + folder);
        } catch (IOException e) {
            throw new BackupException("cannot read " + file, e);
        }
    }

    public List<Integer> allKernels() {
        return manifest.metadata().map().liveKernelIds();
    }

    /** The kernels that a founder of the new cluster holds. Only their files are needed on its machine. */
    public List<Integer> kernelsOf(ClusterMetadata founding, String node) {
        ClusterMap.Member member = founding.map().named(node);
        if (member == null) {
            throw new BackupException(node + " is not among cluster.nodes, so it has nothing to restore");
        }
        return allKernels().stream()
                .filter(kernel -> founding.firstMembers(kernel).contains(member.id()))
                .toList();
    }

    /** Reads these kernels' files through, and throws at the first fault, or at data that cannot be migrated. */
    public void check(List<Integer> kernels, LongConsumer bytesRead) {
        for (int kernel : kernels) {
            if (manifest.needsMigration()) {
                withOldKernel(kernel, bytesRead, OldBackupKernel::requireNoObstacle);
            } else {
                read(kernel, _ -> {}, bytesRead);
            }
        }
    }

    /** A kernel whose file is not on this machine may have one too. */
    public boolean mayHaveService() {
        // Earlier formats had no services.
        if (manifest.rowFormat() < Versions.V4) {
            return false;
        }
        AtomicBoolean isFound = new AtomicBoolean();
        for (int kernel : allKernels()) {
            if (isFound.get() || !Files.exists(BackupFolder.kernelFile(folder, kernel))) {
                return true;
            }
            read(kernel, row -> isFound.compareAndSet(false, mentionsService(row)), _ -> {});
        }
        return isFound.get();
    }

    /**
     * A service that is being made or moved is in no kernel's table of vats, but in a queue, a link or the directory. So any row
     * counts that names the services' program, or the call that makes one.
     */
    private static boolean mentionsService(Row row) {
        String bytes = new String(row.value(), StandardCharsets.ISO_8859_1);
        return bytes.contains(Surroundings.SERVICE) || bytes.contains("createService");
    }

    /** Writes a founder's replicas, the map's too. That map has no token until {@code init}. The salt is a random number. */
    public void fill(Storage storage, ClusterMetadata founding, String node, long salt, LongConsumer bytesRead) {
        if (!storage.groups().isEmpty()) {
            throw new BackupException("the data folder of " + node + " is not empty");
        }
        storage.save(UNFINISHED_FILE, new byte[0]);
        for (int kernel : kernelsOf(founding, node)) {
            try (Seed seed = new Seed(storage, kernel)) {
                seed.add(Restored.row(manifest.started().toEpochMilli()));
                read(kernel, seed::add, bytesRead);
                seed.finish(founding.firstMembers(kernel), salt);
            }
        }
        List<Integer> keepers = founding.firstMembers(ClusterMetadata.KEEPERS);
        if (keepers.stream()
                .anyMatch(keeper -> founding.map().node(keeper).name().equals(node))) {
            try (Seed seed = new Seed(storage, ClusterMetadata.KEEPERS)) {
                seed.add(MapLeader.restoredRow(founding, manifest.metadata()));
                try (OfflineRows log = new OfflineRows(null)) {
                    manifest.auditLog().forEach(new KeeperEntries(log)::add);
                    log.scan(new byte[0], new byte[] {Byte.MAX_VALUE}, Integer.MAX_VALUE, false)
                            .forEach(seed::add);
                }
                seed.finish(keepers, salt);
            }
        }
        RestoreMarks.mark(storage, salt);
        storage.disk().delete(UNFINISHED_FILE);
        storage.disk().sync();
    }

    /** Throws if a data folder is half filled. Peers that had met it would refuse the one that replaces it. */
    public static void requireFinished(Path data) {
        if (Files.exists(data.resolve(UNFINISHED_FILE))) {
            throw new BackupException("the restore of " + data
                    + " has not finished. If it was interrupted, delete that folder, and run `vatline restore` again");
        }
    }

    /** Tells of all that programs had saved and sent. None of it can be trusted until this has returned. */
    public void list(CutReader.Listener listener) {
        CutReader reader = new CutReader(listener);
        forEachKernel((kernel, rows) -> reader.survey(kernel, neededAtStart(rows)));
        forEachKernel((kernel, stored) -> {
            Consumer<Consumer<Row>> rows = action -> reader.withArrivals(kernel, stored, action);
            rows.accept(reader.start(kernel, neededAtStart(rows)));
        });
        reader.finish();
    }

    /** @param use gets each kernel, and a source that gives all of its rows to an action, in order */
    private void forEachKernel(BiConsumer<Integer, Consumer<Consumer<Row>>> use) {
        boolean isCut = !isStoppedCopy(folder);
        for (int kernel : allKernels()) {
            if (!isCut && manifest.kernels().get(kernel).equals(KernelFile.NONE)) {
                continue;
            }
            // A kernel that has lost history stops before its migrations, so its rows may be older than their copy.
            if (manifest.needsMigration() || !isCut) {
                withOldKernel(kernel, _ -> {}, old -> {
                    old.migrate();
                    use.accept(kernel, old::forEach);
                });
            } else {
                use.accept(kernel, action -> read(kernel, action, _ -> {}));
            }
        }
    }

    private static Rows neededAtStart(Consumer<Consumer<Row>> rows) {
        Rows needed = new OfflineRows(null);
        rows.accept(row -> {
            if (CutReader.needsAtStart(row.key())) {
                needed.put(row.key(), row.value());
            }
        });
        return needed;
    }

    private void withOldKernel(int kernel, LongConsumer bytesRead, Consumer<OldBackupKernel> use) {
        try (OldBackupKernel old = new OldBackupKernel(kernel, manifest.metadata())) {
            read(kernel, old::add, bytesRead);
            use.accept(old);
        } catch (CannotMigrateException e) {
            throw new BackupException(String.valueOf(e.getMessage()));
        }
    }

    private static boolean isStoppedCopy(Path folder) {
        return Files.exists(folder.resolve(BackupFolder.STOPPED_MANIFEST));
    }

    private void read(int kernel, Consumer<Row> action, LongConsumer bytesRead) {
        manifest.kernels().get(kernel).readRows(BackupFolder.kernelFile(folder, kernel), action, bytesRead);
    }
}
