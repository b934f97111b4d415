package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A client is shown a preview of a promise, and releases the promise. Its leader is lost before the commit. The next
 * leader gives it the same promise inside another result, and then previews its outcome again.
 */
class PreviewedTwiceTest {
    private static final int SOUTH_KERNEL = 7;

    record Goods(Tally tally) {}

    record Box(Promise<Goods> goods) {}

    interface Maker extends Remote {
        Promise<Box> order();

        Promise<Void> fill();
    }

    interface Shelf extends Remote {
        Promise<Box> giveBackLater(Promise<Goods> goods);
    }

    interface ShelfSteps {
        Promise<Box> giveBack(Promise<Goods> goods);
    }

    static final class Workshop extends Durable<Void> implements Maker {
        private List<Resolver<Goods>> orders = List.of();

        @Override
        public Promise<Box> order() {
            Deferred<Goods> order = newPromise();
            orders = List.of(order.resolver());
            return Promise.of(new Box(order.promise()));
        }

        @Override
        public Promise<Void> fill() {
            orders.getFirst().resolve(new Goods(new Traffic.Counter()));
            return Promise.done();
        }
    }

    static final class Store extends Durable<ShelfSteps> implements Shelf, ShelfSteps {
        @Override
        public Promise<Box> giveBackLater(Promise<Goods> goods) {
            return after(Duration.ofSeconds(1)).giveBack(goods);
        }

        @Override
        public Promise<Box> giveBack(Promise<Goods> goods) {
            return Promise.of(new Box(goods));
        }
    }

    private final World world = World.plan()
            .tuning(Tuning.DEFAULT.withoutDiversions())
            .spreadReplicas()
            .start();
    private final SimulatedClient process = world.clientProcess("client", "east", options -> options.onKernel(0));
    private final Client client = process.client();

    @Test
    void theSessionStillSendsAfterItsNextChangeOfLeader() {
        Tally other = client.await(Traffic.create(client, "other", 3));
        client.await(client.await(releasePreviewAndLoseLeader()).goods());
        assertThat(client.await(other.count(1))).isEqualTo(1);

        world.run(Duration.ofSeconds(30));
        SimulatedNode leader = world.leaderOf(0);
        leader.losePower();
        leader.restart();
        world.run(Duration.ofSeconds(10));

        Promise<Long> next = other.count(2);
        assertThat(world.runUntil(next::isSettled, Duration.ofMinutes(10)))
                .as("a call on a healthy cluster is answered")
                .isTrue();
    }

    @Test
    void aClientThatMissesTheSecondPreviewCanReadTheValue() {
        Promise<Box> returned = releasePreviewAndLoseLeader();
        world.network()
                .partition(
                        List.of(process.host()),
                        world.nodes().stream().map(SimulatedNode::host).toList());
        world.run(Duration.ofSeconds(10));

        Tally tally = client.await(client.await(returned).goods()).tally();
        assertThat(client.await(tally.count(1))).isEqualTo(1);
    }

    private Promise<Box> releasePreviewAndLoseLeader() {
        Maker maker = client.await(
                client.create("maker", Maker.class, Blueprint.of(Workshop.class).onKernel(SOUTH_KERNEL)));
        Shelf shelf = client.await(
                client.create("shelf", Shelf.class, Blueprint.of(Store.class).onKernel(0)));
        Promise<Goods> ordered = client.await(maker.order()).goods();
        world.settle();
        Promise<Box> returned = shelf.giveBackLater(ordered);
        world.run(Duration.ofMillis(300));

        SimulatedNode leader = world.leaderOf(0);
        var _ = maker.fill();
        client.await(ordered);
        client.release(ordered);
        world.network()
                .partition(
                        List.of(leader.host()),
                        List.of(holderOf(0, "west").host(), holderOf(0, "south").host()));
        leader.losePower();
        // The client finds the next leader before that one can hear the outcome again.
        List<SimulatedNode> makers = Stream.of("east", "west", "south")
                .map(region -> holderOf(SOUTH_KERNEL, region))
                .toList();
        makers.forEach(SimulatedNode::pause);
        world.after(Duration.ofSeconds(5), () -> makers.forEach(SimulatedNode::resume));
        world.after(Duration.ofSeconds(9), world::heal);
        return returned;
    }

    private SimulatedNode holderOf(int kernel, String region) {
        return world.nodesIn(region).stream()
                .filter(node -> node.isUp() && node.replicas().stream().anyMatch(replica -> replica.group() == kernel))
                .findFirst()
                .orElseThrow();
    }
}
