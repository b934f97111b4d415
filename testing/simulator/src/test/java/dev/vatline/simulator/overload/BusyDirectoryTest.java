package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A vat in kernel 1 uses the directory in bulk, and each turn takes half a millisecond. Ann, beside it, looks names up. */
class BusyDirectoryTest {
    private static final int REQUESTS = 10_000;
    private static final int ANYWHERE = -1;

    enum Request {
        CREATE,
        CREATE_BESIDE,
        GET_OLD,
        LOOK_UP,
        END
    }

    interface User extends Remote {
        Promise<Void> nothing();

        Promise<Void> create(int count, int kernel);

        Promise<Void> list(int count);

        Promise<Void> call(String name);

        /** Asks for some lists and then for a new vat, and has another user look that up. */
        Promise<Void> announce(int lists, User other);

        /** Asks for some lists and then makes a request about the name "new", and has another user make the next. */
        Promise<List<Promise<Void>>> relay(int lists, Request own, User other, Request next);

        Promise<Void> make(Request request);

        Promise<List<Directory.Entry>> listed(String prefix);
    }

    static final class Person extends Durable<Void> implements User {
        @Override
        public Promise<Void> nothing() {
            return Promise.done();
        }

        @Override
        public Promise<Void> create(int count, int kernel) {
            Blueprint person = Blueprint.of(Person.class);
            for (int i = 1; i <= count; i++) {
                directory().create("made " + i, User.class, kernel == ANYWHERE ? person : person.onKernel(kernel));
            }
            return call("made " + count);
        }

        @Override
        public Promise<Void> list(int count) {
            IntStream.range(0, count).forEach(_ -> directory().list("", "", 10));
            return call("known 0");
        }

        @Override
        public Promise<Void> announce(int lists, User other) {
            IntStream.range(0, lists).forEach(_ -> directory().list("", "", 10));
            directory().create("new", User.class, Blueprint.of(Person.class));
            return other.call("new");
        }

        @Override
        public Promise<List<Promise<Void>>> relay(int lists, Request own, User other, Request next) {
            IntStream.range(0, lists).forEach(_ -> directory().list("", "", 10));
            return Promise.of(List.of(make(own), other.make(next)));
        }

        @Override
        public Promise<Void> make(Request request) {
            Blueprint person = Blueprint.of(Person.class);
            return switch (request) {
                case CREATE -> directory().create("new", User.class, person).nothing();
                case CREATE_BESIDE ->
                    directory().create("next", User.class, person.beside("new")).nothing();
                case GET_OLD ->
                    directory().getOrCreate("known 0", User.class, person).nothing();
                case LOOK_UP -> call("new");
                case END -> directory().end("new");
            };
        }

        @Override
        public Promise<List<Directory.Entry>> listed(String prefix) {
            return directory().list(prefix, "", 10);
        }

        @Override
        public Promise<Void> call(String name) {
            return directory().lookup(name, User.class).nothing();
        }
    }

    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(3)
            .replicas(1)
            .tuning(Tuning.DEFAULT.withBalancing(false))
            .turnTimes(_ -> Duration.ofNanos(500_000))
            .start();
    private final Client client = world.client("east");
    private final User flooder = make("flooder");
    private final User ann = make("ann");

    BusyDirectoryTest() {
        IntStream.range(0, 8).forEach(i -> make("known " + i));
    }

    @ParameterizedTest
    @ValueSource(ints = {ANYWHERE, 1, 2})
    void herLookupsDoNotWaitForItsCreations(int kernel) {
        assertThat(longestLookupUntil(flooder.create(REQUESTS, kernel))).isLessThan(Duration.ofMillis(1_500));
    }

    @Test
    void herLookupsDoNotWaitForItsLists() {
        assertThat(longestLookupUntil(flooder.list(REQUESTS))).isLessThan(Duration.ofMillis(1_500));
    }

    @Test
    void sheFindsAVatWhoseCreatorToldHerOfIt() {
        assertThatNoException().isThrownBy(() -> client.await(flooder.announce(0, ann)));
    }

    @Test
    void sheFindsItThoughItsCreatorHasManyRequestsWaiting() {
        assertThatNoException().isThrownBy(() -> client.await(flooder.announce(1000, ann)));
    }

    /** With 3,000 lists, most of the turn's sends are also put off for later steps. */
    @ParameterizedTest
    @CsvSource({
        "3000, CREATE, LOOK_UP, done, done",
        "1000, CREATE, CREATE, done, VatExists",
        "1000, CREATE, CREATE_BESIDE, done, done",
        "1000, LOOK_UP, CREATE, NoSuchVat, done",
        "3000, END, CREATE, NoSuchVat, done"
    })
    void requestsAboutOneNameKeepTheirOrderThroughRestarts(
            int lists, Request first, Request second, String firstOutcome, String secondOutcome) {
        List<Promise<Void>> results = client.await(flooder.relay(lists, first, ann, second));
        for (int restart = 0; restart < 3; restart++) {
            world.run(Duration.ofMillis(200));
            world.nodeOf("ann").restart();
            client.await(ann.nothing());
        }
        world.runUntil(() -> results.stream().allMatch(Promise::isSettled));

        assertThat(results)
                .map(result -> result.failure().map(Failure::type).orElse("done"))
                .containsExactly(firstOutcome, secondOutcome);
    }

    @Test
    void aLookupInAnotherKernelFollowsACreationThatHasNotBeenAnswered() {
        User bob = makeBob();

        assertThatNoException().isThrownBy(() -> client.await(flooder.announce(REQUESTS, bob)));
    }

    @Test
    void aLookupInAnotherKernelFindsAVatWhoseCreationHasBeenAnswered() {
        User bob = makeBob();
        client.await(client.await(flooder.relay(1000, Request.CREATE, flooder, Request.LOOK_UP))
                .getFirst());

        assertThatNoException().isThrownBy(() -> client.await(bob.call("new")));
    }

    @Test
    void anotherVatsListCanMissANameOnlyUntilItsCreationIsAnswered() {
        Promise<Void> created = client.await(flooder.relay(1000, Request.CREATE, flooder, Request.LOOK_UP))
                .getFirst();
        assertThat(client.await(ann.listed("new"))).isEmpty();

        client.await(created);

        assertThat(client.await(ann.listed("new"))).hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "the gate cannot know that a request will change nothing",
            withExceptions = AssertionError.class)
    void herLookupOfAnOldVatDoesNotWaitForAFloodThatWouldCreateItIfItWereMissing() {
        Promise<Void> flood = client.await(flooder.relay(REQUESTS, Request.GET_OLD, flooder, Request.GET_OLD))
                .getLast();

        assertThat(longestLookupUntil(flood)).isLessThan(Duration.ofMillis(1_500));
    }

    private Duration longestLookupUntil(Promise<Void> flood) {
        CompletableFuture<Void> done = client.future(flood);
        long longestNanos = 0;
        for (int i = 0; !done.isDone(); i++) {
            long startNanos = world.nowNanos();
            client.await(ann.call("known " + i % 8));
            longestNanos = Math.max(longestNanos, world.nowNanos() - startNanos);
            world.run(Duration.ofMillis(200));
        }
        world.await(done);
        return Duration.ofNanos(longestNanos);
    }

    private User makeBob() {
        return client.await(
                client.create("bob", User.class, Blueprint.of(Person.class).onKernel(2)));
    }

    private User make(String name) {
        return client.await(
                client.create(name, User.class, Blueprint.of(Person.class).onKernel(1)));
    }
}
