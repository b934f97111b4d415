package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static dev.vatline.simulator.client.ClientTestBase.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure.Certainty;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.network.Host;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A call on a promise whose resolver is dropped did not run, unless a backup's cluster may have used the resolver. */
class DroppedResolverCertaintyTest {
    private final World world = World.plan().regions("east").start();

    @Test
    void aKernelThatIsAddedAfterAFullRestartIsCertain() {
        world.settle();
        world.losePower();
        world.nodes().forEach(SimulatedNode::restart);
        world.run(Duration.ofSeconds(10));
        addNode(world);

        assertThat(world.node("east-0").metadata().hasSkipped()).isTrue();
        assertEveryKernelSays(world, NOT_RUN);
    }

    @Test
    void noKernelOfARestoredClusterIs(@TempDir Path folder) {
        World restored = World.plan()
                .regions("east")
                .restoring(Backups.take(world, folder))
                .start();
        addNode(restored);

        assertEveryKernelSays(restored, UNKNOWN);
    }

    private static void addNode(World growing) {
        growing.startNode("east-3", "east");
        growing.await(growing.operator("east")
                .ask(new AdminRequest.Amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")))));
        growing.run(Duration.ofSeconds(30));
    }

    private static void assertEveryKernelSays(World cluster, Certainty certainty) {
        assertThat(cluster.kernelIds()).hasSize(4);
        for (int kernel : cluster.kernelIds()) {
            Client client = cluster.clientProcess("caller-" + kernel, "east", options -> options.onKernel(kernel))
                    .client();
            Deferred<Desk> later = client.newPromise();
            var note = later.promise().as(Desk.class).note(1);
            client.release(later.resolver());

            assertFails(() -> client.await(note), certainty, "ResolverDropped");
        }
    }
}
