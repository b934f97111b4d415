package dev.vatline.node.access;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.runtime.Grant;
import dev.vatline.wire.session.Principal;

/**
 * What the cluster knows of one client secret.
 *
 * @param name what an operator revokes it by
 * @param grant tokens with the same holder share their sessions, so one can replace another without a gap
 */
public record Token(String name, String digest, Grant grant) {
    public Principal principal() {
        return new Principal(grant.holder(), grant.encode());
    }

    public boolean isOf(String holder) {
        return grant.holder().equals(holder);
    }

    public Token withGrant(Grant other) {
        return new Token(name, digest, other);
    }

    public void write(Encoder out) {
        out.text(name).text(digest).bytes(grant.encode());
    }

    public static Token read(Decoder in) {
        return new Token(in.text(), in.text(), Grant.decode(in.bytes()));
    }
}
