package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.OtherJvm;
import dev.vatline.simulator.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Class-path turns that run out of heap. The heap is not simulated, so this world has a small JVM to itself. */
class FullHeapTest {
    private static final int PIECE_BYTES = 64 << 10;
    private static final int ROUNDS = 200;
    private static final long LINGER_NANOS = 50_000_000;

    interface Eater extends Remote {
        Promise<Integer> hoard();

        Promise<Integer> choke(int untilTry);

        Promise<Integer> meals();
    }

    static final class Glutton extends Durable<Void> implements Eater {
        private static int tries;

        private int meals;

        /** It takes half of the heap again and again until it is stopped, so that the test is no race. */
        @Override
        public Promise<Integer> hoard() {
            meals++;
            List<byte[]> kept = new ArrayList<>();
            for (int round = 0; round < ROUNDS; round++) {
                kept.clear();
                collectAndLinger();
                while ((long) kept.size() * PIECE_BYTES < Runtime.getRuntime().maxMemory() / 2) {
                    kept.add(new byte[PIECE_BYTES]);
                }
                collectAndLinger();
            }
            return Promise.of(kept.size());
        }

        private static void collectAndLinger() {
            System.gc();
            long startNanos = System.nanoTime();
            while (System.nanoTime() - startNanos < LINGER_NANOS) {}
        }

        @Override
        public Promise<Integer> choke(int untilTry) {
            meals++;
            if (tries++ < untilTry) {
                throw new OutOfMemoryError();
            }
            return Promise.of(meals);
        }

        @Override
        public Promise<Integer> meals() {
            return Promise.of(meals);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-XX:+UseG1GC", "-XX:+UseZGC"})
    void aTurnIsTriedTwiceAndOneThatFillsTheHeapIsUndone(String collector) throws IOException, InterruptedException {
        assertThat(OtherJvm.run(FullHeapTest.class, collector, "-Xmx128m", "--enable-native-access=ALL-UNNAMED"))
                .containsExactly(
                        "1",
                        "the turn was undone because it asked for more memory than there is",
                        "the turn was undone because it was filling the heap",
                        "1",
                        "interrupted: false");
    }

    static void main() {
        Client client = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .start()
                .client("east");
        Eater eater = client.create("eater", Eater.class, Blueprint.of(Glutton.class));
        for (Promise<Integer> result : List.of(eater.choke(1), eater.choke(4), eater.hoard(), eater.meals())) {
            try {
                IO.println(client.await(result));
            } catch (Failure failure) {
                IO.println(failure.message());
            }
        }
        IO.println("interrupted: " + Thread.interrupted());
    }
}
