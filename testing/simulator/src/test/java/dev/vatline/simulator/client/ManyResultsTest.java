package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A settled result that has left the kernel needs two fresh names when it is passed, and names are lent in bounded lots. */
class ManyResultsTest {
    private static final int RESULTS = 270_000;

    interface Counter extends Remote {
        Promise<Integer> one();

        Promise<Integer> count(List<Promise<Integer>> results);
    }

    static final class Clerk extends Durable<Void> implements Counter {
        @Override
        public Promise<Integer> one() {
            return Promise.of(1);
        }

        @Override
        public Promise<Integer> count(List<Promise<Integer>> results) {
            return Promise.of(results.size());
        }
    }

    @Test
    void aCallThatPassesMoreThanTheNamesOnLoanIsSent() {
        World world = World.plan().regions("east").nodesPerRegion(1).replicas(1).start();
        Client client = world.client("east");
        Counter clerk = client.await(client.create("clerk", Counter.class, Blueprint.of(Clerk.class)));
        List<Promise<Integer>> results =
                IntStream.range(0, RESULTS).mapToObj(_ -> clerk.one()).toList();
        client.await(results.getLast(), Duration.ofMinutes(10));
        world.run(Duration.ofSeconds(2));

        assertThat(client.await(clerk.count(results), Duration.ofMinutes(10))).isEqualTo(RESULTS);
    }
}
