package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.node.peer.PeerMessage.Notice;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.RunAheadTest.Station;
import dev.vatline.simulator.node.RunAheadTest.Stop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spread kernels 1 and 2 call each other in the east. The keepers are east-0, which leads, west-0 and south-0. */
class FailoverWithoutTheMapTest {
    private static final Tuning AHEAD = Tuning.DEFAULT.withRunningAhead(true);
    private static final Duration FAILOVER = Duration.ofMillis(2_500);
    private static final Duration NOTICING = Duration.ofSeconds(15);

    private static final class Line {
        final World world;
        final Client client;
        final List<Station> stations;

        Line(Tuning tuning, long seed) {
            world = World.plan().seed(seed).spreadReplicas().tuning(tuning).start();
            client = world.clientProcess("client", "south", options -> options.onKernel(8))
                    .client();
            stations = Stream.of(1, 2)
                    .map(kernel -> client.await(client.create(
                            "station-" + kernel,
                            Station.class,
                            Blueprint.of(Stop.class).onKernel(kernel))))
                    .toList();
            world.run(NOTICING);
            assertThat(client.await(visit())).isEqualTo(2);
            world.settle();
        }

        /** Goes there and back, so the first station counts two visits. */
        Promise<Integer> visit() {
            return stations.getFirst().visit(stations.reversed());
        }

        void cutPower(String... nodes) {
            Stream.of(nodes).map(world::node).forEach(SimulatedNode::losePower);
        }

        void assertServedSoon(int count) {
            Promise<Integer> visits = visit();
            assertThat(world.runUntil(visits::isSettled, FAILOVER)).isTrue();
            assertThat(visits.get()).isEqualTo(count);
        }
    }

    @Test
    void byDefaultALeaderThatFailsTogetherWithTheMapIsReplaced() {
        Line line = new Line(Tuning.DEFAULT, 1);

        line.cutPower("east-0", "west-0", "east-1");

        line.assertServedSoon(4);
    }

    @Test
    void aLeaderThatRanAheadIsReplacedWhileTheMapIsDown() {
        Line line = new Line(AHEAD, 1);
        line.cutPower("east-0", "west-0");
        line.world.run(NOTICING);

        line.cutPower("east-1");

        line.assertServedSoon(4);
    }

    @Test
    void kernelsThatRanAheadOutliveTheirRegionWhileAKeeperElsewhereIsDown() {
        Line line = new Line(AHEAD, 1);
        line.cutPower("west-0");
        line.world.run(NOTICING);

        line.world.nodesIn("east").forEach(SimulatedNode::destroy);

        line.assertServedSoon(4);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aRegionThatIsDestroyedAsItRunsAheadIsSoonServedElsewhere(long seed) {
        Line line = new Line(AHEAD, seed);
        var _ = line.visit();
        line.world.run(Duration.ofMillis(25 * seed));

        line.world.nodesIn("east").forEach(SimulatedNode::destroy);

        line.assertServedSoon(6);
    }

    @Test
    void aKernelWhoseLeaderRanAheadAndFailedWithTheMapWaitsForItAndSaysSo() {
        Line line = new Line(AHEAD, 1);
        line.cutPower("east-0", "west-0", "east-1");

        Promise<Integer> visits = line.visit();
        line.world.run(NOTICING);

        assertThat(visits.isSettled()).isFalse();
        assertThat(line.world.nodes())
                .flatMap(SimulatedNode::replicas)
                .filteredOn(replica -> replica.group() == 1)
                .map(ReplicaReport::problem)
                .anyMatch(problem -> problem.contains("waits for the map"));
        line.world.node("east-0").restart();
        line.world.node("west-0").restart();
        assertThat(line.client.await(visits)).isEqualTo(4);
    }

    /** One replica of the neighbour could otherwise undo a batch that another takes as final after an abandonment. */
    @Test
    void noBatchIsCalledDeadBeforeTheMapKnows() {
        Line line = new Line(AHEAD, 1);
        World world = line.world;
        List<PeerMessage> sent = new ArrayList<>();
        world.network().tap((_, _, packet) -> {
            if (PeerMessage.isDatagram(packet)) {
                sent.add(PeerMessage.decode(packet));
            }
        });
        Predicate<PeerMessage> isEarly = it -> it instanceof LinkPacket link && link.earlyBatch() != LinkPacket.FINAL;
        Predicate<PeerMessage> saysDead = it -> it instanceof Notice notice && notice.lastPossible() < Long.MAX_VALUE;
        Promise<Integer> visits = line.visit();
        world.runUntil(() -> sent.stream().anyMatch(isEarly));
        world.run(Duration.ofMillis(1));

        Cut cut = world.isolate("east");
        line.cutPower("east-0", "west-0", "east-1");
        world.run(Duration.ofSeconds(1));
        cut.mend();
        world.run(NOTICING);

        assertThat(sent).noneMatch(saysDead);
        world.heal();
        assertThat(line.client.await(visits)).isEqualTo(4);
        assertThat(sent).anyMatch(saysDead);
    }

    @Test
    void kernelsRunAheadAgainOnceEveryKeeperIsBack() {
        Line line = new Line(AHEAD, 1);
        line.cutPower("west-0");
        line.world.run(NOTICING);
        line.world.heal();
        line.world.run(NOTICING);
        line.client.await(line.visit());
        line.world.settle();

        assertThat(line.world.runUntil(line.visit()::succeeded, Duration.ofMillis(100)))
                .isTrue();
    }
}
