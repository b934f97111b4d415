package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.simulator.ProgramJars;
import dev.vatline.simulator.branches.Bank;
import dev.vatline.simulator.branches.Branch;
import dev.vatline.simulator.branches.Office;
import dev.vatline.values.directory.FrontDesk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.5.0 wrote the saved folder by {@link #sendEarly}. Its client sent three keyed requests before their promises had settled.
 * One of those promises settled before the node stopped, and the other two keys still have open sums.
 */
class SavedEarlyRequestsTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");

    @ParameterizedTest
    @ValueSource(ints = {Versions.V5, Versions.V6})
    void eachRunsOnceAndItsRetryGetsItsResult(int version, @TempDir Path data) throws IOException {
        SavedFolders.copy("format-5-early-requests", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)));
                Client client = open(cluster)) {
            cluster.raiseTo(version);
            Branch book = client.await(client.lookup("book", Branch.class));
            Branch gate = client.await(client.lookup("gate", Branch.class));
            assertThat(client.await(book.lines())).containsExactly("settled", "argument");

            gate.decide(book);
            cluster.settle();

            assertThat(client.await(client.once("settled", () -> book.note("settled"))))
                    .isEqualTo(1);
            assertThat(client.await(client.once("target", () -> book.note("target"))))
                    .isEqualTo(3);
            assertThat(client.await(client.once(
                            "argument", () -> book.hop("argument", book).note("behind"))))
                    .isEqualTo(4);
            for (String key : List.of("settled", "target", "argument")) {
                assertThatThrownBy(() -> client.await(client.once(key, () -> gate.note(key))))
                        .isInstanceOfSatisfying(
                                Failure.class,
                                failure -> assertThat(failure.type()).isEqualTo("KeyReused"));
            }
            assertThat(client.await(book.lines())).containsExactly("settled", "argument", "target", "behind");
            assertThat(client.await(gate.lines())).isEmpty();
            assertThat(cluster.total(Census::anomalies)).isZero();
        }
    }

    /** Only the client of 0.5.0 sends such requests early, which it does when it answers a call. */
    static void sendEarly(Path data) {
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN)) {
            cluster.raiseTo(Versions.V5);
            Client client = open(cluster);
            client.await(client.frontDesk()
                    .deploy(
                            "branches",
                            ProgramJars.packageOf(Office.class),
                            FrontDesk.Intent.DEPLOY,
                            Optional.empty()));
            Blueprint office = Blueprint.of(Office.class).fromProgram("branches");
            Branch book = client.await(client.create("book", Branch.class, office.onKernel(0)));
            Branch gate = client.await(client.create("gate", Branch.class, office.onKernel(1)));

            Branch first = gate.undecided();
            var _ = client.once("settled", () -> first.note("settled"));
            answerACall(cluster, client);
            gate.decide(book);
            cluster.settle();

            Branch second = gate.undecided();
            var _ = client.once("target", () -> second.note("target"));
            var _ = client.once("argument", () -> book.hop("argument", second).note("behind"));
            answerACall(cluster, client);
            cluster.settle();
        }
    }

    private static void answerACall(SavedCluster cluster, Client client) {
        var saved = client.saved();
        cluster.settle();
        assertThat(saved).as("the requests are held").isNotDone();
        client.await(client.export(Bank.class, Promise::of).wire("anything"));
        cluster.runUntil(saved::isDone);
    }

    private static Client open(SavedCluster cluster) {
        return cluster.client(options -> options.named("payments").onKernel(0));
    }
}
