package dev.vatline.node.migration;

import dev.vatline.log.Storage;
import dev.vatline.node.metadata.ClusterMetadata;
import java.util.Optional;

/**
 * Finds data that cannot be migrated as it is. It is asked before a node changes an earlier release's folder, before a restore,
 * and again before a leader's first migration. So it sees rows as that release left them, and must not write.
 *
 * <p>Its answer says what it found, and how to finish that with the earlier release.
 */
interface Obstacle {
    /** The metadata has been through its migrations, in memory. */
    default Optional<String> inMetadata(ClusterMetadata metadata) {
        return Optional.empty();
    }

    /** In the files beside a node's replicas. */
    default Optional<String> inFolder(Storage folder, ClusterMetadata metadata) {
        return Optional.empty();
    }

    default Optional<String> inKernel(StoredGroup kernel) {
        return Optional.empty();
    }
}
