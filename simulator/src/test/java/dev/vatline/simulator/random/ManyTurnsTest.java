package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Kernel;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.AuditEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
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
}
