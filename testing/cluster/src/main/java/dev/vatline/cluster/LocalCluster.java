package dev.vatline.cluster;

import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.Census;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Origin;
import dev.vatline.platform.Address;
import dev.vatline.platform.Io;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.ConditionsFile;
import dev.vatline.platform.inject.Party;
import dev.vatline.platform.inject.Rule;
import dev.vatline.platform.wire.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Node processes on this machine, with real sockets, TLS and disks. They listen on loopback only.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(9).conditions(Conditions.NONE.withDelayMillis(40)));
 *         Client client = Client.connect(cluster.clientOptions("eu"))) {
 *     cluster.node("us-1").restart();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
    /** The name by which rules can pick out clients. */
    public static final String CLIENT = "client";

    private static final Duration START_PATIENCE = Duration.ofSeconds(90);
    private static final Duration START_PATIENCE_PER_NODE = Duration.ofSeconds(1);

    private final ClusterFiles files;
    private final boolean temporary;
    private final Thread shutdownHook = new Thread(this::close, "stop-cluster");
    private volatile List<LocalNode> nodes;
    private @Nullable Inspector inspector;
    // VATLINE_KEEP leaves a temporary cluster's logs and data for study. Off, since every run would leave a folder
    // behind. Turn it on to trace a failure. Its gain was not measured. See journal/design/switches.md.
    private boolean keepFiles = System.getenv("VATLINE_KEEP") != null;
    private boolean closed;

    private LocalCluster(ClusterFiles files, boolean temporary) {
        this.files = files;
        this.temporary = temporary;
        this.nodes = ConditionsFile.read(files.conditions()).nodes().entrySet().stream()
                .map(node -> new LocalNode(files, node.getValue(), node.getKey(), temporary))
                .toList();
    }

    /**
     * Starts a temporary cluster, and returns when it serves. Closing it kills its nodes and deletes its files, and so
     * does the end of this process. Even if this process is killed, no node outlives it.
     */
    public static LocalCluster start(ClusterPlan plan) {
        Map<Address, Party> places = plan.place();
        var files = new ClusterFiles(RunFolders.create());
        LocalCluster cluster = found(files, plan, places, true);
        try {
            Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
            cluster.startAll(_ -> {});
            return cluster;
        } catch (RuntimeException failure) {
            cluster.close();
            throw failure;
        }
    }

    /**
     * Sets up a cluster that outlives this process, and does not start it. If the folder holds a stopped cluster of the
     * same shape, that one is kept, with its data.
     */
    public static LocalCluster prepare(ClusterPlan plan, Path folder) {
        var files = new ClusterFiles(folder);
        if (!files.exist()) {
            return found(files, plan, plan.place(), false);
        }
        if (!files.shape().describe().equals(plan.describe())) {
            throw new IllegalStateException(
                    folder + " holds a cluster of " + files.shape().describe());
        }
        plan.check();
        Io.run(
                folder,
                "write in",
                () -> files.configure(
                        plan, ConditionsFile.read(files.conditions()).nodes()));
        return open(folder);
    }

    /** Sets up a new cluster to be founded from a backup, and gives its nodes' configuration files. */
    public static List<Path> prepareForRestore(ClusterPlan plan, Path folder, Origin origin) throws IOException {
        var files = new ClusterFiles(folder);
        try (LocalCluster cluster = prepare(plan, folder)) {
            for (LocalNode node : cluster.nodes) {
                Files.delete(node.configFile());
            }
        }
        Files.writeString(
                files.origin(), origin.inNewAttempt(new SecureRandom()).setting() + "\n");
        try (LocalCluster cluster = prepare(plan, folder)) {
            return cluster.nodes.stream().map(node -> files.config(node.name())).toList();
        }
    }

    /** Takes up a cluster that was {@linkplain #prepare prepared}. Closing it leaves the nodes running. */
    public static LocalCluster open(Path folder) {
        if (!existsIn(folder)) {
            throw new IllegalStateException("there is no local cluster in " + folder + "; run: vatline cluster up");
        }
        return new LocalCluster(new ClusterFiles(folder), false);
    }

    public static boolean existsIn(Path folder) {
        return new ClusterFiles(folder).exist();
    }

    public Path folder() {
        return files.folder();
    }

    public Path tokenFile() {
        return files.tokenFile();
    }

    /** Whether any of its nodes is. */
    public boolean isRunning() {
        return nodes.stream().anyMatch(LocalNode::isRunning);
    }

    /** A plan with the nodes, regions, replicas and kernels that this cluster was founded with. */
    public ClusterPlan shape() {
        return files.shape();
    }

    /** In the order of their numbers. */
    public List<LocalNode> nodes() {
        return nodes;
    }

    public LocalNode node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no node \"%s\"; they run from %s to %s"
                        .formatted(
                                name, nodes.getFirst().name(), nodes.getLast().name())));
    }

    public List<LocalNode> nodesIn(String region) {
        return nodes.stream().filter(node -> node.region().equals(region)).toList();
    }

    /** The nodes of each of a region's zones, by the newest map that any node has saved. So it works while all are stopped. */
    public Map<String, List<LocalNode>> zonesOf(String region) {
        return nodes.stream()
                .flatMap(node -> node.savedMap().stream())
                .max(Comparator.comparingLong(ClusterMap::version))
                .stream()
                .flatMap(map -> map.members().stream())
                .filter(member ->
                        member.region().equals(region) && !member.zone().isEmpty())
                .collect(Collectors.groupingBy(
                        ClusterMap.Member::zone,
                        TreeMap::new,
                        Collectors.mapping(member -> node(member.name()), Collectors.toList())));
    }

    public List<String> regions() {
        return nodes.stream().map(LocalNode::region).distinct().toList();
    }

    /** For a client in this region, with the administrator's token. The cluster's conditions apply to it too. */
    public ClientOptions clientOptions(String region) {
        if (!regions().contains(region)) {
            throw new IllegalArgumentException(
                    "there is no region \"" + region + "\"; there are " + String.join(", ", regions()));
        }
        List<Address> nearest = nodesIn(region).stream().map(LocalNode::address).toList();
        return ClientOptions.of(nearest, files.authority(), files.token())
                .inRegion(region)
                .withConditions(files.conditions());
    }

    /** For an operator: every node's address, and no injected conditions. */
    public ClientOptions operatorOptions() {
        return ClientOptions.of(nodes.stream().map(LocalNode::address).toList(), files.authority(), files.token());
    }

    /** One that asks this node alone, whatever becomes of the others. The caller closes it. */
    public Inspector inspectorAt(LocalNode node) {
        return new Inspector(ClientOptions.of(List.of(node.address()), files.authority(), files.token()));
    }

    public Conditions conditions() {
        return ConditionsFile.read(files.conditions()).conditions();
    }

    /** Replaces all conditions. They apply, also to open connections, by the time that this returns. */
    public synchronized void setConditions(Conditions conditions) {
        conditions.rules().stream()
                .flatMap(rule -> Stream.of(rule.from(), rule.to()))
                .forEach(this::checkSide);
        ConditionsFile old = ConditionsFile.read(files.conditions());
        files.write(new ConditionsFile(old.nodes(), conditions, old.realLoss()));
    }

    /** From their next start, the nodes of a cluster that was restored from a backup post its services' calls. */
    public void releasePosts() {
        nodes.forEach(node -> files.releasePosts(node.name()));
    }

    /** Starts every node that is not running, founds the cluster if it is new, and waits until all serve. Tells of its progress now and then. */
    public void startAll(Consumer<String> progress) {
        if (!Files.exists(files.unfounded()) && nodes.stream().noneMatch(node -> Files.exists(node.dataFolder()))) {
            throw new IllegalStateException(
                    "the cluster in " + files.folder() + " has run before, and its data folders are gone."
                            + " Put them back, or begin again with: vatline cluster down --delete");
        }
        start(nodes.stream().filter(node -> !node.isRunning()).toList(), progress);
        Duration limit = START_PATIENCE.plus(START_PATIENCE_PER_NODE.multipliedBy(nodes.size()));
        if (Files.exists(files.unfounded())) {
            inspector()
                    .found(files.keyOf(nodes.getFirst().name()), limit, _ -> nodes.forEach(LocalNode::requireRunning));
            Io.run(files.folder(), "write in", () -> Files.delete(files.unfounded()));
        }
        awaitHealthy(limit);
    }

    /** Starts these nodes, several at a time, and does not wait for the last ones to listen. */
    public void start(List<LocalNode> stopped, Consumer<String> progress) {
        for (LocalNode node : stopped) {
            for (Address address : List.of(node.address(), node.webAddress())) {
                if (!Ports.isFree(address)) {
                    throw new IllegalStateException("another program has taken " + node.name() + "'s " + address);
                }
            }
        }
        // Starting more JVMs at once than there are cores only makes each slower, until their peers give up on them.
        int atOnce = Math.max(9, Runtime.getRuntime().availableProcessors());
        for (int index = 0; index < stopped.size(); index++) {
            if (index >= atOnce) {
                stopped.get(index - atOnce).awaitListening();
                if (index % atOnce == 0) {
                    progress.accept("started " + index + " of " + stopped.size() + " nodes");
                }
            }
            stopped.get(index).start();
        }
    }

    /** Starts one more node for each item, in that region, and adds them to the running cluster. */
    public void grow(List<String> regions) {
        Iterator<Address> addresses = Ports.free(regions.size()).iterator();
        List<LocalNode> added = regions.stream()
                .map(region -> setUpNode(region, addresses.next()))
                .toList();
        start(added, _ -> {});
        for (LocalNode node : added) {
            node.awaitListening();
            List<String> zones = List.copyOf(zonesOf(node.region()).keySet());
            String zone =
                    zones.isEmpty() ? "" : zones.get(nodesIn(node.region()).indexOf(node) % zones.size());
            inspector().amend(new MetadataChange.Add(node.name(), node.region(), zone, node.address()));
        }
    }

    /** Waits until every kernel has a leader that runs it, or throws and says what is wrong. */
    public void awaitServing(Duration limit) {
        require(limit, inspector().await(limit, health -> health.isServing() ? List.of() : health.problems()));
    }

    /**
     * Waits until every node is up, every replica has caught up and leadership is even, or throws and says what is
     * wrong. Any one node may then be taken away.
     */
    public void awaitHealthy(Duration limit) {
        require(limit, inspector().await(limit, Inspector::troubles, () -> nodes.forEach(LocalNode::requireRunning)));
    }

    /** Waits until a node does its part again, however the others are, or throws and says why it does not. */
    public void awaitRejoined(LocalNode node, Duration limit) {
        require(limit, inspector().await(limit, health -> health.problemsOf(node.name()), node::requireRunning));
    }

    /** What the nodes report now. Throws if none answers. */
    public Health health() {
        return inspector().health();
    }

    /** The tables of each kernel that is serving. */
    public List<Census> censuses() {
        return health().censuses();
    }

    /** The node that is running this kernel now. Throws if none is. */
    public LocalNode leaderOf(int kernel) {
        Health.Lead lead = health().lead(kernel);
        if (lead == null) {
            throw new IllegalStateException("kernel " + kernel + " has no leader");
        }
        return nodes.get(lead.node());
    }

    /** When a temporary cluster is closed, its logs and data stay. */
    public synchronized void keepFiles() {
        keepFiles = true;
    }

    /** Kills every node at once. Nothing that was saved is lost. */
    public void killAll() {
        CompletableFuture.allOf(nodes.stream()
                        .map(node -> CompletableFuture.runAsync(node::kill, Thread::startVirtualThread))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    /** Kills every node, and keeps this object from starting one again, whatever other threads are doing. */
    public void killForGood() {
        nodes.forEach(LocalNode::retire);
        killAll();
    }

    /** Safe to call twice, and from any thread. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        if (inspector != null) {
            inspector.close();
        }
        if (temporary) {
            killForGood();
            RunFolders.dispose(files.folder(), keepFiles);
            try {
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
            } catch (IllegalStateException shuttingDown) {
                // The hook is running, or will find nothing left to do.
            }
        }
    }

    private synchronized LocalNode setUpNode(String region, Address address) {
        if (closed) {
            throw new IllegalStateException("the cluster has been stopped");
        }
        int rank = 1 + nodesIn(region).size();
        Party party = new Party(region + "-" + rank, region);
        files.addNode(party, address, nodes.getFirst().name());
        nodes = Stream.concat(nodes.stream(), Stream.of(new LocalNode(files, party, address, temporary)))
                .toList();
        return nodes.getLast();
    }

    private synchronized Inspector inspector() {
        if (inspector == null) {
            inspector = new Inspector(operatorOptions());
        }
        return inspector;
    }

    private static void require(Duration limit, List<String> troubles) {
        if (!troubles.isEmpty()) {
            throw new IllegalStateException("after %d s: %s"
                    .formatted(
                            limit.toSeconds(), String.join("; ", troubles.subList(0, Math.min(5, troubles.size())))));
        }
    }

    private void checkSide(String side) {
        if (!List.of(Rule.ANYONE, Rule.ELSEWHERE, CLIENT).contains(side)
                && nodes.stream()
                        .noneMatch(node ->
                                node.name().equals(side) || node.region().equals(side))) {
            throw new IllegalArgumentException("\"%s\" is not a node, a region (%s), client, any or elsewhere"
                    .formatted(side, String.join(", ", regions())));
        }
    }

    private static LocalCluster found(
            ClusterFiles files, ClusterPlan plan, Map<Address, Party> places, boolean temporary) {
        return Io.call(files.folder(), "write in", () -> {
            files.found(plan, places);
            return new LocalCluster(files, temporary);
        });
    }
}
