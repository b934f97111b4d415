package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches run while vats move and nodes fail. {@code -Dseeds} runs more storms. */
class DeadlockSearchTest {
    private static final int VATS = 4;
    private static final int KNOTS = 16;

    interface Desk extends Remote {
        /** Has two desks wait for each other. With hops, a copy of one resolver also goes round the desks, and is then used. */
        Promise<String> knot(List<Desk> desks, int hops);

        Promise<String> echo(Promise<String> text);

        void rescue(Resolver<String> resolver, List<Desk> desks, int hops);
    }

    interface DeskSteps {
        Promise<String> repeat(Promise<String> text);

        void decide(Resolver<String> resolver, Promise<String> text);
    }

    static final class Clerk extends Durable<DeskSteps> implements Desk, DeskSteps {
        @Override
        public Promise<String> knot(List<Desk> desks, int hops) {
            Deferred<String> own = newPromise();
            Promise<String> echoed = desks.getFirst().echo(own.promise());
            after(echoed).decide(own.resolver(), echoed);
            if (hops > 0) {
                rescue(own.resolver(), desks, hops);
            }
            return own.promise();
        }

        @Override
        public Promise<String> echo(Promise<String> text) {
            return after(text).repeat(text);
        }

        @Override
        public void rescue(Resolver<String> resolver, List<Desk> desks, int hops) {
            if (hops == 0) {
                resolver.resolve("rescued");
            } else {
                desks.get(hops % desks.size()).rescue(resolver, desks, hops - 1);
            }
        }

        @Override
        public Promise<String> repeat(Promise<String> text) {
            return text;
        }

        @Override
        public void decide(Resolver<String> resolver, Promise<String> text) {
            resolver.forward(text);
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyDeadlockEndsWithAnErrorAndNoOtherWaitDoes(long seed) {
        World world = World.plan().seed(seed).nodesPerRegion(1).spreadReplicas().start();
        Client client = world.client("east");
        SplittableRandom dice = world.random();
        List<Desk> desks = IntStream.range(0, VATS)
                .mapToObj(vat -> client.await(client.create(
                        "v" + vat, Desk.class, Blueprint.of(Clerk.class).onKernel(vat % 3))))
                .toList();
        AdminClient operator = world.operator("west");
        Runnable search = () -> Cycles.collect(
                new Probe(operator, world::await, (_, _) -> {}), new Cycles.Search(dice.nextLong(), 1 << 24), 0);
        if (seed % 2 == 0) {
            world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofSeconds(2));
        }
        List<Promise<String>> results = new ArrayList<>();
        for (int knot = 0; knot < KNOTS; knot++) {
            results.add(desks.get(dice.nextInt(VATS)).knot(desks, knot % 2 * dice.nextInt(1, 40)));
            var _ = client.future(
                    client.frontDesk().move(Move.to("v" + dice.nextInt(VATS), dice.nextInt(3), Move.Authority.FORCED)));
            world.run(Duration.ofMillis(dice.nextInt(200)));
            try {
                search.run();
            } catch (IllegalStateException underFaults) {
                assertThat(seed % 2).as(underFaults.getMessage()).isZero();
            }
        }
        world.heal();
        world.run(Duration.ofSeconds(30));
        search.run();
        world.settle();

        for (int knot = 0; knot < KNOTS; knot += 2) {
            assertThat(results.get(knot).failure().map(Failure::type)).contains("Cycle");
            assertThat(results.get(knot + 1).get()).isEqualTo("rescued");
        }
        assertThat(world.census().promiseEntries()).isZero();
    }

    @Test
    void aSmallSearchEndsADeadlockAmongAFewWaits() {
        assertEndsADeadlockAmong(100);
    }

    /** This is a thousandth of three million waits, and of the eighth of 4 GiB that a node gives its search. */
    @Test
    void aSearchEndsADeadlockAmongVeryManyWaits() {
        assertEndsADeadlockAmong(3000);
    }

    @Test
    void aSearchEndsADeadlockWhileAKernelThatHasNoPartInItIsDown() {
        World world = World.plan().regions("east").nodesPerRegion(4).replicas(1).start();
        Client client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        Desk desk = client.await(
                client.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
        Promise<String> knot = desk.knot(List.of(desk), 0);
        world.run(Duration.ofSeconds(10));
        world.leaderOf(3).crash();
        world.run(Duration.ofSeconds(10));

        var _ = Cycles.collect(
                new Probe(world.operator("east"), world::await, (_, _) -> {}), new Cycles.Search(1, 1 << 24), 0);
        world.run(Duration.ofSeconds(10));

        assertThat(knot.isSettled()).isTrue();
        assertThat(knot.failure().map(Failure::type)).contains("Cycle");
    }

    private static void assertEndsADeadlockAmong(int waits) {
        World world = World.plan().nodesPerRegion(1).replicas(1).start();
        Client client = world.client("east");
        List<Desk> desks = IntStream.range(0, 3)
                .mapToObj(vat -> client.await(client.create(
                        "v" + vat, Desk.class, Blueprint.of(Clerk.class).onKernel(vat))))
                .toList();
        Promise<String> open = client.promise(new CompletableFuture<String>());
        List<Promise<String>> waiting = IntStream.range(0, waits)
                .mapToObj(i -> desks.get(i % 3).echo(open))
                .toList();
        Promise<String> knot = desks.getLast().knot(desks, 0);
        world.run(Duration.ofSeconds(10));

        Cycles found = Cycles.collect(
                new Probe(world.operator("east"), world::await, (_, _) -> {}),
                new Cycles.Search(1, (512 << 20) / 1000),
                0);
        world.run(Duration.ofSeconds(10));

        assertThat(found.deadlockCount()).isOne();
        assertThat(knot.failure().map(Failure::type)).contains("Cycle");
        assertThat(waiting).noneMatch(Promise::isSettled);
    }
}
