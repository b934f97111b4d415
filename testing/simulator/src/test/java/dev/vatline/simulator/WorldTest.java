package dev.vatline.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.turn.Programs;
import java.time.Duration;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

/** The world hides nothing that goes wrong, and says clearly when it is misused. */
class WorldTest {
    private final Plan small = World.plan().seed(42).nodesPerRegion(1).replicas(1);

    /** In production the node would log this, reopen the kernel and go on. */
    @Test
    void aKernelThatThrowsEndsTheRun() {
        Programs broken = _ -> {
            throw new IllegalStateException("a bug");
        };
        World world = small.wrapKernels((id, rows, _, settings) -> Kernel.open(id, rows, broken, settings))
                .start();
        Client client = world.client("east");

        assertThatThrownBy(() -> client.await(client.lookup("anything", Remote.class)))
                .isInstanceOf(SimulationFailure.class)
                .hasMessageContainingAll("east-0", "seed 42")
                .hasRootCauseMessage("a bug");
    }

    @Test
    void settlingWithANodeDownNamesIt() {
        World world = small.start();
        world.node("west-0").crash();

        assertThatThrownBy(world::settle).hasMessageContainingAll("kernels [1]", "west-0 is down");
    }

    @Test
    void aTaskInsideTheSimulationCannotWait() {
        World world = small.start();
        world.after(Duration.ZERO, world::settle);

        assertThatThrownBy(() -> world.run(Duration.ofSeconds(1))).hasMessageContaining("cannot wait");
    }

    @Test
    void unknownNamesAreRefused() {
        World world = small.start();

        assertThatThrownBy(() -> world.client("north")).hasMessage("there is no region north");
        assertThatThrownBy(() -> world.node("east-1")).hasMessageContaining("among [east-0, west-0, south-0]");
        assertThatThrownBy(() -> world.nodeOf("nobody")).hasMessage("there is no vat named nobody");
    }

    @Test
    void theScheduleSparesTheOnlyCopyOfAKernel() {
        World world = small.start();
        FaultSchedule faults = world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(500));
        world.run(Duration.ofMinutes(10));

        assertThat(Fault.values()).allMatch(fault -> fault.losesData() == (faults.count(fault) == 0));
    }
}
