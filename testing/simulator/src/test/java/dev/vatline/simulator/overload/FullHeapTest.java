package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.MeteredWorld;
import dev.vatline.simulator.OtherJvm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trusted turns that run out of heap. The heap is not simulated, so this world has a small JVM to itself. */
class FullHeapTest {
    private static final int PIECE_BYTES = 64 << 10;

    interface Eater extends Remote {
        Promise<Integer> hoard();

        Promise<Integer> choke(int untilTry);

        Promise<Integer> meals();
    }

    static final class Glutton extends Durable<Void> implements Eater {
        private int meals;

        @Override
        public Promise<Integer> hoard() {
            meals++;
            List<byte[]> kept = new ArrayList<>();
            while (meals > 0) {
                kept.add(new byte[PIECE_BYTES]);
            }
            return Promise.of(kept.size());
        }

        @Override
        public Promise<Integer> choke(int untilTry) {
            meals++;
            // Static fields do not outlast an aborted turn.
            int tries = Integer.getInteger("tries", 0);
            System.setProperty("tries", String.valueOf(tries + 1));
            if (tries < untilTry) {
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
                        "the turn was undone because it allocated more than 16 MiB",
                        "1",
                        "interrupted: false");
    }

    static void main() {
        Client client = MeteredWorld.clientWith(Glutton.class, true);
        Eater eater =
                client.create("eater", Eater.class, Blueprint.of(Glutton.class).fromProgram(MeteredWorld.PROGRAM));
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
