package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A token is refused for good only on the word of most keepers. */
class NewTokenTest {
    private static final String SECRET = "a new secret";

    @Test
    void aFormerLeaderOfTheMapThatWakesBehindAPartitionDoesNotRefuseItForGood() {
        World world = World.plan().regions("east").start();
        Operator operator = new Operator(world, "east");
        operator.awaitHealthy();
        SimulatedNode leader = world.node("east-0");
        world.network()
                .partition(
                        List.of(leader.host()),
                        List.of(
                                world.node("east-1").host(),
                                world.node("east-2").host()));
        leader.pause();
        world.run(Duration.ofSeconds(20));
        operator.amend(new MetadataChange.Issue(new Token("new", Tokens.digest(SECRET), Grant.everything("new"))));

        leader.resume();

        assertThat(Probe.client(world, "east-0", SECRET).refusal().cause()).isEqualTo(Cause.UNAVAILABLE);
    }

    @Test
    void anUnknownOneIsRefusedForGoodThoughTheKeepersAreFarApart() {
        World world = World.plan()
                .delays(Duration.ofMillis(1), Duration.ofMillis(300))
                .start();
        new Operator(world, "east").awaitHealthy();

        assertThat(Probe.client(world, "west-1", SECRET).refusal().cause()).isEqualTo(Cause.TOKEN);
    }
}
