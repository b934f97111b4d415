package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster is replaced, at its own addresses, by one that is restored from its backup and has a map of no later version. */
class RestoredClusterTest {
    private final World world = World.plan().regions("east").start();

    @Test
    void aClientOfTheOldClusterEnds() {
        Client client = world.client("east");
        client.await(Traffic.create(client, "tally", 0));
        replaceAllNodesWith(nodeThatOnlyWelcomes(world.node("east-0").metadata().fingerprint() + 1));
        world.runUntil(client.ended()::isDone);

        assertThat(client.ended().join().type()).isEqualTo("SessionEnded");
    }

    /** A node's poster connects before {@code init} has drawn the id, and must go on afterwards. */
    @Test
    void aWelcomeFromBeforeInitEndsNoClient() {
        Client client = world.client("east");
        client.await(Traffic.create(client, "tally", 0));
        replaceAllNodesWith(nodeThatOnlyWelcomes(FromNode.Welcome.BEFORE_INIT));

        assertThat(world.runUntil(client.ended()::isDone, Duration.ofSeconds(10)))
                .isFalse();
    }

    private void replaceAllNodesWith(Host restored) {
        world.settle();
        for (SimulatedNode node : world.nodes()) {
            world.network().readdress(node.host(), restored);
            node.crash();
        }
    }

    private Host nodeThatOnlyWelcomes(long fingerprint) {
        Host host = world.network().addHost("restored", "east", new Peer.Node("east-0"));
        var _ = host.listen(
                Host.addressOf(host.name()),
                world.clientProcess("its-loop", "east").loop(),
                _ -> new Connection.Listener() {
                    private boolean hasWelcomed;

                    @Override
                    public void received(Connection connection, byte[] packet) {
                        if (!hasWelcomed) {
                            hasWelcomed = true;
                            connection.send(
                                    new FromNode.Welcome(0, fingerprint, null, Versions.V5, 0, List.of()).encode());
                        }
                    }

                    @Override
                    public void closed(Connection connection, String reason) {}
                });
        return host;
    }
}
