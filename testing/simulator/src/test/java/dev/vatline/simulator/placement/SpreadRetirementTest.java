package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under {@code spread}, a retired kernel is led in its heir's region, and its other replicas are followers like any others. */
class SpreadRetirementTest {
    private World world;
    private Operator operator;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void oneOfFourRegionsCanBeGivenUpAfterItIsLost(int nodesPerRegion) {
        start(nodesPerRegion, "east", "west", "south", "north");
        List<Integer> kernels = kernelsOf("south");
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", kernels.getFirst()));
        assertThat(client.await(tally.count(1))).isOne();
        List<String> lost = world.map().nodes().stream()
                .filter(node -> node.region().equals("south"))
                .map(ClusterMap.Member::name)
                .toList();
        lost.forEach(node -> world.node(node).destroy());
        world.run(Duration.ofSeconds(15));
        assertThat(drain(lost.getFirst())).as("with a kernel that stays").isInstanceOf(AdminReply.Refused.class);
        operator.amend(new MetadataChange.Retire(kernels, "east"));
        world.run(Duration.ofSeconds(15));
        assertThat(kernels).allMatch(world.map()::isRetired);

        lost.forEach(node -> assertThat(drain(node)).isEqualTo(new AdminReply.Done()));

        ClusterMap map = operator.awaitHealthy();
        assertThat(kernels).allMatch(map::isRetired);
        assertThat(lost).allMatch(map::hasRemoved);
        assertThat(map.liveKernels()).allMatch(seat -> Placement.SPREAD.fits(seat, map.nodes()));
        assertThat(client.await(tally.count(2))).isEqualTo(2);
    }

    /** The kernel had no replica in the north, and the move there can never end. */
    @Test
    void aRegionThatIsLostWhileAKernelMovesThereCanBeGivenUp() {
        start(1, "east", "west", "south", "north");
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 0));
        assertThat(client.await(tally.count(1))).isOne();
        operator.amend(new MetadataChange.Retire(List.of(0), "north"));
        world.runUntil(() -> !world.map().kernel(0).leaving().isEmpty());
        world.node("north-0").destroy();
        world.run(Duration.ofSeconds(15));
        assertThat(world.map().kernel(0).leaving()).isNotEmpty();
        operator.amend(new MetadataChange.Retire(kernelsOf("north"), "south"));

        assertThat(drain("north-0")).isEqualTo(new AdminReply.Done());

        ClusterMap map = operator.awaitHealthy();
        assertThat(map.hasRemoved("north-0")).isTrue();
        assertThat(map.openKernels()).hasSize(2);
        assertThat(map.liveKernels()).allMatch(seat -> Placement.SPREAD.fits(seat, map.nodes()));
        assertThat(client.await(tally.count(2))).isEqualTo(2);
    }

    /** Both one of the south's own kernels and the followers of others are on their way from one node there to the other. */
    @Test
    void aRegionThatIsLostWhileReplicasMoveWithinItCanBeGivenUp() {
        start(2, "east", "west", "south", "north");
        List<Integer> kernels = kernelsOf("south");
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", kernels.getFirst()));
        assertThat(client.await(tally.count(1))).isOne();
        assertThat(drain("south-0")).isEqualTo(new AdminReply.Done());
        world.runUntil(() -> !world.map().kernel(0).leaving().isEmpty());
        world.node("south-0").destroy();
        world.node("south-1").destroy();
        world.run(Duration.ofSeconds(15));
        assertThat(List.of(0, kernels.getFirst()))
                .noneMatch(kernel -> world.map().kernel(kernel).leaving().isEmpty());
        operator.amend(new MetadataChange.Retire(kernels, "east"));

        assertThat(drain("south-1")).isEqualTo(new AdminReply.Done());

        ClusterMap map = operator.awaitHealthy();
        assertThat(kernels).allMatch(map::isRetired);
        assertThat(List.of("south-0", "south-1")).allMatch(map::hasRemoved);
        assertThat(map.liveKernels()).allMatch(seat -> Placement.SPREAD.fits(seat, map.nodes()));
        assertThat(client.await(tally.count(2))).isEqualTo(2);
    }

    /** The east's kernel has a follower on its way from the south's last node to the north. The south then gets a new node. */
    @Test
    void aRegionThatIsLostWhileAnotherIsDrainedIntoItCanBeGivenUp() {
        start(1, "east", "west", "south", "north");
        operator.amend(new MetadataChange.Retire(kernelsOf("south"), "east"));
        operator.awaitMap(map -> map.regions().size() == 3);
        operator.awaitHealthy();
        assertThat(drain("south-0")).isEqualTo(new AdminReply.Done());
        world.runUntil(() -> !world.map().kernel(0).leaving().isEmpty());
        world.node("north-0").destroy();
        world.run(Duration.ofSeconds(15));
        assertThat(drain("north-0")).as("with two regions left").isInstanceOf(AdminReply.Refused.class);
        world.startNode("south-1", "south");
        operator.amend(new MetadataChange.Add("south-1", "south", Host.addressOf("south-1")));
        operator.amend(new MetadataChange.Retire(kernelsOf("north"), "east"));
        world.run(Duration.ofSeconds(15));

        assertThat(drain("north-0")).isEqualTo(new AdminReply.Done());

        ClusterMap map = operator.awaitHealthy();
        assertThat(List.of("south-0", "north-0")).allMatch(map::hasRemoved);
        assertThat(map.liveKernels()).allMatch(seat -> Placement.SPREAD.fits(seat, map.nodes()));
    }

    /** Letting it go sooner would leave its kernels with two copies. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHealthyNodeIsRemovedOnceASilentFellowIsBackOrReplaced(boolean isBack) {
        start(2, "east", "west", "south");
        world.node("south-0").crash();
        world.run(Duration.ofSeconds(15));
        assertThat(drain("west-0")).isEqualTo(new AdminReply.Done());
        world.run(Duration.ofSeconds(30));
        assertThat(operator.health().problems())
                .contains("west-0 is being drained")
                .anyMatch(problem -> problem.startsWith("south-0"));

        if (isBack) {
            world.node("south-0").restart();
        } else {
            assertThat(drain("south-0")).isEqualTo(new AdminReply.Done());
        }

        assertThat(operator.awaitHealthy().hasRemoved("west-0")).isTrue();
    }

    /** The heir has a follower in the kernel's own region, or none. */
    @ParameterizedTest
    @CsvSource({"1, east", "2, east", "2, west"})
    void aKernelThatIsOpenedAgainIsLedInItsNewRegion(int nodesPerRegion, String into) {
        start(nodesPerRegion, "east", "west", "south", "north");
        int kernel = kernelsOf("north").getLast();
        operator.amend(new MetadataChange.Retire(List.of(kernel), into));
        operator.awaitMap(map -> map.isRetired(kernel));
        operator.amend(new MetadataChange.Keep(List.of(kernel)));
        world.run(Duration.ofSeconds(30));

        ClusterMap map = operator.awaitHealthy();
        assertThat(world.leaderOf(kernel).name()).startsWith(into);
        assertThat(Placement.SPREAD.fits(map.kernel(kernel), map.nodes())).isTrue();
    }

    private void start(int nodesPerRegion, String... regions) {
        world = World.plan()
                .regions(regions)
                .spreadReplicas()
                .tuning(Tuning.DEFAULT.withRunningAhead(true))
                .nodesPerRegion(nodesPerRegion)
                .start();
        operator = new Operator(world, "east");
        operator.awaitHealthy();
    }

    private List<Integer> kernelsOf(String region) {
        return world.map().liveKernels().stream()
                .filter(seat -> seat.region().equals(region))
                .map(ReplicaSet::kernel)
                .toList();
    }

    private AdminReply drain(String node) {
        return operator.ask(new AdminRequest.Amend(new MetadataChange.Drain(node)));
    }
}
