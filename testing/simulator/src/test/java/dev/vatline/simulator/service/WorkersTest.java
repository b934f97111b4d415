package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deadline;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One call, one answer or the rest of a worker's process harms no other call. */
class WorkersTest {
    interface Archive extends Remote {
        Promise<byte[]> swap(byte[] document, int wantedBytes);
    }

    interface Shelf extends Remote {
        Promise<Integer> put(byte[] document);
    }

    interface Checker extends Remote {
        Promise<List<Shelf>> check(List<Shelf> shelves);
    }

    interface Desk extends Remote {
        Checker checker();
    }

    static final class Store extends Durable<Void> implements Shelf {
        @Override
        public Promise<Integer> put(byte[] document) {
            return Promise.of(document.length);
        }
    }

    interface Ledger extends Remote {
        void book();

        Promise<Integer> bookings();
    }

    static final class Book extends Durable<Void> implements Ledger {
        private int bookings;

        @Override
        public void book() {
            bookings++;
        }

        @Override
        public Promise<Integer> bookings() {
            return Promise.of(bookings);
        }
    }

    interface Guide extends Remote {
        Archive archive();
    }

    static final class Usher extends Durable<Void> implements Guide {
        @Override
        public Archive archive() {
            return directory().lookup(NAME, Archive.class);
        }
    }

    interface Clerk extends Remote {
        Promise<Integer> putSoon(Shelf shelf);
    }

    static final class Hasty extends Durable<Void> implements Clerk {
        @Override
        public Promise<Integer> putSoon(Shelf shelf) {
            return Deadline.at(now().plusMillis(500), () -> shelf.put(new byte[0]));
        }
    }

    private static final String NAME = "outside";
    private static final Caps SMALL_HEAP = Caps.DEFAULT.forHeap(128 << 20, 1);
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private World world;
    private Client client;
    private Client process;
    private int lanes;
    private int runs;

    @Test
    void callsThatFitAloneAreServedThoughTheyDoNotFitTogether() {
        start(SMALL_HEAP, ServicePolicy.DEFAULT);
        List<Promise<byte[]>> results = Stream.of(900_000, 1_400_000, 5)
                .map(size -> lane(Archive.class).swap(new byte[size], 1))
                .toList();
        Promise<byte[]> nearlyAValue = lane(Archive.class).swap(new byte[SMALL_HEAP.valueBytes() - 50], 1);
        world.run(Duration.ofSeconds(5));
        serveArchive();
        results.forEach(result -> assertThat(client.await(result, PATIENCE)).hasSize(1));
        assertThatThrownBy(() -> client.await(nearlyAValue, PATIENCE)).hasMessageContainingAll("TooLarge", "not run");
    }

    @Test
    void anAnswerThatTheNodeCannotTakeFailsOnlyItsCall() {
        start(SMALL_HEAP, ServicePolicy.DEFAULT);
        serveArchive();
        Promise<byte[]> large = lane(Archive.class).swap(new byte[0], 3_000_000);
        assertThatThrownBy(() -> client.await(large, PATIENCE)).hasMessageContainingAll("TooLarge", "threw");
        assertThat(client.await(lane(Archive.class).swap(new byte[0], 7), PATIENCE))
                .hasSize(7);
        assertThat(runs).isEqualTo(2);
    }

    @Test
    void anAnswerThatIsLargerThanAPacketDoesNotEndItsWorker() {
        Caps tiny = Caps.DEFAULT.forHeap(64 << 20, 4);
        start(tiny, ServicePolicy.DEFAULT);
        serveArchive();
        Promise<byte[]> large = lane(Archive.class).swap(new byte[0], tiny.packetBytes() + 1);
        var ended = process.ended();
        world.runUntil(() -> large.isSettled() || ended.isDone());
        assertThat(ended).isNotDone();
        assertThatThrownBy(large::get).hasMessageContainingAll("TooLarge", "threw");
    }

    @ParameterizedTest
    @CsvSource({"true,true", "false,true", "false,false"})
    void aLargeAnswerOfAStageOrAnExportedObjectDoesNotEndItsWorker(boolean isWorker, boolean isStage) {
        Caps tiny = Caps.DEFAULT.forHeap(64 << 20, 4);
        start(tiny, ServicePolicy.DEFAULT);
        Archive archive = (_, bytes) -> isStage
                ? process.promise(CompletableFuture.completedFuture(new byte[bytes]))
                : Promise.of(new byte[bytes]);
        if (isWorker) {
            process.serve(NAME, Archive.class, archive);
        } else {
            process.serve(NAME, Guide.class, () -> process.export(Archive.class, archive));
        }
        Archive target = isWorker ? lane(Archive.class) : lane(Guide.class).archive();
        assertThatThrownBy(() -> client.await(target.swap(new byte[0], tiny.packetBytes() + 1), PATIENCE))
                .hasMessageContaining("TooLarge")
                .hasMessageNotContaining("not run");
        assertThat(client.await(target.swap(new byte[0], 7), PATIENCE)).hasSize(7);
    }

    @Test
    void aStageThatOutlastsItsTimeoutCountsTowardTheLimit() {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT);
        List<CompletableFuture<Integer>> stages = new ArrayList<>();
        process.serve(
                NAME,
                Shelf.class,
                _ -> {
                    stages.add(new CompletableFuture<>());
                    return process.promise(stages.getLast());
                },
                1);
        var _ = lane(Shelf.class).put(new byte[0]);
        world.run(ServicePolicy.DEFAULT.timeout().plusSeconds(10));
        assertThat(stages).filteredOn(stage -> !stage.isDone()).hasSize(1);
    }

    @Test
    void theStagesOfOneCallDoNotTakeEveryPlace() {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT.withTimeout(Duration.ofMillis(200)));
        process.serve(
                NAME,
                Shelf.class,
                document -> document.length == 0 ? process.promise(new CompletableFuture<>()) : Promise.of(1),
                3);
        var _ = lane(Shelf.class).put(new byte[0]);
        world.run(Duration.ofSeconds(20));

        assertThat(world.runUntil(lane(Shelf.class).put(new byte[1])::succeeded, Duration.ofSeconds(2)))
                .isTrue();
    }

    @Test
    void aCallTakesNoSecondPlaceWhileItIsRetried() {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT.withTimeout(Duration.ofSeconds(10)));
        process.serve(
                NAME,
                Shelf.class,
                document -> {
                    runs++;
                    return document.length == 0 ? process.promise(new CompletableFuture<>()) : Promise.of(1);
                },
                2);
        var _ = lane(Shelf.class).put(new byte[0]);
        world.runUntil(() -> runs == 2);

        assertThat(world.runUntil(lane(Shelf.class).put(new byte[1])::succeeded, Duration.ofSeconds(2)))
                .isTrue();
    }

    @Test
    void aStageKeepsItsPlaceWhileOtherLanesHaveCalls() {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT);
        process.serve(
                NAME,
                Shelf.class,
                _ -> {
                    runs++;
                    return process.promise(new CompletableFuture<>());
                },
                1);
        for (int call = 0; call < 3; call++) {
            var _ = lane(Shelf.class).put(new byte[0]);
        }
        world.run(ServicePolicy.DEFAULT.timeout().plusSeconds(10));
        assertThat(runs).isOne();
    }

    @Test
    void aStoppingWorkerWaitsForAsLongAsItsServiceAnswers() {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT.withTimeout(PATIENCE));
        var worker = process.serve(NAME, Shelf.class, _ -> process.promise(new CompletableFuture<>()));
        var _ = lane(Shelf.class).put(new byte[0]);
        world.run(Duration.ofSeconds(1));
        var stopped = worker.stop(Duration.ofSeconds(2));
        world.run(Duration.ofSeconds(20));
        assertThat(stopped).isNotDone();

        world.nodes().forEach(node -> node.crash());
        world.run(Duration.ofSeconds(5));
        assertThat(stopped).isCompletedExceptionally();
    }

    @Test
    void aStoppingWorkerAndItsLaneWaitForAnAttemptThatOutlastsItsCallsDeadline() {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT.withTimeout(Duration.ofSeconds(1)));
        var attempt = new CompletableFuture<Integer>();
        var worker = process.serve(NAME, Shelf.class, _ -> process.promise(attempt));
        Shelf lane = lane(Shelf.class);
        Promise<Integer> late =
                client.create("clerk", Clerk.class, Blueprint.of(Hasty.class)).putSoon(lane);
        world.runUntil(late::isSettled);
        Promise<Integer> next = lane.put(new byte[0]);
        var stopped = worker.stop();
        world.client("east").serve(NAME, Shelf.class, _ -> Promise.of(2));
        world.run(Duration.ofSeconds(20));
        assertThat(late.failure().map(Failure::type)).contains("ServiceGaveUp");
        assertThat(stopped).isNotDone();
        assertThat(next.isSettled()).isFalse();

        attempt.complete(1);

        assertThat(client.await(next)).isEqualTo(2);
        world.await(stopped);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusalBesideAnAttemptThatStillRunsIsUnknownAndItsLaneWaits(boolean isRefusedFirst) {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT.withTimeout(Duration.ofSeconds(5)));
        List<CompletableFuture<Integer>> attempts = List.of(new CompletableFuture<>(), new CompletableFuture<>());
        process.serve(
                NAME,
                Shelf.class,
                document -> document.length == 0 ? process.promise(attempts.get(runs++)) : Promise.of(2));
        Shelf lane = lane(Shelf.class);
        Promise<Integer> debit = lane.put(new byte[0]);
        Promise<Integer> deposit = lane.put(new byte[1]);
        world.runUntil(() -> runs == 2);
        if (!isRefusedFirst) {
            attempts.getFirst().complete(1);
            world.run(Duration.ofSeconds(1));
        }
        attempts.getLast().completeExceptionally(new Refusal("no funds"));
        world.run(Duration.ofSeconds(20));
        assertThat(debit.failure().map(Failure::certainty)).contains(Failure.Certainty.UNKNOWN);
        assertThat(deposit.isSettled()).isEqualTo(!isRefusedFirst);

        attempts.getFirst().complete(1);

        assertThat(client.await(deposit)).isEqualTo(2);
    }

    @Test
    void answersThatDoNotFitTogetherAreSentApart() {
        start(Caps.DEFAULT.forHeap(64 << 20, 2), ServicePolicy.DEFAULT);
        List<Promise<byte[]>> results = Stream.generate(
                        () -> lane(Archive.class).swap(new byte[0], 300_000))
                .limit(6)
                .toList();
        world.run(Duration.ofSeconds(1));
        serveArchive();
        results.forEach(result -> assertThat(client.await(result, PATIENCE)).hasSize(300_000));
        assertThat(runs).isEqualTo(6);
    }

    @Test
    void anArgumentIsReleasedOnlyOnceNoOtherCallOrAnswerNeedsIt() {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT);
        Shelf shelf = client.await(client.create("shelf", Shelf.class, Blueprint.of(Store.class)));
        List<Promise<List<Shelf>>> results = Stream.generate(
                        () -> lane(Checker.class).check(List.of(shelf)))
                .limit(40)
                .toList();
        world.run(Duration.ofSeconds(1));
        List<Shelf> given = new ArrayList<>();
        process.serve(NAME, Checker.class, shelves -> {
            given.addAll(shelves);
            process.release(shelves.getFirst());
            return Promise.of(shelves);
        });
        results.forEach(result -> assertThat(client.await(result, PATIENCE)).containsExactly(shelf));
        world.settle();
        assertThatThrownBy(() -> given.getLast().put(new byte[0])).hasMessageContaining("released");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReleaseThatIsPutOffSparesAReferenceThatCameAfterIt(boolean comesInACall) {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT);
        Shelf shelf = client.await(client.create("shelf", Shelf.class, Blueprint.of(Store.class)));
        var work = new CompletableFuture<List<Shelf>>();
        process.serve(NAME, Checker.class, shelves -> {
            process.release(shelves.getFirst());
            runs++;
            return process.promise(work);
        });
        Promise<List<Shelf>> result = lane(Checker.class).check(List.of(shelf));
        world.runUntil(() -> runs == 1);
        List<Shelf> later = new ArrayList<>();
        if (comesInACall) {
            world.createService("desk", ServicePolicy.DEFAULT);
            Checker keeper = process.export(Checker.class, shelves -> {
                later.addAll(shelves);
                return Promise.of(List.of());
            });
            process.serve("desk", Desk.class, () -> keeper);
            client.await(client.lookup("desk", Desk.class).checker().check(List.of(shelf)));
        } else {
            later.add(process.await(process.lookup("shelf", Shelf.class)));
        }
        work.complete(List.of());
        client.await(result);
        world.settle();
        assertThat(process.await(later.getFirst().put(new byte[3]))).isEqualTo(3);
    }

    @Test
    void anExceptionInAStageIsAttemptedAgainAndARefusalInOneIsAnAnswer() {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT);
        process.serve(
                NAME,
                Shelf.class,
                _ -> process.promise(
                        CompletableFuture.failedFuture(++runs < 3 ? new IOException("down") : new Refusal("no"))));
        assertThatThrownBy(() -> client.await(lane(Shelf.class).put(new byte[0]), PATIENCE))
                .hasMessageContaining("Refusal");
        assertThat(runs).isEqualTo(3);
    }

    @Test
    void aWorkerIsNotTakenForDeadWhileItsClientIsSlowed() {
        start(new Caps(64 << 10, 1L << 30, 16L << 30, 64 << 10, 1_000_000), ServicePolicy.DEFAULT.withAttempts(1));
        Shelf shelf = client.await(client.create("shelf", Shelf.class, Blueprint.of(Store.class)));
        Shelf stuck = process.newPromise(Shelf.class).promise().as(Shelf.class);
        process.serve(NAME, Checker.class, shelves -> {
            IntStream.range(0, 300).forEach(_ -> {
                var _ = stuck.put(new byte[10_000]);
            });
            return Promise.of(shelves);
        });
        assertThat(client.await(lane(Checker.class).check(List.of()), PATIENCE)).isEmpty();
        assertThat(client.await(lane(Checker.class).check(List.of(shelf)), PATIENCE))
                .containsExactly(shelf);
    }

    @Test
    void anAnswerDoesNotOutliveTheCallsThatItsMethodSent() {
        start(new Caps(64 << 10, 1L << 30, 16L << 30, 64 << 10, 1_000_000), ServicePolicy.DEFAULT);
        Ledger ledger = client.await(client.create("ledger", Ledger.class, Blueprint.of(Book.class)));
        SimulatedClient mortal = world.clientProcess("mortal", "east", options -> options);
        Client slowed = mortal.client();
        Ledger theirs = slowed.await(slowed.lookup("ledger", Ledger.class));
        Shelf stuck = slowed.newPromise(Shelf.class).promise().as(Shelf.class);
        slowed.serve(NAME, Shelf.class, _ -> {
            IntStream.range(0, 300).forEach(_ -> {
                var _ = stuck.put(new byte[10_000]);
            });
            theirs.book();
            return Promise.of(1);
        });
        for (int call = 0; call < 3; call++) {
            client.await(lane(Shelf.class).put(new byte[0]), PATIENCE);
        }
        mortal.restart();
        world.run(Duration.ofSeconds(5));
        assertThat(client.await(ledger.bookings())).isEqualTo(3);
    }

    @Test
    void callersThatAreEachWithinTheHardCapLoseNoCallTogether() {
        start(new Caps(64 << 10, 128 << 10, 16L << 30, 64 << 10, 1_000_000), ServicePolicy.DEFAULT);
        serveArchive();
        List<Archive> archives = Stream.generate(() -> world.client("east"))
                .limit(40)
                .map(caller -> caller.await(caller.service(NAME, Archive.class, "lane " + lanes++)))
                .toList();
        List<Promise<byte[]>> results = archives.stream()
                .map(archive -> archive.swap(new byte[50_000], 1))
                .toList();
        world.runUntil(() -> results.stream().allMatch(Promise::isSettled), PATIENCE);
        assertThat(results)
                .flatMap(result -> result.failure().stream().toList())
                .isEmpty();
        assertThat(runs).isEqualTo(40);
    }

    @Test
    void aRetryOnALaneThatAVatHandsOutIsNotSaidNotToHaveRun() {
        start(Caps.DEFAULT, ServicePolicy.DEFAULT);
        serveArchive();
        client.await(client.create("guide", Guide.class, Blueprint.of(Usher.class)));
        SimulatedClient named = world.clientProcess("named", "east", options -> options.named("n"));
        for (int run = 0; run < 2; run++) {
            Archive archive = named.client().lookup("guide", Guide.class).archive();
            Promise<byte[]> result = named.client().once("key", () -> archive.swap(new byte[0], 1));
            world.runUntil(result::isSettled);
            assertThat(result.failure().map(Failure::certainty).orElse(null)).isNotEqualTo(Failure.Certainty.NOT_RUN);
            named.restart();
        }
    }

    private void start(Caps caps, ServicePolicy policy) {
        world = World.plan()
                .regions("east")
                .settings(Settings.DEFAULT.with(caps))
                .start();
        client = world.client("east");
        process = world.client("east");
        world.createService(NAME, policy);
    }

    private void serveArchive() {
        process.serve(NAME, Archive.class, (_, wantedBytes) -> {
            runs++;
            return Promise.of(new byte[wantedBytes]);
        });
    }

    private <T extends Remote> T lane(Class<T> type) {
        return client.service(NAME, type, "lane " + lanes++);
    }
}
