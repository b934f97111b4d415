package dev.vatline.kernel.vat;

import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.turn.Names;
import dev.vatline.kernel.turn.Trace;
import org.jspecify.annotations.Nullable;

/**
 * Who makes some acts: one turn of a vat, or one request of a client.
 *
 * @param object the turn's object, or {@link Names#NONE} for a client
 * @param grant what a client may ask of hosts
 */
record Actor(long vat, long object, @Nullable Trace trace, byte @Nullable [] grant) {
    boolean isClient() {
        return object == Names.NONE;
    }

    Context contextFor(long target) {
        boolean hasGrant = grant != null && Names.isHost(target);
        return trace == null && !hasGrant ? Context.NONE : new Context(trace, hasGrant ? grant : null);
    }
}
