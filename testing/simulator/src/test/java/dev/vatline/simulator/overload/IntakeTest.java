package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many clients each send one large request at the same moment, so holding a client back afterwards would be too late. */
class IntakeTest {
    interface Dock extends Remote {
        Promise<Integer> unload(byte[] cargo);
    }

    static final class Quay extends Durable<Void> implements Dock {
        private int unloaded;

        @Override
        public Promise<Integer> unload(byte[] cargo) {
            return Promise.of(++unloaded);
        }
    }

    /** Gives whether they took the room that links and small requests need. */
    public static final class Run implements LongFunction<Boolean> {
        private final int count;
        private final int sizeBytes;

        /** So many that their first parts alone would. */
        public Run() {
            this(384, 160 << 10);
        }

        Run(int count, int sizeBytes) {
            this.count = count;
            this.sizeBytes = sizeBytes;
        }

        @Override
        public Boolean apply(long seed) {
            Duration sync = Duration.ofMillis(100);
            World world = World.plan()
                    .seed(seed)
                    .programs(Run.class.getClassLoader())
                    .regions("east")
                    .nodesPerRegion(1)
                    .replicas(1)
                    .syncTimes(sync, sync)
                    .start();
            Client maker = world.client("east");
            maker.await(maker.create("dock", Dock.class, Blueprint.of(Quay.class)));
            List<Client> clients =
                    Stream.generate(() -> world.client("east")).limit(count).toList();
            List<Dock> docks = clients.stream()
                    .map(client -> client.await(client.lookup("dock", Dock.class)))
                    .toList();
            List<CompletableFuture<Integer>> results = IntStream.range(0, count)
                    .mapToObj(i -> clients.get(i).future(docks.get(i).unload(new byte[sizeBytes])))
                    .toList();

            KernelDriver driver = world.node("east-0").drivers().getFirst();
            world.runUntil(() -> !driver.hasRoom() || results.stream().allMatch(CompletableFuture::isDone));
            boolean wasFull = !driver.hasRoom();
            assertThat(results.stream().map(world::await))
                    .doesNotHaveDuplicates()
                    .contains(count);
            return wasFull;
        }
    }

    @Test
    void largeRequestsWaitInTheirSocketsAndEachRunsOnce() {
        assertThat(new Run().apply(1)).isFalse();
        assertThat(new Run(24, 2 << 20).apply(1)).isFalse();
    }

    @Test
    void aNodeThatIsAlwaysReadyForThemRunsOutOfRoom() throws ReflectiveOperationException {
        Ablation greedy = new Ablation(
                "dev.vatline.node.client.ClientPort",
                "isReadyFor",
                code -> code.iconst_1().ireturn());
        assertThat(greedy.copyOf(Run.class).apply(1)).isTrue();
    }
}
