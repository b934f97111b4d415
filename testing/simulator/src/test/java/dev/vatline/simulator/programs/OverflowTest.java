package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.MeteredWorld;
import dev.vatline.simulator.OtherJvm;
import dev.vatline.simulator.World;
import dev.vatline.simulator.programs.deep.Diver;
import dev.vatline.simulator.programs.deep.Diver.Descent;
import dev.vatline.simulator.programs.deep.Diver.Operation;
import dev.vatline.simulator.programs.deep.DiverVat;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bob's stack overflows at every depth of every operation. Ann, on his kernel, must lose nothing. */
class OverflowTest {
    private static final int ROWS_EACH_ROUND = 40;

    /** The two vats, and what each must have saved. */
    private static final class Neighbours {
        private final Client client;
        private final Diver ann;
        private final Diver bob;
        private int annsRows;
        private int bobsDives;

        Neighbours(Client client, Blueprint blueprint) {
            this.client = client;
            ann = client.create("ann", Diver.class, blueprint.onKernel(0));
            bob = client.create("bob", Diver.class, blueprint.onKernel(0));
            client.await(bob.fill(0, 100));
        }

        /** Ann's newest rows are still to be put in order, and whoever scans next does that. */
        boolean dive(Operation operation, Descent descent, int levels) {
            client.await(ann.fill(annsRows % 200, ROWS_EACH_ROUND));
            annsRows += ROWS_EACH_ROUND;
            try {
                assertThat(client.await(bob.dive(operation, descent, levels))).isEqualTo(1);
                bobsDives++;
                return true;
            } catch (Failure failure) {
                if (descent != Descent.CATCHING) {
                    assertThat(failure.type()).as("%s: %s", operation, failure).isEqualTo("TurnAborted");
                }
                return false;
            } finally {
                assertThat(client.await(ann.countRows())).isEqualTo(Math.min(200, annsRows));
                assertThat(client.await(bob.countDives())).isEqualTo(bobsDives);
            }
        }

        /** From a little too deep to even start, until the operation fits. */
        void sweep(Descent descent) {
            int tooDeep = 0;
            for (Operation operation : Operation.values()) {
                // Frames shrink as the code is compiled, so the edge is looked for again.
                for (int step = 1; dive(Operation.NOTHING, descent, tooDeep); step += 1 + step / 2) {
                    tooDeep += step;
                }
                for (int shallower = 0; !dive(operation, descent, tooDeep - shallower); ) {
                    shallower += 1 + shallower / 2;
                }
            }
        }
    }

    @Test
    void anUnmeteredTurnThatCatchesOverflowsHarmsNothing() throws InterruptedException, ExecutionException {
        onShortStack(OverflowTest::catchOverflowsInEachOperation);
    }

    @Test
    void aScanThatOverflowsKeepsANeighboursNewestRows() throws InterruptedException, ExecutionException {
        onShortStack(OverflowTest::catchOverflowsInScans);
    }

    /** Each overflow takes time in proportion to the stack. */
    private static void onShortStack(Runnable test) throws InterruptedException, ExecutionException {
        FutureTask<Void> task = new FutureTask<>(test, null);
        Thread.ofPlatform().stackSize(320 << 10).start(task);
        task.get();
    }

    private static void catchOverflowsInEachOperation() {
        World world = World.plan().regions("east").start();
        Client client = world.client("east");
        Neighbours neighbours = new Neighbours(client, Blueprint.of(DiverVat.class));
        for (Operation operation : Operation.values()) {
            // These classes are not metered, so nothing keeps the JDK's initializers away from the stack's end.
            assertThat(neighbours.dive(operation, Descent.OWN, 0)).isTrue();
        }
        for (Operation operation : Operation.values()) {
            neighbours.dive(operation, Descent.CATCHING, 0);
        }
        world.leaderOf(0).crash();
        assertThat(neighbours.dive(Operation.SCAN, Descent.OWN, 0)).isTrue();
    }

    private static void catchOverflowsInScans() {
        Client client = World.plan().regions("east").start().client("east");
        Blueprint blueprint = Blueprint.of(DiverVat.class).onKernel(0);
        Diver bob = client.create("bob", Diver.class, blueprint);
        client.await(bob.fill(0, 1));
        client.await(bob.dive(Operation.SCAN, Descent.OWN, 0));
        for (int round = 0; round < 20; round++) {
            Diver ann = client.create("ann" + round, Diver.class, blueprint);
            client.await(ann.fill(0, 100));
            client.await(ann.fill(99, 1));
            Promise<Integer> dive = bob.dive(Operation.SCAN, Descent.CATCHING, 0);
            client.await(bob.countDives());
            assertThat(client.await(ann.countRows())).isEqualTo(100);
            assertThatThrownBy(() -> client.await(dive)).hasMessageContaining("it overflowed the stack");
        }
    }

    /** In a new JVM, so that each operation's classes are first needed at the end of the stack. */
    @ParameterizedTest
    @CsvSource({"deployed, JDK", "deployed, OWN", "trusted, JDK"})
    void aMeteredTurnIsUndoneAtAnyDepthAndHarmsNothing(String kind, Descent descent)
            throws IOException, InterruptedException {
        assertThat(OtherJvm.run(
                        OverflowTest.class,
                        "-Dkind=" + kind,
                        "-Ddescent=" + descent,
                        "-Xss320k",
                        "--enable-native-access=ALL-UNNAMED"))
                .containsExactly("swept");
    }

    static void main() {
        boolean isTrusted = System.getProperty("kind").equals("trusted");
        Client client = MeteredWorld.clientWith(DiverVat.class, isTrusted);
        Blueprint blueprint = Blueprint.of(DiverVat.class).fromProgram(MeteredWorld.PROGRAM);
        try {
            Neighbours neighbours = new Neighbours(client, blueprint);
            neighbours.sweep(Descent.valueOf(System.getProperty("descent")));
            assertThat(neighbours.dive(Operation.SCAN, Descent.CATCHING, 0)).isFalse();
            IO.println("swept");
        } catch (RuntimeException | AssertionError error) {
            IO.println(error);
        }
    }
}
