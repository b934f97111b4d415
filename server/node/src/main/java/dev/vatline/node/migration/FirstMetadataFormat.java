package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;
import dev.vatline.node.access.Token;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Layout;
import dev.vatline.platform.wire.ClusterMap;

/** The metadata as the first three releases wrote it. */
final class FirstMetadataFormat {
    static final int TAG = 1;

    private FirstMetadataFormat() {}

    /** It had no cluster version, zones, past rights or quotas, and left out an empty list of changes. */
    static byte[] migrate(byte[] stored) {
        Decoder in = new Decoder(stored);
        in.tag();
        in.number();
        Layout.read(in);
        ClusterMap.readWithoutZones(in);
        int mapEnd = stored.length - in.remaining();
        ClusterMap.ReplicaSet.read(in);
        in.list(members -> members.list(Decoder::count));
        in.list(Token::read);
        in.count();
        Encoder out = new Encoder().tag(ClusterMetadata.FORMAT).number(Versions.V4);
        out.raw(stored, 1, mapEnd - 1);
        out.number(0);
        out.raw(stored, mapEnd, stored.length - mapEnd);
        if (in.remaining() == 0) {
            out.number(0);
        }
        return out.number(0).number(0).finish();
    }
}
