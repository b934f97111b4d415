package dev.vatline.audit.cluster;

import java.nio.file.Path;
import java.util.List;

/** Copies of some nodes' data, each as a snapshot of its volume would have it. */
public final class OldDisks {
    private final Cluster cluster;
    private final List<String> names;

    private OldDisks(Cluster cluster, List<String> names) {
        this.cluster = cluster;
        this.names = names;
    }

    public static OldDisks copy(Cluster cluster, List<String> names) {
        OldDisks disks = new OldDisks(cluster, names);
        for (String name : names) {
            cluster.control("pause " + name);
            Disk.copy(cluster.node(name).data(), disks.copyOf(name));
            cluster.control("resume " + name);
        }
        return disks;
    }

    /** Kills the nodes, and leaves them off with the copies as their data. */
    public void putBack() {
        cluster.control("destroy " + String.join(" ", names));
        for (String name : names) {
            Disk.copy(copyOf(name), cluster.node(name).data());
            Disk.delete(copyOf(name));
        }
    }

    private Path copyOf(String name) {
        return cluster.node(name).data().resolveSibling("old-data");
    }
}
