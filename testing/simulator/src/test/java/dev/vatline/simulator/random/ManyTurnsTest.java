package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.node.auditlog.AuditCopier;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.AuditEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManyTurnsTest {
    /** Each copy is a turn that reads a few rows of the host's tables. */
    @Test
    void aBurstOfAuditCopiesIsSpreadOverSeveralSteps() {
        World world = World.plan()
                .regions("east")
                .wrapKernels((id, rows, programs, settings) -> {
                    StepBudget budget = new StepBudget(rows);
                    return budget.around(Kernel.open(id, budget, programs, settings));
                })
                .start();
        long nowMillis = world.now().toEpochMilli();
        for (int round = 0; round < 2; round++) {
            for (int number = 0; number < 400; number++) {
                world.kernel(0)
                        .auditCopy(List.of(nowMillis + number, "ann", "end", "vat " + round, "", AuditEntry.DONE));
            }
            world.client("east").close();
            world.run(Duration.ofSeconds(10));
        }

        assertThat(AuditLog.read(new Probe(world.operator("east"), world::await, (_, _) -> {}), Instant.EPOCH)
                        .entries())
                .hasSize(800);
    }

    @Test
    void pagesOfAuditCopiesThatAreRepeatedDoNotPileUpAtTheHost() {
        World world = World.plan().regions("east").start();
        List<AuditEntry> page = IntStream.range(0, 200)
                .mapToObj(number ->
                        new AuditEntry(world.now().toEpochMilli(), "ann", "end", "vat " + number, "", AuditEntry.DONE))
                .toList();
        world.run(Duration.ofSeconds(15));
        Kernel kernel = world.kernel(0);

        assertThat(IntStream.range(0, 50)
                        .filter(_ -> AuditCopier.offer(kernel, page))
                        .count())
                .isOne();

        Client client = world.clientProcess("script", "east", options -> options.onKernel(0))
                .client();
        client.await(client.frontDesk().nowMillis());
        assertThat(AuditCopier.offer(kernel, page)).isTrue();
    }

    @Test
    void auditCopiesOfOneMillisecondWithTheSameNumberAreAllKept() {
        World world = World.plan().regions("east").start();
        List<AuditEntry> page = Stream.of("AaAa", "AaBB", "BBAa")
                .map(vat -> new AuditEntry(world.now().toEpochMilli(), "ann", "end", vat, "", AuditEntry.DONE))
                .toList();
        assertThat(page)
                .extracting(AuditEntry::number)
                .containsOnly(page.getFirst().number());
        world.run(Duration.ofSeconds(15));

        assertThat(AuditCopier.offer(world.kernel(0), page)).isTrue();
        Client client = world.clientProcess("script", "east", options -> options.onKernel(0))
                .client();
        client.await(client.frontDesk().nowMillis());
        world.run(Duration.ofSeconds(1));

        assertThat(AuditLog.read(new Probe(world.operator("east"), world::await, (_, _) -> {}), Instant.EPOCH)
                        .entries())
                .extracting(AuditLog.Line::subject)
                .containsExactly("AaAa", "AaBB", "BBAa");
    }

    /** An inbox that has been emptied uses the same indexes again. */
    @Test
    void aHostThatKeepsUpTakesAnyNumberOfAuditCopies() {
        World world = World.plan().regions("east").start();
        world.run(Duration.ofSeconds(15));
        Client client = world.clientProcess("script", "east", options -> options.onKernel(0))
                .client();

        for (int round = 0; round < 10; round++) {
            String subject = "vat " + round;
            List<AuditEntry> page = IntStream.range(0, 50)
                    .mapToObj(number -> new AuditEntry(
                            world.now().toEpochMilli(), "ann", "end", subject, "" + number, AuditEntry.DONE))
                    .toList();
            assertThat(AuditCopier.offer(world.kernel(0), page))
                    .as("page %d", round)
                    .isTrue();
            client.await(client.frontDesk().nowMillis());
        }

        assertThat(AuditLog.read(new Probe(world.operator("east"), world::await, (_, _) -> {}), Instant.EPOCH)
                        .entries())
                .hasSize(500);
    }
}
