package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.Optional;

/**
 * Answers the hosts of release 0.6.0, which send a POST's lookup to the kernel where they last heard that its vat was. They get no
 * new hint, and an old one leads to the name's shard. See journal/bugs/a-stale-hint-spent-a-key.md.
 */
record Whereabouts(Hosts hosts) implements Calls.OfWhereabouts, Steps.OfWhereabouts {
    record Place(int kernel, long root) {}

    @Override
    public Promise<Optional<Place>> placeOf(String name) {
        return Promise.of(Optional.empty());
    }

    @Override
    public void notePlace(String name, Promise<Optional<Place>> answer) {}

    @Override
    public Remote findHere(String name, long root) {
        return hosts.shardOf(name).find(name, Reach.UNLIMITED);
    }
}
