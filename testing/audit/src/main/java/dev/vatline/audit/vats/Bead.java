package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** One of a ring of objects. Nothing outside holds the ring but the one call, timer or promise that goes round it. */
public interface Bead extends Remote {
    Promise<Void> link(Bead next);

    /** Goes on round the ring, in a different way at each hop, and then sends a note. */
    void circle(int hopsLeft, Actor keeper, Target end);
}
