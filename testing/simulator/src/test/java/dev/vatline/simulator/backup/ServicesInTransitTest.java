package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.backup.Restore;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore must ask about posts if the copy will have a service, wherever that was at the cut. */
class ServicesInTransitTest {
    @TempDir
    Path folder;

    @Test
    void aServiceThatIsBeingMovedIsFound() {
        World world = plan().start();
        world.createService("bank", ServicePolicy.DEFAULT);
        keepMoving(world.client("east"), 0);

        for (int cut = 0; cut < 20; cut++) {
            world.run(Duration.ofMillis(world.random().nextInt(100)));
            assertThat(Backups.take(world, folder.resolve("cut-" + cut)).mayHaveService())
                    .isTrue();
        }
    }

    @Test
    void aServiceThatIsBeingMadeIsFound() {
        int made = 0;
        for (int millis = 0; millis <= 400; millis += 40) {
            World world = plan().start();
            Client client = world.client("east");
            client.await(client.frontDesk().services());
            world.after(Duration.ofMillis(millis), () -> {
                var _ = client.frontDesk().createService("bank", ServicePolicy.DEFAULT, Optional.of("west"));
            });
            Restore backup = Backups.take(world, folder.resolve("cut-" + millis));

            World restored = plan().restoring(backup).start();
            restored.settle();
            Client other = restored.client("east");
            if (!other.await(other.frontDesk().services()).isEmpty()) {
                assertThat(backup.mayHaveService()).isTrue();
                made++;
            }
        }
        assertThat(made).isPositive();
    }

    private static void keepMoving(Client client, int kernel) {
        var _ = client.future(client.frontDesk().move(Move.to("bank", kernel, Move.Authority.FORCED)))
                .thenRun(() -> keepMoving(client, 1 - kernel));
    }

    private static Plan plan() {
        return World.plan().regions("east", "west").nodesPerRegion(1).replicas(1);
    }
}
