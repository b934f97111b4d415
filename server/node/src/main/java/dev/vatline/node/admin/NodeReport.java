package dev.vatline.node.admin;

import dev.vatline.kernel.Backlog;
import dev.vatline.node.load.Activity;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.telemetry.Vitals;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What one node says of itself.
 *
 * @param hasPast whether its own records show that the cluster has run
 * @param connections to other nodes
 * @param packetsSent to other nodes, since it started
 * @param backlogs for each kernel that it leads, the few sources with the most under way
 * @param skippedSearch why its last search for cycles was not whole, if it leads the map
 * @param newFolders the nodes whose data folders an operator has yet to accept, if it leads the map
 * @param folder the id of its data folder, once that is saved
 * @param archive what an archiver last told it, unless the cluster has none
 */
public record NodeReport(
        int node,
        long mapVersion,
        boolean hasPast,
        int clients,
        int connections,
        long packetsSent,
        List<ReplicaReport> replicas,
        List<Backlog> backlogs,
        List<StalledLink> stalledLinks,
        Vitals vitals,
        DiskReport disk,
        ClockReport clock,
        Activity activity,
        VersionReport versions,
        Optional<String> skippedSearch,
        Optional<List<Integer>> newFolders,
        Optional<Long> folder,
        Optional<ArchiveReport> archive) {
    /** Frames have waited for {@link #SECONDS} or more, and their receiver has acknowledged none. Or that waits for one which an override gave up. */
    public record StalledLink(int from, int to) {
        public static final int SECONDS = 5;
    }

    public NodeReport onFolder(Optional<Long> id, Optional<ArchiveReport> archived) {
        return new NodeReport(
                node,
                mapVersion,
                hasPast,
                clients,
                connections,
                packetsSent,
                replicas,
                backlogs,
                stalledLinks,
                vitals,
                disk,
                clock,
                activity,
                versions,
                skippedSearch,
                newFolders,
                id,
                archived);
    }

    /** Adds the report of another of the same node's loops. */
    public NodeReport plus(NodeReport other) {
        return new NodeReport(
                node,
                mapVersion,
                hasPast,
                clients + other.clients,
                connections + other.connections,
                packetsSent + other.packetsSent,
                Stream.concat(replicas.stream(), other.replicas.stream()).toList(),
                Stream.concat(backlogs.stream(), other.backlogs.stream()).toList(),
                Stream.concat(stalledLinks.stream(), other.stalledLinks.stream())
                        .toList(),
                vitals.plus(other.vitals),
                disk,
                clock.plus(other.clock),
                activity.plus(other.activity),
                versions.plus(other.versions),
                skippedSearch,
                newFolders.or(other::newFolders),
                folder.or(other::folder),
                archive.or(other::archive));
    }
}
