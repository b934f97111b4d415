package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.base.Rows;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.runtime.fatal.Culprit;
import dev.vatline.runtime.fatal.Culprits;
import dev.vatline.runtime.fatal.RunningTurns;
import dev.vatline.simulator.World;
import dev.vatline.simulator.programs.first.Shop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sound call's node is killed from outside while it runs. Each new process inherits the last one's slate. */
class KilledTurnsTest {
    private static final class Slate implements RunningTurns.Slate {
        final Map<Integer, Culprit> lines = new HashMap<>();

        @Override
        public void write(int line, Culprit culprit) {
            lines.put(line, culprit);
        }

        @Override
        public void wipe(int line) {
            lines.remove(line);
        }
    }

    private List<Culprit> leftByKill = List.of();
    private int killsLeft;
    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(1)
            .replicas(1)
            .wrapKernels(this::open)
            .start();
    private final Client client = world.client("east");

    @Test
    void aSoundCallRunsAfterOneKill() {
        assertRunsAfter(1);
    }

    @Test
    @ExpectedToFail(
            value = "two kills look like a turn that halts its node, and only an operator retries that",
            withExceptions = AssertionError.class)
    void aSoundCallRunsInTheEndAfterTwo() {
        assertRunsAfter(2);
    }

    private void assertRunsAfter(int kills) {
        Till till = client.await(client.create("till", Till.class, Blueprint.of(Shop.class)));
        world.losePower();
        world.heal();
        killsLeft = kills;

        Promise<Long> total = till.add(5);
        world.run(Duration.ofHours(1));

        assertThat(killsLeft).isZero();
        assertThat(world.kernel(0).parkedTurns()).map(ParkedTurn::failure).isEmpty();
        assertThat(client.await(total)).isEqualTo(5);
    }

    private Kernel open(int id, Rows rows, Programs programs, Settings settings) {
        Slate slate = new Slate();
        Culprits culprits = new Culprits(new RunningTurns(slate));
        leftByKill.forEach(culprits::inherit);
        leftByKill = List.of();
        Programs watched = culprits.around(delivery -> {
            if (killsLeft > 0 && leftByKill.isEmpty() && delivery.vatName().equals("till")) {
                killsLeft--;
                leftByKill = List.copyOf(slate.lines.values());
                world.after(Duration.ZERO, () -> {
                    world.losePower();
                    world.heal();
                });
            }
            return programs.run(delivery);
        });
        return Kernel.open(id, rows, watched, settings);
    }
}
