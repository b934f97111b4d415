package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.values.References;
import java.util.Optional;

/**
 * Sends a lookup straight to its vat's kernel, where going by way of the name's shard would cross regions more often. That
 * kernel checks the {@linkplain Hints hint}. A name is freed only after its vat has ended, so a vat that still lives has its name.
 *
 * <p>Such a lookup can overtake earlier requests, so it is only for callers whose requests have no order. See
 * journal/design/crossings.md.
 */
record Whereabouts(Table<String, Shard.Listing> vats, Hosts hosts) implements Calls.OfWhereabouts, Steps.OfWhereabouts {
    /** @param root the name of the vat's first object, which is no reference */
    record Place(int kernel, long root) {}

    /** The first object of the vat that has a name. It throws nothing, and its result fails if there is none. */
    static Remote find(String name, Hosts hosts) {
        Host shard = hosts.shardOf(name);
        if (hosts.topology().clusterVersion() < Versions.V6 || isBesideShard(hosts.ownKernel(), name, hosts)) {
            return shard.find(name, Reach.UNLIMITED);
        }
        Hints hints = hosts.programs().hints;
        long nowMillis = hosts.scope().delivery().timeMillis();
        if (hints.startsAsking(name, nowMillis)) {
            Promise<Optional<Place>> answer = shard.placeOf(name);
            hosts.after(answer).notePlace(name, answer);
        }
        Place place = hints.placeOf(name, nowMillis);
        return place == null || hosts.topology().isAbandoned(place.kernel)
                ? shard.find(name, Reach.UNLIMITED)
                : hosts.at(place.kernel).findHere(name, place.root);
    }

    @Override
    public Promise<Optional<Place>> placeOf(String name) {
        return Promise.of(Optional.ofNullable(vats.get(name))
                .filter(vat -> !vat.isService() && !Names.isPromise(hosts.nameOf(vat.root())))
                .map(vat -> new Place(hosts.kernelOf(vat), hosts.nameOf(vat.root())))
                .filter(place -> !isBesideShard(place.kernel, name, hosts) && !mayHaveTwoVats(name)));
    }

    @Override
    public void notePlace(String name, Promise<Optional<Place>> answer) {
        hosts.programs().hints.hear(name, answer.succeeded() ? answer.get().orElse(null) : null);
    }

    @Override
    public Remote findHere(String name, long root) {
        return !mayHaveTwoVats(name) && hosts.scope().delivery().takeRoot(name, root)
                ? References.proxy(hosts.scope().handle(root), Remote.class)
                : hosts.shardOf(name).find(name, Reach.UNLIMITED);
    }

    /** An abandoned shard may have lost the order to end one. See {@link Relisting#inheritVat}. */
    private boolean mayHaveTwoVats(String name) {
        return hosts.topology().isAbandoned(hosts.shardNumber(name));
    }

    private static boolean isBesideShard(int kernel, String name, Hosts hosts) {
        return hosts.regionOf(kernel).equals(hosts.regionOf(hosts.topology().kernelOfName(name)));
    }
}
