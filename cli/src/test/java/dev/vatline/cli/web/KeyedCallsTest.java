package dev.vatline.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.World;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyedCallsTest {
    private World world;

    @ParameterizedTest
    @ValueSource(ints = {2, 24, 168})
    void aKeyIsKeptThroughAPowerLossForItsLifetimeAndThenLeavesNothing(int hours) {
        Settings usual = Settings.DEFAULT;
        world = World.plan()
                .settings(new Settings(
                        usual.cachedRows(),
                        usual.lazyMillis(),
                        usual.resendMillis(),
                        usual.sessionMillis(),
                        usual.lastingSessionMillis(),
                        Duration.ofHours(hours).toMillis()))
                .start();
        Client client = world.client("east");
        client.await(client.create("log", Playground.class, Blueprint.of(Player.class, "log")));
        assertThat(add("east")).isEqualTo(1L);

        world.losePower();
        world.heal();
        world.skip(Duration.ofHours(hours - 1));
        assertThat(add("west")).isEqualTo(1L);

        world.skip(Duration.ofHours(2));
        world.settle();
        assertThat(add("east")).isEqualTo(2L);

        world.skip(Duration.ofHours(hours + 1));
        world.assertTablesEmpty();
    }

    private Object add(String region) {
        try (Client client = world.client(region)) {
            Scope scope = References.handleOf(client.frontDesk()).scope();
            Packed message = Packed.of(Values.message("add", List.of("item"), scope), scope);
            return client.await(client.await(client.frontDesk().callOnce("key", "request", "log", List.of(message)))
                    .last());
        }
    }
}
