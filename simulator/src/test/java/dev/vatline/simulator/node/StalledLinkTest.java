package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.DeadLinks;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StalledLinkTest {
    private final World world = World.plan()
            .tuning(Tuning.DEFAULT.withoutDiversions())
            .regions("east", "west")
            .start();
    private final Operator operator = new Operator(world, "east");

    @Test
    void statusNamesTwoLeadersThatCannotReachEachOther() {
        operator.awaitHealthy();
        Client client = world.clientProcess("payer", "east", options -> options.onKernel(1))
                .client();
        Traffic.Tally far = client.await(Traffic.create(client, "far", 4));
        var cut = world.network()
                .partition(
                        List.of(world.leaderOf(1).host()),
                        List.of(world.leaderOf(4).host()));

        Promise<?> counted = far.count(1);
        world.run(Duration.ofSeconds(8));

        assertThat(counted.isSettled()).isFalse();
        assertThat(operator.health().problems())
                .anyMatch(problem -> problem.contains("from kernel 1 on east-1 to kernel 4 on west-1"));
        cut.mend();
        client.await(counted);
        operator.awaitHealthy();
    }

    @Test
    void itDoesSoBeforeAnyCallWaits() {
        world.network()
                .partition(
                        List.of(world.leaderOf(1).host()),
                        List.of(world.leaderOf(4).host()));
        world.run(Duration.ofMinutes(1));

        assertThat(new DeadLinks(operator.status(), world.operator("east"), world::await).allProblems())
                .singleElement()
                .asString()
                .endsWith(": east-1 and west-1");
        world.heal();
        operator.awaitHealthy();
        assertThat(deadLinksOf(world)).isEmpty();
    }

    @Test
    void aLinkWithAWayRoundIsNotDead() {
        assertThat(deadLinksAfterACut(World.plan().regions("east", "west").start()))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {350, 600})
    void aSlowLinkIsNotDead(int oneWayMillis) {
        Host near = world.node("east-1").host();
        Host far = world.node("west-1").host();
        world.network().setDelay(near, far, Duration.ofMillis(oneWayMillis));
        world.network().setDelay(far, near, Duration.ofMillis(oneWayMillis));
        world.run(Duration.ofMinutes(1));

        assertThat(deadLinksOf(world)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "it would connect every pair of nodes", withExceptions = AssertionError.class)
    void anIdleDeadLinkIsNamedAmongOverTwelveLeaders() {
        World large = World.plan()
                .tuning(Tuning.DEFAULT.withoutDiversions())
                .regions("east", "west")
                .nodesPerRegion(7)
                .start();

        assertThat(deadLinksAfterACut(large)).contains("east-1 and west-1");
    }

    private static String deadLinksAfterACut(World cluster) {
        cluster.network()
                .partition(
                        List.of(cluster.node("east-1").host()),
                        List.of(cluster.node("west-1").host()));
        cluster.run(Duration.ofMinutes(1));
        return deadLinksOf(cluster);
    }

    private static String deadLinksOf(World cluster) {
        return new DeadLinks(new Operator(cluster, "east").status(), cluster.operator("east"), cluster::await)
                .find()
                .orElse("");
    }
}
