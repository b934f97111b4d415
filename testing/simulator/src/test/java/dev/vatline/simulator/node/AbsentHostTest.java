package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.simulator.World;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.FromClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A hand-made client can name any kernel's host. */
class AbsentHostTest {
    private final World world = World.plan().regions("east").start();

    @Test
    void aCallToAKernelThatDoesNotExistIsRefused() {
        world.runUntil(() -> world.leaderOf(0) != null);
        List<FromClient> messages = List.of(
                new FromClient.Attach("raw", false, 1, false, 0),
                new FromClient.Request(
                        1, List.of(new Act.Send(Names.host(20_000), Value.EMPTY, Names.NONE)), null, null));

        Probe.client(world, world.leaderOf(0).name(), World.TOKEN)
                .send(new ToNode.Attach(0).encode())
                .send(new ToNode.Packet(FromClient.encode(messages)).encode());
        world.run(Duration.ofSeconds(5));

        assertThat(world.kernel(0).census().sessions()).isPositive();
        assertThat(world.census().unacknowledgedFrames()).isZero();
    }
}
