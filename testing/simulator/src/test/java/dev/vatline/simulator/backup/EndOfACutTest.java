package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that has read a cut leaves the kernels free for the next. */
class EndOfACutTest {
    @Test
    void aSearchForCyclesCanFollowADistantBackupAtOnce(@TempDir Path folder) {
        World world = World.plan().regions("east").start();
        Set<Host> operators = new LinkedHashSet<>();
        world.network().tap((from, _, _) -> {
            if (from.name().startsWith("operator-")) {
                operators.add(from);
            }
        });
        AdminClient distant = world.operator("east");

        Backups.take(world, distant, folder, (_, _, _) -> {
            for (Host operator : operators) {
                world.nodes().forEach(node -> world.network().setDelay(operator, node.host(), Duration.ofMillis(300)));
            }
        });

        Probe probe = new Probe(world.operator("east"), world::await, (_, _) -> {});
        assertThatCode(() -> Cycles.find(probe, new Cycles.Search(1, Long.MAX_VALUE), 1))
                .doesNotThrowAnyException();
    }
}
