package dev.vatline.kernel.order;

import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.turn.Names;
import dev.vatline.kernel.turn.Trace;
import org.jspecify.annotations.Nullable;

/**
 * Who sends: one turn of a vat, or one request of a client.
 *
 * @param object the turn's object, or {@link Names#NONE} for a client
 * @param grant what a client may ask of hosts
 * @param debt gathers what it sends on connections that are past the soft limit
 */
public record Actor(long vat, long object, @Nullable Trace trace, byte @Nullable [] grant, Debt debt) {
    public static Actor ofTurn(long vat, long object, @Nullable Trace trace) {
        return new Actor(vat, object, trace, null, new Debt());
    }

    public static Actor ofRequest(long session, @Nullable Trace trace, byte[] grant) {
        return new Actor(session, Names.NONE, trace, grant, new Debt());
    }

    public boolean isClient() {
        return object == Names.NONE;
    }

    /** Its connection to a kernel. */
    public int connection(int kernel) {
        return isClient() ? Charge.SESSION : kernel;
    }
}
