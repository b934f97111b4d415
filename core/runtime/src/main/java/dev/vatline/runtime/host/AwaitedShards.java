package dev.vatline.runtime.host;

import dev.vatline.api.Deferred;
import dev.vatline.api.Table;
import dev.vatline.api.spi.CurrentTurn;
import dev.vatline.base.Versions;
import java.util.Objects;

/**
 * Holds a host's requests for a shard whose kernel has been abandoned, until the last repair gives that shard to its heir. They
 * all wait on one promise, so they keep their order. See journal/bugs/calls-by-name-during-abandon.md.
 *
 * @param heirs by shard, for as long as requests may be waiting
 */
record AwaitedShards(Table<Integer, Deferred<Host>> heirs, Hosts hosts) implements Steps.OfAwaitedShards {
    /** The host that has a shard, or a promise for it. */
    Host hostOf(int shard) {
        Deferred<Host> heir = heirs.get(shard);
        if (heir == null && isLost(shard) && hosts.topology().clusterVersion() >= Versions.V7) {
            heir = CurrentTurn.get().newPromise();
            heirs.put(shard, heir);
            hosts.after(Relisting.REPAIR_POLL).lookForHeir(shard);
        }
        return heir == null ? presentHost(shard) : heir.promise().as(Host.class);
    }

    @Override
    public void lookForHeir(int shard) {
        if (isLost(shard)) {
            hosts.after(Relisting.REPAIR_POLL).lookForHeir(shard);
            return;
        }
        Deferred<Host> heir = Objects.requireNonNull(heirs.get(shard));
        heir.resolver().resolve(presentHost(shard));
        hosts.after(heir.promise()).heirReached(shard);
    }

    /** The requests that waited have been passed on, so a new one cannot overtake them. */
    @Override
    public void heirReached(int shard) {
        heirs.remove(shard);
    }

    private boolean isLost(int shard) {
        return hosts.topology().isAbandoned(hosts.topology().kernelOfShard(shard));
    }

    private Host presentHost(int shard) {
        return hosts.at(hosts.topology().kernelOfShard(shard));
    }
}
