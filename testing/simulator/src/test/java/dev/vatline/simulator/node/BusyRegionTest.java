package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.EarlyPacketCounts.Outcome;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of six kernels in the west keeps calling all the others, and a client in the east sends chains through them. */
class BusyRegionTest {
    private static final int KERNELS = 6;
    private static final int COMMIT_MILLIS = 80;

    interface Shop extends Remote {
        Promise<Void> open(List<Shop> others);

        Promise<Long> close();

        void greet();

        Promise<Long> greetings();

        Shop next();

        /** Makes so many tail calls, from each shop to the next. */
        Promise<Void> passOn(int hops);
    }

    interface Steps {
        void greetNext();
    }

    static final class Shopkeeper extends Durable<Steps> implements Shop, Steps {
        private List<Shop> others = List.of();
        private boolean isOpen;
        private long sent;
        private long received;

        @Override
        public Promise<Void> open(List<Shop> shops) {
            others = shops;
            isOpen = true;
            greetNext();
            return Promise.done();
        }

        @Override
        public void greetNext() {
            if (isOpen) {
                others.get((int) (sent++ % others.size())).greet();
                at(now().plusMillis(7)).greetNext();
            }
        }

        @Override
        public Promise<Long> close() {
            isOpen = false;
            return Promise.of(sent);
        }

        @Override
        public void greet() {
            received++;
        }

        @Override
        public Promise<Long> greetings() {
            return Promise.of(received);
        }

        @Override
        public Shop next() {
            return others.getFirst();
        }

        @Override
        public Promise<Void> passOn(int hops) {
            return hops == 0 ? Promise.done() : next().passOn(hops - 1);
        }
    }

    private final World world = World.plan()
            .nodesPerRegion(KERNELS)
            .spreadReplicas()
            .tuning(Tuning.DEFAULT.withRunningAhead(true).withBalancing(false))
            .start();
    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(0))
            .client();
    private final List<Shop> shops = IntStream.range(0, KERNELS)
            .mapToObj(shop -> client.await(client.create(
                    "shop-" + shop, Shop.class, Blueprint.of(Shopkeeper.class).onKernel(KERNELS + shop))))
            .toList();

    BusyRegionTest() {
        for (int shop = 0; shop < KERNELS; shop++) {
            client.await(shops.get(shop)
                    .open(IntStream.range(shop + 1, shop + KERNELS)
                            .mapToObj(other -> shops.get(other % KERNELS))
                            .toList()));
        }
        world.run(Duration.ofMillis(500));
    }

    @Test
    void singleCallsWaitForTheirCommits() {
        long sent = count(Outcome.SENT);

        world.run(Duration.ofMillis(500));

        assertThat(count(Outcome.SENT)).isEqualTo(sent);
        assertThat(count(Outcome.BUSY_REGION)).isPositive();
    }

    @Test
    void aPipelinePassesTheCallsThatWaitOnItsLinks() {
        assertThat(millisOf(() -> client.future(client.together(this::pipeline))))
                .isLessThan(3 * COMMIT_MILLIS);
    }

    @Test
    void aPipelineThatIsSentCallByCallIsAsQuick() {
        assertThat(millisOf(() -> client.future(pipeline()))).isLessThan(3 * COMMIT_MILLIS);
    }

    @Test
    void onlyTheFirstOfManyTailCallsWaits() {
        assertThat(millisOf(() -> client.future(shops.getFirst().passOn(10)))).isLessThan(3 * COMMIT_MILLIS);
    }

    @Test
    void callsThatAChainTakesAlongRunOnceWhenTheirMachineIsLost() {
        for (int chain = 0; chain < 30; chain++) {
            var _ = client.together(this::pipeline);
            world.run(Duration.ofMillis(11));
        }

        world.leaderOf(KERNELS + 2).destroy();

        world.run(Duration.ofSeconds(3));
        long sent = shops.stream().mapToLong(shop -> client.await(shop.close())).sum();
        world.run(Duration.ofSeconds(2));
        assertThat(shops.stream()
                        .mapToLong(shop -> client.await(shop.greetings()))
                        .sum())
                .isEqualTo(sent);
    }

    @Test
    void singleCallsRunAheadAgainOnceTheRegionIsQuiet() {
        shops.forEach(shop -> client.await(shop.close()));
        world.run(Duration.ofSeconds(1));

        assertThat(millisOf(() -> client.future(shops.getFirst().passOn(1)))).isLessThan(3 * COMMIT_MILLIS / 2);
    }

    private Shop pipeline() {
        Shop shop = shops.getFirst();
        for (int hop = 0; hop < 10; hop++) {
            shop = shop.next();
        }
        return shop;
    }

    private long millisOf(Supplier<CompletableFuture<?>> call) {
        long startNanos = world.nowNanos();
        world.await(call.get());
        return (world.nowNanos() - startNanos) / 1_000_000;
    }

    private long count(Outcome outcome) {
        return world.nodesIn("west").stream()
                .flatMap(node -> node.replicas().stream())
                .flatMap(replica -> replica.earlyPackets().stream())
                .mapToLong(counts -> counts.of(outcome))
                .sum();
    }
}
