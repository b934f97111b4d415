package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Sends many numbered calls, and has a continuation on each. */
public interface Pump extends Remote {
    /** Resolves when all are sent. */
    Promise<Void> pump(Tank tank, int calls, int bytesEach);

    /** How many have been answered, each with its own number. */
    Promise<Long> answers();
}
