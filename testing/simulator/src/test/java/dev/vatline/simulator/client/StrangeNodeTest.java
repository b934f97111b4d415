package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node comes back with another cluster's name, or of another release. */
class StrangeNodeTest extends ClientTestBase {
    private final Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
            .client();
    private final Desk desk = desk(client, "desk", WEST);

    @ParameterizedTest
    @EnumSource(names = {"OTHER_CLUSTER", "VERSION"})
    void aClientRidesOutOneAndEndsAtMost(FromNode.Cause cause) {
        estrange(world.leaderOf(0), cause);

        assertThat(client.await(desk.note(1))).isOne();

        estrange(world.leaderOf(0), cause);
        var _ = desk.note(2);
        world.run(Duration.ofSeconds(10));

        assertThat(client.ended().getNow(null)).hasMessageContaining("refused the connection");
    }

    private void estrange(SimulatedNode node, FromNode.Cause cause) {
        Host host = world.network().addHost("other-" + node.name(), "east", new Peer.Node(node.name()));
        var _ = host.listen(
                Host.addressOf(host.name()),
                world.clientProcess("loop-of-" + node.name(), "east").loop(),
                accepted -> new Connection.Listener() {
                    @Override
                    public void received(Connection from, byte[] packet) {
                        if (accepted.peer() instanceof Peer.Client) {
                            from.send(new FromNode.Refused(cause, "it is a stranger").encode());
                        }
                    }

                    @Override
                    public void closed(Connection from, String reason) {}
                });
        node.crash();
        world.network().readdress(node.host(), host);
    }
}
