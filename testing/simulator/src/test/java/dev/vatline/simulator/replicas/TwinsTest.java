package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two processes run under one node's name, as when a machine is rebuilt while the old one is only thought to be dead. */
class TwinsTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final World world = World.plan().regions("east").start();
    private final Traffic traffic = new Traffic(world);
    private final SimulatedNode first = world.node("east-0");

    @Test
    void theOneThatIsRunningKeepsTheNameAndTheOtherExits() {
        long incarnation = first.incarnation();
        SimulatedNode twin = world.startTwin(first);
        assertThat(world.runUntil(() -> !twin.isUp(), A_WHILE)).isTrue();

        assertThat(world.runUntil(() -> takesPart(twin), A_WHILE)).isFalse();
        assertThat(first.incarnation()).isEqualTo(incarnation);
        traffic.finish();
    }

    @Test
    void aProcessThatWasSilentLosesTheNameAndExitsWhenItWakes() {
        replaceTheFirst();

        first.resume();
        assertThat(world.runUntil(() -> !first.isUp(), A_WHILE)).isTrue();
        world.run(A_WHILE);
        traffic.finish();
    }

    /** Otherwise that node and the displaced process would be one majority, and the other two another. */
    @Test
    void aNodeThatHasRestartedStillRefusesTheOneThatLostTheName() {
        SimulatedNode twin = replaceTheFirst();
        SimulatedNode restarted = world.node("east-1");
        Cut fromFirst = world.network().partition(hosts(first), hosts(restarted));
        restarted.crash();
        restarted.restart();
        world.runUntil(() -> takesPart(restarted));

        Cut halves = world.network().partition(hosts(first, restarted), hosts(twin, world.node("east-2")));
        world.run(A_WHILE);
        fromFirst.mend();
        first.resume();
        assertThat(world.runUntil(() -> !first.isUp(), A_WHILE)).isTrue();
        halves.mend();
        traffic.finish();
    }

    @Test
    void aLateHelloOfADeadProcessDoesNotEndItsSuccessor() {
        assertOutlivesALateHello(Duration.ZERO);
    }

    @Test
    void aLateHelloOfADeadProcessWithAFastClockDoesNotEndItsSuccessor() {
        assertOutlivesALateHello(Duration.ofMinutes(1));
    }

    @Test
    void aSuccessorThatIsHeardOnlyThroughAThirdNodeGetsTheName() {
        SimulatedNode restarted = world.node("east-2");
        world.run(A_WHILE);
        var _ = world.network().partition(hosts(first), hosts(restarted));
        restarted.crash();
        restarted.restart();
        Set<Long> addressed = new HashSet<>();
        world.network().tap((from, to, packet) -> {
            if (from == first.host()
                    && to == world.node("east-1").host()
                    && PeerMessage.decode(packet) instanceof PeerMessage.Diversion diversion
                    && !(PeerMessage.decode(diversion.message()) instanceof PeerMessage.Echo)) {
                addressed.add(diversion.meant());
            }
        });

        assertThat(world.runUntil(() -> addressed.contains(restarted.incarnation()), A_WHILE.multipliedBy(3)))
                .isTrue();
    }

    /** The hello is seconds on its way, and the successor is paused and has lost its connections when it comes. */
    private void assertOutlivesALateHello(Duration clockError) {
        Host peer = world.node("east-1").host();
        first.crash();
        first.setClockError(clockError);
        world.network().setDelay(first.host(), peer, Duration.ofSeconds(5));
        first.restart();
        world.run(Duration.ofMillis(200));
        first.crash();
        world.network().setDelay(first.host(), peer, Duration.ofMillis(1));
        first.setClockError(Duration.ZERO);
        first.restart();
        world.run(Duration.ofSeconds(3));
        first.pause();
        world.network().reset(first.host(), peer);
        world.run(A_WHILE.multipliedBy(3));
        first.resume();

        assertThat(world.runUntil(() -> !first.isUp(), A_WHILE)).as("it exits").isFalse();
    }

    private SimulatedNode replaceTheFirst() {
        first.pause();
        SimulatedNode twin = world.startTwin(first);
        world.network().readdress(first.host(), twin.host());
        assertThat(world.runUntil(twin::hasCaughtUp, A_WHILE)).isTrue();
        return twin;
    }

    private static boolean takesPart(SimulatedNode node) {
        return node.replicas().stream().anyMatch(each -> each.role() == Role.FOLLOWER || each.role() == Role.LEADER);
    }

    private static List<Host> hosts(SimulatedNode... nodes) {
        return List.of(nodes).stream().map(SimulatedNode::host).toList();
    }
}
