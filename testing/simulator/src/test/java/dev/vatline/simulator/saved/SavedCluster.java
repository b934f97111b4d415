package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Rows;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Recount;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.log.DataFolder;
import dev.vatline.log.LogTuning;
import dev.vatline.node.Node;
import dev.vatline.node.NodeEnvironment;
import dev.vatline.node.Tuning;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.archive.Archiver;
import dev.vatline.node.archive.FolderStore;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Founding.Founder;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.migration.FolderCheck;
import dev.vatline.node.replica.KernelOpener;
import dev.vatline.node.telemetry.Usage;
import dev.vatline.platform.Address;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Peer;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.runtime.vat.Code;
import dev.vatline.simulator.ProgramJars;
import dev.vatline.simulator.SimulatedArchive;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.machine.Timeline;
import dev.vatline.simulator.network.Delays;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster whose files and RocksDB are real. Its clock and network are simulated, so its folders mean the same on every
 * machine and every day.
 */
final class SavedCluster implements AutoCloseable {
    private record Running(Host host, Loop loop, DataFolder folder, Node node) {}

    private static final String NO_SECRET = "reachable-only-from-this-process";
    private static final Pattern MIGRATION = Pattern.compile("migration ([0-9]+) of");
    private static final String REGION = "east";
    private static final Duration DELAY = Duration.ofNanos(100_000);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration SETTLING = Duration.ofSeconds(5);

    private final Timeline timeline = new Timeline();
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final List<Running> nodes = new ArrayList<>();
    private final List<Address> addresses;
    private final Code classPath;
    private int callers;
    private boolean loadsPrograms = true;

    private SavedCluster(Layout layout, List<String> names, List<Path> folders, Instant now, boolean hasClassPath) {
        this(layout, names, folders, now, null, hasClassPath);
    }

    /** Spread nodes are named after their regions. */
    private SavedCluster(
            Layout layout, List<String> names, List<Path> folders, Instant now, Restore backup, boolean hasClassPath) {
        classPath = hasClassPath ? Code.of(Desk.class.getClassLoader()) : null;
        random = new SplittableRandom(now.toEpochMilli());
        network = new SimulatedNetwork(
                timeline, random.split(), new Delays(DELAY, Duration.ofMillis(20), 2), Node::isDatagram);
        process = new SimulatedProcess(timeline, now.toEpochMilli());
        List<Founder> founders = names.stream()
                .map(name -> new Founder(
                        name,
                        layout.placement() == Placement.SPREAD ? name : REGION,
                        Host.addressOf(name + ".invalid")))
                .toList();
        addresses = founders.stream().map(Founder::address).toList();
        ClusterMetadata founding = Founding.metadata(
                "saved",
                layout,
                Tokens.digest(NO_SECRET),
                founders,
                backup == null ? null : backup.manifest().origin());
        if (backup == null && folders.stream().anyMatch(folder -> Files.exists(folder.resolve("owner")))) {
            // As a node reads the configuration that an earlier release left.
            founding = Founding.withoutToken("saved", layout, Tokens.digest(NO_SECRET), founders, null);
        }
        for (int number = 0; number < founders.size(); number++) {
            if (backup != null) {
                restore(backup, founding, names.get(number), folders.get(number));
            }
            start(founding, founders.get(number), folders.get(number));
        }
    }

    /** One node with two kernels. */
    static SavedCluster lone(Path data, Instant now) {
        return lone(2, data, now);
    }

    static SavedCluster lone(int kernels, Path data, Instant now) {
        return lone(kernels, data, now, true);
    }

    static SavedCluster loneWithoutClassPath(Path data, Instant now) {
        return loneWithoutClassPath(2, data, now);
    }

    static SavedCluster loneWithoutClassPath(int kernels, Path data, Instant now) {
        return lone(kernels, data, now, false);
    }

    private static SavedCluster lone(int kernels, Path data, Instant now, boolean hasClassPath) {
        return new SavedCluster(
                new Layout(1, Placement.REGION, kernels), List.of("only"), List.of(data), now, hasClassPath);
    }

    /** Three nodes, each with a folder in {@code data} and a replica of all three kernels. */
    static SavedCluster replicated(Path data, Instant now) {
        return replicated(data, now, null, true);
    }

    static SavedCluster replicatedWithoutClassPath(Path data, Instant now) {
        return replicated(data, now, null, false);
    }

    static SavedCluster restored(Path data, Instant now, Restore backup) {
        return replicated(data, now, backup, false);
    }

    private static SavedCluster replicated(Path data, Instant now, Restore backup, boolean hasClassPath) {
        List<String> names = List.of("east-0", "east-1", "east-2");
        List<Path> folders = names.stream().map(data::resolve).toList();
        return new SavedCluster(new Layout(3, Placement.REGION, 1), names, folders, now, backup, hasClassPath);
    }

    /** Has this package take over the class path's vats, as their operator must after an upgrade. */
    SavedCluster adopt() {
        try (Client client = client(options -> options)) {
            client.await(client.frontDesk()
                    .deployWith(
                            "adopter",
                            ProgramJars.packageOf(Desk.class),
                            FrontDesk.Intent.DEPLOY,
                            Optional.empty(),
                            DeployOptions.NONE.trusted(true).adopting(true)));
        }
        return this;
    }

    /**
     * A node with two kernels in each of three regions, and replicas in all of them.
     *
     * @param backup what to fill the folders from first, or null
     */
    static SavedCluster spread(Path data, Instant now, Restore backup) {
        return spread(data, now, backup, true);
    }

    static SavedCluster spreadWithoutClassPath(Path data, Instant now, Restore backup) {
        return spread(data, now, backup, false);
    }

    private static SavedCluster spread(Path data, Instant now, Restore backup, boolean hasClassPath) {
        List<String> names = List.of(REGION, "west", "south");
        List<Path> folders = names.stream().map(data::resolve).toList();
        return new SavedCluster(new Layout(3, Placement.SPREAD, 2), names, folders, now, backup, hasClassPath);
    }

    void backUp(Path folder, Instant now) {
        Backup.take(operator(), this::await, folder, random.nextLong(), now, (_, _, _) -> {});
    }

    /** It cuts every second, and seals as a {@link SimulatedArchive} does. */
    Archiver archiver(Path folder, Instant start) {
        Duration day = Duration.ofDays(1);
        return new Archiver(
                operator(),
                this::await,
                () -> timeline.nowNanos() / 1_000_000,
                () -> start.plusNanos(timeline.nowNanos()).toEpochMilli(),
                random.split(),
                new Archiver.Target(new FolderStore(folder), SimulatedArchive::seal),
                new Archiver.Schedule(Duration.ofSeconds(1), day, day, Archiver.Schedule.SEGMENT_BYTES),
                new Archiver.Listener() {});
    }

    void run(Duration time) {
        timeline.runUntil(timeline.nowNanos() + time.toNanos());
    }

    Client client(UnaryOperator<ClientOptions> change) {
        ClientOptions options = change.apply(ClientOptions.of(addresses, null, NO_SECRET));
        return Client.open(options, process.newLoop(), newCaller(), random.split(), this::runUntil);
    }

    AdminReply ask(AdminRequest request) {
        return await(operator().ask(request));
    }

    /** Returns once every kernel serves at that version, which the cluster may have already. */
    void raiseTo(int version) {
        assertThat(ask(new AdminRequest.Amend(new MetadataChange.Raise(version))))
                .isEqualTo(new AdminReply.Done());
        settle();
        assertThat(drivers().map(driver -> driver.kernel().version())).containsOnly(version);
    }

    void retryParkedTurns() {
        for (KernelDriver driver : drivers().toList()) {
            long[] ids = driver.kernel().parkedTurns().stream()
                    .mapToLong(ParkedTurn::id)
                    .toArray();
            var _ = ask(new AdminRequest.Decide(driver.id(), AdminRequest.Decide.Action.RETRY, ids, "", 1));
        }
    }

    Probe probe() {
        return new Probe(operator(), this::await, (_, _) -> {});
    }

    private AdminClient operator() {
        return new AdminClient(process.newLoop(), newCaller(), addresses, NO_SECRET);
    }

    private AdminReply await(CompletableFuture<AdminReply> reply) {
        runUntil(reply::isDone);
        return reply.join();
    }

    /** From now on, messages for a deployed program that is not loaded stay in their inboxes. */
    void stopLoadingPrograms() {
        loadsPrograms = false;
    }

    /** Loses the packets between the leaders of two kernels. Each can still commit, with the third node. */
    void partition(int kernel, int otherKernel) {
        network.drop(leaderOf(kernel), leaderOf(otherKernel));
        network.drop(leaderOf(otherKernel), leaderOf(kernel));
    }

    void settle() {
        run(SETTLING);
    }

    void skip(Duration time) {
        process.skip(time.toMillis());
        timeline.runUntil(timeline.nowNanos() + PATIENCE.toNanos());
    }

    long total(ToLongFunction<Census> entries) {
        return drivers()
                .map(driver -> driver.kernel().census())
                .mapToLong(entries)
                .sum();
    }

    /** What is wrong with the counts of references, of saved rows and of their bytes. All work must have ended. */
    List<String> miscounts() {
        Map<Integer, Rows> kernels = drivers().collect(Collectors.toMap(KernelDriver::id, KernelDriver::rows));
        return Stream.concat(
                        Recount.check(kernels).stream(),
                        kernels.values().stream().flatMap(rows -> ByteCounts.check(rows).stream()))
                .toList();
    }

    /** The node that leads a kernel through a migration of at least this number, if one does. */
    Optional<Host> migrating(int kernel, int number) {
        return nodes.stream()
                .filter(running -> running.node().replicas().stream()
                        .filter(replica -> replica.group() == kernel)
                        .flatMap(replica -> MIGRATION.matcher(replica.problem()).results())
                        .anyMatch(found -> Integer.parseInt(found.group(1)) >= number))
                .map(Running::host)
                .findFirst();
    }

    Host host(int node) {
        return nodes.get(node).host();
    }

    Stream<ReplicaReport> replicas() {
        return nodes.stream().flatMap(running -> running.node().replicas().stream());
    }

    Stream<ClusterMetadata> charters() {
        return nodes.stream().map(running -> running.node().metadata());
    }

    Cut cutOff(Host node) {
        return network.partition(
                List.of(node),
                nodes.stream()
                        .map(Running::host)
                        .filter(host -> !host.equals(node))
                        .toList());
    }

    Set<Space> spacesInUse() {
        Set<Space> used = EnumSet.noneOf(Space.class);
        for (Space space : Space.values()) {
            drivers().forEach(driver -> space.forEach(driver.rows(), (_, _) -> used.add(space)));
        }
        return used;
    }

    /** The nodes are parted first, so that none hands over and finishes work that was meant to be left. */
    @Override
    public void close() {
        for (int number = 1; number < nodes.size(); number++) {
            network.partition(
                    nodes.subList(0, number).stream().map(Running::host).toList(),
                    List.of(nodes.get(number).host()));
        }
        for (Running running : nodes) {
            var stopped = new CompletableFuture<Void>();
            running.loop().execute(() -> running.node().stop(() -> stopped.complete(null)));
            runUntil(stopped::isDone);
            running.folder().close();
        }
    }

    private void restore(Restore backup, ClusterMetadata founding, String node, Path data) {
        backup.check(backup.kernelsOf(founding, node), _ -> {});
        try (DataFolder folder = DataFolder.open(data, founding.identity(), node)) {
            backup.fill(folder.storage(), founding, node, random.nextLong(), _ -> {});
        }
    }

    private void start(ClusterMetadata founding, Founder founder, Path data) {
        Host host = network.addHost(founder.address().host(), founder.region(), new Peer.Node(founder.name()));
        Loop loop = process.newLoop();
        assertThat(FolderCheck.require(data, founding)).noneMatch(note -> note.contains("could not be checked"));
        DataFolder folder = DataFolder.open(data, founding.identity(), founder.name());
        boolean isNew = folder.storage().groups().isEmpty();
        Node node = Node.start(
                founder.name(),
                founding,
                Tuning.DEFAULT.withRunningAhead(true),
                new NodeEnvironment(
                        List.of(loop),
                        1,
                        process.newLoop(),
                        host,
                        folder.storage(),
                        _ -> LogTuning.TINY,
                        random.nextLong(),
                        () -> Usage.NONE,
                        host.processor()),
                topology -> {
                    var runtime = new VatRuntime(topology, classPath, load -> {
                        if (loadsPrograms) {
                            loop.execute(load);
                        }
                    });
                    return KernelOpener.of(runtime);
                },
                bug -> {
                    throw new AssertionError("a kernel threw", bug);
                });
        if (founding.tokens().isEmpty()) {
            node.setOldDigest(Tokens.digest(NO_SECRET));
        }
        if (isNew) {
            node.permitFounding();
        }
        host.listen(founder.address(), loop, node);
        nodes.add(new Running(host, loop, folder, node));
    }

    private Host newCaller() {
        return network.addHost("caller-" + callers++, REGION, new Peer.Client());
    }

    Stream<KernelDriver> drivers() {
        return nodes.stream().flatMap(running -> running.node().drivers().stream());
    }

    private Host leaderOf(int kernel) {
        return nodes.stream()
                .filter(running -> running.node().drivers().stream().anyMatch(driver -> driver.id() == kernel))
                .findFirst()
                .orElseThrow()
                .host();
    }

    void runUntil(BooleanSupplier done) {
        long deadlineNanos = timeline.nowNanos() + PATIENCE.toNanos();
        while (!done.getAsBoolean()) {
            if (timeline.nowNanos() > deadlineNanos || !timeline.step()) {
                throw new AssertionError("nothing came of waiting; the replicas are "
                        + nodes.stream().map(each -> each.node().replicas()).toList());
            }
        }
    }

    /** Whether no node leads two kernels, and each kernel has a leader. */
    boolean isEven() {
        return nodes.stream().allMatch(running -> running.node().drivers().size() == 1);
    }
}
