package dev.vatline.simulator.branches;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** A service. */
public interface Bank extends Remote {
    Promise<String> wire(String payment);
}
