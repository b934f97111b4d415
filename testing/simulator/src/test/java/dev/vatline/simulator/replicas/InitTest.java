package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.client.Client;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes found a cluster only when an operator asks, and only if none of them has a past. */
class InitTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);
    private static final String OTHER = "other";
    private static final AdminReply DONE = new AdminReply.Done();

    private World world;
    private Operator operator;

    @ParameterizedTest(name = "{0} nodes, {1} replicas")
    @CsvSource({"4, 3", "4, 1", "1, 1"})
    void nodesThatAllStartEmptyWaitForTheirRealFolders(int nodes, int replicas) {
        start(nodes, replicas);
        List<Image> real = world.nodes().stream().map(SimulatedNode::saveDisk).toList();
        wipe(world.nodes());
        assertNothingServes();
        world.losePower();
        world.heal();
        assertNothingServes();
        assertThat(operator.ask(new AdminRequest.Status()).reason()).contains("vatline init", "mount");

        for (int node = 0; node < nodes; node++) {
            world.nodes().get(node).restoreDisk(real.get(node));
            world.heal();
            world.run(A_WHILE);
        }
        assertThat(count(2)).isEqualTo(2);
        operator.awaitHealthy();
    }

    @ParameterizedTest(name = "{0} nodes, {1} replicas")
    @CsvSource({"4, 3", "4, 1", "1, 1"})
    void emptyNodesFoundAClusterWhenAskedAndOnlyOnce(int nodes, int replicas) {
        start(nodes, replicas);
        wipe(world.nodes());

        assertThat(init()).isEqualTo(DONE);
        operator.awaitHealthy();
        createTally();
        assertThat(init()).as("a repeat").isEqualTo(DONE);
        assertRefused(init(OTHER), "already founded");
        assertThat(count(2)).isEqualTo(2);
    }

    @ParameterizedTest(name = "{0} nodes, {1} replicas, node {2} has it")
    @CsvSource({"4, 3, 0", "4, 3, 3", "4, 1, 3", "1, 1, 0"})
    void oneFounderWithTheClustersIdRefusesToFoundItOnEmptyFolders(int nodes, int replicas, int configured) {
        start(nodes, replicas);
        long id = world.nodes().getFirst().metadata().fingerprint();
        List<Image> real = world.nodes().stream().map(SimulatedNode::saveDisk).toList();
        wipe(world.nodes());
        world.run(A_WHILE);
        world.nodes().get(configured).configureClusterId(id);
        world.losePower();
        world.heal();

        assertRefused(init(OTHER), "cluster.id");
        assertNothingServes();

        IntStream.range(0, real.size()).forEach(node -> world.nodes().get(node).restoreDisk(real.get(node)));
        world.heal();
        assertThat(count(2)).isEqualTo(2);
    }

    /** With no id, these nodes have the inputs of a new cluster. */
    @Test
    void aSecondFoundingOnUnmountedVolumesTakesNoOldClientAndSparesTheRealFolders() {
        start(4, 3);
        List<Image> real = world.nodes().stream().map(SimulatedNode::saveDisk).toList();
        wipe(world.nodes());
        assertThat(init(OTHER)).isEqualTo(DONE);
        world.run(A_WHILE);
        assertThat(Probe.client(world, "east-0", World.TOKEN).refusal().cause()).isEqualTo(Cause.TOKEN);

        for (int node = 0; node < real.size(); node++) {
            world.nodes().get(node).restoreDisk(real.get(node));
            world.heal();
            world.run(A_WHILE);
            assertThat(Probe.client(world, "east-" + node, OTHER).last()).isInstanceOf(FromNode.Refused.class);
        }
        assertThat(count(2)).isEqualTo(2);
        operator.awaitHealthy();
    }

    @Test
    void aNodeRefusesTheFolderOfAnotherFoundingThanItsIds() {
        start(4, 3);
        long id = world.nodes().getFirst().metadata().fingerprint();
        wipe(world.nodes());
        assertThat(init(OTHER)).isEqualTo(DONE);
        world.run(A_WHILE);
        SimulatedNode node = world.node("east-0");
        node.crash();
        node.configureClusterId(id);

        assertThatThrownBy(node::restart).hasMessageContaining("Is the right volume mounted?");
    }

    @Test
    void ofTwoCommandsAtOnceOneGetsTheFirstToken() {
        start(4, 3);
        wipe(world.nodes());
        var one = world.init(World.TOKEN);
        var other = world.init(OTHER);

        assertThat(List.of(world.await(one), world.await(other)))
                .containsExactlyInAnyOrder(DONE, new AdminReply.Refused(Founding.ALREADY));
    }

    @Test
    void repeatsThatRaceTheCommitOfTheirOwnTokenAreNotToldThatAnotherFoundedTheCluster() {
        start(4, 3);
        wipe(world.nodes());
        world.run(A_WHILE);
        for (SimulatedNode from : world.nodes()) {
            world.nodes().forEach(to -> world.network().setDelay(from.host(), to.host(), Duration.ofMillis(40)));
        }
        List<CompletableFuture<AdminReply>> repeats = new ArrayList<>();
        for (int number = 0; number < 40; number++) {
            repeats.add(world.init(World.TOKEN));
            world.run(Duration.ofMillis(25));
        }

        assertThat(repeats).map(world::await).containsOnly(DONE);
    }

    @Test
    void aTokenFoundsNothingOnEmptyFolders() {
        start(4, 3);
        wipe(world.nodes());

        assertThat(operator.ask(new AdminRequest.Found(Optional.of(Tokens.digest(World.TOKEN))))
                        .reason())
                .isEqualTo(Founding.NO_TOKEN);
        assertNothingServes();
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void oneFounderThatIsSilentOrHasAPastPreventsIt(int replicas) {
        start(4, replicas);
        SimulatedNode last = world.node("east-3");
        last.crash();
        wipe(world.nodes().subList(0, 3));

        assertThat(init()).isInstanceOf(AdminReply.Unavailable.class);
        assertNothingServes();

        last.restart();
        assertRefused(init(OTHER), "already founded");
        world.run(A_WHILE);
        assertThat(operator.health().lead(0))
                .as("the leader of a kernel that has lost every folder")
                .isNull();
    }

    @ParameterizedTest(name = "it keeps {0}")
    @ValueSource(strings = {"begun", "replica-3"})
    void anyOneTraceOfAKernelIsAPast(String kept) {
        start(4, 3);
        SimulatedNode last = world.node("east-3");
        last.crash();
        var folder = last.disk().storage().disk();
        folder.list().stream().filter(name -> !name.equals(kept)).forEach(folder::delete);
        wipe(world.nodes().subList(0, 3));
        last.restart();

        assertThat(init().reason()).contains("has run before", "east-3");
        assertNothingServes();
    }

    static IntStream moments() {
        return IntStream.range(0, 60).map(step -> step < 40 ? 250 * step : 25_000 * (step - 39));
    }

    @ParameterizedTest(name = "after {0} microseconds")
    @MethodSource("moments")
    void aFoundingThatAPowerCutInterruptsCanBeRepeated(int micros) {
        world = World.plan().seed(micros).regions("east").foundedByInit().start();
        operator = new Operator(world, "east");
        wipe(world.nodes());
        world.run(A_WHILE);
        var interrupted = world.init(World.TOKEN);
        world.run(Duration.ofNanos(1_000L * micros));
        world.losePower();
        world.heal();

        assertThat(init()).isEqualTo(DONE);
        assertThat(world.await(interrupted)).isEqualTo(DONE);
        operator.awaitHealthy();
    }

    @ParameterizedTest(name = "group {0}")
    @ValueSource(ints = {0, ClusterMetadata.KEEPERS})
    void anOverrideFoundsNoCluster(int group) {
        start(4, 3);
        wipe(world.nodes());
        world.run(A_WHILE);

        assertThat(operator.ask(new AdminRequest.OverrideGate(group, OverrideConsent.TO_LOSS))
                        .reason())
                .contains("vatline init");
        assertThat(operator.ask(new AdminRequest.PermitFounding()).reason()).contains("vatline init");
        assertNothingServes();
    }

    @Test
    void aMapThatLostEveryFolderWaitsUntilAnOverrideMakesItAgainFromOtherNodes() {
        start(4, 3);
        add("east-4");
        operator.awaitHealthy();
        wipe(operator.status().keepers().replicas().stream()
                .map(world.nodes()::get)
                .toList());
        world.run(A_WHILE);
        assertThat(operator.health().problems()).anyMatch(problem -> problem.contains("the map's replicas are empty"));

        assertThat(operator.ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS, OverrideConsent.TO_LOSS)))
                .isEqualTo(DONE);
        add("east-5");
        world.run(A_WHILE);
        assertThat(operator.status().map().named("east-4")).isNotNull();
        assertThat(operator.health().problems()).anyMatch(problem -> problem.contains("have empty or damaged disks"));
    }

    @Test
    void theAuditLogSaysWhoFoundedIt() {
        start(4, 3);
        wipe(world.nodes());

        assertThat(init()).isEqualTo(DONE);
        world.run(A_WHILE);

        assertThat(operator.ask(new AdminRequest.ReadEntries(0, 0))
                        .expect(AdminReply.Entries.class)
                        .entries())
                .extracting(entry -> entry.who() + " " + entry.action())
                .containsExactly("node east-0 init");
    }

    private void start(int nodes, int replicas) {
        world = World.plan()
                .regions("east")
                .nodesPerRegion(nodes)
                .replicas(replicas)
                .foundedByInit()
                .start();
        operator = new Operator(world, "east");
        createTally();
        world.run(A_WHILE);
    }

    private AdminReply init() {
        return init(World.TOKEN);
    }

    private AdminReply init(String secret) {
        return world.await(world.init(secret));
    }

    private void add(String name) {
        world.startNode(name, "east");
        operator.amend(new MetadataChange.Add(name, "east", Host.addressOf(name)));
    }

    private void createTally() {
        try (Client client = world.client("east")) {
            client.await(Traffic.create(client, "tally", 0).count(1));
        }
    }

    private long count(long number) {
        try (Client client = world.client("east")) {
            return client.await(client.lookup("tally", Tally.class).count(number));
        }
    }

    private void assertNothingServes() {
        boolean hasServed = world.runUntil(
                () -> world.nodes().stream()
                        .flatMap(node -> node.replicas().stream())
                        .anyMatch(ReplicaReport::isServing),
                A_WHILE);
        assertThat(hasServed).as("a kernel or the map serves").isFalse();
    }

    private static void assertRefused(AdminReply reply, String words) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        AdminReply.Refused.class,
                        refusal -> assertThat(refusal.reason()).contains(words));
    }

    private static void wipe(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::destroy);
        nodes.forEach(SimulatedNode::restart);
    }
}
