package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A kernel's grants must not go on counting the mail of a vat that has moved away. */
class DepartedBacklogTest {
    interface Party extends Remote {
        Promise<Void> take(byte[] bytes);

        void flood(Party to, int times);

        Promise<Void> upload(Party to);
    }

    interface PartySteps {
        void floodAgain(Party to, int times);
    }

    static final class Person extends Durable<PartySteps> implements Party, PartySteps {
        @Override
        public Promise<Void> take(byte[] bytes) {
            return Promise.done();
        }

        @Override
        public void flood(Party to, int times) {
            floodAgain(to, times);
        }

        @Override
        public void floodAgain(Party to, int times) {
            IntStream.range(0, 50).forEach(_ -> to.take(new byte[0]));
            if (times > 1) {
                after(Duration.ofMillis(5)).floodAgain(to, times - 1);
            }
        }

        @Override
        public Promise<Void> upload(Party to) {
            IntStream.range(0, 200).forEach(_ -> to.take(new byte[100_000]));
            return to.take(new byte[0]);
        }
    }

    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(3)
            .replicas(1)
            .turnTimes(turn -> Duration.ofNanos(turn.vatName().equals("hot") ? 200_000 : 1_000))
            .start();
    private final Client client = world.client("east");

    @Test
    void aKernelTakesCallsAtItsUsualPaceAfterAVatWithABacklogHasLeftIt() {
        Party hot = make("hot", 0);
        Party bystander = make("bystander", 0);
        Party uploader = make("uploader", 2);
        List<Party> pumps = IntStream.range(0, 40)
                .mapToObj(i -> make("pump " + i, i % 2 * 2))
                .toList();
        long usualNanos = nanosFor(uploader, bystander);

        pumps.forEach(pump -> pump.flood(hot, 300));
        world.run(Duration.ofSeconds(1));
        client.await(client.frontDesk().move(Move.to("hot", 1, Move.Authority.FORCED)));
        world.settle();

        assertThat(nanosFor(uploader, bystander)).isLessThan(5 * usualNanos);
    }

    private Party make(String name, int kernel) {
        return client.await(
                client.create(name, Party.class, Blueprint.of(Person.class).onKernel(kernel)));
    }

    private long nanosFor(Party uploader, Party to) {
        long startNanos = world.nowNanos();
        client.await(uploader.upload(to));
        return world.nowNanos() - startNanos;
    }
}
