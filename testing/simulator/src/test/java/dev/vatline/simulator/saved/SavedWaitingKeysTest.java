package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The third release wrote the saved folder by {@link #leaveWork}. It sent keyed requests whose promises had not resolved. */
class SavedWaitingKeysTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");

    record Leg(Diary from, Diary to) {}

    interface Diary extends Remote {
        /** Answers with the number of lines so far. */
        Promise<Integer> note(String line);

        Promise<Integer> net(Set<Leg> legs);

        Promise<List<String>> lines();

        Diary annex();

        Diary undecided();

        void decide(Diary diary);
    }

    static final class Pages extends Durable<Void> implements Diary {
        private final List<String> lines = new ArrayList<>();
        private @Nullable Diary annex;
        private @Nullable Resolver<Diary> resolver;

        @Override
        public Promise<Integer> note(String line) {
            lines.add(line);
            return Promise.of(lines.size());
        }

        @Override
        public Promise<Integer> net(Set<Leg> legs) {
            return note(legs.size() + " legs");
        }

        @Override
        public Promise<List<String>> lines() {
            return Promise.of(lines);
        }

        @Override
        public Diary annex() {
            annex = annex == null ? new Pages() : annex;
            return annex;
        }

        @Override
        public Diary undecided() {
            Deferred<Diary> later = newPromise();
            resolver = later.resolver();
            return later.promise().as(Diary.class);
        }

        @Override
        public void decide(Diary diary) {
            resolver.resolve(diary);
            resolver = null;
        }
    }

    @Test
    void waitingCallsRunOnceAndInOrderAndTheirKeysThenAnswer(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-waiting-keys", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                .adopt()) {
            Client client = open(cluster);
            Diary ann = client.lookup("ann", Diary.class);
            Diary bob = client.lookup("bob", Diary.class);
            assertThat(client.await(client.once("direct", () -> bob.note("direct"))))
                    .isOne();
            assertThat(client.await(client.once("looked up", () -> bob.note("looked up"))))
                    .isEqualTo(2);
            assertUnknown(client, client.once("looked up", () -> ann.note("looked up")));
            assertUnknown(client, client.once("first", () -> ann.note("first")));
            assertUnknown(client, client.once("third", () -> ann.note("third")));

            bob.decide(ann);
            cluster.settle();

            assertThat(client.await(client.once("first", () -> ann.note("first"))))
                    .isOne();
            assertThat(client.await(client.once("third", () -> ann.note("third"))))
                    .isEqualTo(3);
            assertThat(client.await(net(client, ann, bob))).isEqualTo(3);
            assertUnknown(client, client.once("first", () -> bob.note("first")));
            assertThat(client.await(ann.lines())).containsExactly("first", "second", "third");
            assertThat(client.await(ann.annex().lines())).containsExactly("on a repeat's result");
            assertThat(client.await(bob.lines())).containsExactly("direct", "looked up", "2 legs");
            client.close();
            cluster.skip(Duration.ofDays(3));
            cluster.skip(Duration.ofDays(3));
            assertThat(cluster.total(Census::promiseEntries)).isZero();
            assertThat(cluster.total(Census::continuations)).isZero();
            assertThat(cluster.total(Census::failures)).isZero();
            assertThat(cluster.total(Census::anomalies)).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitingCallsGoOnIfTheFirstTargetFailsOrIsAnotherObject(boolean fails, @TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-waiting-keys", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                        .adopt();
                Client client = open(cluster)) {
            Diary ann = client.lookup("ann", Diary.class);
            Diary bob = client.lookup("bob", Diary.class);
            bob.decide(fails ? client.lookup("nobody", Diary.class) : bob);
            cluster.settle();

            assertUnknown(client, client.once("first", () -> ann.note("first")));
            assertThat(client.await(ann.lines())).containsExactly("second", "third");
            assertThat(client.await(bob.lines())).filteredOn("first"::equals).hasSize(fails ? 0 : 1);
        }
    }

    static void leaveWork(Path data) {
        try (var cluster = SavedCluster.lone(data, WRITTEN)) {
            Client first = open(cluster);
            first.await(
                    first.create("ann", Diary.class, Blueprint.of(Pages.class).onKernel(0)));
            Diary bob = first.await(
                    first.create("bob", Diary.class, Blueprint.of(Pages.class).onKernel(1)));
            first.await(first.once("direct", () -> bob.note("direct")));
            Diary found = first.lookup("bob", Diary.class);
            first.await(first.once("looked up", () -> found.note("looked up")));
            Diary slow = bob.undecided();
            var _ = first.once("first", () -> slow.note("first"));
            var _ = first.once("annex", slow::annex);
            first.await(net(first, slow, bob));
            first.abort();

            Client second = open(cluster);
            Diary ann = second.await(second.lookup("ann", Diary.class));
            var _ = second.once("first", () -> ann.note("first"));
            var _ = second.once("annex", ann::annex).note("on a repeat's result");
            var _ = ann.note("second");
            var _ = second.once("third", () -> ann.note("third"));
            second.awaitSaved();
            cluster.settle();
        }
    }

    private static Promise<Integer> net(Client client, Diary ann, Diary bob) {
        return client.once("net", () -> bob.net(Set.of(new Leg(ann, bob), new Leg(bob, ann))));
    }

    private static void assertUnknown(Client client, Promise<Integer> result) {
        SavedKeysTest.assertReused(client, result, Failure.Certainty.UNKNOWN);
    }

    private static Client open(SavedCluster cluster) {
        return cluster.client(options -> options.named("payments"));
    }
}
