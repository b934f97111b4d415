package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kernels with a replica in each of three regions, which are 40 ms apart. */
class SpreadTest {
    private static final int WEST_KERNEL = 3;
    private static final int SOUTH_KERNEL = 7;

    interface Maker extends Remote {
        Tally make();
    }

    static final class Workshop extends Durable<Void> implements Maker {
        @Override
        public Tally make() {
            return new Traffic.Counter();
        }
    }

    private final World world = World.plan().spreadReplicas().start();
    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(0))
            .client();
    private final Tally west = client.await(Traffic.create(client, "west", WEST_KERNEL));
    private final Tally south = client.await(Traffic.create(client, "south", SOUTH_KERNEL));
    private long number;
    private long copiedPackets;
    private double loss;

    @Test
    void aCallAroundTheRegionsWaitsForNoCommit() {
        timeCall();
        world.settle();

        assertThat(timeCall()).isBetween(120L, 130L);
    }

    @Test
    void aChainThatEndsInAPlainValueWaitsForNoCommit() {
        Maker maker = client.await(
                client.create("maker", Maker.class, Blueprint.of(Workshop.class).onKernel(SOUTH_KERNEL)));
        client.await(maker.make());
        world.settle();

        Instant start = world.now();
        client.await(client.together(() -> maker.make().count(1)));

        assertThat(Duration.between(start, world.now()).toMillis()).isBetween(80L, 90L);
    }

    @Test
    void aReferenceWaitsForOneCommitAndTheNextCallOnItForNone() {
        Maker maker = client.await(
                client.create("maker", Maker.class, Blueprint.of(Workshop.class).onKernel(SOUTH_KERNEL)));
        client.await(maker.make());
        world.settle();

        Instant start = world.now();
        client.await(client.await(maker.make()).count(1));

        assertThat(Duration.between(start, world.now()).toMillis()).isBetween(240L, 260L);
    }

    @Test
    void aReferenceWorksThoughItsLeaderIsLostJustAsItIsShown() {
        Maker maker = client.await(
                client.create("maker", Maker.class, Blueprint.of(Workshop.class).onKernel(SOUTH_KERNEL)));
        world.settle();
        SimulatedNode leader = world.leaderOf(0);
        Tally shown = client.await(maker.make());

        world.network()
                .partition(
                        List.of(leader.host()),
                        List.of(holderOf(0, "west").host(), holderOf(0, "south").host()));
        leader.destroy();
        // The client finds the next leader before that one can hear the outcome again.
        List<SimulatedNode> makers = Stream.of("east", "west", "south")
                .map(region -> holderOf(SOUTH_KERNEL, region))
                .toList();
        makers.forEach(SimulatedNode::pause);
        world.after(Duration.ofSeconds(5), () -> makers.forEach(SimulatedNode::resume));

        assertThat(client.await(shown.count(1))).isEqualTo(1);
    }

    @Test
    void theLeaderReleasesWhatItsFollowerCannot() {
        timeCall();
        holderOf(WEST_KERNEL, "south").pause();

        assertThat(timeCall()).as("at first").isLessThan(500);
        world.run(Duration.ofSeconds(2));
        assertThat(timeCall()).as("once it is known to lag").isLessThan(300);
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "south"})
    void aRegionIsDestroyedUnderLoadAndThenTheOtherNodesRestart(String region) {
        Traffic traffic = new Traffic(world);
        world.nodesIn(region).forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(6));
        assertThat(traffic.takeWorst()).isLessThan(Duration.ofMillis(2500));

        for (SimulatedNode node : world.nodes()) {
            if (node.isUp()) {
                node.losePower();
                node.restart();
                world.run(Duration.ofSeconds(2));
            }
        }
        traffic.finish();
    }

    @Test
    void logsAreCopiedOnlyWhilePacketsAreHeldUp() {
        world.network().tap((_, _, packet) -> {
            if (PeerMessage.isDatagram(packet)
                    && PeerMessage.decode(packet) instanceof PeerMessage.ReplicationCopy copy) {
                copiedPackets += copy.packets().size();
            }
        });
        holdUpLostPackets();
        long calm = copiedPacketsAfter(5);

        loss = 0.05;
        assertThat(copiedPacketsAfter(20)).isGreaterThan(5 * calm);

        loss = 0;
        assertThat(copiedPacketsAfter(35)).isLessThan(2 * calm);
    }

    /** As with TCP, a packet that is lost between regions comes late, and all behind it on its connection wait. */
    private void holdUpLostPackets() {
        SplittableRandom random = new SplittableRandom(1);
        world.network().tap((from, to, packet) -> {
            if (!from.region().equals(to.region())) {
                boolean isLost = PeerMessage.isDatagram(packet) && random.nextDouble() < loss;
                world.network().setDelay(from, to, Duration.ofMillis(40 + (isLost ? random.nextLong(150) : 0)));
            }
        });
    }

    /** How many packets are copied in two seconds, after this many seconds of calls. */
    private long copiedPacketsAfter(int seconds) {
        Stream.of(seconds, 2).forEach(period -> {
            copiedPackets = 0;
            for (long end = world.nowNanos() + period * 1_000_000_000L; world.nowNanos() < end; ) {
                timeCall();
            }
        });
        return copiedPackets;
    }

    private long timeCall() {
        long startNanos = world.nowNanos();
        number++;
        assertThat(client.await(west.pass(south, number))).isEqualTo(number);
        return (world.nowNanos() - startNanos) / 1_000_000;
    }

    private SimulatedNode holderOf(int kernel, String region) {
        return world.nodesIn(region).stream()
                .filter(node -> node.replicas().stream().anyMatch(replica -> replica.group() == kernel))
                .findFirst()
                .orElseThrow();
    }
}
