package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.Difference;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change to the map travels as a difference. */
class MapDifferencesTest {
    private final World world = World.plan().nodesPerRegion(6).start();
    private final SimulatedNode laggard = world.node("west-5");
    private final List<PeerMessage> sent = new ArrayList<>();

    @BeforeEach
    void listen() {
        new Operator(world, "east").awaitSixKeepers();
        List<Host> nodes = world.nodes().stream().map(SimulatedNode::host).toList();
        world.network().tap((from, to, packet) -> {
            if (nodes.contains(from) && nodes.contains(to)) {
                sent.add(PeerMessage.decode(packet));
            }
        });
    }

    @Test
    void noNodeIsSentTheWholeMapThoughOneMissesTwoChanges() {
        changeWhileOneIsDown(2);
        assertThat(sent).noneMatch(PeerMessage.CharterCopy.class::isInstance);
    }

    @Test
    void aNodeThatMissesManyChangesIsSentTheWholeMap() {
        changeWhileOneIsDown(40);
        assertThat(sent).filteredOn(PeerMessage.CharterCopy.class::isInstance).hasSize(1);
    }

    @Test
    void aNodeAsksForTheWholeMapIfADifferenceDoesNotFitItsCopy() {
        long version = laggard.metadata().version();
        Difference foreign = Difference.between(new byte[64], new byte[65]);

        world.network()
                .inject(
                        world.node("west-4").host(),
                        laggard.host(),
                        new PeerMessage.CharterStep(version, version + 1, foreign).encode());
        world.run(Duration.ofSeconds(1));

        assertThat(sent).contains(new PeerMessage.Fetch(version));
        assertThat(laggard.metadata().version()).isEqualTo(version);
    }

    private void changeWhileOneIsDown(int changes) {
        Operator operator = new Operator(world, "east");
        world.run(Duration.ofSeconds(4));
        laggard.crash();
        for (int change = 0; change < changes; change++) {
            String name = "token-" + change;
            operator.amend(new MetadataChange.Issue(new Token(name, Tokens.digest(name), Grant.everything(name))));
        }
        laggard.restart();
        world.run(Duration.ofSeconds(4));
        assertThat(world.nodes()).allMatch(node -> node.metadata().tokens().size() == changes + 1);
    }
}
