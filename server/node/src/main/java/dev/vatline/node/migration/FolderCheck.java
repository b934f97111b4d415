package dev.vatline.node.migration;

import dev.vatline.base.MalformedException;
import dev.vatline.base.Versions;
import dev.vatline.kernel.Settings;
import dev.vatline.log.DataFolder;
import dev.vatline.log.StoppedReplica;
import dev.vatline.log.Storage;
import dev.vatline.log.store.DamageException;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.ClusterMap;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Looks for {@link Obstacle}s in a data folder before this release changes it, while the release that wrote it can still open it. */
public final class FolderCheck {
    private final Storage storage;
    private final ProgramsCheck programs = new ProgramsCheck();
    private final Set<String> obstacles = new LinkedHashSet<>();
    private final List<String> notes = new ArrayList<>();
    private final boolean needsFullStop;
    private final boolean isAskedFor;
    private int oldReplicas;

    private FolderCheck(Storage storage, ClusterMetadata founding, boolean isAskedFor) {
        this.storage = storage;
        this.isAskedFor = isAskedFor;
        byte[] saved = storage.load(ClusterMetadata.FILE);
        needsFullStop = saved != null && Migrations.needsFullStop(saved);
        obstacles.addAll(Migrations.obstaclesInMetadata(saved));
        ClusterMetadata metadata =
                saved == null ? founding : ClusterId.applied(founding.fingerprint(), Migrations.readOwnMetadata(saved));
        Migrations.obstacles().forEach(each -> each.inFolder(storage, metadata).ifPresent(obstacles::add));
        storage.groups().stream().filter(group -> !isGone(group, metadata)).forEach(group -> check(group, metadata));
    }

    /**
     * Changes no file, and blocks. It also tries the programs of a folder that an earlier release wrote.
     *
     * @return what an operator should know of the folder
     * @throws CannotMigrateException if a node must not start on it
     */
    public static List<String> require(Path folder, ClusterMetadata founding) {
        return check(folder, founding, false);
    }

    /**
     * The same for an operator who asks, before this release is installed. It also tries the programs of any cluster that has yet to
     * be raised, and throws for one whose turns would be parked. No node refuses to start for that.
     */
    public static List<String> beforeInstalling(Path folder, ClusterMetadata founding) {
        return check(folder, founding, true);
    }

    private static List<String> check(Path folder, ClusterMetadata founding, boolean isAskedFor) {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        return DataFolder.peek(folder, storage -> new FolderCheck(storage, founding, isAskedFor).verdict(folder))
                .orElseGet(() -> requireVersion(folder));
    }

    /** A rolling upgrade checks each node while it runs, and must not stop one for a release that cannot take its place. */
    private static List<String> requireVersion(Path inUse) {
        byte[] saved = DataFolder.load(inUse, ClusterMetadata.FILE);
        if (saved != null) {
            Migrations.readOwnMetadata(saved);
            if (Migrations.needsFullStop(saved)) {
                throw new CannotMigrateException(
                        ("a node is running on %s, in a cluster from before version 5, and this release cannot serve beside its nodes."
                                        + " Raise the version to 5 with release 0.5.0 first, or stop every node and check each again")
                                .formatted(inUse));
            }
        }
        return List.of(
                ("Warning: a node is running on %s, so of its data only the cluster's version was checked. Its replicas and"
                                + " its programs were not checked.%nThis release's `vatline cluster-version` checks the programs"
                                + " of a running cluster, and fails if this release would park one's turns.")
                        .formatted(inUse));
    }

    /** What is left of a kernel that has left its cluster is never served again. */
    static boolean isGone(int group, ClusterMetadata metadata) {
        ClusterMap.ReplicaSet seat = metadata.seat(group);
        return seat != null && seat.isGone();
    }

    /** A damaged replica is refilled from the others, and its group's leader looks again before it migrates. */
    private void check(int group, ClusterMetadata metadata) {
        StoppedReplica replica = new StoppedReplica(storage, group);
        try {
            boolean isOld = replica.isInOldFormat();
            if (isOld || (isAskedFor && metadata.clusterVersion() < Versions.V6 && group != ClusterMetadata.KEEPERS)) {
                try (OfflineRows rows = replica.rows()) {
                    StoredGroup stored = new StoredGroup(group, rows, metadata, Settings.DEFAULT);
                    if (isOld) {
                        oldReplicas++;
                        obstacles.addAll(GroupMigrator.obstaclesIn(stored));
                    }
                    hostsIn(group, metadata).forEach(host -> programs.check(new StoredPrograms(stored, host)));
                }
            }
        } catch (DamageException | UncheckedIOException | MalformedException e) {
            notes.add("The replica of %s could not be checked: %s."
                    .formatted(ClusterMetadata.show(group), e.getMessage()));
        }
    }

    /** A retired kernel's host is in its heir. */
    private static IntStream hostsIn(int group, ClusterMetadata metadata) {
        return metadata.map().kernels().stream()
                .mapToInt(ClusterMap.ReplicaSet::kernel)
                .filter(kernel -> metadata.map().successorOf(kernel) == group);
    }

    private List<String> verdict(Path folder) {
        if (!obstacles.isEmpty()) {
            throw new CannotMigrateException(folder.toString(), obstacles);
        }
        if (oldReplicas > 0 || needsFullStop) {
            notes.add(
                    "An earlier release wrote %s. This one migrates it when it starts, and there is no way back but a backup. Stop every node before you start any."
                            .formatted(folder));
        }
        programs.concerns().forEach(concern -> notes.add(concern.text()));
        if (isAskedFor && programs.concerns().stream().anyMatch(Concern::stopsInstalling)) {
            throw new UnansweredException("a program is not ready for this release.", notes);
        }
        return notes;
    }
}
