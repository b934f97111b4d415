package dev.vatline.simulator.versioned;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** A vat that counts its turns. */
public interface Teller extends Remote {
    /** The turn that had this place among its vat's, and the version that ran it. */
    record Visit(String vat, long place, int version) {}

    /** Visits this vat, then {@code next}, and this one again from a step. */
    Promise<List<Visit>> tour(Teller next);

    Promise<Visit> visit();

    void mark(String round);

    Promise<List<String>> marks();
}
