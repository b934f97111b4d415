package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.programs.ShopJars;
import dev.vatline.simulator.programs.Till;
import dev.vatline.values.References;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.ProgramInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every release must finish the work in the folders of three nodes that are checked in. See docs/internals/storage.md. */
class SavedReplicasTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final Blueprint SHOP = Blueprint.of("Shop").fromProgram("shop");
    private static final String DEED = large("deed");
    private static final String WILL = large("will");

    @ParameterizedTest
    @ValueSource(strings = {"format-1-replicated", "format-2-replicated", "format-3-replicated"})
    void finishesTheWorkInTheSavedFolders(String name, @TempDir Path data) throws IOException {
        SavedFolders.copy(name, data);
        finishWork(data, !name.startsWith("format-1"));
    }

    interface Scanner extends Remote {
        Promise<Void> scan();
    }

    @Test
    void aCallThatWasGivenBeforeTheUpgradeIsNotSaidNotToHaveRun(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-2-replicated", data);
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(20)))
                        .adopt();
                Client client = openPayments(cluster)) {
            Scanner scanner = client.publish("printer", Scanner.class, Promise::done);
            Vault bob = client.lookup("bob", Vault.class);
            Promise<?> printed =
                    client.once("printed", () -> References.call(bob, "printOn", List.of(scanner, "receipt")));

            assertThatThrownBy(() -> client.await(printed)).isInstanceOfSatisfying(Failure.class, failure -> {
                assertThat(failure.type()).isEqualTo("UnknownMethod");
                assertThat(failure.certainty()).isEqualTo(Failure.Certainty.UNKNOWN);
            });
        }
    }

    @Test
    void aSavedClusterIsGivenZonesAndKeepsThem(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-replicated", data);
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(18)))) {
            cluster.settle();
            var zones = new MetadataChange.Zone(IntStream.range(0, 3)
                    .mapToObj(node -> new MetadataChange.Zone.Assignment("east-" + node, "rack-" + node))
                    .toList());
            assertThat(cluster.ask(new AdminRequest.Amend(zones))).isInstanceOf(AdminReply.Done.class);
            cluster.settle();
        }
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(19)))) {
            cluster.runUntil(cluster::isEven);
            assertThat(cluster.charters().map(metadata -> metadata.map().node(2).zone()))
                    .containsOnly("rack-2");
        }
    }

    /** If this passes and the other does not, a format has changed. */
    @Test
    void finishesTheSameWorkWhenThisBuildLeftIt(@TempDir Path data) {
        deployAndUpgrade(data);
        leaveWork(data);
        finishWork(data, true);
    }

    /** The idle shop keeps the first version's state. */
    private static void deployAndUpgrade(Path data) {
        try (var cluster = SavedCluster.replicated(data, WRITTEN);
                Client client = openPayments(cluster)) {
            client.await(client.frontDesk().deploy("shop", ShopJars.FIRST, FrontDesk.Intent.DEPLOY, Optional.empty()));
            Till busy = client.create("busy", Till.class, SHOP.onKernel(0));
            Till idle = client.create("idle", Till.class, SHOP.onKernel(1));
            Clerk holder = client.create(
                    "holder", Clerk.class, Blueprint.of(Desk.class).onKernel(2));
            client.await(idle.add(7));
            client.await(client.once("paid", () -> busy.add(5)));
            client.await(client.frontDesk()
                    .deploy("shop", ShopJars.SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS, Optional.empty()));
            assertThat(client.await(busy.add(10))).isEqualTo(15);
            holder.remind("overdue", 1);
            holder.remind("due later", 30);
            holder.remind("cancelled", 20);
        }
    }

    private static void leaveWork(Path data) {
        try (var cluster = SavedCluster.replicated(data, WRITTEN.plus(Duration.ofHours(12)))) {
            cluster.stopLoadingPrograms();
            cluster.runUntil(cluster::isEven);
            cluster.settle();
            Client client = openPayments(cluster);
            Vault ann = client.await(
                    client.create("ann", Vault.class, Blueprint.of(Safe.class).onKernel(0)));
            Vault bob = client.await(
                    client.create("bob", Vault.class, Blueprint.of(Safe.class).onKernel(2)));
            Clerk carol = client.await(
                    client.create("carol", Clerk.class, Blueprint.of(Desk.class).onKernel(1)));
            Clerk holder = client.lookup("holder", Clerk.class);
            Till busy = client.await(client.lookup("busy", Till.class));
            ann.unlock();
            ann.store(DEED);
            bob.store(WILL);
            client.await(holder.note(WILL));
            client.await(client.once("read", ann::document));
            Printer jammed = client.publish("printer", Printer.class, _ -> client.promise(new CompletableFuture<>()));
            client.once("printed", () -> bob.printOn(jammed, "receipt"));
            client.once("waiting", () -> busy.add(100));
            busy.add(1000);
            cluster.settle();

            cluster.partition(0, 1);
            ann.introduce(carol, bob, "after the deed");
            cluster.settle();
            assertThat(cluster.spacesInUse())
                    .contains(Space.OUTBOXES, Space.INBOXES, Space.PARKED, Space.FAILURES, Space.ALARMS, Space.BLOBS)
                    .contains(Space.SESSION_NAMES, Space.OPEN_CALLS);
        }
    }

    private static void finishWork(Path data, boolean hasFingerprints) {
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(20)))
                .adopt()) {
            Client client = openPayments(cluster);
            cluster.settle();
            checkSession(cluster, client, hasFingerprints);
            checkPrograms(client);
            retryFailure(cluster, client);
            assertThat(client.await(client.lookup("carol", Clerk.class).lines()))
                    .containsExactly(DEED, "after the deed");
            Clerk holder = client.lookup("holder", Clerk.class);
            assertThat(client.await(holder.lines())).containsExactly(WILL);
            holder.cancelLastReminder();
            client.close();

            cluster.skip(Duration.ofDays(31));
            try (Client later = cluster.client(options -> options)) {
                assertThat(later.await(later.lookup("holder", Clerk.class).lines()))
                        .containsExactly(WILL, "overdue", "due later");
            }
            cluster.settle();
            assertThat(cluster.total(Census::promiseEntries)).isZero();
            assertThat(cluster.total(Census::continuations)).isZero();
            assertThat(cluster.total(Census::failures)).isZero();
            assertThat(cluster.total(Census::anomalies)).isZero();
            assertThat(cluster.miscounts()).isEmpty();
        }
    }

    /** Each key gives its first request's result if it can tell a retry, and the call that was never answered comes again. */
    private static void checkSession(SavedCluster cluster, Client client, boolean hasFingerprints) {
        Till busy = client.lookup("busy", Till.class);
        Vault bob = client.lookup("bob", Vault.class);
        List<String> printed = new ArrayList<>();
        Printer printer = client.publish("printer", Printer.class, line -> {
            printed.add(line);
            return Promise.of(42L);
        });
        BiConsumer<Promise<?>, Object> check = (repeat, first) -> {
            if (hasFingerprints) {
                assertThat((Object) client.await(repeat)).isEqualTo(first);
            } else {
                SavedKeysTest.assertReused(client, repeat, Failure.Certainty.UNKNOWN);
            }
        };
        assertThatThrownBy(() -> client.await(client.once("paid", () -> busy.add(6))))
                .hasMessageContaining("KeyReused");
        check.accept(client.once("paid", () -> busy.add(5)), 5L);
        check.accept(client.once("waiting", () -> busy.add(100)), 115L);
        Vault ann = client.lookup("ann", Vault.class);
        check.accept(client.once("read", ann::document), DEED);
        check.accept(client.once("printed", () -> bob.printOn(printer, "receipt")), 42L);
        cluster.settle();
        assertThat(printed).containsExactly("receipt");
        assertThat(client.await(busy.add(0))).isEqualTo(1115);
    }

    private static void checkPrograms(Client client) {
        Till idle = client.lookup("idle", Till.class);
        assertThat(client.await(client.frontDesk().programs()))
                .extracting(ProgramInfo::name, ProgramInfo::version, ProgramInfo::latestVersion)
                .containsExactly(tuple("adopter", 1, 1), tuple("shop", 2, 2));
        assertThat(client.await(idle.version())).isEqualTo("second");
        assertThat(client.await(idle.add(1))).isEqualTo(8);
        client.await(client.frontDesk().rollBack("shop", Optional.empty()));
        assertThat(client.await(idle.version())).isEqualTo("first, kept");

        // The saved schema still judges upgrades, and remembers the removal that it allowed.
        client.await(client.frontDesk().deploy("shop", ShopJars.SECOND, FrontDesk.Intent.UPGRADE, Optional.empty()));
        assertThat(client.await(idle.add(1))).isEqualTo(9);
        assertThatThrownBy(() -> client.await(client.frontDesk()
                        .deploy("shop", ShopJars.FIRST, FrontDesk.Intent.UPGRADE_WITH_REMOVALS, Optional.empty())))
                .hasMessageContaining("Shop.total was long and is now int");
    }

    private static void retryFailure(SavedCluster cluster, Client client) {
        Vault bob = client.lookup("bob", Vault.class);
        bob.unlock();
        assertThat(client.await(bob.document())).isEmpty();
        Incidents failures = new Incidents(cluster.probe(), Space.FAILURES, null, null);
        assertThat(failures.list(10).oldest())
                .extracting(Incident::vat, Incident::message)
                .containsExactly(tuple("bob", "locked"));
        assertThat(failures.decideAll(AdminRequest.Decide.Action.RETRY, "")).isOne();
        cluster.settle();
        assertThat(client.await(bob.document())).isEqualTo(WILL);
        assertThat(client.await(client.lookup("ann", Vault.class).document())).isEqualTo(DEED);
    }

    private static Client openPayments(SavedCluster cluster) {
        return cluster.client(options -> options.named("payments").onKernel(2));
    }

    /** Large enough to be a blob. */
    private static String large(String word) {
        return IntStream.range(0, 2000).mapToObj(number -> word + " " + number).collect(Collectors.joining(" "));
    }
}
