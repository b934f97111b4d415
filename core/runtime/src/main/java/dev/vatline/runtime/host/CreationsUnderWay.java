package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.runtime.host.CreationSearch.Findings;
import dev.vatline.runtime.host.CreationSearch.Sighting;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.References;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Answers for the creations that this kernel's vats and clients have sent, and that have not reached their shards. Such a creation
 * is at this kernel's gate, in this host's inbox, or on the link to its shard. A moved vat's may also be on its way to the host of
 * the kernel that made that vat.
 *
 * @param unconfirmed by shard: an id of the last creation that was passed to it, unless that is known to have arrived
 * @param expected by name: how many creations of moved vats are under way
 */
record CreationsUnderWay(Table<Integer, Long> unconfirmed, Table<String, Integer> expected, Hosts hosts)
        implements Calls.OfCreationsUnderWay, Steps.OfCreationsUnderWay {
    static final int SHARD_PATIENCE_SECONDS = 4;

    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    /** Follows a creation in its sender's own turn. A vat that has moved tells the host of the kernel that it is in. */
    static void noteSent(String name, TurnScope scope) {
        int here = Names.maker(scope.delivery().fresh(Names.Kind.RECORD));
        int birth = scope.delivery().birthKernel();
        if (here != birth && Refusals.isName(name)) {
            hostOf(here, scope).expectCreation(name, hostOf(birth, scope).reachShard(name));
        }
    }

    private static Host hostOf(int kernel, TurnScope scope) {
        return References.proxy(scope.handle(Names.host(kernel)), Host.class);
    }

    /** The shard to which this turn passes a creation. */
    Host passTo(String name) {
        unconfirmed.put(hosts.shardNumber(name), hosts.uniqueId());
        return hosts.awaitShardOf(name);
    }

    @Override
    public Promise<Void> reachShard(String name) {
        return hosts.awaitShardOf(name).confirmArrival();
    }

    @Override
    public Promise<Void> confirmArrival() {
        return Promise.done();
    }

    @Override
    public void expectCreation(String name, Promise<Void> arrival) {
        expected.put(name, expected.getOrDefault(name, 0) + 1);
        hosts.after(arrival).creationArrived(name);
    }

    @Override
    public void creationArrived(String name) {
        int left = expected.getOrDefault(name, 0) - 1;
        if (left > 0) {
            expected.put(name, left);
        } else {
            expected.remove(name);
        }
    }

    /** A creation that has left the gate may be behind this call in the inbox, so a second call goes behind that. */
    @Override
    public Promise<Findings> creationsAmong(List<String> names) {
        List<String> atGate =
                names.stream().filter(hosts.scope().delivery()::isChangeAtGate).toList();
        return hosts.at(hosts.ownKernel()).creationsPastGate(names, atGate);
    }

    @Override
    public Promise<Findings> creationsPastGate(List<String> names, List<String> atGate) {
        List<Sighting> sightings = Stream.concat(atGate.stream(), names.stream().filter(expected::containsKey))
                .map(name -> new Sighting(name, hosts.ownKernel()))
                .toList();
        List<Remote> arrivals = new ArrayList<>();
        Set<Integer> shards = new HashSet<>();
        for (String name : names) {
            int shard = hosts.shardNumber(name);
            Long last = shards.add(shard) ? unconfirmed.get(shard) : null;
            if (last != null) {
                Promise<Void> arrival = reachShard(name);
                hosts.after(arrival).arrivalConfirmed(shard, last);
                arrivals.add(arrival);
            }
        }
        return arrivals.isEmpty()
                ? shardsReached(sightings, arrivals)
                : hosts.after(new Patience(hosts).outwait(arrivals, SHARD_PATIENCE_SECONDS))
                        .shardsReached(sightings, arrivals);
    }

    @Override
    public Promise<Findings> shardsReached(List<Sighting> sightings, List<Remote> arrivals) {
        return Promise.of(new Findings(
                sightings, arrivals.stream().allMatch(it -> Promise.of(it).isSettled())));
    }

    @Override
    public void arrivalConfirmed(int shard, long last) {
        if (Long.valueOf(last).equals(unconfirmed.get(shard))) {
            unconfirmed.remove(shard);
        }
    }

    @Override
    public Promise<Void> whenPassedOn(String name) {
        return lookForCreation(name);
    }

    @Override
    public Promise<Void> lookForCreation(String name) {
        return hosts.scope().delivery().isChangeAtGate(name) || expected.containsKey(name)
                ? hosts.after(LOOK_EVERY).lookForCreation(name)
                : Promise.done();
    }
}
