package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.platform.Connection;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HandshakeFloodTest {
    @Test
    void aClientConnectsWhileOneStrangerDialsWithoutPause() {
        World world = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .costs(Costs.TWO_CORES)
                .start();
        SimulatedClient stranger = world.clientProcess("stranger", "east");
        Connection.Listener deaf = new Connection.Listener() {
            @Override
            public void received(Connection connection, byte[] packet) {}

            @Override
            public void closed(Connection connection, String reason) {}
        };
        for (int dial = 0; dial < 20_000; dial++) {
            world.after(
                    Duration.ofNanos(100_000L * dial),
                    () -> stranger.host().dial(Host.addressOf("east-0"), stranger.loop(), deaf));
        }
        world.run(Duration.ofMillis(100));

        Promise<?> names = world.client("east").list("", "", 1);

        assertThat(world.runUntil(names::isSettled, Duration.ofSeconds(1)))
                .as("the client is answered")
                .isTrue();
    }
}
