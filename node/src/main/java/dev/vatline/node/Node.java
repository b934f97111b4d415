package dev.vatline.node;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Desk;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Self;
import dev.vatline.node.clock.ClockComparison;
import dev.vatline.node.clock.ClusterTime;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.peer.Channels;
import dev.vatline.node.peer.ControlPath;
import dev.vatline.node.peer.PeerHandshake;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.telemetry.Span;
import dev.vatline.platform.Accepted;
import dev.vatline.platform.Acceptor;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.runtime.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster. It does no I/O of its own and starts no thread: all of that is in its {@link Machine}, so the
 * same code runs in production and in the simulator.
 *
 * <p>Each loop has a {@link Shard}, with its own replicas, connections and routes. The first loop also has what there is
 * only one of: the {@link Steward} of the charter, and the {@link Desk} and {@link Clerk} for operators' requests.
 */
public final class Node implements Acceptor {
    final Self self;
    final Tuning tuning;
    final Machine machine;
    final KernelOpener opener;
    final Consumer<Throwable> bugs;
    final AtomicInteger clients = new AtomicInteger();
    final List<Shard> shards = new ArrayList<>();
    final ControlPath control;
    final Steward steward;
    final Desk desk;
    final Clerk clerk;
    final ClusterTime time;
    final ClockComparison clocks;

    private final List<Channels> channels;

    private Node(
            Self self,
            Tuning tuning,
            Machine machine,
            Function<Topology, KernelOpener> opener,
            Consumer<Throwable> bugs) {
        this.self = self;
        this.tuning = tuning;
        this.machine = machine;
        this.opener = opener.apply(self);
        this.bugs = bugs;
        SplittableRandom seeds = new SplittableRandom(machine.seed());
        for (int number = 0; number < machine.loops().size(); number++) {
            shards.add(new Shard(this, number, seeds.split()));
        }
        channels = shards.stream().map(shard -> shard.channels).toList();
        control = new ControlPath(machine.control(), self, machine.dialer(), seeds.split(), (sender, message) -> {
            Shard owner = shardOf(message.group());
            owner.loop.execute(() -> owner.take(sender, message));
        });
        shards.forEach(
                shard -> control.watch(shard.channels, group -> shardOf(group).equals(shard)));
        Shard first = shards.getFirst();
        steward = new Steward(this, first);
        desk = new Desk(first.loop, self, first.channels, seeds.nextLong());
        clerk = new Clerk(this);
        time = new ClusterTime(first.loop);
        clocks = new ClockComparison(first.loop, self, first.channels, time, this::timeBecameKnown);
    }

    /**
     * Reads one small file, and leaves the rest to the loops.
     *
     * @param founding the cluster's first charter, which is used until this node has saved a later one
     * @param bugs hears what a kernel threw that it never should. The node goes on without its uncommitted work.
     */
    public static Node start(
            String name,
            Charter founding,
            Tuning tuning,
            Machine machine,
            Function<Topology, KernelOpener> opener,
            Consumer<Throwable> bugs) {
        Self self = new Self(name, Steward.load(machine.storage(), founding));
        Node node = new Node(self, tuning, machine, opener, bugs);
        node.shards.forEach(shard -> shard.loop.execute(shard::start));
        node.shards.getFirst().loop.execute(node.steward::start);
        node.shards.getFirst().loop.execute(node.clocks::start);
        node.control.start();
        return node;
    }

    /** Whether a packet is one that may be lost, duplicated or overtaken even while its connection lasts. */
    public static boolean isDatagram(byte[] packet) {
        return PeerMessage.isDatagram(packet);
    }

    @Override
    public Connection.Listener accepted(Accepted connection) {
        return switch (connection.peer()) {
            case Peer.Node(String name) ->
                new PeerHandshake(
                        connection,
                        name,
                        self,
                        channels,
                        control.channels(),
                        steward::offered,
                        steward::peerHas,
                        shards.getFirst()::complain);
            case Peer.Client _ -> new Doorman(this, connection);
        };
    }

    /** The newest charter that this node has. */
    public Charter charter() {
        return self.charter();
    }

    /** The token that a secret belongs to, as far as this node has heard. Any thread may ask. */
    public @Nullable Token token(String secret) {
        return self.token(Tokens.digest(secret));
    }

    /** As {@link #token}, but asks the cluster about a secret that is not known here. It answers on the first loop. */
    public void checkToken(String secret, TokenCheck.Asker asker) {
        shards.getFirst().loop.execute(() -> TokenCheck.start(this, secret, asker));
    }

    /** Gathers what every loop says of itself, and gives that to {@code then} on the first. Any thread may ask. */
    public void report(Consumer<NodeReport> then) {
        this.<NodeReport>onEachShard(
                (shard, done) -> done.accept(shard.report()),
                parts -> then.accept(parts.stream().reduce(NodeReport::plus).orElseThrow()));
    }

    /** Puts a request to the cluster for an operator whose token has been checked. Any thread may ask. */
    public void administer(AdminRequest request, Consumer<AdminReply> reply) {
        shards.getFirst().loop.execute(() -> desk.handle(request, reply));
    }

    /**
     * Sets up tracing.
     *
     * @param oneIn of the requests that come with no context, or zero for none
     * @param exporter gets each span on the loop that committed it, and must not block
     */
    public void trace(int oneIn, Consumer<Span> exporter) {
        shards.forEach(shard -> shard.loop.execute(() -> shard.tracer.configure(oneIn, exporter)));
    }

    /** Runs a task on the first loop once this node has been drained and removed from its cluster. */
    public void whenRemoved(Runnable task) {
        shards.getFirst().loop.execute(() -> steward.whenRemoved(task));
    }

    /** The kernels that run here now. This reads every loop's state, so it is only for loops that share one thread. */
    public List<KernelDriver> drivers() {
        return shards.stream().flatMap(shard -> shard.drivers().stream()).toList();
    }

    /** What each replica here says of itself. Like {@link #drivers}, it is only for loops that share one thread. */
    public List<ReplicaReport> replicas() {
        return shards.stream()
                .flatMap(shard -> shard.hosts.all().stream())
                .map(Host::report)
                .toList();
    }

    /** Hands over what this node leads, closes its connections and files, and then runs {@code then}. */
    public void stop(Runnable then) {
        shards.getFirst().loop.execute(steward::stop);
        control.stop();
        shards.getFirst().loop.execute(clocks::stop);
        this.<Boolean>onEachShard(
                (shard, done) -> shard.handOver(() -> done.accept(true)),
                _ -> this.<Boolean>onEachShard((shard, done) -> shard.stop(() -> done.accept(true)), _ -> then.run()));
    }

    private void timeBecameKnown() {
        shards.forEach(shard -> shard.loop.execute(() -> shard.hosts.all().forEach(Host::timeBecameKnown)));
    }

    /** Every node puts a group on the same loop's number, so that its log's packets need no hand-off. */
    Shard shardOf(int group) {
        return group == Charter.KEEPERS ? shards.getFirst() : shards.get(group % shards.size());
    }

    /** Runs a task on every shard's loop, and gives their results to {@code then} on the first. */
    <T> void onEachShard(BiConsumer<Shard, Consumer<T>> task, Consumer<List<T>> then) {
        List<T> results = new ArrayList<>();
        Consumer<T> gather = result -> shards.getFirst().loop.execute(() -> {
            results.add(result);
            if (results.size() == shards.size()) {
                then.accept(results);
            }
        });
        shards.forEach(shard -> shard.loop.execute(() -> task.accept(shard, gather)));
    }
}
