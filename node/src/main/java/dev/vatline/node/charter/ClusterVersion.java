package dev.vatline.node.charter;

/**
 * The formats and protocols that every node of a cluster is known to have. It is in the {@link Charter}, and only rises. A node's
 * copy may be behind, so a version allows new forms and never forbids the last ones.
 */
public final class ClusterVersion {
    /** That of a charter from the first three releases, which kept none. */
    public static final int UNRECORDED = 3;

    /** That of every first charter. Founders work theirs out alone, whichever release they run, so this never changes. */
    public static final int FIRST = 4;

    /** The newest that this release has. */
    public static final int SUPPORTED = 4;

    private ClusterVersion() {}
}
