package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.host.CutReader;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.backup.Restore;
import dev.vatline.simulator.ProgramJars;
import dev.vatline.simulator.branches.Bank;
import dev.vatline.simulator.branches.Branch;
import dev.vatline.simulator.branches.Office;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Releases 0.4.0 and 0.5.0 each wrote folders and a backup by {@link #leaveWork}. They have a service's calls that run, rest and queue,
 * keys with and without results, a folded chain, a timer and a parked step. In the folders the service and two vats are also moving.
 */
class SavedServicesTest {
    /** The methods of {@link Branch} that the waiting calls use. */
    interface Desk extends Remote {
        Promise<Integer> note(String line);

        Branch hop(String line, Branch next);
    }

    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final Instant DUE = WRITTEN.plus(Duration.ofHours(1));
    private static final Instant READ = DUE.plus(Duration.ofHours(1));
    private static final Duration REST = Duration.ofMinutes(30);

    @ParameterizedTest
    @CsvSource({"4, true", "4, false", "5, true", "5, false"})
    void finishesTheWorkInTheSavedFolders(int format, boolean raisesFirst, @TempDir Path data) throws IOException {
        SavedFolders.copy("format-" + format + "-services", data);
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, READ)) {
            cluster.runUntil(() -> cluster.spacesInUse().contains(Space.LEAVING_VATS));
            if (raisesFirst) {
                cluster.raiseTo(Versions.V6);
            }
            finishWork(cluster, raisesFirst ? Versions.V6 : Versions.V5);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void finishesTheWorkInTheSavedBackup(int format, @TempDir Path data) {
        try (var cluster = SavedCluster.restored(data, READ, Restore.open(backupOf(format)))) {
            finishWork(cluster, Versions.V5);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void theSavedBackupListsItsFoldedChain(int format) {
        List<Integer> lengths = new ArrayList<>();
        Restore.openToList(backupOf(format)).list(new CutReader.Listener() {
            @Override
            public void call(CutReader.Stage stage, Call call) {
                lengths.add(call.steps().length());
            }
        });
        assertThat(lengths).containsOnlyOnce(3);
    }

    @Test
    void callsThatVersionFourSavedWithNoIdGetTheSameOnesAfterARestore(@TempDir Path data) {
        List<String> first;
        try (var cluster = SavedCluster.restored(data.resolve("first"), READ, Restore.open(backupOf(4)))) {
            cluster.settle();
            cluster.backUp(data.resolve("backup"), READ);
            first = idsOfWaitingCalls(cluster);
        }

        try (var cluster = SavedCluster.restored(data.resolve("second"), READ, Restore.open(data.resolve("backup")))) {
            assertThat(idsOfWaitingCalls(cluster))
                    .hasSize(2)
                    .doesNotHaveDuplicates()
                    .containsExactlyElementsOf(first);
        }
    }

    /** Sends the calls that wait in the gate's promises to a service. */
    private static List<String> idsOfWaitingCalls(SavedCluster cluster) {
        Client client = open(cluster);
        List<String> ids = new ArrayList<>();
        client.await(client.frontDesk().createService("desk", ServicePolicy.DEFAULT, Optional.empty()));
        var _ = client.serve("desk", Desk.class, new Desk() {
            @Override
            public Promise<Integer> note(String line) {
                ids.add(client.callId().toString());
                return Promise.of(0);
            }

            @Override
            public Branch hop(String line, Branch next) {
                ids.add(client.callId().toString());
                return next;
            }
        });
        client.lookup("gate", Branch.class).decide(client.await(client.lookup("desk", Branch.class)));
        cluster.settle();
        return ids.stream().sorted().toList();
    }

    @Test
    void finishesTheSameWorkWhenThisBuildLeftIt(@TempDir Path data) {
        leaveWork(data.resolve("nodes"), data.resolve("backup"));
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data.resolve("nodes"), READ)) {
            finishWork(cluster, Versions.V5);
        }
    }

    static void leaveWork(Path data, Path backup) {
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, WRITTEN)) {
            cluster.runUntil(cluster::isEven);
            cluster.raiseTo(Versions.V5);
            Client client = open(cluster);
            FrontDesk desk = client.frontDesk();
            client.await(desk.deploy(
                    "branches", ProgramJars.packageOf(Office.class), FrontDesk.Intent.DEPLOY, Optional.empty()));
            client.await(desk.createService(
                    "bank", ServicePolicy.DEFAULT.withTimeout(REST).withDelays(REST, REST), Optional.empty()));
            client.await(desk.move(Move.to("bank", 1, Move.Authority.FORCED)));
            Branch attempts = create(client, "attempts", 0);
            Branch payer = create(client, "payer", 2);
            Branch gate = create(client, "gate", 1);
            Branch tourist = create(client, "tourist", 0);
            Branch keyed = create(client, "keyed", 2);
            Branch closed = create(client, "closed", 1);

            Deferred<String> never = client.newPromise();
            var _ = client.serve("bank", Bank.class, payment -> {
                attempts.note(payment + " " + client.callId());
                if (payment.equals("resting")) {
                    throw new IllegalStateException("the bank is down");
                }
                return never.promise();
            });
            for (String lane : List.of("running", "resting")) {
                Bank bank = client.service("bank", Bank.class, lane);
                payer.pay(bank, lane);
                payer.pay(bank, "behind-" + lane);
            }
            client.await(client.once("answered", () -> keyed.note("answered")));
            tourist.tour(gate, keyed);
            closed.remindAt(DUE);
            closed.openAt(DUE);
            cluster.settle();
            var _ = client.once("waiting", () -> gate.undecided().note("waiting"));
            closed.note("behind the parked step");
            cluster.settle();
            assertThat(client.await(attempts.lines())).hasSize(2);
            cluster.backUp(backup, WRITTEN);

            cluster.partition(1, 2);
            List.of("bank", "gate", "closed").forEach(name -> desk.move(Move.to(name, 2, Move.Authority.FORCED)));
            cluster.run(Duration.ofMillis(500));
            assertThat(cluster.spacesInUse()).contains(Space.LEAVING_VATS, Space.PARKED_TURNS, Space.HELD);
        }
    }

    private static Path backupOf(int format) {
        return SavedFolders.HOME.resolve("format-" + format + "-backup");
    }

    private static Branch create(Client client, String name, int kernel) {
        return client.await(client.create(
                name,
                Branch.class,
                Blueprint.of(Office.class).fromProgram("branches").onKernel(kernel)));
    }

    private static Client open(SavedCluster cluster) {
        return cluster.client(options -> options.named("payments").onKernel(0));
    }

    private static void finishWork(SavedCluster cluster, int version) {
        Client client = open(cluster);
        Branch gate = client.lookup("gate", Branch.class);
        Branch keyed = client.lookup("keyed", Branch.class);
        List<String> wired = new ArrayList<>();
        var _ = client.serve("bank", Bank.class, payment -> {
            wired.add(payment);
            return Promise.of(payment + " " + client.callId());
        });
        gate.decide(gate);
        cluster.skip(Duration.ZERO);
        cluster.retryParkedTurns();

        assertThat(wired)
                .hasSize(4)
                .containsSubsequence("running", "behind-running")
                .containsSubsequence("resting", "behind-resting");
        assertThat(lines(client, "attempts")).hasSize(2).isSubsetOf(lines(client, "payer"));
        assertVersion(cluster, version);

        cluster.raiseTo(Versions.V6);
        client.lookup("payer", Branch.class).pay(client.service("bank", Bank.class, "resting"), "raised");
        assertThat(client.await(client.once("answered", () -> keyed.note("answered"))))
                .isOne();
        assertThat(client.await(client.once("waiting", () -> gate.undecided().note("waiting"))))
                .isEqualTo(lines(client, "gate").indexOf("waiting") + 1);
        assertThatThrownBy(() -> client.await(client.once("answered", () -> keyed.note("another"))))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.type()).isEqualTo("KeyReused"));
        cluster.settle();

        assertThat(lines(client, "payer"))
                .map(line -> line.split(" ", -1)[0])
                .hasSize(5)
                .hasSameElementsAs(wired);
        // The first two are of different senders and promises, and so have no order.
        assertThat(lines(client, "gate"))
                .containsExactlyInAnyOrder("hop 1", "waiting", "hop 3")
                .endsWith("hop 3");
        assertThat(lines(client, "keyed")).containsExactly("answered", "hop 2");
        assertThat(lines(client, "tourist")).containsExactly("toured to line 3");
        assertThat(lines(client, "closed"))
                .startsWith("opened")
                .containsExactlyInAnyOrder("opened", "behind the parked step", "reminded");
        client.close();
        cluster.settle();
        assertThat(cluster.spacesInUse())
                .doesNotContain(Space.LEAVING_VATS, Space.ARRIVING_VATS, Space.PARKED_TURNS, Space.HELD);
        // A move that has been waiting for hours may be given up.
        assertThat(cluster.drivers().flatMap(driver -> driver.kernel().failures().stream()))
                .allMatch(listed -> listed.failure().type().equals("MoveFailed"));
        assertThat(cluster.total(Census::anomalies)).isZero();
        assertThat(cluster.miscounts()).isEmpty();
    }

    private static void assertVersion(SavedCluster cluster, int version) {
        assertThat(cluster.drivers().map(driver -> driver.kernel().version()))
                .hasSize(3)
                .containsOnly(version);
    }

    private static List<String> lines(Client client, String name) {
        return client.await(client.lookup(name, Branch.class).lines());
    }
}
