package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.simulator.FaultSchedule;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OldFoldersTest {
    private static final int KERNEL = 1;

    @Test
    void anElectionOnOldFoldersThatServesNothingIsNoLostCommit() {
        World world =
                World.plan().nodesPerRegion(2).spreadReplicas().mapOfThree().start();
        assertThat(world.map().kernel(KERNEL).replicas())
                .doesNotContainAnyElementsOf(
                        world.node("east-0").metadata().keepers().replicas());
        FaultSchedule schedule = world.injectFaults(Set.of(), Duration.ofSeconds(1));
        schedule.aimAtConsensus();
        // The check knows only the terms that it has seen begin.
        world.losePower();
        world.heal();
        // Its request commits after the folders have been copied.
        Client client = world.clientProcess("caller", "east", options -> options.onKernel(KERNEL))
                .client();
        world.after(Duration.ofSeconds(15), () -> {
            var _ = client.end("nobody");
        });

        new OldFolders(world, schedule).play();
        world.run(Duration.ofSeconds(15));

        assertThat(world.leaderOf(KERNEL).drivers()).anyMatch(driver -> driver.id() == KERNEL);
    }
}
