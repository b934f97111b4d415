package dev.vatline.node.backup;

import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Origin;
import dev.vatline.node.metadata.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a configuration that would found a cluster which is less safe than the one that was backed up. A configuration
 * says how its cluster began, so one that was kept knows nothing of what has been changed since.
 *
 * @param allowsRegion whether the operator has agreed to give up a spread placement
 * @param allowsFewerReplicas whether the operator has agreed to fewer replicas
 */
public record RestoreRules(Manifest manifest, boolean allowsRegion, boolean allowsFewerReplicas) {
    public static final String FIRST_STEP =
            "Run `vatline restore FOLDER --check` once, and put the line that it prints under [cluster] on every node";

    /** Throws unless a node with this first metadata and this origin may be restored. */
    public void check(String node, ClusterMetadata founding, @Nullable Origin origin) {
        if (origin == null
                || origin.attempt() == Origin.NO_ATTEMPT
                || !origin.equals(manifest.origin().inAttempt(origin.attempt()))) {
            throw new BackupException("the configuration of " + node + " is not for this backup. " + FIRST_STEP);
        }
        int replicas = manifest.metadata().layout().replicas();
        if (!allowsFewerReplicas && founding.layout().replicas() < replicas) {
            throw new BackupException(
                    ("the backup is of a cluster with %1$d replicas, and the configuration of %2$s has %3$d."
                                    + " Set replicas = %1$d on every node, or add --allow-fewer-replicas")
                            .formatted(replicas, node, founding.layout().replicas()));
        }
        if (founding.layout().replicas() > 1
                && manifest.metadata().map().hasZones()
                && !founding.map().hasZones()) {
            throw new BackupException("the backup is of a cluster with zones, and the configuration of " + node
                    + " has none. Give each of cluster.nodes a zone, even if it is the same for all");
        }
        if (!allowsRegion
                && founding.layout().replicas() > 1
                && founding.layout().placement() == Placement.REGION
                && manifest.metadata().layout().placement() != Placement.REGION) {
            throw new BackupException("the backup is of a cluster whose placement was spread, and the configuration of "
                    + node + " has \"region\", with which " + Placement.REGION.terms()
                    + ". Set placement = \"spread\" on every node, or add --allow-region-placement");
        }
    }
}
