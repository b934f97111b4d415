package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.DeadLinks;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void statusNamesADeadLinkBeforeAnyCallWaits() {
        world.network()
                .partition(
                        List.of(world.leaderOf(1).host()),
                        List.of(world.leaderOf(4).host()));
        world.run(Duration.ofMinutes(1));

        assertThat(new DeadLinks(operator.status(), world.operator("east"), world::await)
                        .tryIfFew()
                        .problems())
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
    void anIdleDeadLinkIsNamedAmongOverTwelveLeaders() {
        World large = World.plan()
                .tuning(Tuning.DEFAULT.withoutDiversions())
                .regions("east", "west")
                .nodesPerRegion(7)
                .start();

        assertThat(deadLinksAfterACut(large)).endsWith(": east-1 and west-1");
    }

    @Test
    void aLargeClusterIsToldThatItsLinksWereNotTriedAndOpensNone() {
        World large = World.plan().regions("east", "west").nodesPerRegion(7).start();
        new Operator(large, "east").awaitHealthy();
        var links = new DeadLinks(new Operator(large, "east").status(), large.operator("east"), _ -> {
            throw new AssertionError("a link was tried");
        });

        assertThat(links.tryIfFew().problems()).isEmpty();
        assertThat(links.tryIfFew().untried())
                .singleElement()
                .asString()
                .startsWith("none of the 91 links between the 14 nodes");
    }

    @Test
    void aLinkWhoseTrialFailsOtherwiseIsNotTakenForSound() {
        operator.awaitHealthy();
        var links = new DeadLinks(operator.status(), world.operator("east"), _ -> new AdminReply.Refused("no"));

        assertThat(links.tryIfFew().problems()).isEmpty();
        assertThat(links.tryIfFew().untried()).singleElement().asString().contains("could not be tried: east-0 and");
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
        var findings = new DeadLinks(new Operator(cluster, "east").status(), cluster.operator("east"), cluster::await)
                .tryAll();
        assertThat(findings.untried()).isEmpty();
        return String.join("\n", findings.problems());
    }
}
