package dev.vatline.runtime.host;

import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Remote;
import dev.vatline.api.Timer;
import dev.vatline.api.spi.CurrentTurn;
import dev.vatline.base.Names;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.Outcomes;
import dev.vatline.values.References;
import dev.vatline.values.Values;
import dev.vatline.values.directory.Order;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cluster's hosts, as one of them sees them during a turn. Its parts save its steps through this too. */
record Hosts(
        Durable<HostSteps> self, TurnScope scope, Topology topology, Duration keyLifetime, KernelPrograms programs) {
    HostSteps after(Remote promise) {
        return after(List.of(promise));
    }

    HostSteps after(List<? extends Remote> promises) {
        return CurrentTurn.get().await(self, promises, promises.size(), null);
    }

    HostSteps afterAny(List<? extends Remote> promises) {
        return CurrentTurn.get().await(self, promises, 1, null);
    }

    HostSteps after(Duration delay) {
        return CurrentTurn.get().await(self, List.of(), 1, now().plus(delay));
    }

    HostSteps within(Duration timeout, Remote promise) {
        return CurrentTurn.get().await(self, List.of(promise), 1, now().plus(timeout));
    }

    Timer schedule(Duration delay, Consumer<HostSteps> step) {
        return CurrentTurn.get().schedule(self, now().plus(delay), step);
    }

    Instant now() {
        return CurrentTurn.get().now();
    }

    long uniqueId() {
        return CurrentTurn.get().uniqueId();
    }

    /** The program that runs a vat which was made with this one. */
    String programOf(String madeWith) {
        return programs.programOf(madeWith, scope.delivery());
    }

    @Nullable
    AdoptedClasses adopter() {
        return programs.adopter(scope.delivery());
    }

    int ownKernel() {
        return Names.maker(scope.delivery().object());
    }

    Host at(int kernel) {
        return References.proxy(scope.handle(Names.host(kernel)), Host.class);
    }

    /** The host that has a name's row. */
    Host shardOf(String name) {
        return at(topology.kernelOfName(name));
    }

    /** The same, or a promise for it while the name's shard is on its way to an heir. */
    Host awaitShardOf(String name) {
        int shard = shardNumber(name);
        return topology.kernelOfShard(shard) == shard && !topology.isAbandoned(shard)
                ? at(shard)
                : ReceptionJob.awaited(new Parts(this)).hostOf(shard);
    }

    /** The host that has a key's row. */
    Host shardOf(KeyedCalls.Key key) {
        return at(topology.kernelOfShard(key.shard(topology)));
    }

    boolean has(KeyedCalls.Key key) {
        return topology.kernelOfShard(key.shard(topology)) == ownKernel();
    }

    boolean has(String name) {
        return topology.kernelOfName(name) == ownKernel();
    }

    int shardNumber(String name) {
        return topology.shardOf(name);
    }

    <T> List<T> askEveryShard(Function<Host, T> question) {
        return IntStream.range(0, topology.shards())
                .map(topology::kernelOfShard)
                .distinct()
                .mapToObj(this::at)
                .map(question)
                .toList();
    }

    <T> List<T> askEveryKernel(Function<Host, T> question) {
        return liveKernels().mapToObj(this::at).map(question).toList();
    }

    /** Of all names, the most that one host has. An heir has several shards. */
    double largestShareOfNames() {
        int[] shards = new int[topology.regions().size()];
        IntStream.range(0, topology.shards()).forEach(shard -> shards[topology.kernelOfShard(shard)]++);
        return (double) IntStream.of(shards).max().orElseThrow() / topology.shards();
    }

    /** The host of the kernel that gets a vat which is not placed beside another. */
    Host chosenFor(Order order) {
        return at(chooseKernel(order.name(), order.kernel(), order.region()));
    }

    int chooseKernel(String name, Optional<Integer> number, Optional<String> region) {
        List<String> regions = topology.regions();
        if (number.isPresent()) {
            int kernel = number.get();
            if (kernel < 0 || kernel >= regions.size()) {
                throw new Refusals.NoSuchPlace("there is no kernel " + kernel + ": there are " + regions.size());
            }
            if (topology.isAbandoned(kernel)) {
                throw new Refusals.NoSuchPlace("kernel " + kernel + " has been abandoned");
            }
            return topology.destinationOf(kernel);
        }
        int[] candidates = stayingKernels()
                .filter(kernel -> region.map(regions.get(kernel)::equals).orElse(true))
                .toArray();
        if (candidates.length == 0) {
            throw new Refusals.NoSuchPlace("there is no region "
                    + Values.quote(region.orElse("")) + ": there are "
                    + new TreeSet<>(stayingKernels().mapToObj(this::regionOf).toList()));
        }
        // With no region and no growth this is the name's shard, so a lookup adds no hop.
        return candidates[Math.floorMod(Topology.hash(name), candidates.length)];
    }

    /** A retired kernel keeps its host, and so does an alias. */
    IntStream liveKernels() {
        return IntStream.range(0, topology.regions().size()).filter(kernel -> !topology.isAbandoned(kernel));
    }

    private IntStream stayingKernels() {
        return liveKernels().filter(kernel -> !topology.isRetiring(kernel));
    }

    /** Empty for a kernel that is too new for this node's map. */
    String regionOf(int kernel) {
        List<String> regions = topology.regions();
        return kernel < regions.size() ? regions.get(kernel) : "";
    }

    /** What the calling client may do, or null if a vat called. */
    @Nullable
    Grant grant() {
        byte[] grant = scope.delivery().grant();
        return grant == null ? null : Grant.decode(grant);
    }

    /** The vat must have been built. */
    int kernelOf(Shard.Listing vat) {
        return topology.successorOf(vat.kernel().orElseGet(() -> Names.maker(nameOf(vat.root()))));
    }

    /** What the caller would get if this turn threw it. */
    Failure failureOf(RuntimeException refusal) {
        return Outcomes.toFailure(Outcomes.threw(refusal, scope.origin()));
    }

    long nameOf(Remote reference) {
        return References.exported(reference, scope).name();
    }
}
