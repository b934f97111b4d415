package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.Tuning;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.MetadataChange.Zone.Assignment;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster outlives any one zone. */
class ZonesTest {
    private static final List<String> ZONES = List.of("a", "b", "c");
    private static final Duration OUTAGE = Duration.ofSeconds(20);

    private World world;
    private Operator operator;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void afterAHistoryOfFailuresNoZoneStopsAKernelOrTheMap(long seed) {
        start(seed, 3);
        SplittableRandom dice = world.random();
        for (int step = 0; step < 8; step++) {
            String zone = ZONES.get(dice.nextInt(3));
            switch (dice.nextInt(4)) {
                case 0 -> world.nodesIn("east", zone).forEach(SimulatedNode::losePower);
                case 1 -> world.nodes().get(dice.nextInt(7)).losePower();
                case 2 -> world.nodes().get(dice.nextInt(7)).destroy();
                default -> {
                    String name = world.startNode("new-" + step, "east").name();
                    operator.amend(new MetadataChange.Add(name, "east", zone, Host.addressOf(name)));
                }
            }
            world.run(OUTAGE);
            heal();
        }

        assertEveryZoneCanFail();
    }

    @Test
    void aNewClusterOutlivesEachZone() {
        start(1, 3);

        assertThat(operator.health().notices()).noneMatch(notice -> notice.contains("zone"));
        assertEveryZoneCanFail();
    }

    @Test
    void aRunningClusterIsGivenZonesAndKeepsItsFingerprint() {
        start(1, 0);
        String identity = world.node("east-0").metadata().identity();

        giveZones("aaabbcc");

        assertEveryZoneCanFail();
        assertThat(world.node("east-0").metadata().identity()).isEqualTo(identity);
    }

    @Test
    void statusNamesWhatOneZoneCouldStop() {
        start(1, 0);

        giveZones("aaaaaab");

        assertThat(operator.health().notices())
                .contains(
                        "the loss of the zone east/a would stop the map, kernel 0, kernel 1, kernel 2, kernel 3, kernel 4, kernel 5, kernel 6");
    }

    private void start(long seed, int zones) {
        world = World.plan()
                .seed(seed)
                .regions("east")
                .nodesPerRegion(7)
                .zones(zones)
                .tuning(Tuning.DEFAULT.withDeadAfterMillis(5000))
                .start();
        operator = new Operator(world, "east");
    }

    private void giveZones(String zones) {
        operator.amend(new MetadataChange.Zone(IntStream.range(0, zones.length())
                .mapToObj(node -> new Assignment("east-" + node, zones.substring(node, node + 1)))
                .toList()));
        heal();
    }

    private void heal() {
        world.heal();
        world.run(OUTAGE);
        operator.awaitHealthy();
    }

    private void assertEveryZoneCanFail() {
        heal();
        for (String zone : ZONES) {
            world.nodesIn("east", zone).forEach(SimulatedNode::losePower);
            world.run(OUTAGE);
            assertThat(world.nodes().stream()
                            .flatMap(node -> node.replicas().stream())
                            .filter(ReplicaReport::isServing)
                            .map(ReplicaReport::group))
                    .as("the groups that serve without zone %s", zone)
                    .doesNotHaveDuplicates()
                    .hasSize(world.kernelIds().size() + 1);
            heal();
        }
    }
}
