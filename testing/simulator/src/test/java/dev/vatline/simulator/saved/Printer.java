package dev.vatline.simulator.saved;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** An object that a client publishes. */
interface Printer extends Remote {
    Promise<Long> print(String line);
}
