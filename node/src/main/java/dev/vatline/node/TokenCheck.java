package dev.vatline.node;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.platform.wire.FromNode.Cause;

/** Finds the token that a secret belongs to, on the first loop. */
public final class TokenCheck {
    /** A token that this node has not heard of may be moments old, so the keepers get a second to send it. */
    private static final int LOOKS = 20;

    private static final long LOOK_NANOS = 50_000_000;

    /** Hears one of the two verdicts, unless it stops waiting. */
    public interface Asker {
        /** Asked before each look but the first. */
        boolean keepsWaiting();

        void recognized(Token token);

        void refused(Cause cause, String reason);
    }

    private TokenCheck() {}

    static void start(Node node, String secret, Asker asker) {
        look(node, Tokens.digest(secret), asker, LOOKS);
    }

    private static void look(Node node, String digest, Asker asker, int looksLeft) {
        Token token = node.self.token(digest);
        if (token != null) {
            asker.recognized(token);
        } else if (looksLeft > 0) {
            node.steward.refresh();
            node.shards.getFirst().loop.schedule(LOOK_NANOS, () -> {
                if (asker.keepsWaiting()) {
                    look(node, digest, asker, looksLeft - 1);
                }
            });
        } else if (node.steward.isConfirmed()) {
            asker.refused(Cause.TOKEN, "the token is not known, or has been revoked");
        } else {
            asker.refused(
                    Cause.UNAVAILABLE,
                    "the token is not known to this node, which cannot reach the map's leader to ask");
        }
    }
}
