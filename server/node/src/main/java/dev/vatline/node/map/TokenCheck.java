package dev.vatline.node.map;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.TokenProof;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** Finds the token that a secret belongs to, on the first loop. */
public final class TokenCheck {
    /** A token that this node has not heard of may be moments old, so the keepers get a second to send it. */
    private static final int LOOKS = 20;

    /** Their leader's proof costs a commit, so it gets two seconds more while that leader answers. */
    private static final int LOOKS_FOR_PROOF = 40;

    private static final long LOOK_NANOS = 50_000_000;

    /** Hears one of the two verdicts, unless it stops waiting. */
    public interface Asker {
        /** Asked before each look but the first. */
        boolean keepsWaiting();

        void recognized(Token token);

        void refused(Cause cause, String reason);
    }

    private final Loop loop;
    private final Self self;
    private final MapSync map;
    private final Map<String, byte[]> verified = new HashMap<>();

    public TokenCheck(Loop loop, Self self, MapSync map) {
        this.loop = loop;
        this.self = self;
        this.map = map;
    }

    /** Takes what a client's hello has. A proof is always the same for this node, so it is verified once, away from the loop. */
    public void start(String shown, Asker asker) {
        TokenProof proof = TokenProof.parse(shown);
        String digest = proof == null ? Tokens.digest(shown) : Tokens.digestOfKey(proof.publicKey());
        if (proof == null || MessageDigest.isEqual(proof.signature(), verified.get(digest))) {
            find(digest, asker);
            return;
        }
        var isGenuine = new AtomicBoolean();
        loop.offload(() -> isGenuine.set(proof.isFor(self.name())), _ -> {
            if (!isGenuine.get()) {
                asker.refused(Cause.TOKEN, "the token's proof is not for this node");
                return;
            }
            if (self.listsToken(digest)) {
                verified.put(digest, proof.signature());
            }
            find(digest, asker);
        });
    }

    public void find(String digest, Asker asker) {
        look(digest, asker, LOOKS);
    }

    private void look(String digest, Asker asker, int looksLeft) {
        Token token = self.token(digest);
        if (token != null) {
            asker.recognized(token);
        } else if (self.isDenied(digest)) {
            asker.refused(Cause.TOKEN, "the token has been revoked");
        } else if (self.knowsTokens() && self.listsToken(digest)) {
            asker.refused(Cause.TOKEN, "the token has expired");
        } else if (looksLeft > 0 || (looksLeft > -LOOKS_FOR_PROOF && map.isAnswered() && !map.isConfirmed())) {
            map.refresh();
            loop.schedule(LOOK_NANOS, () -> {
                if (asker.keepsWaiting()) {
                    look(digest, asker, looksLeft - 1);
                }
            });
        } else if (!self.knowsTokens()) {
            asker.refused(
                    Cause.UNAVAILABLE,
                    "this node has no saved map, and takes no token until it reaches the map's leader or most of its replicas");
        } else if (self.metadata().tokens().isEmpty()) {
            asker.refused(Cause.UNAVAILABLE, Founding.NO_TOKEN);
        } else if (map.isConfirmed()) {
            boolean isSuspended = self.metadata().tokens().stream()
                    .anyMatch(known -> known.digest().equals(digest));
            asker.refused(
                    Cause.TOKEN,
                    isSuspended
                            ? "the token is suspended, since its holder has more rights: see `vatline token widen --help`"
                            : "the token is not known, or has been revoked");
        } else {
            asker.refused(
                    Cause.UNAVAILABLE,
                    "the token is not known to this node, which cannot reach the map's leader to ask");
        }
    }
}
