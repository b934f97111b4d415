package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.peer.Crowding;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Seventeen kernels call kernel 0, which east-0 leads. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class FunnelsTest {
    private static final String HOT = "east-0";

    private final World world;
    private final Set<String> talkers = new TreeSet<>();
    private final List<Throwable> failures = new ArrayList<>();
    private Duration gap = Duration.ofMillis(25);
    private Duration nextHotTurn = Duration.ZERO;
    private long open;
    private long worstNanos;
    private boolean isStopped;

    FunnelsTest(int kernelsPerNode) {
        world = World.plan()
                .nodesPerRegion(6)
                .kernelsPerNode(kernelsPerNode)
                .tuning(Tuning.DEFAULT.with(new Crowding.Threshold(300, 10)).withoutDiversions())
                .turnTimes(delivery -> delivery.vatName().startsWith("tally") ? takeHotTurn() : Duration.ZERO)
                .start();
    }

    @BeforeEach
    void crowd() {
        world.network().tap((from, to, packet) -> {
            if (PeerMessage.isDatagram(packet) && isOfLink(PeerMessage.decode(packet))) {
                if (to.name().equals(HOT) || from.name().equals(HOT)) {
                    talkers.add(to.name().equals(HOT) ? from.name() : to.name());
                }
            }
        });
        List<Runnable> streams = new ArrayList<>();
        for (int kernel : senders()) {
            String region = world.leaderOf(kernel).host().region();
            Client client = world.clientProcess("load-" + kernel, region, options -> options.onKernel(kernel))
                    .client();
            Traffic.Tally tally = client.await(Traffic.create(client, "tally-" + kernel, 0));
            streams.add(() -> send(client, tally, 1));
        }
        streams.forEach(Runnable::run);
        world.run(Duration.ofSeconds(5));
    }

    @AfterEach
    void everyCallRanOnceAndInOrder() {
        isStopped = true;
        world.runUntil(() -> open == 0);
        assertThat(failures).isEmpty();
    }

    @Test
    void aCrowdedNodeTalksOnlyToTwoNeighboursUntilTheCrowdThins() {
        assertThat(watch(Duration.ofSeconds(10))).isLessThan(Duration.ofMillis(100));
        assertThat(talkers).hasSize(2).allMatch(name -> name.startsWith("east"));

        gap = Duration.ofMillis(500);
        world.run(Duration.ofSeconds(8));
        watch(Duration.ofSeconds(1));
        assertThat(talkers).hasSize(17);
    }

    @Test
    void aFunnelThatIsDestroyedIsReplaced() {
        watch(Duration.ofSeconds(1));
        String funnel = talkers.iterator().next();
        world.node(funnel).destroy();

        assertThat(watch(Duration.ofSeconds(10))).isLessThan(Duration.ofSeconds(2));
        assertThat(watch(Duration.ofSeconds(1))).isLessThan(Duration.ofMillis(100));
        assertThat(talkers).hasSize(2).doesNotContain(funnel);
    }

    /** The crowded node's own calls keep coming, so the sender's route never falls silent. */
    @Test
    void aSenderThatCannotReachItsFunnelGoesDirect() {
        watch(Duration.ofSeconds(1));
        var funnels = talkers.stream().map(name -> world.node(name).host()).toList();
        Client client = world.clientProcess("back", "east", options -> options.onKernel(0))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally-back", 17));
        send(client, tally, 1);
        world.run(Duration.ofSeconds(5));
        world.network().partition(List.of(world.leaderOf(17).host()), funnels);

        assertThat(watch(Duration.ofSeconds(10))).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void theCrowdFollowsItsKernelToAnotherNode() {
        world.node(HOT).destroy();

        assertThat(watch(Duration.ofSeconds(10))).isLessThan(Duration.ofSeconds(2));
        assertThat(watch(Duration.ofSeconds(1))).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void aCrowdedNodeThatStallsIsNotBuriedInQuestions() {
        byte[] question = new PeerMessage.WhoLeads(0).encode();
        Map<String, Integer> asked = new TreeMap<>();
        world.network().tap((from, to, packet) -> {
            if (to.name().equals(HOT) && Arrays.equals(packet, question)) {
                asked.merge(from.name(), 1, Integer::sum);
            }
        });
        var region =
                IntStream.range(0, 6).mapToObj(i -> world.node("east-" + i)).toList();
        region.forEach(SimulatedNode::pause);
        world.run(Duration.ofSeconds(3));
        region.forEach(SimulatedNode::resume);
        world.run(Duration.ofSeconds(1));

        assertThat(asked.values()).hasSizeGreaterThanOrEqualTo(12).allMatch(times -> times <= 2);
    }

    @Test
    void sendersKeepTheirFunnelsWhileTheCrowdedNodeIsBehind() {
        nextHotTurn = Duration.ofSeconds(3);

        assertThat(watch(Duration.ofSeconds(6))).isGreaterThan(Duration.ofSeconds(3));
        assertThat(talkers).hasSize(2);
    }

    private static boolean isOfLink(PeerMessage message) {
        return message instanceof PeerMessage.LinkPacket || message instanceof PeerMessage.Relayed;
    }

    private Duration takeHotTurn() {
        Duration time = nextHotTurn;
        nextHotTurn = Duration.ZERO;
        return time;
    }

    /** The last kernel of each other node. */
    private Collection<Integer> senders() {
        Map<String, Integer> byNode = new TreeMap<>();
        world.kernelIds().forEach(kernel -> byNode.put(world.leaderOf(kernel).name(), kernel));
        byNode.remove(HOT);
        return byNode.values();
    }

    /** Notes who exchanges links' packets with the crowded node, and returns the time of the slowest call. */
    private Duration watch(Duration time) {
        talkers.clear();
        worstNanos = 0;
        world.run(time);
        return Duration.ofNanos(worstNanos);
    }

    private void send(Client client, Traffic.Tally tally, long number) {
        if (isStopped) {
            return;
        }
        open++;
        long startNanos = world.nowNanos();
        var _ = client.future(tally.count(number)).whenComplete((count, failure) -> {
            open--;
            worstNanos = Math.max(worstNanos, world.nowNanos() - startNanos);
            if (failure != null || count != number) {
                failures.add(new AssertionError("call " + number + " got " + count, failure));
            }
        });
        world.after(gap, () -> send(client, tally, number + 1));
    }
}
