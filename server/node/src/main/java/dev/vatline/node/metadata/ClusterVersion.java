package dev.vatline.node.metadata;

import dev.vatline.base.Decoder;
import dev.vatline.base.Versions;

/**
 * The version whose forms a cluster writes. It is in the {@link ClusterMetadata}, and rises only when an operator asks, once every node's
 * release {@linkplain Versions has} the next. A node's copy may be behind, so a version allows new forms and never forbids the last ones.
 */
public final class ClusterVersion {
    private ClusterVersion() {}

    /** That of the metadata in this release's format or any later one. */
    public static int of(byte[] metadata) {
        Decoder in = new Decoder(metadata);
        int format = in.tag();
        if (format < Versions.V4) {
            throw Decoder.unknown("charter", format);
        }
        return in.count();
    }

    /** Tells an operator why this release cannot serve at a version that it lacks. */
    public static String explainLack(int version) {
        return "the cluster is at version %d, and this release has %s. %s"
                .formatted(
                        version,
                        Versions.OF_RELEASE,
                        version > Versions.OF_RELEASE.newest()
                                ? "Run a later release"
                                : "Upgrade one release at a time, and raise the cluster's version after each");
    }
}
