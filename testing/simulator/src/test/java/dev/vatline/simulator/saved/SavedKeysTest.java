package dev.vatline.simulator.saved;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Failure.Certainty;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The second release wrote the saved folder by {@link #useKeys}. Its fingerprints depend on the order of a set. */
class SavedKeysTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");

    record Leg(Book from, Book to) {}

    interface Book extends Remote {
        /** Answers with the number of legs so far. */
        Promise<Integer> net(Set<Leg> legs);
    }

    static final class Counter extends Durable<Void> implements Book {
        private int count;

        @Override
        public Promise<Integer> net(Set<Leg> legs) {
            count += legs.size();
            return Promise.of(count);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherSetOfAlikeItemsCannotBeComparedAndNeverRunsAgain(boolean areKnown, @TempDir Path data)
            throws IOException {
        SavedFolders.copy("format-2-keys", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                        .adopt();
                Client client = open(cluster)) {

            assertReused(client, net(client, areKnown, "ac", "bb"), Certainty.UNKNOWN);
            assertReused(client, net(client, areKnown, "bc", "ab"), Certainty.UNKNOWN);
            assertThat(client.await(book(client, 'a').net(Set.of()))).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSetOfAlikeItemsInTheSameOrderGetsItsResult(boolean areKnown, @TempDir Path data) throws IOException {
        SavedFolders.copy("format-2-keys", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                        .adopt();
                Client client = open(cluster)) {
            assertReused(client, net(client, true, "ac", "bb"), Certainty.UNKNOWN);
            Promise<Integer> retry = net(client, areKnown, "ab", "bc");
            cluster.runUntil(retry::isSettled);

            assertThat(retry.failure()).isEmpty();
        }
    }

    @Test
    void aCompletedStageDoesNotHideThatARequestIsAnother(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-2-keys", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                        .adopt();
                Client client = open(cluster)) {
            assertThat(client.await(afterAStage(client, book(client, 'b')))).isZero();
            assertReused(client, afterAStage(client, book(client, 'c')), Certainty.UNKNOWN);
        }
    }

    @Test
    void aKeyOfThisBuildTellsARetryFromAnotherOrderAndFromOtherItems(@TempDir Path data) {
        useKeys(data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                        .adopt();
                Client client = open(cluster)) {
            assertThat(client.await(net(client, true, "ab", "bc"))).isEqualTo(2);
            assertReused(client, net(client, true, "bc", "ab"), Certainty.UNKNOWN);
            assertReused(client, net(client, true, "ac", "bb"), Certainty.NOT_RUN);
        }
    }

    @Test
    void theNameOfASessionThatThisBuildOpenedIsFreedWhenItExpires(@TempDir Path data) {
        useKeys(data);

        assertThat(rowsThatNameTheSessionAMonthLater(data)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "an earlier release's session has no number with which to free its name",
            withExceptions = AssertionError.class)
    void anExpiredSessionOfAnEarlierReleaseFreesItsName(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-2-keys", data);

        assertThat(rowsThatNameTheSessionAMonthLater(data)).isEmpty();
    }

    private static List<String> rowsThatNameTheSessionAMonthLater(Path data) {
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                .adopt()) {
            for (int week = 0; week < 4; week++) {
                cluster.skip(Duration.ofDays(8));
            }
            return cluster.drivers()
                    .flatMap(driver -> IntStream.range(0, 255)
                            .boxed()
                            .flatMap(first -> driver
                                    .rows()
                                    .scan(
                                            new byte[] {first.byteValue()},
                                            new byte[] {(byte) (first + 1)},
                                            Integer.MAX_VALUE,
                                            false)
                                    .stream()))
                    .map(row -> new String(row.key(), ISO_8859_1))
                    .filter(key -> key.contains("payments"))
                    .toList();
        }
    }

    private static void useKeys(Path data) {
        try (var cluster = SavedCluster.lone(data, WRITTEN);
                Client client = open(cluster)) {
            for (String name : List.of("a", "b", "c")) {
                client.await(client.create(name, Book.class, Blueprint.of(Counter.class)));
            }
            client.await(net(client, true, "ab", "bc"));
            Book book = book(client, 'b');
            client.await(client.once("plain", () -> book.net(Set.of())));
            cluster.settle();
        }
    }

    private static Promise<Integer> afterAStage(Client client, Book book) {
        return client.once("plain", () -> {
            var _ = client.promise(CompletableFuture.completedFuture("approved"));
            return book.net(Set.of());
        });
    }

    /** Each pair of letters names two books. */
    private static Promise<Integer> net(Client client, boolean areKnown, String... pairs) {
        Set<Leg> legs = new LinkedHashSet<>();
        for (String pair : pairs) {
            Book to = book(client, pair.charAt(1));
            legs.add(new Leg(book(client, pair.charAt(0)), areKnown ? client.await(to) : to));
        }
        Book book = book(client, 'a');
        return client.once("net", () -> book.net(legs));
    }

    static void assertReused(Client client, Promise<?> result, Certainty certainty) {
        assertThatThrownBy(() -> client.await(result)).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.type()).isEqualTo("KeyReused");
            assertThat(failure.certainty()).isEqualTo(certainty);
        });
    }

    private static Book book(Client client, char name) {
        return client.lookup(String.valueOf(name), Book.class);
    }

    private static Client open(SavedCluster cluster) {
        return cluster.client(options -> options.named("payments"));
    }
}
