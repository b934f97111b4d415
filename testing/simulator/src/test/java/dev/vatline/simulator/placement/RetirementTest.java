package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Counter;
import dev.vatline.simulator.node.Traffic.Tally;
import dev.vatline.values.directory.Move;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What random runs with retirements do not look at. Kernels 0 and 1 are in the east, and 2 and 3 in the west. */
class RetirementTest {
    private final World world = plan().start();
    private final Operator operator = new Operator(world, "east");

    @Test
    void aRegionCanBeEmptiedAndItsNodesRemovedUnderLoad() {
        Traffic traffic = new Traffic(world);
        assertThat(operator.ask(new AdminRequest.Amend(new MetadataChange.Retire(List.of(2, 3), ""))))
                .isInstanceOfSatisfying(
                        AdminReply.Refused.class,
                        refused -> assertThat(refused.reason()).contains("--into"));

        traffic.takeWorst();
        retire("east", 2, 3);
        assertThat(traffic.takeWorst()).isLessThan(Duration.ofSeconds(2));
        for (String node : List.of("west-0", "west-1")) {
            operator.amend(new MetadataChange.Drain(node));
            operator.awaitMap(map -> map.named(node) == null);
        }

        traffic.finish();
        assertThat(operator.awaitHealthy().openKernels()).hasSize(2);
        world.assertTablesEmpty();
    }

    @Test
    void aRegionWithTwoReplicasOfTheMapCanBeDrained() {
        World large = World.plan().regions("east", "west").start();
        Operator western = new Operator(large, "west");
        western.amend(new MetadataChange.Retire(List.of(0, 1, 2), "west"));
        western.awaitMap(map -> map.regions().equals(List.of("west")));

        for (String node : List.of("east-2", "east-0", "east-1")) {
            western.amend(new MetadataChange.Drain(node));
            western.awaitMap(map -> map.named(node) == null);
        }

        western.awaitHealthy();
        assertThat(western.status().keepers().replicas()).containsExactlyInAnyOrder(3, 4, 5);
    }

    @Test
    void namesPromisesSessionsAndKeysOutliveTwoRetirements() {
        Client client = world.clientProcess(
                        "teller", "west", options -> options.named("teller").onKernel(3))
                .client();
        List<Tally> tallies = IntStream.range(0, 12)
                .mapToObj(n -> client.await(Traffic.create(client, "tally" + n, 3)))
                .toList();
        Deferred<Tally> later = client.newPromise();
        Promise<Long> held = later.promise().as(Tally.class).count(2);
        assertThat(client.await(client.once("first", () -> tallies.getFirst().count(1))))
                .isOne();

        retire("", 3);
        retire("east", 2);
        int heir = world.map().destinationOf(3);
        later.resolver().resolve(tallies.getFirst());

        assertThat(client.await(held)).isEqualTo(2);
        assertThat(client.await(client.once("first", () -> tallies.getFirst().count(1))))
                .isOne();
        operator.awaitMap(map -> map.isRetired(3));
        assertThat(world.leaderOf(3).name()).startsWith("east");
        client.close();
        Client next = world.clientProcess("next", "west", options -> options.named("teller"))
                .client();
        assertThat(next.kernel()).as("of an old session").isEqualTo(3);
        assertThat(clientOn(3).kernel()).as("of a new session").isEqualTo(heir);
        assertThat(world.clientProcess("western", "west", options -> options.inRegion("west"))
                        .client()
                        .kernel())
                .isIn(0, 1);
        Client other = world.client("east");
        other.await(
                other.create("late", Tally.class, Blueprint.of(Counter.class).onKernel(3)));
        assertThat(other.await(other.list("", "", 100)))
                .hasSize(13)
                .extracting(Directory.Entry::kernel)
                .containsOnly(heir);
        assertThat(other.await(other.lookup("tally0", Tally.class).count(3))).isEqualTo(3);
    }

    @Test
    void anOperatorStillReachesWhatARetiredKernelsIdsName() {
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(1))
                .client();
        client.release(client.await(Traffic.create(client, "tally", 1)).count(7));
        IntStream.range(0, 8).forEach(n -> client.await(Traffic.create(client, "spare" + n, 0)));
        IntStream.range(0, 8).forEach(n -> client.await(client.end("spare" + n)));
        world.run(Duration.ofSeconds(5));
        List<AuditLog.Line> entriesBefore =
                AuditLog.read(probe(), Instant.EPOCH).entries();
        assertThat(entriesBefore).isNotEmpty();
        retire("", 1);

        Probe probe = probe();
        Incidents failures = new Incidents(probe, Space.FAILURES, null, null);
        String id = failures.list(1).oldest().getFirst().id();
        assertThat(id).startsWith("1:");
        assertThat(failures.decide(Decide.Action.DISMISS, new long[] {Incident.parse(id)}, ""))
                .isOne();
        assertThat(failures.list(1).total()).isZero();
        assertThat(AuditLog.read(probe, Instant.EPOCH).entries()).containsAll(entriesBefore);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40, 120, 200})
    void aMoveGoesToTheHeirIfItsTargetBeginsToRetire(int headStartMillis) {
        List<Directory.Entry> moved =
                moveWhileKernel3Retires("", headStartMillis, name -> Move.to(name, 3, Move.Authority.FORCED));

        assertThat(moved).extracting(Directory.Entry::kernel).contains(2).isSubsetOf(2, 3);
    }

    @Test
    void aMoveToARegionDoesNotFollowAKernelThatLeavesIt() {
        List<Directory.Entry> moved = moveWhileKernel3Retires(
                "east", 40, name -> new Move(name, Optional.empty(), Optional.of("west"), Move.Authority.FORCED));

        assertThat(moved).extracting(Directory.Entry::region).containsOnly("west");
    }

    @Test
    void aKernelThatIsDownIsNoHeir() {
        world.node("west-0").destroy();
        world.run(Duration.ofSeconds(10));

        assertThat(operator.ask(new AdminRequest.Amend(new MetadataChange.Retire(List.of(3), ""))))
                .isInstanceOfSatisfying(
                        AdminReply.Refused.class,
                        refused -> assertThat(refused.reason()).contains("are down: [2]"));
        operator.amend(new MetadataChange.Retire(List.of(1), "west"));
        operator.awaitMap(map -> map.isReplaced(1));
        assertThat(world.map().destinationOf(1)).isEqualTo(3);
    }

    @Test
    void aKernelIsRetiredThoughAnotherIsDown() {
        world.node("west-1").losePower();
        world.run(Duration.ofSeconds(10));
        retire("", 1);
        assertThat(clientOn(1).kernel()).isZero();
    }

    @Test
    void aClosedKernelCanBeSentToAnotherRegion() {
        retire("", 3);
        operator.amend(new MetadataChange.Retire(List.of(3), "east"));
        operator.awaitHealthy();
        assertThat(world.leaderOf(3).name()).startsWith("east");
    }

    @Test
    void aClosedKernelIsOpenedOnRequest() {
        Client client = clientOn(0);
        Tally tally = client.await(Traffic.create(client, "tally", 1));
        retire("", 1);
        operator.amend(new MetadataChange.Keep(List.of(1)));
        operator.awaitHealthy();

        assertThat(client.await(client.frontDesk().move(Move.to("tally", 1, Move.Authority.FORCED)))
                        .kernel())
                .isOne();
        assertThat(client.await(tally.count(1))).isOne();
        assertThat(clientOn(1).kernel()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aRegionThatGoesAndComesBackMakesNoNewKernel(int replicas) {
        World large = World.plan().regions("east", "west").replicas(replicas).start();
        Operator eastern = new Operator(large, "east");
        Client client = large.clientProcess("teller", "east", options -> options.onKernel(4))
                .client();
        Tally tally = client.await(Traffic.create(client, "tally", 4));
        for (int round = 0; round < 2; round++) {
            eastern.amend(new MetadataChange.Retire(List.of(3, 4, 5), "east"));
            eastern.awaitMap(map -> map.regions().equals(List.of("east")));
            for (int node = 3 * round; node < 3 * round + 3; node++) {
                eastern.amend(new MetadataChange.Drain("west-" + node));
                eastern.awaitHealthy();
            }
            for (int node = 3 * round + 3; node < 3 * round + 6; node++) {
                large.startNode("west-" + node, "west");
                eastern.amend(new MetadataChange.Add("west-" + node, "west", Host.addressOf("west-" + node)));
            }
            eastern.awaitMap(map -> map.openKernels().size() == 6);

            assertThat(eastern.awaitHealthy().kernels()).hasSize(6);
            assertThat(large.leaderOf(4).name()).startsWith("west");
            assertThat(client.await(tally.count(round + 1))).isEqualTo(round + 1);
        }
    }

    @Test
    void aRetiredKernelStaysClosedUntilItsRegionGrows() {
        retire("", 1);
        world.run(Duration.ofSeconds(20));
        assertThat(world.map().openKernels()).extracting(ReplicaSet::kernel).containsExactly(0, 2, 3);

        operator.amend(new MetadataChange.Drain("east-1"));
        operator.awaitMap(map -> map.named("east-1") == null);
        world.startNode("east-2", "east");
        operator.amend(new MetadataChange.Add("east-2", "east", Host.addressOf("east-2")));
        operator.awaitMap(map -> map.openKernels().size() == 4);
        assertThat(operator.awaitHealthy().kernels()).hasSize(4);

        Client client = clientOn(1);
        IntStream.range(0, 12).forEach(n -> client.await(Traffic.create(client, "tally" + n, 1)));
        assertThat(client.await(client.list("", "", 100)))
                .hasSize(12)
                .extracting(Directory.Entry::kernel)
                .containsOnly(1);
        assertThat(world.leaderOf(1)).isNotEqualTo(world.leaderOf(0));
    }

    @Test
    void aBackupKeepsARetiredKernelsPartOfTheDirectory(@TempDir Path folder) {
        Client client = world.client("east");
        IntStream.range(0, 12)
                .forEach(
                        n -> client.await(Traffic.create(client, "tally" + n, 1).count(1)));
        retire("", 1);

        Backup.take(world.operator("east"), world::await, folder, 1, world.now(), (_, _, _) -> {});
        World restored =
                plan().startingAt(world.now()).restoring(Restore.open(folder)).start();

        Client after = restored.client("east");
        IntStream.range(0, 12)
                .forEach(n -> assertThat(after.await(
                                after.lookup("tally" + n, Tally.class).count(2)))
                        .isEqualTo(2));
        assertThat(restored.map().openKernels()).hasSize(4);
    }

    private List<Directory.Entry> moveWhileKernel3Retires(
            String into, int headStartMillis, Function<String, Move> request) {
        Client client = clientOn(0);
        List<String> names = IntStream.range(0, 12).mapToObj(n -> "tally" + n).toList();
        names.forEach(name -> client.await(Traffic.create(client, name, 0).count(1)));
        List<Promise<Directory.Entry>> moves =
                names.stream().map(request).map(client.frontDesk()::move).toList();
        world.run(Duration.ofMillis(headStartMillis));
        retire(into, 3);

        List<Directory.Entry> moved = moves.stream().map(client::await).toList();
        assertThat(client.await(client.list("", "", 100)))
                .extracting(Directory.Entry::kernel)
                .containsOnly(2);
        assertThat(names)
                .map(name -> client.await(client.lookup(name, Tally.class).count(2)))
                .containsOnly(2L);
        return moved;
    }

    private Client clientOn(int kernel) {
        return world.clientProcess("on-" + kernel, "east", options -> options.onKernel(kernel))
                .client();
    }

    private Probe probe() {
        return new Probe(world.operator("east"), world::await, (_, _) -> {});
    }

    private void retire(String region, Integer... kernels) {
        operator.amend(new MetadataChange.Retire(List.of(kernels), region));
        operator.awaitMap(map -> List.of(kernels).stream().allMatch(map::isRetired));
    }

    private static Plan plan() {
        return World.plan().regions("east", "west").nodesPerRegion(2).replicas(1);
    }
}
