package dev.vatline.simulator;

import dev.vatline.api.Promise;
import dev.vatline.base.Limits;
import dev.vatline.base.Rows;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Recount;
import dev.vatline.kernel.order.Repair;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.logging.LogLine;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A whole cluster and its clients in the calling thread, on a simulated clock, network and disks. Everything else is the
 * production code. A seed reproduces a run exactly.
 *
 * {@snippet :
 * World world = World.plan().start();
 * Client client = world.client("east");
 * Bank bank = client.create("bank", Bank.class, Blueprint.of(Branch.class).inRegion("west"));
 * Promise<Long> balance = bank.open("ann").deposit(500);
 * world.node("west-0").crash();
 * assertEquals(500, client.await(balance));
 * }
 *
 * <p>Time passes only while a method of the world or of a client waits. If a node or a client throws, or a wait lasts ten
 * simulated minutes, that method throws a {@link SimulationFailure}.
 */
public final class World {
    /** The token that this world's clients show. It has every right. A restored world makes another. */
    public static final String TOKEN = "simulated";

    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private final Engine engine;
    private final Calendar calendar;
    private final Fleet fleet;
    private final boolean isReplicated;
    private final List<FaultSchedule> schedules = new ArrayList<>();
    private boolean hasMisledOnlyNode;

    World(Plan plan) {
        engine = new Engine(plan.seed);
        calendar = new Calendar(engine, plan.startTime);
        fleet = new Fleet(plan, engine, calendar);
        isReplicated = plan.replicas > 1;
    }

    public static Plan plan() {
        return new Plan();
    }

    /** A new client in a region, with every right. */
    public Client client(String region) {
        return clientProcess("client-" + fleet.clients().size(), region).client();
    }

    /** A new client that can be crashed and cut off. */
    public SimulatedClient clientProcess(String name, String region) {
        return clientProcess(name, region, UnaryOperator.identity());
    }

    /** The same with other options, such as a lasting session. */
    public SimulatedClient clientProcess(String name, String region, UnaryOperator<ClientOptions> options) {
        return fleet.addClient(name, region, options, this::runUntil);
    }

    /** Does what {@code vatline init} does with a node's key and a new token, for up to ten seconds. */
    public CompletableFuture<AdminReply> init(String secret) {
        return fleet.init(secret, AdminClient.ELECTION_PATIENCE);
    }

    void initFirst() {
        await(fleet.init(fleet.token(), PATIENCE)).expect(AdminReply.Done.class);
    }

    /** A new operator in a region. */
    public AdminClient operator(String region) {
        return fleet.addOperator(region);
    }

    /**
     * Deploys a jar, or a folder such as {@code target/classes}, with the checks, isolation and limits of a real cluster. A
     * refusal is thrown as a {@code Failure}. A blueprint chooses it with {@code fromProgram}.
     */
    public ProgramInfo deploy(String program, Path jarOrFolder) {
        return deploy(program, jarOrFolder, DeployOptions.NONE);
    }

    public ProgramInfo deploy(String program, Path jarOrFolder, DeployOptions options) {
        return release(program, jarOrFolder, FrontDesk.Intent.DEPLOY, options);
    }

    /** The same, for a program that uses these services or other programs' vats. */
    public ProgramInfo deploy(String program, Path jarOrFolder, List<String> reach) {
        return administer(desk ->
                desk.deploy(program, ProgramJars.read(jarOrFolder), FrontDesk.Intent.DEPLOY, Optional.of(reach)));
    }

    /** Runs until every vat of the program has switched, with whatever is in flight. */
    public ProgramInfo upgrade(String program, Path jarOrFolder) {
        return upgrade(program, jarOrFolder, DeployOptions.NONE);
    }

    public ProgramInfo upgrade(String program, Path jarOrFolder, DeployOptions options) {
        return release(program, jarOrFolder, FrontDesk.Intent.UPGRADE, options);
    }

    /** Returns to the version that ran before. */
    public ProgramInfo rollBack(String program) {
        return administer(desk -> desk.rollBack(program, Optional.empty()));
    }

    /** The same, even if that version lacks a saved record's component or form. A turn that meets one is parked. */
    public ProgramInfo rollBackParking(String program) {
        return administer(desk -> desk.rollBackParking(program, Optional.empty()));
    }

    /** Has a service read a topic. A client of this world can then {@linkplain Client#subscribe take} its entries. */
    public void subscribe(String topic, String service) {
        try (Client client = client(map().node(0).region())) {
            client.await(client.frontDesk().changeSubscriber(topic, service, true));
        }
    }

    /** Has every request carry its caller, for vats on the class path. Deploying a program that asks for one does this by itself. */
    public void carryCallers() {
        AdminClient operator = operator(map().node(0).region());
        var _ = await(operator.ask(
                        new AdminRequest.Amend(new MetadataChange.Callers(List.of("*"), false, List.of("*")))))
                .expect(AdminReply.Done.class);
        var _ = await(operator.awaitMap(AdminClient.ELECTION_PATIENCE));
    }

    /** Creates a service, which a client of this world can then {@linkplain Client#serve serve}. A world posts to no HTTP address. */
    public void createService(String name, ServicePolicy policy) {
        try (Client client = client(nodes().getFirst().host().region())) {
            client.await(client.frontDesk().createService(name, policy.postingTo(null), Optional.empty()));
        }
    }

    /** What deployed programs have logged, and the stacks of all vats' failures, oldest first. Crashes lose none of it. */
    public List<LogLine> logs() {
        return fleet.logs();
    }

    private ProgramInfo release(String program, Path jarOrFolder, FrontDesk.Intent intent, DeployOptions options) {
        return administer(
                desk -> desk.deployWith(program, ProgramJars.read(jarOrFolder), intent, Optional.empty(), options));
    }

    private ProgramInfo administer(Function<FrontDesk, Promise<ProgramInfo>> change) {
        try (Client client = client(nodes().getFirst().host().region())) {
            return client.await(change.apply(client.frontDesk()));
        }
    }

    /** Runs until the future is complete, and gives its value. */
    public <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    public void run(Duration time) {
        engine.run(time.toNanos());
    }

    /** Stops at the very event that makes the condition true. */
    public void runUntil(BooleanSupplier condition) {
        if (!runUntil(condition, PATIENCE)) {
            throw failure("waited for ten simulated minutes in vain, with " + census() + fleet.troubles()
                    + fleet.parkedTurns());
        }
    }

    /** Returns false if the time ran out first. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        return engine.runUntil(condition, limit.toNanos());
    }

    /** Runs a task inside the simulation, later. It cannot wait. */
    public void after(Duration delay, Runnable task) {
        engine.timeline().after(delay.toNanos(), task);
    }

    /** Runs until every kernel has a leader, and all that was sent has gone as far as it can without a timer. */
    public void settle() {
        new Quiet(engine, fleet).await(PATIENCE).ifPresent(stir -> {
            throw failure("not quiet after ten simulated minutes: " + stir + fleet.troubles());
        });
    }

    /** Passes a long time cheaply. Timers run in order, each at its time. */
    public void skip(Duration time) {
        trace().note("skipping " + time);
        calendar.skip(time, () -> new Quiet(engine, fleet).await(Quiet.BRIEF_LIMIT));
    }

    /** What a sound wall clock reads. */
    public Instant now() {
        return Instant.ofEpochMilli(calendar.nowMillis());
    }

    /** The steady clock, which leaves out what was {@linkplain #skip skipped}. */
    public long nowNanos() {
        return engine.timeline().nowNanos();
    }

    /** In order of their numbers. Kernel {@code k} is normally led by node {@code k / kernelsPerNode}. */
    public List<SimulatedNode> nodes() {
        return fleet.nodes();
    }

    /** Starts a node that is not a founder. It holds nothing until an operator's request adds it to the cluster. */
    public SimulatedNode startNode(String name, String region) {
        return fleet.addNode(name, region);
    }

    /** Starts a second process under a node's name, with an empty disk, on a machine that nobody dials. */
    public SimulatedNode startTwin(SimulatedNode node) {
        return fleet.addNode(node.name() + "-twin", node.name(), node.host().region());
    }

    SimulatedNode startUnlistedTwin(SimulatedNode node) {
        return fleet.startUnlistedTwin(node);
    }

    public SimulatedNode node(String name) {
        return fleet.node(name);
    }

    public List<SimulatedNode> nodesIn(String region) {
        return fleet.nodesIn(region);
    }

    /** The nodes that the map has in one zone of a region. */
    public List<SimulatedNode> nodesIn(String region, String zone) {
        List<SimulatedNode> found = map().members().stream()
                .filter(node -> node.region().equals(region) && node.zone().equals(zone))
                .map(node -> node(node.name()))
                .toList();
        if (found.isEmpty()) {
            throw new IllegalArgumentException("there is no zone " + zone + " in " + region);
        }
        return found;
    }

    /** Every client's process, in the order in which they were made. */
    public List<SimulatedClient> clients() {
        return fleet.clients();
    }

    /** The machines of all nodes and clients. */
    public List<Host> hosts() {
        return Stream.concat(
                        nodes().stream().map(SimulatedNode::host),
                        fleet.clients().stream().map(SimulatedClient::host))
                .toList();
    }

    public SimulatedNetwork network() {
        return fleet.network();
    }

    /** Cuts a region's nodes and clients off from all others. */
    public Cut isolate(String region) {
        fleet.nodesIn(region);
        trace().note(region + " is cut off");
        List<Host> inside =
                hosts().stream().filter(host -> host.region().equals(region)).toList();
        List<Host> outside =
                hosts().stream().filter(host -> !inside.contains(host)).toList();
        return network().partition(inside, outside);
    }

    /** Cuts the power of every node at once. */
    public void losePower() {
        nodes().forEach(SimulatedNode::losePower);
    }

    /** Starts random faults, about one in each {@code meanGap}. */
    public FaultSchedule injectFaults(Set<Fault> kinds, Duration meanGap) {
        FaultSchedule schedule = new FaultSchedule(this, kinds, isReplicated, meanGap);
        schedules.add(schedule);
        return schedule;
    }

    /** Whether {@link Fault#WRONG_CLOCK} has struck a cluster of one node, whose time may then be wrong for good. */
    public boolean hasMisledOnlyNode() {
        return hasMisledOnlyNode;
    }

    void noteWrongClock() {
        hasMisledOnlyNode |= map().members().size() == 1;
    }

    /** Ends every fault, and restarts the nodes that are down. What a disk has lost stays lost. */
    public void heal() {
        trace().note("everything heals");
        schedules.forEach(FaultSchedule::stop);
        schedules.clear();
        network().heal();
        nodes().forEach(SimulatedNode::heal);
    }

    /** Passes time while a node's virtual machine is suspended. Its clocks stand still, so it wakes with no sign of that. */
    public void suspend(SimulatedNode node, Duration time) {
        suspend(List.of(node), time);
    }

    /** The same for machines that sleep together, as the guests of one host do. */
    public void suspend(List<SimulatedNode> sleepers, Duration time) {
        var wakes = sleepers.stream().map(SimulatedNode::suspend).toList();
        Instant start = now();
        run(Collections.min(List.of(time, Duration.ofSeconds(5))));
        calendar.jump(Math.max(0, Duration.between(now(), start.plus(time)).toMillis()));
        wakes.forEach(wake -> wake.accept(Duration.between(start, now())));
    }

    /** Steps these nodes' wall clocks ahead, with a gap between them, and then all others. {@link #now} steps with the last. */
    public void stepClocksInTurn(List<SimulatedNode> first, Duration step, Duration gap) {
        for (SimulatedNode node : first) {
            run(gap);
            node.stepClock(step);
        }
        first.forEach(node -> node.stepClock(step.negated()));
        calendar.step(step.toMillis());
    }

    /** The newest that any node has had. */
    public ClusterMap map() {
        return fleet.newestMap();
    }

    /** Those that have not been abandoned. */
    public List<Integer> kernelIds() {
        return fleet.kernelIds();
    }

    /** The node that leads a kernel. It fails if there is none. */
    public SimulatedNode leaderOf(int kernel) {
        return fleet.leaderOf(kernel);
    }

    /** The node that runs a named vat now. This waits until the world is {@linkplain #settle quiet}. */
    public SimulatedNode nodeOf(String vat) {
        settle();
        try (Client client = client(nodes().getFirst().host().region())) {
            return client.await(client.list(vat, "", 1)).stream()
                    .filter(entry -> entry.name().equals(vat))
                    .map(entry -> leaderOf(entry.kernel()))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("there is no vat named " + vat));
        }
    }

    /** For reading only. */
    public Kernel kernel(int id) {
        return fleet.driver(id).kernel();
    }

    /** For reading only. */
    public Rows rows(int kernel) {
        return fleet.driver(kernel).rows();
    }

    /** Everything that a kernel has written, in the order of its keys. */
    public List<Rows.Row> allRows(int kernel) {
        Rows rows = rows(kernel);
        List<Rows.Row> all = new ArrayList<>();
        for (int space = 0; space < 256; space++) {
            byte[] end = new byte[2 * Limits.KEY_BYTES];
            Arrays.fill(end, (byte) 0xFF);
            end[0] = (byte) space;
            all.addAll(rows.scan(new byte[] {end[0]}, end, Integer.MAX_VALUE, false));
        }
        return all;
    }

    /** The sum over the kernels that have a leader. */
    public Census census() {
        return fleet.census();
    }

    /** {@linkplain #settle Settles}, and fails if a kernel has a promise's entry, a waiting or parked turn, or a wrong count. */
    public void assertTablesEmpty() {
        assertTablesEmptyBut(List.of());
    }

    void assertTablesEmptyBut(List<Repair.Unpin> keptEntries) {
        settle();
        Map<Integer, Rows> rows = new TreeMap<>();
        for (int id : kernelIds()) {
            rows.put(id, rows(id));
            Census census = kernel(id).census();
            if (census.promiseEntries() != 0 || census.parkedTurns() != 0 || census.anomalies() != 0) {
                throw failure("the tables of kernel " + id + " are not empty: " + census + fleet.parkedTurns());
            }
        }
        List<String> miscounts = Recount.check(rows, keptEntries);
        if (!miscounts.isEmpty()) {
            throw failure("the kernels have miscounted references: " + miscounts);
        }
    }

    /** A source of randomness that follows from the seed. */
    public SplittableRandom random() {
        return engine.newRandom();
    }

    public Trace trace() {
        return engine.trace();
    }

    /** An error to throw, with the seed and the end of the trace. */
    public SimulationFailure failure(String problem) {
        return engine.failure(problem, null);
    }

    void awaitStart() {
        BooleanSupplier isSound =
                () -> fleet.leaderless().isEmpty() && fleet.troubles().isEmpty();
        if (!engine.pollUntil(isSound, Duration.ofMillis(10), PATIENCE)) {
            throw failure("the cluster did not start" + fleet.troubles());
        }
    }
}
