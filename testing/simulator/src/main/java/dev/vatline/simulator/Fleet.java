package dev.vatline.simulator;

import dev.vatline.client.ClientOptions;
import dev.vatline.client.Waiter;
import dev.vatline.kernel.Census;
import dev.vatline.node.Node;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Founding.Founder;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Origin;
import dev.vatline.node.metadata.Zones;
import dev.vatline.platform.Address;
import dev.vatline.platform.Peer;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.logging.LogLine;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The machines of a world, and where its kernels are running. */
final class Fleet {
    private static final int MAX_TROUBLES = 20;

    private final Engine engine;
    private final Calendar calendar;
    private final SimulatedNetwork network;
    private final NodeStarter starter;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final Function<String, Costs> costs;
    private final String token;
    private int operators;
    private int twins;

    Fleet(Plan plan, Engine engine, Calendar calendar) {
        this.engine = engine;
        this.calendar = calendar;
        costs = plan.costs;
        network = new SimulatedNetwork(engine.timeline(), engine.newRandom(), plan.delays, Node::isDatagram);
        network.tap((_, _, packet) -> engine.trace().packet(packet));
        List<Founder> founders = new ArrayList<>();
        for (String region : plan.regions) {
            for (int rank = 0; rank < plan.nodesPerRegion; rank++) {
                String name = region + "-" + rank;
                founders.add(new Founder(name, region, Zones.inTurn(rank, plan.zones), Host.addressOf(name)));
            }
        }
        Layout layout = new Layout(plan.replicas, plan.placement, plan.kernelsPerNode);
        token = plan.backup == null
                ? World.TOKEN
                : "restored from " + plan.backup.manifest().id() + " with seed " + plan.seed;
        Origin origin = plan.backup == null
                ? null
                : plan.backup.manifest().origin().inNewAttempt(new SplittableRandom(plan.seed));
        ClusterMetadata metadata = plan.needsInit()
                ? Founding.withoutToken("simulated", layout, null, founders, origin)
                : Founding.metadata("simulated", layout, Tokens.digest(token), founders);
        starter = new NodeStarter(plan, metadata.withClusterVersion(plan.clusterVersion), engine, calendar);
        founders.forEach(founder -> addNode(founder.name(), founder.region()));
        if (!plan.needsInit()) {
            metadata.keepers().replicas().forEach(keeper -> nodes.get(keeper).permitFounding());
        }
    }

    SimulatedNode addNode(String name, String region) {
        return addNode(name, name, region);
    }

    SimulatedNode addNode(String machine, String name, String region) {
        SimulatedNode node = startNode(machine, name, region);
        nodes.add(node);
        return node;
    }

    /** It is not among the {@link #nodes}, so nothing heals it or waits for it. */
    SimulatedNode startUnlistedTwin(SimulatedNode node) {
        return startNode(
                node.name() + "-twin-" + twins++, node.name(), node.host().region());
    }

    private SimulatedNode startNode(String machine, String name, String region) {
        Host host = network.addHost(machine, region, new Peer.Node(name), costs.apply(machine));
        return new SimulatedNode(host, starter, engine.trace());
    }

    SimulatedClient addClient(String name, String region, UnaryOperator<ClientOptions> change, Waiter waiter) {
        ClientOptions options =
                change.apply(ClientOptions.of(addressesIn(region), null, token).inRegion(region));
        Host host = network.addHost(name, region, new Peer.Client());
        SimulatedClient client = new SimulatedClient(host, options, engine, calendar, waiter);
        clients.add(client);
        return client;
    }

    AdminClient addOperator(String region) {
        Host host = network.addHost("operator-" + operators++, region, new Peer.Client());
        return new AdminClient(calendar.newProcess().newLoop(), host, addressesIn(region), token);
    }

    /** Asks what {@code vatline init} does, with the first node's key. */
    CompletableFuture<AdminReply> init(String secret, Duration patience) {
        SimulatedNode founder = nodes.getFirst();
        String region = founder.host().region();
        Host host = network.addHost("operator-" + operators++, region, new Peer.Node(founder.name()));
        return new AdminClient(calendar.newProcess().newLoop(), host, addressesIn(region), "")
                .ask(new AdminRequest.Found(Optional.of(Tokens.digest(secret))), patience);
    }

    String token() {
        return token;
    }

    SimulatedNetwork network() {
        return network;
    }

    List<SimulatedNode> nodes() {
        return Collections.unmodifiableList(nodes);
    }

    List<SimulatedClient> clients() {
        return Collections.unmodifiableList(clients);
    }

    List<LogLine> logs() {
        return starter.logs();
    }

    SimulatedNode node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no node " + name + " among " + nodes));
    }

    List<SimulatedNode> nodesIn(String region) {
        List<SimulatedNode> found = nodes.stream()
                .filter(node -> node.host().region().equals(region))
                .toList();
        if (found.isEmpty()) {
            throw new IllegalArgumentException("there is no region " + region);
        }
        return found;
    }

    List<Integer> kernelIds() {
        return newestMap().liveKernels().stream()
                .map(ClusterMap.ReplicaSet::kernel)
                .toList();
    }

    List<KernelDriver> drivers() {
        ClusterMap map = newestMap();
        return nodes.stream()
                .flatMap(node -> node.drivers().stream())
                .filter(driver -> !map.kernel(driver.id()).isGone())
                .toList();
    }

    /** The kernels that no node runs, or that a deposed leader still does. */
    List<Integer> leaderless() {
        int[] leaders = new int[newestMap().kernels().size()];
        drivers().forEach(driver -> leaders[driver.id()]++);
        return kernelIds().stream().filter(id -> leaders[id] != 1).toList();
    }

    SimulatedNode leaderOf(int kernel) {
        return nodes.stream()
                .filter(node -> node.drivers().stream().anyMatch(driver -> driver.id() == kernel))
                .max((one, other) -> Integer.compare(one.term(kernel), other.term(kernel)))
                .orElseThrow(() -> engine.failure("kernel " + kernel + " has no leader", null));
    }

    KernelDriver driver(int kernel) {
        return leaderOf(kernel).drivers().stream()
                .filter(driver -> driver.id() == kernel)
                .findFirst()
                .orElseThrow();
    }

    Census census() {
        return Censuses.sum(
                drivers().stream().map(driver -> driver.kernel().census()).toList());
    }

    /** A line for each parked turn, which is the usual reason why a test waits in vain. */
    String parkedTurns() {
        return drivers().stream()
                .flatMap(driver -> driver.kernel().parkedTurns().stream())
                .limit(MAX_TROUBLES)
                .map(turn -> "\n  a turn is parked by %s: %s (from %s)%s"
                        .formatted(
                                turn.failure().type(),
                                turn.failure().message(),
                                turn.failure().origin(),
                                ("\n" + turn.failure().details())
                                        .stripTrailing()
                                        .replace("\n", "\n    ")))
                .collect(Collectors.joining());
    }

    /** A line for each node that is down, and for each replica that takes no part. */
    String troubles() {
        return nodes.stream()
                .flatMap(SimulatedNode::troubles)
                .limit(MAX_TROUBLES)
                .map(line -> "\n  " + line)
                .collect(Collectors.joining());
    }

    private List<Address> addressesIn(String region) {
        return nodesIn(region).stream().map(node -> Host.addressOf(node.name())).toList();
    }

    ClusterMap newestMap() {
        return nodes.stream()
                .flatMap(node -> node.newestMap().stream())
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseThrow();
    }
}
