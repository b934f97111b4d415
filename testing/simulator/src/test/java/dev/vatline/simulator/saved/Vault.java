package dev.vatline.simulator.saved;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Holds and passes on large values. A saved folder holds these names, as it does those of {@link Safe} and its fields. */
interface Vault extends Remote {
    /** Fails while the vault is locked, which it is at first. */
    void store(String document);

    void unlock();

    Promise<String> document();

    Promise<Long> printOn(Printer printer, String line);

    Promise<Long> tell(Clerk clerk, String line);

    /** Sends its document to the clerk, and then has the other vault tell the clerk a line. */
    void introduce(Clerk clerk, Vault other, String line);
}
