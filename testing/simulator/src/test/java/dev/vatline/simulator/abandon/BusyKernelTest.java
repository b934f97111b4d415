package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class BusyKernelTest {
    private final World world = World.plan().regions("east").start();

    @Test
    void theRepairsWaitForAKernelThatHasNotHeardOfTheLastSurveysEnd() {
        var leader = world.map().nodes().stream()
                .filter(node -> node.name().equals(world.leaderOf(0).name()))
                .findFirst()
                .orElseThrow();
        var earlier = new AdminRequest.Copy(0, 42, AdminRequest.Copy.Step.PREPARE);
        assertThat(world.await(world.operator("east")
                        .startingAt(List.of(leader.address()))
                        .ask(earlier)))
                .isInstanceOf(AdminReply.Done.class);

        assertThat(new SimulatedSalvage(world, "east").start().run(false).surveys())
                .isOne();
    }
}
