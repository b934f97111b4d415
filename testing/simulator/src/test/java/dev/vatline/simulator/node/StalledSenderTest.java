package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.RunAheadTest.Station;
import dev.vatline.simulator.node.RunAheadTest.Stop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In the west, kernel 3 calls kernel 4 early, and its machine stops just as that packet has left. */
class StalledSenderTest {
    private static final int SENDER = 3;

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void itsNeighbourGoesOnWithoutWaitingForIt(int replicas) {
        World world = World.plan()
                .replicas(replicas)
                .spreadReplicas()
                .syncTimes(Duration.ofMillis(2), Duration.ofMillis(3))
                .tuning(Tuning.DEFAULT.withRunningAhead(true).withBalancing(false))
                .start();
        Client client = world.clientProcess("client", "east", options -> options.onKernel(2))
                .client();
        Station sender = create(client, SENDER);
        Station neighbour = create(client, 4);
        for (int call = 0; call < 10; call++) {
            client.await(sender.visit(List.of(neighbour)));
        }
        world.run(Duration.ofSeconds(1));
        SimulatedNode leader = world.leaderOf(SENDER);
        AtomicBoolean hasSent = new AtomicBoolean();
        world.network().tap((from, _, packet) -> {
            if (from.equals(leader.host()) && isEarly(packet)) {
                hasSent.set(true);
            }
        });

        var answer = client.future(sender.visit(List.of(neighbour)));
        world.runUntil(hasSent::get);
        leader.pause();

        assertThat(world.runUntil(answer::isDone, Duration.ofMillis(400)))
                .as("an answer before any election")
                .isTrue();
    }

    private static boolean isEarly(byte[] packet) {
        return PeerMessage.isDatagram(packet)
                && PeerMessage.decode(packet) instanceof PeerMessage.LinkPacket link
                && link.earlyBatch() != PeerMessage.LinkPacket.FINAL;
    }

    private static Station create(Client client, int kernel) {
        return client.await(client.create(
                "station-" + kernel, Station.class, Blueprint.of(Stop.class).onKernel(kernel)));
    }
}
