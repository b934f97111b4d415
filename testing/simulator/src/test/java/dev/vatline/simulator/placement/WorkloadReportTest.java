package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.VatLoad;
import dev.vatline.kernel.Workload;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a kernel reports of its vats, for the console and the status. */
class WorkloadReportTest {
    interface Worker extends Remote {
        void work();

        void jam();
    }

    interface Steps {
        void fail();
    }

    static final class Idler extends Durable<Steps> implements Worker, Steps {
        @Override
        public void work() {}

        @Override
        public void jam() {
            later().fail();
        }

        @Override
        public void fail() {
            throw new IllegalStateException("a bug");
        }
    }

    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(1)
            .replicas(1)
            .development()
            .turnTimes(delivery -> Duration.ofMillis(delivery.vatName().startsWith("slow") ? 40 : 0))
            .start();
    private final Client client = world.client("east");
    private final Operator operator = new Operator(world, "east");

    @Test
    void theVatWithTheMostCallsIsReportedBesideThoseThatTakeTheMostTime() {
        List<Worker> slow =
                IntStream.range(0, 8).mapToObj(i -> create("slow-" + i)).toList();
        Worker quick = create("quick");
        slow.forEach(worker -> send(worker, 2));
        send(quick, 100);
        world.run(Duration.ofSeconds(1));

        assertThat(workload().busiest().stream().max(VatLoad.BY_CALLS).map(VatLoad::name))
                .contains("quick");
    }

    @Test
    void aVatThatIsBehindIsNamedUntilItHasCaughtUp() {
        send(create("slow"), 1200);
        world.run(Duration.ofSeconds(10));

        assertThat(workload().inboxes().getFirst().waiting()).isBetween(900L, 1000L);
        assertThat(operator.health().notices())
                .singleElement()
                .asString()
                .matches("the vat slow is 9.. messages behind.*");

        world.run(Duration.ofSeconds(50));
        assertThat(workload().inboxes()).isEmpty();
        assertThat(operator.health().notices()).isEmpty();
    }

    @Test
    void aVatWhoseCallsWaitBehindAParkedStepIsNamed() {
        Worker worker = create("jammed");
        worker.jam();
        world.run(Duration.ofSeconds(1));
        send(worker, 720);
        world.run(Duration.ofSeconds(20));

        assertThat(workload().inboxes()).singleElement().satisfies(inbox -> {
            assertThat(inbox.load().name()).isEqualTo("jammed");
            assertThat(inbox.waiting()).isEqualTo(720);
        });
    }

    private Worker create(String name) {
        return client.await(client.create(name, Worker.class, Blueprint.of(Idler.class)));
    }

    private static void send(Worker worker, int calls) {
        IntStream.range(0, calls).forEach(_ -> worker.work());
    }

    private Workload workload() {
        return operator.status().nodes().getFirst().activity().kernels().getFirst();
    }
}
