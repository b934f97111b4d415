package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Under {@code spread} a region can commit nothing alone, so it does not go on trusting its tokens. */
class SpreadRevocationTest {
    private static final String SECRET = "a leaked secret";

    private final World world =
            World.plan().regions("east", "west", "north").spreadReplicas().start();
    private final Operator operator = new Operator(world, "east");

    @Test
    void aRegionThatNobodyCanTellStopsTakingARevokedToken() {
        operator.amend(
                new MetadataChange.Issue(new Token("leaked", Tokens.digest(SECRET), Grant.everything("leaked"))));
        world.run(Duration.ofSeconds(5));
        Cut cut = world.network().partition(hostsIn("west"), hostsIn("east", "north"));
        operator.amend(new MetadataChange.Revoke("leaked"));
        world.run(Duration.ofSeconds(70));

        for (SimulatedNode node : world.nodesIn("west")) {
            assertThat(Probe.client(world, node.name(), SECRET).ask(new AdminRequest.ListTokens()))
                    .isEqualTo(new AdminReply.Unavailable(Self.ALONE));
            assertThat(Probe.client(world, node.name(), SECRET)
                            .send(new ToNode.Attach(3).encode())
                            .refusal()
                            .message())
                    .isEqualTo(Self.ALONE);
        }
        assertTakeTokens("east", "north");

        cut.mend();
        world.run(Duration.ofSeconds(15));
        assertThat(Probe.client(world, "west-1", SECRET).refusal().cause()).isEqualTo(Cause.TOKEN);
        assertTakeTokens("west");
    }

    @Test
    void regionsThatHearEachOtherTakeTokensWhileTheMapIsDown() {
        operator.status()
                .keepers()
                .replicas()
                .forEach(node -> world.nodes().get(node).losePower());
        world.nodesIn("west").forEach(SimulatedNode::losePower);

        for (int look = 0; look < 20; look++) {
            world.run(Duration.ofSeconds(10));
            assertTakeTokens("east", "north");
        }
    }

    private void assertTakeTokens(String... regions) {
        Stream.of(regions)
                .flatMap(region -> world.nodesIn(region).stream())
                .filter(SimulatedNode::isUp)
                .forEach(node -> assertThat(
                                Probe.client(world, node.name(), World.TOKEN).ask(new AdminRequest.ListTokens()))
                        .as(node.name())
                        .isInstanceOf(AdminReply.Tokens.class));
    }

    private List<Host> hostsIn(String... regions) {
        return Stream.of(regions)
                .flatMap(region -> world.nodesIn(region).stream())
                .map(SimulatedNode::host)
                .toList();
    }
}
