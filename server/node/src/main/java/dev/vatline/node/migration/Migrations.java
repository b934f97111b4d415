package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Versions;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every migration, in order. Its number is its place in its list, so once a release has it, only add after it. */
public final class Migrations {
    /** Said where each flow's tasks start and end, as their keys do. */
    private static final byte AGENDA_SPANS = 1;

    private Migrations() {}

    static List<Migration> ofKernels() {
        List<Migration> all = new ArrayList<>();
        all.add(new ListedTableSizes());
        all.add(Migration.ofRows(Space.BLOB_COUNTS, BlobSizes::migrate));
        all.add(new CountedSizes());
        all.add(new SelfMentions());
        OpenEndedRow.SPACES.forEach(space -> all.add(Migration.ofRows(space, CompletedRows::migrate)));
        all.add(Migration.ofRows(Space.PARKED, ParkedFrames::migrate));
        all.add(Migration.ofRows(Space.OUTBOXES, SentFrames::migrate));
        all.add(Migration.deleting(SentFrames.LEAVING_CHUNKS));
        all.add(Migration.deleting(SentFrames.ARRIVED_CHUNKS));
        all.add(Migration.ofRows(Space.CONTINUATIONS, FormerHostSteps::migrate));
        all.add(new KeyFingerprints());
        all.add(Migration.ofRows(Space.ALIASES, KernelMerges::migrate));
        all.add(Migration.ofRows(Space.OPEN_CALLS, ExplicitCallIds::addToCall));
        all.add(Migration.ofRows(Space.EVENTS, ExplicitCallIds::addToEvent));
        all.add(Migration.deleting(AGENDA_SPANS));
        all.add(Migration.ofRows(Space.ALARMS, WaitingTimers::dropIfBacklog));
        all.add(Migration.ofRows(WaitingTimers.EARLY, WaitingTimers::setEarlyAgain));
        all.add(Migration.ofRows(WaitingTimers.TIED, WaitingTimers::setTiedAgain));
        return all;
    }

    /**
     * Those of the release's newest version, which are numbered after {@link #ofKernels}. They run once the cluster has that
     * version, while the kernel serves. The release that stops reading the old forms moves them to that list.
     */
    static List<Migration> whileServing() {
        return List.<Migration>of();
    }

    /** Of the rows that the map's keepers have beside the metadata. They also run on a new cluster's empty rows. */
    static List<Migration> ofKeepers() {
        return List.of();
    }

    static List<Obstacle> obstacles() {
        List<Obstacle> all = new ArrayList<>();
        all.add(new KernelMerges());
        all.add(new NotedLostHistory());
        all.add(new UnfinishedNeighbour());
        return all;
    }

    /** What keeps a stored metadata, if there is one, from its migrations. */
    static List<String> obstaclesInMetadata(byte @Nullable [] stored) {
        return stored == null || stored[0] == ClusterMetadata.FORMAT ? List.of() : obstaclesIn(readCharter(stored));
    }

    static List<String> obstaclesIn(ClusterMetadata earlier) {
        return obstacles().stream()
                .flatMap(obstacle -> obstacle.inMetadata(earlier).stream())
                .toList();
    }

    /** Reads the copy in a node's folder. A backup's may be of any age, but a node must have its cluster's version. */
    public static ClusterMetadata readOwnMetadata(byte[] stored) {
        ClusterMetadata metadata = readCharter(stored);
        if (!Versions.OF_RELEASE.has(metadata.clusterVersion())) {
            throw new CannotMigrateException(ClusterVersion.explainLack(metadata.clusterVersion()));
        }
        return metadata;
    }

    /** Whether a stored metadata is of a cluster that this release can open, but whose running nodes it cannot serve beside. */
    static boolean needsFullStop(byte[] stored) {
        return new Decoder(stored).tag() == FirstMetadataFormat.TAG || ClusterVersion.of(stored) < Versions.V5;
    }

    /** Reads the metadata that this or any earlier release stored. */
    public static ClusterMetadata readCharter(byte[] stored) {
        boolean isOld = new Decoder(stored).tag() == FirstMetadataFormat.TAG;
        return ClusterMetadata.decode(isOld ? FirstMetadataFormat.migrate(stored) : stored);
    }
}
