package dev.vatline.node.access;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.runtime.Grant;
import dev.vatline.wire.session.CallRate;
import dev.vatline.wire.session.Principal;
import java.util.Optional;

/**
 * What the cluster knows of one client secret.
 *
 * @param name what an operator revokes it by
 * @param grant tokens with the same holder share their sessions, so one can replace another without a gap
 * @param callsPerSecond its holder's {@linkplain Rates rate}, from cluster version 6
 */
public record Token(String name, String digest, Grant grant, long expiryMillis, Optional<Integer> callsPerSecond) {
    public static final long NEVER = Long.MAX_VALUE;

    /** No token has this name. It comes, with the time, before one that expires. */
    private static final String EXPIRING = "";

    /** Nor this one. It comes first, with the rate, before one that has a rate. */
    private static final String LIMITED = "/s";

    public Token(String name, String digest, Grant grant, long expiryMillis) {
        this(name, digest, grant, expiryMillis, Optional.empty());
    }

    public Token(String name, String digest, Grant grant) {
        this(name, digest, grant, NEVER);
    }

    public Principal principal(CallRate rate) {
        return new Principal(grant.holder(), grant.encode(), grant::objectionTo, grant::deniesReference, rate);
    }

    public boolean isOf(String holder) {
        return grant.holder().equals(holder);
    }

    /** A cluster always keeps one such token. */
    public boolean administersForEver() {
        return grant.administer() && expiryMillis == NEVER;
    }

    public Token withGrant(Grant other) {
        return new Token(name, digest, other, expiryMillis, callsPerSecond);
    }

    public Token withRate(Optional<Integer> rate) {
        return new Token(name, digest, grant, expiryMillis, rate);
    }

    public void write(Encoder out) {
        callsPerSecond.ifPresent(rate -> out.text(LIMITED).number(rate));
        if (expiryMillis != NEVER) {
            out.text(EXPIRING).number(expiryMillis);
        }
        out.text(name).text(digest).bytes(grant.encode());
    }

    public static Token read(Decoder in) {
        String first = in.text();
        Optional<Integer> rate = first.equals(LIMITED) ? Optional.of(in.count()) : Optional.empty();
        first = rate.isPresent() ? in.text() : first;
        long expiryMillis = first.equals(EXPIRING) ? in.number() : NEVER;
        return new Token(
                first.equals(EXPIRING) ? in.text() : first, in.text(), Grant.decode(in.bytes()), expiryMillis, rate);
    }
}
