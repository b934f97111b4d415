package dev.vatline.node.metadata;

import dev.vatline.node.access.Tokens;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * A cluster's id is its {@linkplain ClusterMetadata#fingerprint fingerprint}. The upper half comes from the {@code [cluster]} settings. The lower half is zero
 * until {@code init} draws it, so two foundings from one configuration refuse each other. A configuration that names a first token, or a backup
 * from before cluster version 7, gives the whole id.
 */
public final class ClusterId {
    private static final long DRAWN_BITS = 0xFFFF_FFFFL;

    private ClusterId() {}

    /** Whether it names one cluster, and not just its settings. */
    public static boolean isWhole(long id) {
        return (id & DRAWN_BITS) != 0;
    }

    static long settingsOf(long id) {
        return id & ~DRAWN_BITS;
    }

    /** The id of a cluster that gets this first token. The token's digest is random, and the same when an interrupted {@code init} is repeated. */
    public static long drawn(long id, String firstDigest) {
        long random = ByteBuffer.wrap(Tokens.sha256(firstDigest.getBytes(StandardCharsets.UTF_8)))
                .getLong();
        return isWhole(id) ? id : id | Math.max(1, random & DRAWN_BITS);
    }

    /** Whether a node that has the id {@code own} may come to have {@code other}. */
    public static boolean mayBecome(long own, long other) {
        return own == other || own == settingsOf(other);
    }

    /** Whether two nodes may be of one cluster. */
    public static boolean agree(long one, long other) {
        return mayBecome(one, other) || mayBecome(other, one);
    }

    public static boolean haveSameSettings(long one, long other) {
        return settingsOf(one) == settingsOf(other);
    }

    /** The line for a configuration. */
    public static String setting(long id) {
        return "id = \"%016x\"".formatted(id);
    }

    /** A node's saved metadata, with the id of its configuration. Throws if they are of different clusters. */
    public static ClusterMetadata applied(long configured, ClusterMetadata saved) {
        if (isWhole(configured)
                && haveSameSettings(configured, saved.fingerprint())
                && !agree(configured, saved.fingerprint())) {
            throw new IllegalStateException(
                    "the data folder is of the cluster with the id %016x, and cluster.id is %016x. Is the right volume mounted?"
                            .formatted(saved.fingerprint(), configured));
        }
        return mayBecome(saved.fingerprint(), configured) ? saved.withFingerprint(configured) : saved;
    }
}
