package dev.vatline.node.migration;

import dev.vatline.base.Encoder;
import dev.vatline.node.charter.ClusterVersion;

/** A charter had no {@link ClusterVersion}. */
final class FirstClusterVersion {
    private FirstClusterVersion() {}

    static byte[] migrate(byte[] body) {
        return new Encoder()
                .number(ClusterVersion.UNRECORDED)
                .raw(body, 0, body.length)
                .finish();
    }
}
