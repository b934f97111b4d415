package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.charter.Amendment;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node has been removed, and its machine still has its certificate and its address. */
class RemovedNodeTest {
    private final World world = World.plan().regions("east").nodesPerRegion(5).start();
    private final SimulatedNode removed = world.node("east-4");
    private final List<String> senders = new ArrayList<>();

    @Test
    void aClientThatWasConnectedSendsItNothingWhenTheOthersFallSilent() {
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        client.await(Traffic.create(client, "tally", 0));
        remove();
        stopTheOthers();

        assertThat(senders).doesNotContain("teller");
    }

    @Test
    @ExpectedToFail("a client learns the removed names from a node, and sends its token before it has met any")
    void norDoesOneThatStartsLater() {
        remove();
        world.clientProcess("teller", "east");
        stopTheOthers();

        assertThat(senders).doesNotContain("teller");
    }

    private void remove() {
        Operator operator = new Operator(world, "east");
        operator.amend(new Amendment.Drain(removed.name()));
        operator.awaitMap(map -> map.hasRemoved(removed.name()));
        world.run(Duration.ofSeconds(5));
        world.network().tap((Host from, Host to, byte[] packet) -> {
            if (to == removed.host()) {
                senders.add(from.name());
            }
        });
    }

    private void stopTheOthers() {
        world.nodes().stream().filter(node -> node != removed).forEach(SimulatedNode::crash);
        world.run(Duration.ofMinutes(2));
    }
}
