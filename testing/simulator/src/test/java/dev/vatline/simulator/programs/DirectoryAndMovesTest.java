package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.examine.Query;
import dev.vatline.node.diagnosis.Breaker;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Promises;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Kernel 0 is in the east, 1 in the west and 2 in the south. The names a1 and b3 are in the shard of kernel 0. */
class DirectoryAndMovesTest {
    interface Box extends Remote {
        Promise<Long> add(long amount);

        void churn(int bytes, long everyMillis);
    }

    interface BoxSteps {
        void again(int bytes, long everyMillis);
    }

    static final class Counter extends Durable<BoxSteps> implements Box, BoxSteps {
        private long sum;
        private long rewrites;
        private byte[] bulk = new byte[0];

        @Override
        public Promise<Long> add(long amount) {
            sum += amount;
            return Promise.of(sum);
        }

        @Override
        public void churn(int bytes, long everyMillis) {
            again(bytes, everyMillis);
        }

        @Override
        public void again(int bytes, long everyMillis) {
            bulk = new byte[bytes];
            Arrays.fill(bulk, (byte) ++rewrites);
            after(Duration.ofMillis(everyMillis)).again(bytes, everyMillis);
        }
    }

    private static final Blueprint EMPTY = Blueprint.of(Counter.class);

    private final World world = World.plan().nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");
    private final Probe probe = new Probe(world.operator("east"), world::await, (_, _) -> {});

    @Test
    void aVatIsMadeBesideOneWhoseRegionWasCutOffForNinetySeconds() {
        client.kernel();
        world.isolate("west");
        Box first = client.create("a1", Box.class, EMPTY.inRegion("west"));
        Box second = client.create("b3", Box.class, EMPTY.beside("a1"));
        world.run(Duration.ofSeconds(90));
        world.heal();

        assertThat(client.await(first.add(1))).isEqualTo(1);
        assertThat(client.await(second.add(1))).isEqualTo(1);
    }

    /** Each caller's request for the other's kernel arrives after the other's order. */
    @Test
    void twoVatsThatAreEachMadeBesideTheOtherFail() {
        Client western = world.client("west");
        String inWest = nameInShardOfKernel(1);
        western.kernel();
        world.settle();
        world.isolate("west");
        Promise<Box> first = Promise.of(client.create("a1", Box.class, EMPTY.beside(inWest)));
        Promise<Box> second = Promise.of(western.create(inWest, Box.class, EMPTY.beside("a1")));
        world.run(Duration.ofSeconds(1));
        world.heal();
        world.run(Duration.ofSeconds(70));

        assertThat(first.failure()).map(Failure::type).contains("NoSuchVat");
        assertThat(second.failure()).map(Failure::type).contains("NoSuchVat");
        assertThat(client.await(client.list("", "", 10))).isEmpty();
    }

    /** One more vat waits beside the ring, and its search must end too. */
    @Test
    void aRingOfOverAThousandVatsThatAreEachMadeBesideTheNextFails() {
        List<String> names = IntStream.range(0, 4000)
                .mapToObj("a%04d"::formatted)
                .filter(name -> Shards.numberOf(name, world) == 0)
                .limit(1100)
                .toList();
        Client western = world.client("west");
        String inWest = nameInShardOfKernel(1);
        western.kernel();
        world.settle();
        world.isolate("west");
        List<Promise<Box>> made = new ArrayList<>();
        String next = inWest;
        for (String name : names.reversed()) {
            made.add(Promise.of(client.create(name, Box.class, EMPTY.beside(next))));
            next = name;
        }
        made.add(Promise.of(western.create(inWest, Box.class, EMPTY.beside(next))));
        made.add(Promise.of(client.create("z", Box.class, EMPTY.beside(next))));
        world.run(Duration.ofSeconds(1));
        world.heal();
        world.run(Duration.ofMinutes(2));

        assertThat(made).allMatch(box -> box.failure().map(Failure::type).equals(Optional.of("NoSuchVat")));
        world.settle();
    }

    /** More than a window of its changes is always on the way. */
    @Test
    void aVatThatWritesAllTheTimeMovesToAnotherRegion() {
        world.network().setDelay(world.leaderOf(0).host(), world.leaderOf(1).host(), Duration.ofMillis(300));
        client.create("a1", Box.class, EMPTY.onKernel(0)).churn(200_000, 10);
        world.run(Duration.ofSeconds(1));

        Promise<Directory.Entry> moved = moveWest();
        world.runUntil(client.future(moved)::isDone, Duration.ofSeconds(15));

        assertThat(moved.succeeded()).as("%s", world.kernel(0).moves()).isTrue();
    }

    @Test
    void noPromiseOfAMoveThatHangsCanBeBroken() {
        Box box = client.await(client.create("a1", Box.class, EMPTY.onKernel(0)));
        startMoveAndLoseItsTarget();
        Promise<Void> ended = client.end("a1");
        world.run(Duration.ofSeconds(1));

        assertThat(waiting())
                .anyMatch(row -> row.waitsFor().equals("a vat's move"))
                .allSatisfy(row -> assertThatThrownBy(() ->
                                Breaker.breakPromise(probe, Words.name(row.promise(), Names.Kind.PROMISE), "it hangs"))
                        .isInstanceOf(Breaker.Declined.class));

        world.heal();
        client.await(ended);
        assertThatThrownBy(() -> client.await(box.add(1))).hasMessageContaining("VatEnded");
    }

    @Test
    void aNameIsFreedOnlyOnceItsVatHasEnded() {
        Box old = client.await(client.create("a1", Box.class, EMPTY.onKernel(1)));
        world.isolate("west");
        client.end("a1");
        Promise<Directory.Entry> moved = client.frontDesk().move(Move.to("a1", 2, Move.Authority.FORCED));
        Promise<Box> next = Promise.of(client.create("a1", Box.class, EMPTY.onKernel(0)));
        world.run(Duration.ofSeconds(5));
        assertThat(next.isSettled()).isFalse();

        world.heal();
        assertThat(client.await(client.await(next).add(1))).isOne();
        assertThatThrownBy(() -> client.await(old.add(1))).hasMessageContaining("VatEnded");
        assertThat(moved.failure()).map(Failure::type).contains("NoSuchVat");
    }

    /** With no placement, a vat is made in the kernel of its name's shard. */
    private String nameInShardOfKernel(int kernel) {
        for (int number = 0; ; number++) {
            String name = "n" + number;
            client.create(name, Box.class, EMPTY);
            int shard = client.await(client.list(name, "", 1)).getFirst().kernel();
            client.await(client.end(name));
            if (shard == kernel) {
                return name;
            }
        }
    }

    private void startMoveAndLoseItsTarget() {
        moveWest();
        world.runUntil(() -> !world.kernel(0).moves().isEmpty());
        world.isolate("west");
        world.run(Duration.ofSeconds(1));
    }

    private Promise<Directory.Entry> moveWest() {
        return client.frontDesk().move(Move.to("a1", 1, Move.Authority.FORCED));
    }

    private List<Promises.Row> waiting() {
        return Promises.list(probe, Query.Sieve.OLDEST, 20).promises();
    }
}
