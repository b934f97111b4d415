package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.examine.Query;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Promises;
import dev.vatline.node.diagnosis.VatSizes;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Diagnosis in a large, replicated cluster with a node paused. {@code -Dvatline.nodes} sets its size. */
class ManyKernelsTest {
    private static final int NODES = Integer.getInteger("vatline.nodes", 30);

    private final World world = World.plan().nodesPerRegion(NODES / 3).start();
    private final AdminClient operator = world.operator("east");

    @Test
    void everyKernelAnswersThroughAFailover() {
        Client client = world.client("east");
        Desk ann = client.create("ann", Desk.class, Blueprint.of(Clerk.class).onKernel(1));
        Desk bob = client.create("bob", Desk.class, Blueprint.of(Clerk.class).onKernel(NODES - 1));
        Promise<Long> stuck = ann.plusOne(bob);
        world.settle();
        world.leaderOf(NODES - 1).pause();
        world.run(Duration.ofSeconds(3));

        assertThat(Office.text(timed("why", probe -> Why.explain(probe, Office.name(stuck)))))
                .contains("vat \"bob\" must decide");
        assertThat(timed("promises", probe -> Promises.list(probe, Query.Sieve.OLDEST, 20))
                        .promises())
                .hasSize(4);
        assertThat(timed("vats", probe -> VatSizes.list(probe, "", VatSizes.Order.SIZE, 20, VatSizes.Counting.COUNTERS))
                        .count())
                .isEqualTo(3);
        assertThat(timed("cycles", probe -> Cycles.find(probe, new Cycles.Search(1, 1 << 24), 1))
                        .cycles())
                .isEmpty();
    }

    private <T> T timed(String name, Function<Probe, T> question) {
        long startNanos = world.nowNanos();
        Probe probe = new Probe(operator, world::await, (_, _) -> {});
        T answer = question.apply(probe);
        assertThat(probe.silentKernels()).isEmpty();
        System.out.printf(
                "%s at %d nodes: %d simulated ms%n", name, NODES, (world.nowNanos() - startNanos) / 1_000_000);
        return answer;
    }
}
