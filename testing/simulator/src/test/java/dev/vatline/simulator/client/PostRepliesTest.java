package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk.Post;
import dev.vatline.values.directory.FrontDesk.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keyed POSTs that their keys' host answers itself. */
class PostRepliesTest {
    private static final int SHARD = 4;

    interface Till extends Remote {
        Promise<Long> pay(int amount);

        Promise<String> text(int length);

        Till itself();

        Promise<Long> payLater();

        Promise<Void> release();
    }

    static final class Cashier extends Durable<Void> implements Till {
        private final Deferred<Long> later = newPromise();
        private long paid;

        @Override
        public Promise<Long> pay(int amount) {
            if (amount < 0) {
                throw new Refusal("negative");
            }
            paid += amount;
            return Promise.of(paid);
        }

        @Override
        public Promise<String> text(int length) {
            return Promise.of("x".repeat(length));
        }

        @Override
        public Till itself() {
            return this;
        }

        @Override
        public Promise<Long> payLater() {
            paid++;
            return later.promise();
        }

        @Override
        public Promise<Void> release() {
            later.resolver().resolve(paid);
            return Promise.done();
        }
    }

    private final World world = World.plan().spreadReplicas().start();
    private final Client client =
            world.clientProcess("port", "east", options -> options.onKernel(0)).client();
    private final Till till = client.await(
            client.create("till", Till.class, Blueprint.of(Cashier.class).onKernel(7)));
    private final Posts port = new Posts(client, SHARD);
    private final List<String> keys = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "key-" + number)
            .filter(key -> Topology.hash(key) % world.kernelIds().size() == SHARD)
            .limit(10)
            .toList();

    @Test
    void eachPostOfAGroupHasItsOwnOutcomeAndARepeatGetsTheSameByEitherWay() {
        List<Post> posts = List.of(
                port.of(keys.get(0), "till", "pay", 5),
                port.of(keys.get(1), "till", "pay", -1),
                port.of(keys.get(2), "nobody", "pay", 1),
                port.of(keys.get(3), "bad*name", "pay", 1),
                port.of(keys.get(4), "till", "text", 100_000),
                port.of(keys.get(5), "till", "itself"),
                port.of(keys.get(0), "till", "pay", 5),
                port.of(keys.get(0), "till", "pay", 6));
        List<Object> first = awaitAll(port.send(posts));

        assertThat(first.get(5)).isInstanceOf(Remote.class);
        assertThat(first)
                .containsExactly(
                        5L, "Refusal", "NoSuchVat", "BadName", "x".repeat(100_000), first.get(5), 5L, "KeyReused");
        assertThat(awaitAll(new Posts(client, 0).send(posts))).isEqualTo(first);
        assertThat(awaitAll(posts.stream().map(port::sendForPromises).toList())).isEqualTo(first);
        assertThat(client.await(till.pay(0))).isEqualTo(5);
    }

    @Test
    void aRepeatOfACallUnderWayLeavesNoStepAndGetsItsOutcome() {
        Post post = port.of(keys.getFirst(), "till", "payLater");
        CompletableFuture<Object> first = port.send(post);
        world.run(Duration.ofSeconds(1));
        long steps = world.census().continuations();
        List<CompletableFuture<Object>> repeats =
                Stream.generate(() -> port.send(post)).limit(5).toList();
        world.run(Duration.ofSeconds(1));
        assertThat(world.census().continuations()).isEqualTo(steps);

        client.await(till.release());
        assertThat(world.await(first)).isEqualTo(1L);
        assertThat(awaitAll(repeats)).containsOnly(1L);
    }

    @ParameterizedTest
    @CsvSource({"missing, pay, NOT_RUN", "itself, missing, THREW"})
    void aChainIsSaidNotToHaveRunOnlyIfItsFirstCallDidNot(String first, String then, Failure.Certainty certainty) {
        var messages = Stream.of(first, then)
                .flatMap(method -> port.of("", "till", method).messages().stream())
                .toList();

        Reply reply = client.await(client.frontDesk().postOnce(List.of(new Post("key", "same", "till", messages))))
                .getFirst();

        assertThat(((Reply.Failed) reply).failure().certainty()).isEqualTo(certainty);
    }

    @Test
    void anAnswerThatWasShownOutlivesItsSessionsLeaderAndItsVatsRegion() {
        Post post = port.of(keys.getFirst(), "till", "pay", 5);
        assertThat(world.await(port.send(post))).isEqualTo(5L);
        world.leaderOf(0).losePower();
        world.nodesIn("south").forEach(node -> node.losePower());

        Posts other = new Posts(
                world.clientProcess("other", "west", options -> options.onKernel(SHARD))
                        .client(),
                SHARD);
        assertThat(world.await(other.send(other.of(keys.getFirst(), "till", "pay", 5))))
                .isEqualTo(5L);
    }

    @Test
    void keysOfEveryKindOfOutcomeExpireAndLeaveNothing() {
        awaitAll(port.send(List.of(
                port.of(keys.get(0), "till", "pay", 5),
                port.of(keys.get(1), "till", "pay", -1),
                port.of(keys.get(2), "till", "text", 2000),
                port.of(keys.get(3), "till", "itself"))));
        client.await(till.release());
        client.close();
        world.skip(Duration.ofHours(28));

        assertThat(world.census().continuations()).isZero();
        Posts later = new Posts(world.client("east"), SHARD);
        assertThat(awaitAll(later.send(keys.subList(0, 4).stream()
                        .map(key -> later.of(key, "till", "pay", 0))
                        .toList())))
                .containsOnly(5L);
    }

    private List<Object> awaitAll(List<CompletableFuture<Object>> answers) {
        return answers.stream().map(world::await).toList();
    }
}
