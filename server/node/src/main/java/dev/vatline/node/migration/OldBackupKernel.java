package dev.vatline.node.migration;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Settings;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One kernel of a backup that an earlier release wrote, in a temporary folder. It blocks. */
public final class OldBackupKernel implements AutoCloseable {
    private static final long MEMORY_BYTES = 16 << 20;

    private final Path scratch;
    private final OfflineRows rows;
    private final StoredGroup group;

    public OldBackupKernel(int kernel, ClusterMetadata metadata) {
        try {
            scratch = Files.createTempDirectory("vatline-backup");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot make a temporary folder: " + e, e);
        }
        rows = new OfflineRows(new RocksCheckpoints().open(new RealDisk(scratch)));
        group = new StoredGroup(kernel, rows, metadata, Settings.DEFAULT);
    }

    public void add(Rows.Row row) {
        rows.insert(row.key(), row.value());
        rows.flushAbove(MEMORY_BYTES);
    }

    /** Throws a {@link CannotMigrateException} if the kernel or its cluster's metadata has one. */
    public void requireNoObstacle() {
        List<String> obstacles = new ArrayList<>(Migrations.obstaclesIn(group.metadata()));
        obstacles.addAll(GroupMigrator.obstaclesIn(group));
        if (!obstacles.isEmpty()) {
            obstacles.add("the release that wrote the backup can restore it for that");
            throw new CannotMigrateException("the backup", obstacles);
        }
    }

    public void migrate() {
        requireNoObstacle();
        for (GroupMigrator migrator = new GroupMigrator(group); !migrator.isDone(); ) {
            migrator.step();
            rows.flushAbove(MEMORY_BYTES);
        }
    }

    /** In order. */
    public void forEach(Consumer<Rows.Row> action) {
        try (Checkpoint.Cursor cursor = rows.scanAll(new byte[] {0})) {
            for (Rows.Row row = cursor.next(); row != null; row = cursor.next()) {
                action.accept(row);
            }
        }
    }

    @Override
    public void close() {
        rows.close();
        new RealDisk(scratch).delete("");
    }
}
