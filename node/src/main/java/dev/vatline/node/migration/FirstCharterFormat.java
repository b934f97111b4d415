package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.node.access.Token;
import dev.vatline.node.charter.Layout;
import dev.vatline.platform.wire.ClusterMap;

/** The charter as the first three releases wrote it. */
final class FirstCharterFormat {
    private FirstCharterFormat() {}

    /** It left out an empty list of changes. */
    static byte[] migrate(byte[] body) {
        Decoder in = new Decoder(body);
        in.number();
        Layout.read(in);
        ClusterMap.read(in);
        ClusterMap.Seat.read(in);
        in.list(members -> members.list(Decoder::count));
        in.list(Token::read);
        in.count();
        Encoder out = new Encoder().raw(body, 0, body.length);
        return (in.remaining() > 0 ? out : out.number(0)).finish();
    }
}
