package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.kernel.MergeProgress;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Kernel 2, in the west, is merged into kernel 3. It deletes each row as it sends it. */
class ListsDuringAMergeTest {
    private final World world =
            World.plan().regions("east", "west").nodesPerRegion(2).replicas(1).start();

    @Test
    void aKernelThatHasGivenRowsAwayCountsAsSilent() {
        Client client = world.clientProcess("teller", "west", options -> options.onKernel(2))
                .client();
        client.release(client.await(Traffic.create(client, "tally", 0)).count(7));
        IntStream.range(0, 16).forEach(n -> client.await(Traffic.create(client, "spare" + n, 0)));
        IntStream.range(0, 16).forEach(n -> client.await(client.end("spare" + n)));
        world.run(Duration.ofSeconds(5));
        List<AuditLog.Line> entries = AuditLog.read(probe(), Instant.EPOCH).entries();
        Probe early = probe();
        assertThat(AuditLog.read(early, Instant.EPOCH).silent()).isEmpty();

        new Operator(world, "east").amend(new Amendment.Retire(List.of(2), ""));

        world.runUntil(() -> world.nodes().stream()
                .flatMap(node -> node.drivers().stream())
                .anyMatch(driver ->
                        driver.id() == 2 && driver.kernel().mergeProgress().compareTo(MergeProgress.MERGING) >= 0));
        var cut = world.isolate("west");

        assertThat(AuditLog.read(early, Instant.EPOCH).silent()).contains("kernel 2");

        cut.mend();
        world.runUntil(() -> world.map().isRetired(2));
        assertThat(new Incidents(probe(), Space.FAILURES, null, null).list(1).total())
                .isOne();
        assertThat(AuditLog.read(probe(), Instant.EPOCH).entries()).containsAll(entries);
    }

    private Probe probe() {
        return new Probe(world.operator("west"), world::await, (_, _) -> {});
    }
}
