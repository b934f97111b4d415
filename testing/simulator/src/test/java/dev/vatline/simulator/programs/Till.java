package dev.vatline.simulator.programs;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** What the deployed test programs offer their clients. */
public interface Till extends Remote {
    Promise<Long> add(long cents);

    /** Adds once the gate has settled. */
    Promise<Long> addAfter(Promise<String> gate, long cents);

    Promise<String> version();

    /** A new object, of a class that each version chooses. */
    Till drawer();

    Till find(String vat);

    Promise<Void> spin();
}
