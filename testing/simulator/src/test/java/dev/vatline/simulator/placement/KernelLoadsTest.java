package dev.vatline.simulator.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.admin.Health;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The measure by which a drain chooses the kernels that it retires. */
class KernelLoadsTest {
    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(3)
            .replicas(1)
            .costs(Costs.TWO_CORES)
            .turnTimes(_ -> ofMillis(1))
            .start();
    private final Operator operator = new Operator(world, "east");

    @Test
    void manyQuietVatsAreBusierThanOneThatDoesLessThanAllOfThem() {
        Client client = world.client("east");
        Traffic.Tally lone = client.await(Traffic.create(client, "lone", 1));
        List<Traffic.Tally> crowd = IntStream.range(0, 100)
                .mapToObj(vat -> client.await(Traffic.create(client, "even-" + vat, 0)))
                .toList();
        world.run(ofSeconds(10));

        for (int call = 0; call < 3000; call++) {
            var _ = crowd.get(call % crowd.size()).count(call / crowd.size() + 1);
            if (call % 3 == 0) {
                var _ = lone.count(call / 3 + 1);
            }
            world.run(ofMillis(4));
        }

        Health health = operator.health();
        assertThat(health.coresOf(0)).isBetween(0.2, 0.35);
        assertThat(health.coresOf(1)).isBetween(0.06, 0.12);
    }

    @Test
    void aKernelWithNoLeaderIsNotTakenForIdle() {
        world.leaderOf(2).crash();
        world.run(ofSeconds(5));

        Health health = operator.health();
        assertThat(health.coresOf(2)).isGreaterThan(health.coresOf(1));
    }
}
