package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name is freed when its session expires, though a process may be on its way there. */
class SessionNamesTest {
    private static final List<String> REGIONS = List.of("east", "west", "south");
    private static final int LIFETIME_MILLIS = 3_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNameIsNeverOpenInTwoKernels(long seed) {
        var random = new Random(seed);
        World world = World.plan()
                .seed(seed)
                .settings(new Settings(32_768, 100, 900, 600_000, LIFETIME_MILLIS, 60_000))
                .start();
        Set<Integer> kernels = new HashSet<>();
        for (int round = 0; round < 15; round++) {
            List<SimulatedClient> processes = new ArrayList<>();
            for (int number = 0; number < 3; number++) {
                SimulatedClient process = world.clientProcess(
                        "till-" + round + "-" + number,
                        REGIONS.get(random.nextInt(3)),
                        options -> options.named("till"));
                processes.add(process);
                world.runUntil(() -> random.nextInt(60) == 0);
                var cut = world.network()
                        .partition(
                                List.of(process.host()),
                                world.nodes().stream().map(SimulatedNode::host).toList());
                world.after(Duration.ofMillis(random.nextInt(4 * LIFETIME_MILLIS)), cut::mend);
                world.run(Duration.ofMillis(random.nextInt(2 * LIFETIME_MILLIS)));
            }
            world.run(Duration.ofSeconds(25));

            List<Client> living = processes.stream()
                    .map(SimulatedClient::client)
                    .filter(client -> !client.ended().isDone())
                    .toList();
            assertThat(living).hasSizeLessThan(2);
            living.forEach(client -> kernels.add(client.kernel()));
            processes.forEach(SimulatedClient::crash);
            world.run(Duration.ofMillis(LIFETIME_MILLIS - 200 + random.nextInt(500)));
        }
        assertThat(kernels).hasSizeGreaterThan(1);
    }
}
