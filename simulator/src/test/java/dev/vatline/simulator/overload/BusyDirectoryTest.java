package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A vat in kernel 1 uses the directory in bulk, and each turn takes half a millisecond. Ann, beside it, looks names up. */
class BusyDirectoryTest {
    private static final int REQUESTS = 10_000;
    private static final int ANYWHERE = -1;

    interface User extends Remote {
        Promise<Void> nothing();

        Promise<Void> create(int count, int kernel);

        Promise<Void> list(int count);

        Promise<Void> call(String name);

        /** Asks for some lists and then for a new vat, and has another user look that up. */
        Promise<Void> announce(int lists, User other);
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
    @ExpectedToFail(
            value = "her lookup passes the creation, which waits for its caller's turn",
            withExceptions = AssertionError.class)
    void sheFindsItThoughItsCreatorHasManyRequestsWaiting() {
        assertThatNoException().isThrownBy(() -> client.await(flooder.announce(1000, ann)));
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

    private User make(String name) {
        return client.await(
                client.create(name, User.class, Blueprint.of(Person.class).onKernel(1)));
    }
}
