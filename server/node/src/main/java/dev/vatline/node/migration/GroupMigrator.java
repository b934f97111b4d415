package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.store.Restored;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.metadata.ClusterMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Takes a group's rows through the migrations that they lack. How far it has come is one of those rows. */
public final class GroupMigrator {
    private static final byte[] PROGRESS_KEY = {Space.HEADER.code(), 'M'};

    private final StoredGroup group;
    private final List<Migration> migrations;
    private final int beforeServing;
    private int applied;
    private byte[] position = Migration.start();

    /** @throws CannotMigrateException and nothing has been written */
    public GroupMigrator(StoredGroup group) {
        this(group, group.id() == ClusterMetadata.KEEPERS ? Migrations.ofKeepers() : Migrations.ofKernels());
    }

    GroupMigrator(StoredGroup group, List<Migration> first) {
        this(group, first, group.id() == ClusterMetadata.KEEPERS ? List.of() : Migrations.whileServing());
    }

    GroupMigrator(StoredGroup group, List<Migration> first, List<Migration> whileServing) {
        this.group = group;
        migrations = Stream.concat(first.stream(), whileServing.stream()).toList();
        beforeServing = first.size();
        byte[] progress = group.rows().get(PROGRESS_KEY);
        if (progress != null) {
            Decoder in = new Decoder(progress);
            applied = in.count();
            position = in.bytes();
        } else if (group.id() != ClusterMetadata.KEEPERS && Restored.isBlank(group.rows())) {
            applied = beforeServing;
            saveProgress();
        }
        if (applied + (position.length > 0 ? 1 : 0) > migrations.size()) {
            throw new CannotMigrateException(
                    "a later release has migrated its rows, so only that release can serve it");
        }
        List<String> obstacles = obstaclesIn(group);
        if (!obstacles.isEmpty()) {
            throw new CannotMigrateException(ClusterMetadata.show(group.id()), obstacles);
        }
    }

    /** What keeps a group's rows from their first migration. */
    static List<String> obstaclesIn(StoredGroup group) {
        if (group.id() == ClusterMetadata.KEEPERS) {
            return Migrations.obstaclesInMetadata(group.rows().get(ClusterMetadata.rowKey()));
        }
        if (group.rows().get(PROGRESS_KEY) != null || Restored.isBlank(group.rows())) {
            return List.of();
        }
        return Migrations.obstacles().stream()
                .flatMap(obstacle -> obstacle.inKernel(group).stream())
                // Later ones may not be able to read what the first has found.
                .limit(1)
                .toList();
    }

    /** Whether a row says how far its group has come. Even a new kernel has that before it is opened. */
    public static boolean isProgress(byte[] key) {
        return Arrays.equals(key, PROGRESS_KEY);
    }

    /** Whether the group may be opened. */
    public boolean isDone() {
        return applied >= beforeServing;
    }

    /** Whether those that run while it serves have all run too. */
    boolean isFinished() {
        return applied == migrations.size();
    }

    /** Does a step of those that remain, if any do, in the kernel's next batch. Returns whether all have now run. */
    boolean stepBeside(Kernel serving) {
        if (applied < migrations.size()) {
            group.servedBy(serving);
            step();
        }
        return isFinished();
    }

    /** Does one bounded step, whose writes must commit as one batch. */
    public void step() {
        byte[] next = migrations.get(applied).step(group, position);
        group.endStep();
        applied += next == null ? 1 : 0;
        position = next == null ? Migration.start() : next;
        saveProgress();
    }

    /** For an operator. */
    String describe() {
        return "it is bringing its rows to this release's format: migration %d of %d"
                .formatted(applied + 1, beforeServing);
    }

    private void saveProgress() {
        group.rows()
                .put(PROGRESS_KEY, new Encoder().number(applied).bytes(position).finish());
    }
}
