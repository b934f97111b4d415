package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.runtime.Topology;
import dev.vatline.values.directory.Order;
import java.util.Optional;

/** Passes a caller's request about a name on to the name's shard. */
interface NameRequests {
    Remote find(String name, Reach reach);

    Remote findLane(String name, String lane, Reach reach);

    Promise<Integer> locate(String name);

    Promise<Void> unregister(String name, Reach reach);

    /** {@code isAdopted} is for an order that names no program and is from no class-path vat. */
    Remote register(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside, boolean isAdopted);

    Promise<Void> addService(Order order);

    static NameRequests of(Hosts hosts) {
        return missesWait(hosts.topology()) ? new WithAsker(hosts) : new OfVersionSix(hosts);
    }

    /** For a caller whose requests have no order with each other, such as an HTTP request. */
    static Remote findUnordered(String name, Hosts hosts) {
        Host shard = hosts.awaitShardOf(name);
        return missesWait(hosts.topology())
                ? shard.findFor(name, "", Reach.UNLIMITED, Optional.empty())
                : shard.find(name, Reach.UNLIMITED);
    }

    /** Whether a request for a free name first {@linkplain Misses waits} for the creations that were sent before it. */
    static boolean missesWait(Topology topology) {
        return topology.clusterVersion() >= Versions.V7;
    }

    record WithAsker(Hosts hosts) implements NameRequests {
        @Override
        public Remote find(String name, Reach reach) {
            return findLane(name, "", reach);
        }

        @Override
        public Remote findLane(String name, String lane, Reach reach) {
            return hosts.awaitShardOf(name).findFor(name, lane, reach, asker());
        }

        @Override
        public Promise<Integer> locate(String name) {
            return hosts.awaitShardOf(name).locateFor(name, asker());
        }

        @Override
        public Promise<Void> unregister(String name, Reach reach) {
            return hosts.awaitShardOf(name).unregisterFor(name, reach, stamp());
        }

        @Override
        public Remote register(
                Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside, boolean isAdopted) {
            return shardToCreate(order).registerFor(order, mayExist, reach, beside, isAdopted, asker(), stamp());
        }

        @Override
        public Promise<Void> addService(Order order) {
            return shardToCreate(order).addServiceFor(order, asker(), stamp());
        }

        private Host shardToCreate(Order order) {
            return MissesJob.creations(new Parts(hosts)).passTo(order.name());
        }

        private Stamp stamp() {
            return hosts.scope().delivery().stamp();
        }

        private Optional<Asker> asker() {
            int own = hosts.ownKernel();
            Charge charge = hosts.scope().delivery().charge();
            return Optional.of(
                    charge == null
                            ? new Asker(own, Names.systemVat(own), false)
                            : new Asker(own, charge.vat(), charge.kernel() != own));
        }
    }

    record OfVersionSix(Hosts hosts) implements NameRequests {
        @Override
        public Remote find(String name, Reach reach) {
            return hosts.awaitShardOf(name).find(name, reach);
        }

        @Override
        public Remote findLane(String name, String lane, Reach reach) {
            return hosts.awaitShardOf(name).findLane(name, lane, reach);
        }

        @Override
        public Promise<Integer> locate(String name) {
            return hosts.awaitShardOf(name).locate(name);
        }

        @Override
        public Promise<Void> unregister(String name, Reach reach) {
            return hosts.awaitShardOf(name).unregister(name, reach);
        }

        @Override
        public Remote register(
                Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside, boolean isAdopted) {
            Host shard = hosts.awaitShardOf(order.name());
            return isAdopted
                    ? shard.registerAdopted(order, mayExist, reach, beside)
                    : shard.register(order, mayExist, reach, beside);
        }

        @Override
        public Promise<Void> addService(Order order) {
            return hosts.awaitShardOf(order.name()).addService(order);
        }
    }
}
