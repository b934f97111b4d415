package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.MergeProgress;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.platform.wire.Retiree;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Traffic.Counter;
import dev.vatline.simulator.node.Traffic.Tally;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What random runs with retirements do not look at. Kernels 0 and 1 are in the east, and 2 and 3 in the west. */
class RetirementTest {
    private final World world = plan().start();
    private final Operator operator = new Operator(world, "east");

    @Test
    void aRegionCanBeEmptiedAndItsNodesRemovedUnderLoad() {
        Traffic traffic = new Traffic(world);
        assertThat(operator.ask(new AdminRequest.Amend(new Amendment.Retire(List.of(2, 3), ""))))
                .isInstanceOfSatisfying(
                        AdminReply.Refused.class,
                        refused -> assertThat(refused.reason()).contains("--into"));

        traffic.takeWorst();
        retire("east", 2, 3);
        assertThat(traffic.takeWorst()).isLessThan(Duration.ofSeconds(2));
        for (String node : List.of("west-0", "west-1")) {
            operator.amend(new Amendment.Drain(node));
            operator.awaitMap(map -> map.named(node) == null);
        }

        traffic.finish();
        assertThat(operator.awaitHealthy().liveKernels()).hasSize(2);
        world.assertTablesEmpty();
    }

    @Test
    void aRegionWithTwoReplicasOfTheMapCanBeDrained() {
        World large = World.plan().regions("east", "west").start();
        Operator western = new Operator(large, "west");
        western.amend(new Amendment.Retire(List.of(0, 1, 2), "west"));
        western.awaitMap(map -> map.liveKernels().size() == 3);

        for (String node : List.of("east-2", "east-0", "east-1")) {
            western.amend(new Amendment.Drain(node));
            western.awaitMap(map -> map.named(node) == null);
        }

        western.awaitHealthy();
        assertThat(western.status().keepers().replicas()).containsExactlyInAnyOrder(3, 4, 5);
    }

    @Test
    void aRegionThatIsCutOffFromTheMapDuringAMergeServesItsOwnClients() {
        Client client = world.clientProcess("teller", "west", options -> options.onKernel(2))
                .client();
        String name = IntStream.range(0, 100)
                .mapToObj(n -> "tally" + n)
                .filter(candidate -> Shards.numberOf(candidate, world) == 2)
                .findFirst()
                .orElseThrow();
        Tally tally = client.await(Traffic.create(client, name, 3));
        operator.amend(new Amendment.Retire(List.of(2), ""));
        world.runUntil(() -> world.map().isAnyMerging());
        world.runUntil(() -> world.kernel(2).mergeProgress() == MergeProgress.MERGING);
        world.isolate("west");

        Promise<Long> count = tally.count(1);

        assertThat(world.runUntil(count::isSettled, Duration.ofSeconds(30))).isTrue();
        assertThat(client.await(count)).isOne();

        SimulatedNode shared = world.leaderOf(2);
        shared.crash();
        shared.restart();
        Client late = world.clientProcess("late", "west", options -> options.onKernel(2))
                .client();
        assertThat(late.await(late.lookup(name, Tally.class).count(2))).isEqualTo(2);
        assertThat(world.map().successorOf(2)).isEqualTo(2);

        world.heal();
        operator.awaitMap(map -> map.isRetired(2));
        assertThat(client.await(tally.count(3))).isEqualTo(3);
    }

    @Test
    void namesPromisesSessionsAndKeysOutliveTwoMerges() {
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
        int heir = world.map().successorOf(3);
        later.resolver().resolve(tallies.getFirst());

        assertThat(client.await(held)).isEqualTo(2);
        assertThat(client.await(client.once("first", () -> tallies.getFirst().count(1))))
                .isOne();
        assertThat(client.kernel()).isEqualTo(heir);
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

    @Test
    void aKernelThatIsCutOffDelaysOnlyTheEnd() {
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(1))
                .client();
        Tally tally = client.await(Traffic.create(client, "tally", 0));
        operator.amend(new Amendment.Retire(List.of(1), ""));
        world.runUntil(() -> world.map().successorOf(1) == 0);
        world.isolate("west");
        world.run(Duration.ofSeconds(20));

        assertThat(world.map().retirees().get(1).stage()).isEqualTo(Retiree.Stage.MERGED);
        assertThat(client.await(tally.count(1))).isOne();
        assertThat(operator.ask(new AdminRequest.Amend(new Amendment.Keep(List.of(1)))))
                .isInstanceOf(AdminReply.Refused.class);
        world.heal();
        operator.awaitMap(map -> map.isRetired(1));
    }

    @Test
    void aKernelThatIsDownIsNoHeir() {
        world.node("west-0").destroy();
        world.run(Duration.ofSeconds(10));

        assertThat(operator.ask(new AdminRequest.Amend(new Amendment.Retire(List.of(3), ""))))
                .isInstanceOfSatisfying(
                        AdminReply.Refused.class,
                        refused -> assertThat(refused.reason()).contains("are down: [2]"));
        operator.amend(new Amendment.Retire(List.of(1), "west"));
        operator.awaitMap(map -> map.retirees().containsKey(1));
        assertThat(world.map().retirees().get(1).heir()).isEqualTo(3);
    }

    @Test
    void noMergeBeginsWhileAKernelIsDown() {
        world.node("west-0").losePower();
        world.run(Duration.ofSeconds(10));
        operator.amend(new Amendment.Retire(List.of(1), ""));
        world.run(Duration.ofSeconds(20));
        assertThat(world.map().retirees().get(1).stage()).isEqualTo(Retiree.Stage.EMPTYING);

        world.heal();
        operator.awaitMap(map -> map.isRetired(1));
    }

    @Test
    void aRetiredKernelIsNotReplacedUntilItsRegionGrows() {
        retire("", 1);
        world.run(Duration.ofSeconds(10));
        assertThat(world.kernelIds()).containsExactly(0, 2, 3);

        operator.amend(new Amendment.Drain("east-1"));
        operator.awaitMap(map -> map.named("east-1") == null);
        world.startNode("east-2", "east");
        operator.amend(new Amendment.Add("east-2", "east", Host.addressOf("east-2")));
        operator.awaitMap(map -> map.liveKernels().size() == 4);

        Client client = world.clientProcess("newcomer", "east", options -> options.onKernel(4))
                .client();
        IntStream.range(0, 12).forEach(n -> client.await(Traffic.create(client, "tally" + n, 4)));
        assertThat(client.await(client.list("", "", 100))).hasSize(12);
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
        assertThat(restored.map().successorOf(1)).isZero();
    }

    private Probe probe() {
        return new Probe(world.operator("east"), world::await, (_, _) -> {});
    }

    private void retire(String region, Integer... kernels) {
        operator.amend(new Amendment.Retire(List.of(kernels), region));
        operator.awaitMap(map -> List.of(kernels).stream().allMatch(map::isRetired));
    }

    private static Plan plan() {
        return World.plan().regions("east", "west").nodesPerRegion(2).replicas(1);
    }
}
