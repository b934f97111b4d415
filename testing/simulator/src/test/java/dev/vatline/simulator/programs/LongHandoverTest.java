package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.MoveProgress;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.World;
import dev.vatline.simulator.programs.IncidentsOfMovingVatsTest.Clumsy;
import dev.vatline.simulator.programs.IncidentsOfMovingVatsTest.Stumbler;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an operator sees while a vat's many parked turns are handed over. */
class LongHandoverTest {
    private static final int OBJECTS = 3000;

    interface Troupe extends Remote {
        Promise<Void> perform();
    }

    static final class Circus extends Durable<Void> implements Troupe {
        @Override
        public Promise<Void> perform() {
            for (int i = 0; i < OBJECTS; i++) {
                export(Stumbler.class, new Clumsy()).stumble();
            }
            return Promise.done();
        }
    }

    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(2)
            .replicas(1)
            .settings(Settings.DEFAULT.withChunkBytes(4 << 10))
            .start();
    private final Client client = world.client("east");
    private CompletableFuture<Directory.Entry> moved;

    @BeforeEach
    void startToMove() {
        client.await(client.create("a", Troupe.class, Blueprint.of(Circus.class).onKernel(0))
                .perform());
        world.run(Duration.ofSeconds(5));
        moved = client.future(client.frontDesk().move(Move.to("a", 1, Move.Authority.FORCED)));
    }

    @Test
    void theMoveIsSeenToAdvanceWhileItsVatIsStopped() {
        MoveProgress progress = new MoveProgress(new Probe(world.operator("east"), world::await, (_, _) -> {}), "a", 0);
        List<Boolean> advances = new ArrayList<>();
        while (!moved.isDone()) {
            boolean hasAdvanced = progress.look();
            if (progress.words().startsWith("Stopped")) {
                advances.add(hasAdvanced);
            }
        }

        assertThat(advances.stream().filter(hasAdvanced -> hasAdvanced)).hasSizeGreaterThan(10);
        assertThat(world.await(moved).kernel()).isOne();
    }

    @Test
    void everyParkedTurnIsCountedOnceThroughoutTheMove() {
        while (!moved.isDone()) {
            assertThat(waitingWork())
                    .singleElement()
                    .asString()
                    .startsWith("parked turns: 3000")
                    .doesNotContain("with -");
            world.run(Duration.ofMillis(10));
        }
        world.run(Duration.ofSeconds(10));

        assertThat(waitingWork()).singleElement().asString().startsWith("parked turns: 3000, with 0 more");
    }

    @Test
    void aCountThatTakesTooLongIsGivenRoughly() {
        world.run(Duration.ofMillis(10));

        assertThat(waitingWork((_, _) -> world.run(Duration.ofSeconds(6))))
                .singleElement()
                .asString()
                .contains("roughly, since vats are moving");
    }

    private List<String> waitingWork() {
        return waitingWork((_, _) -> {});
    }

    private List<String> waitingWork(Probe.Progress progress) {
        AdminReply reports = world.await(world.operator("east").ask(new AdminRequest.Status()));
        return Incidents.waitingWork(
                new Health((AdminReply.Reports) reports),
                () -> new Probe(world.operator("east"), world::await, progress));
    }
}
