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
public record Token(String name, String digest, Grant grant, long expiryMillis) {
    public static final long NEVER = Long.MAX_VALUE;

    /** No token has this name. It comes, with the time, before one that expires. */
    private static final String EXPIRING = "";

    public Token(String name, String digest, Grant grant) {
        this(name, digest, grant, NEVER);
    }

    public Principal principal() {
        return new Principal(grant.holder(), grant.encode(), grant::objectionTo, grant::deniesReference);
    }

    public boolean isOf(String holder) {
        return grant.holder().equals(holder);
    }

    /** A cluster always keeps one such token. */
    public boolean administersForEver() {
        return grant.administer() && expiryMillis == NEVER;
    }

    public Token withGrant(Grant other) {
        return new Token(name, digest, other, expiryMillis);
    }

    public void write(Encoder out) {
        if (expiryMillis != NEVER) {
            out.text(EXPIRING).number(expiryMillis);
        }
        out.text(name).text(digest).bytes(grant.encode());
    }

    public static Token read(Decoder in) {
        String first = in.text();
        long expiryMillis = first.equals(EXPIRING) ? in.number() : NEVER;
        return new Token(first.equals(EXPIRING) ? in.text() : first, in.text(), Grant.decode(in.bytes()), expiryMillis);
    }
}
