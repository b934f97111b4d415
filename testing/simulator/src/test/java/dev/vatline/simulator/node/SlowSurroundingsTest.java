package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nothing fails here, but the links are very long or the processors are starved. */
class SlowSurroundingsTest {
    private static final Duration DELAY = Duration.ofMillis(700);

    interface Hop extends Remote {
        Promise<Void> link(Hop other);

        Hop next();

        Promise<Integer> end();
    }

    static final class Stop extends Durable<Void> implements Hop {
        private Hop next;

        @Override
        public Promise<Void> link(Hop other) {
            next = other;
            return Promise.done();
        }

        @Override
        public Hop next() {
            return next;
        }

        @Override
        public Promise<Integer> end() {
            return Promise.of(1);
        }
    }

    /** These nine stand for hundreds that share a few cores. Their handshakes would all be done in about two minutes. */
    @Test
    void nodesWhoseHandshakesAreVerySlowFoundTheirCluster() {
        Plan plan = World.plan()
                .costs(Costs.TWO_CORES.withHandshakeNanos(Duration.ofSeconds(3).toNanos()));

        assertThatNoException().isThrownBy(plan::start);
    }

    /** Only some clusters had late chains, so this tries many. */
    @Test
    void everyChainOfTenCallsTakesElevenDelaysOnLongLinks() {
        for (int seed = 1; seed <= 60; seed++) {
            assertThat(mostDelaysOfAChain(seed)).as("seed %d", seed).isEqualTo(11);
        }
    }

    private static long mostDelaysOfAChain(int seed) {
        World world =
                World.plan().seed(seed).delays(Duration.ofNanos(500_000), DELAY).start();
        Client client = world.client("east");
        Hop west = client.await(
                client.create("b", Hop.class, Blueprint.of(Stop.class).inRegion("west")));
        Hop south = client.await(
                client.create("d", Hop.class, Blueprint.of(Stop.class).inRegion("south")));
        client.await(west.link(south));
        client.await(south.link(west));
        client.await(west.next().next().end());
        world.run(Duration.ofSeconds(30));

        Random random = new Random(seed);
        List<CompletableFuture<Long>> delays = new ArrayList<>();
        for (int chain = 0; chain < 300; chain++) {
            world.run(Duration.ofMillis(random.nextInt(800)));
            long startNanos = world.nowNanos();
            Hop last = west;
            for (int hop = 1; hop < 10; hop++) {
                last = last.next();
            }
            delays.add(client.future(last.end()).thenApply(_ -> (world.nowNanos() - startNanos) / DELAY.toNanos()));
        }
        return delays.stream().mapToLong(world::await).max().orElseThrow();
    }
}
