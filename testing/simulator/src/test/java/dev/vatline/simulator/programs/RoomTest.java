package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How a program keeps clear of a cut, hears of one, and recovers from it. */
class RoomTest {
    interface Sink extends Remote {
        Promise<Void> take(int number, byte[] load);

        Promise<List<Integer>> taken();
    }

    interface Source extends Remote {
        Promise<Void> stream(int from, int to);

        /** Sends it all in one turn. If a cut refuses some, sends those again when there is room. */
        Promise<Void> flood(int count);

        /** Starts a stream of one load for each number, all at once. */
        Promise<List<Promise<Void>>> streamEach(int count);

        /** Each number waits for room and for a promise together. */
        Promise<List<Promise<Void>>> sendEachAfter(int count, Promise<Void> approval);

        Promise<Integer> cuts();
    }

    interface SourceSteps {
        Promise<Void> more(int from, int to);

        Promise<Void> flooded(List<Promise<Void>> results);

        Promise<Void> mend(int from, int to);

        void wasCut();
    }

    static final class Drain extends Durable<Void> implements Sink {
        private final List<Integer> taken = new ArrayList<>();

        @Override
        public Promise<Void> take(int number, byte[] load) {
            taken.add(number);
            return Promise.done();
        }

        @Override
        public Promise<List<Integer>> taken() {
            return Promise.of(taken);
        }
    }

    static final class Tap extends Durable<SourceSteps> implements Source, SourceSteps {
        private final Sink sink;
        private int cuts;

        Tap(Sink sink) {
            this.sink = sink;
            whenCut(sink, SourceSteps::wasCut);
            whenCut(sink, SourceSteps::wasCut).cancel();
        }

        @Override
        public Promise<Void> stream(int from, int to) {
            return after(room(sink)).more(from, to);
        }

        @Override
        public Promise<List<Promise<Void>>> streamEach(int count) {
            return Promise.of(IntStream.range(0, count)
                    .mapToObj(number -> stream(number, number + 1))
                    .toList());
        }

        @Override
        public Promise<List<Promise<Void>>> sendEachAfter(int count, Promise<Void> approval) {
            return Promise.of(IntStream.range(0, count)
                    .mapToObj(number -> after(room(sink), approval).more(number, number + 1))
                    .toList());
        }

        @Override
        public Promise<Void> more(int from, int to) {
            Promise<Void> taken = sink.take(from, new byte[LOAD_BYTES]);
            return from + 1 == to ? taken : stream(from + 1, to);
        }

        @Override
        public Promise<Void> flood(int count) {
            List<Promise<Void>> results = IntStream.range(0, count)
                    .mapToObj(number -> sink.take(number, new byte[LOAD_BYTES]))
                    .toList();
            return after(results).flooded(results);
        }

        @Override
        public Promise<Void> flooded(List<Promise<Void>> results) {
            int saved = (int) results.stream().takeWhile(Promise::succeeded).count();
            Failure refusal = results.get(saved).failure().orElseThrow();
            if (!refusal.isCut() || refusal.certainty() != Failure.Certainty.NOT_RUN) {
                throw refusal;
            }
            return after(room(sink)).mend(saved, results.size());
        }

        @Override
        public Promise<Void> mend(int from, int to) {
            renew(sink);
            return stream(from, to);
        }

        @Override
        public void wasCut() {
            cuts++;
        }

        @Override
        public Promise<Integer> cuts() {
            return Promise.of(cuts);
        }
    }

    private static final int LOAD_BYTES = 20_000;
    private static final List<Integer> ALL = IntStream.range(0, 200).boxed().toList();

    private final World world = World.plan()
            .nodesPerRegion(1)
            .replicas(1)
            .settings(Settings.DEFAULT.with(new Caps(256 << 10, 1 << 20, 64 << 20, 64 << 10, 10_000)))
            .start();
    private final Client client = world.client("east");
    private final Sink sink = client.await(
            client.create("sink", Sink.class, Blueprint.of(Drain.class).inRegion("south")));
    private final Source source = client.await(
            client.create("source", Source.class, Blueprint.of(Tap.class, sink).inRegion("east")));

    @Test
    void aProducerThatWaitsForRoomIsNeverCut() {
        world.isolate("south");
        Promise<Void> streamed = source.stream(0, ALL.size());
        world.run(Duration.ofMinutes(2));
        world.heal();
        client.await(streamed);
        assertThat(client.await(sink.taken())).isEqualTo(ALL);
        assertThat(client.await(source.cuts())).isZero();
    }

    @Test
    void aProducerThatWasCutIsToldAndCanRenewItsReferenceAndGoOnInOrder() {
        client.await(source.flood(ALL.size()));
        assertThat(client.await(sink.taken())).isEqualTo(ALL);
        assertThat(client.await(source.cuts())).isEqualTo(1);
    }

    @Test
    @ExpectedToFail(value = "room that is given is not reserved", withExceptions = AssertionError.class)
    void producersThatAlsoWaitForSomethingElseAreNeverCut() {
        world.isolate("south");
        Deferred<Void> approval = client.newPromise();
        var _ = client.await(source.sendEachAfter(ALL.size(), approval.promise()));
        world.run(Duration.ofSeconds(5));
        approval.resolver().resolve(null);
        world.run(Duration.ofMinutes(2));
        world.heal();

        assertThat(client.await(source.cuts())).isZero();
    }

    @Test
    void producersThatWaitAreGivenRoomAfterAPowerCutAndAMove() {
        Promise<List<Promise<Void>>> results = source.streamEach(ALL.size());
        world.run(Duration.ofMillis(400));
        world.losePower();
        world.heal();
        client.await(client.frontDesk().move(Move.to("source", 1, Move.Authority.FORCED)));

        client.await(results).forEach(client::await);
        assertThat(client.await(sink.taken())).isEqualTo(ALL);
    }

    @Test
    void manyProducersInOneVatThatEachWaitForRoomAreNeverCut() {
        world.isolate("south");
        List<Promise<Void>> results = client.await(source.streamEach(ALL.size()));
        world.run(Duration.ofMinutes(2));
        world.heal();
        world.runUntil(() -> results.stream().allMatch(Promise::isSettled));

        assertThat(results.stream().flatMap(it -> it.failure().stream()).map(Failure::type))
                .isEmpty();
        assertThat(client.await(sink.taken())).containsExactlyInAnyOrderElementsOf(ALL);
    }
}
