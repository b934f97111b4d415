package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.GroupLoops;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeparateFollowersTest {
    @Test
    void eachReplicaOfANodeHasALoopToItself() {
        ClusterMap map = World.plan().spreadReplicas().kernelsPerNode(2).start().map();

        for (ClusterMap.Member node : map.nodes()) {
            GroupLoops loops = new GroupLoops(() -> map, node::id, GroupLoops.count(3, 2), 3);
            assertThat(map.kernels().stream()
                            .filter(seat -> seat.replicas().contains(node.id()))
                            .map(seat -> loops.of(seat.kernel())))
                    .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
            assertThat(loops.of(ClusterMetadata.KEEPERS)).isZero();
        }
    }

    @Test
    void amongSixReplicasALeaderKeepsItsUsualLoopAndTheFollowerOfItsRegionTakesTheSpareOne() {
        ClusterMap map = World.plan().spreadReplicas().replicas(6).start().map();

        for (ClusterMap.Member node : map.nodes()) {
            GroupLoops loops = new GroupLoops(() -> map, node::id, GroupLoops.count(3, 1), 3);
            for (ClusterMap.ReplicaSet seat : map.kernels()) {
                boolean isNextInLine =
                        seat.replicas().indexOf(node.id()) > 0 && seat.region().equals(node.region());
                assertThat(loops.of(seat.kernel()))
                        .isEqualTo(isNextInLine ? 3 : map.regions().indexOf(seat.region()));
            }
        }
    }

    @Test
    void amongSixReplicasNoTwoKernelsThatANodeMayLeadInTheirRegionShareALoop() {
        ClusterMap map = World.plan()
                .spreadReplicas()
                .replicas(6)
                .kernelsPerNode(2)
                .start()
                .map();

        for (ClusterMap.Member node : map.nodes()) {
            GroupLoops loops = new GroupLoops(() -> map, node::id, GroupLoops.count(3, 2), 3);
            assertThat(map.kernels().stream()
                            .filter(seat -> seat.replicas().contains(node.id())
                                    && seat.region().equals(node.region()))
                            .map(seat -> loops.of(seat.kernel())))
                    .hasSize(4)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void aKernelGetsItsLoopOnceTheMapHasItAndKeepsThatLoopIfTheMapGoesBack() {
        ClusterMap small =
                World.plan().spreadReplicas().nodesPerRegion(1).start().map();
        ClusterMap large = World.plan().spreadReplicas().start().map();
        AtomicReference<ClusterMap> map = new AtomicReference<>(small);
        GroupLoops loops = new GroupLoops(map::get, large.kernel(8).replicas()::getFirst, GroupLoops.count(3, 1), 3);
        assertThat(loops.of(8)).isZero();

        map.set(large);
        assertThat(loops.of(8)).isEqualTo(2);

        map.set(small);
        assertThat(List.of(loops.of(8), loops.fix(8))).containsOnly(2);
    }

    @Test
    void aLongTurnDelaysTheCommitsThatItsNodeFollowsOnlyIfTheyShareItsLoop() {
        assertThat(callBesideLongTurns(false)).isGreaterThan(Duration.ofMillis(130));
        assertThat(callBesideLongTurns(true)).isLessThan(Duration.ofMillis(90));
    }

    interface Worker extends Remote {
        Promise<Integer> work();
    }

    static final class WorkerVat extends Durable<Void> implements Worker {
        private int jobs;

        @Override
        public Promise<Integer> work() {
            return Promise.of(++jobs);
        }
    }

    /** Times a commit in the east, whose entries reach both followers while those nodes' own kernels are in a long turn. */
    private static Duration callBesideLongTurns(boolean areSeparate) {
        AtomicReference<Duration> turnTime = new AtomicReference<>(Duration.ZERO);
        World world = World.plan()
                .nodesPerRegion(1)
                .spreadReplicas()
                .separateFollowers(areSeparate)
                .costs(Costs.TWO_CORES)
                .turnTimes(_ -> turnTime.get())
                .start();
        List<Client> clients = Stream.of("east", "west", "south")
                .map(region -> world.clientProcess(region + "-client", region, options -> options)
                        .client())
                .toList();
        List<Worker> workers = clients.stream()
                .map(client -> client.await(client.create(
                        "worker" + client.kernel(),
                        Worker.class,
                        Blueprint.of(WorkerVat.class).onKernel(client.kernel()))))
                .toList();
        world.run(Duration.ofSeconds(3));

        turnTime.set(Duration.ofMillis(120));
        var _ = workers.get(1).work();
        var _ = workers.get(2).work();
        world.run(Duration.ofMillis(5));
        turnTime.set(Duration.ZERO);
        long startNanos = world.nowNanos();
        clients.getFirst().await(workers.getFirst().work());
        return Duration.ofNanos(world.nowNanos() - startNanos);
    }
}
