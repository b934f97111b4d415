package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.load.DiskReport;
import dev.vatline.node.load.LoadReport;
import dev.vatline.node.peer.Incarnation;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerMessage.Hello;
import dev.vatline.platform.Peer;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Probe;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each guard on a connection between nodes, shown refusing. */
class PeerGuardTest {
    /** A loop that the real node does not have, so that its own connections are left alone. */
    private static final int LOOP = 5;

    private final World world = World.plan().regions("east", "west").start();
    private final String cluster = world.node("east-0").metadata().map().cluster();
    private final long fingerprint = world.node("east-0").metadata().fingerprint();

    private final Incarnation process =
            new Incarnation(world.node("west-0").incarnation(), Incarnation.UNKNOWN, List.of());

    @Test
    void refusesANodeOfAnotherCluster() {
        assertRefused(
                "west-0",
                new Hello(
                        PeerMessage.VERSION,
                        fingerprint,
                        "other",
                        "east-0",
                        1,
                        LOOP,
                        Lane.LINKS,
                        process,
                        Incarnation.UNKNOWN),
                "different clusters");
        assertRefused("west-0", helloWithId(fingerprint ^ (1L << Integer.SIZE)), "settings differ");
        assertRefused("west-0", helloWithId(fingerprint ^ 1), "founded it twice");
    }

    private Hello helloWithId(long id) {
        return new Hello(PeerMessage.VERSION, id, cluster, "east-0", 9, LOOP, Lane.LINKS, process, Incarnation.UNKNOWN);
    }

    @Test
    void refusesAnotherVersionAStrangerAndAWrongAddress() {
        assertRefused(
                "west-0",
                new Hello(
                        PeerMessage.VERSION - 1,
                        fingerprint,
                        cluster,
                        "east-0",
                        1,
                        LOOP,
                        Lane.LINKS,
                        process,
                        Incarnation.UNKNOWN),
                "versions differ");
        assertRefused("stranger", hello("east-0"), "not in the cluster's map");
        assertRefused("west-0", hello("east-1"), "is east-0, not east-1");
        assertRefused(
                "west-0",
                new PeerMessage.CheckIn(
                        List.of(),
                        new byte[0],
                        new byte[0],
                        false,
                        LoadReport.NONE,
                        DiskReport.NONE,
                        1,
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty()),
                "not a hello");
    }

    @Test
    void closesAConnectionFromANodeThatNeverSaysHello() {
        Probe probe = new Probe(world, "east-0", new Peer.Node("west-0"));

        assertThat(world.runUntil(probe::isClosed, Duration.ofSeconds(11))).isTrue();
    }

    @Test
    void aLateHelloFromADeadProcessDoesNotDisplaceItsSuccessor() {
        SimulatedNode node = world.node("west-0");
        Incarnation dead = new Incarnation(node.incarnation() - 2, Incarnation.UNKNOWN, List.of());
        Cut cut = world.network()
                .partition(List.of(node.host()), List.of(world.node("east-0").host()));
        world.network().reset(node.host(), world.node("east-0").host());
        world.run(Duration.ofMillis(100));

        assertRefused(
                "west-0",
                new Hello(
                        PeerMessage.VERSION,
                        fingerprint,
                        cluster,
                        "east-0",
                        1,
                        LOOP,
                        Lane.LINKS,
                        dead,
                        Incarnation.UNKNOWN),
                "may still be running");
        cut.mend();
        assertThat(world.runUntil(() -> !node.isUp(), Duration.ofSeconds(5))).isFalse();
    }

    @Test
    void aClientCannotSpeakAsANode() {
        Probe probe = new Probe(world, "east-0", new Peer.Client());
        probe.send(new PeerMessage.LinkPacket(0, 3, 1, 0, false, 0, new byte[8]).encode());

        assertThat(probe.refusal().message()).contains("unknown kind");
    }

    @Test
    void aMalformedPacketCostsOnlyItsConnection() {
        Traffic traffic = new Traffic(world);
        byte[] rubbish = {-1, -1, -1};
        for (byte[] packet : List.of(
                rubbish,
                new PeerMessage.LinkPacket(0, 3, 0, 0, false, 0, rubbish).encode(),
                new PeerMessage.LinkPacket(0, 0, 0, 0, false, 0, rubbish).encode(),
                new PeerMessage.Replication(0, rubbish).encode(),
                new PeerMessage.CharterCopy(rubbish).encode(),
                new PeerMessage.Ask(1, rubbish).encode())) {
            Probe probe = new Probe(world, "east-0", new Peer.Node("west-0"));
            probe.send(hello("east-0").encode()).send(packet);

            assertThat(PeerMessage.decode(probe.lastWords())).isInstanceOf(PeerMessage.Refused.class);
        }
        traffic.finish();

        assertThat(traffic.takeWorst()).isLessThan(Duration.ofMillis(150));
    }

    private Hello hello(String to) {
        return new Hello(
                PeerMessage.VERSION, fingerprint, cluster, to, 1, LOOP, Lane.LINKS, process, Incarnation.UNKNOWN);
    }

    private void assertRefused(String name, PeerMessage first, String reason) {
        Probe probe = new Probe(world, "east-0", new Peer.Node(name)).send(first.encode());

        assertThat(((PeerMessage.Refused) PeerMessage.decode(probe.lastWords())).reason())
                .contains(reason);
    }
}
