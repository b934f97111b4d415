package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Event;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.archive.ArchiveNames;
import dev.vatline.node.archive.Archiver;
import dev.vatline.node.archive.FolderStore;
import dev.vatline.node.archive.Unpacking;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Rounds;
import dev.vatline.simulator.SimulatedArchive;
import dev.vatline.simulator.programs.SourceJars;
import dev.vatline.values.Packed;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.RoundProgress;
import dev.vatline.values.directory.TrialRequest;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Story.Turn;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.6.0 wrote folders, a backup and an archive by {@link #leaveWork}. They have topics that are read, unread and without a
 * subscriber, stories and keys that are finished and not, lanes that run and rest, a pause, a trial, and a round that is half done.
 */
class SavedTopicsTest {
    private static final String SOURCE = """
            package app; import dev.vatline.api.*; import java.util.*;
            interface Bank extends Remote { Promise<String> wire(String payment); }
            interface Account extends Remote {
              @Recorded(key = Recorded.FIRST_ARGUMENT) void pay(String payment, Bank bank);
              Promise<Integer> note(String line); Promise<List<String>> lines(); Promise<Integer> version();
            }
            interface Steps { void paid(Promise<String> answer); }
            class Vat extends Durable<Steps> implements Account, Steps {
              final List<String> lines = new ArrayList<>();
              public void pay(String payment, Bank bank) { var answer = bank.wire(payment); after(answer).paid(answer); }
              public void paid(Promise<String> answer) { note(answer.get()); }
              public Promise<Integer> note(String line) {
                lines.add(line); emit("notes", line); emit("unclaimed", line); return Promise.of(lines.size());
              }
              public Promise<List<String>> lines() { return Promise.of(lines); }
              public Promise<Integer> version() { return Promise.of(%d); }
            }""";

    interface Bank extends Remote {
        Promise<String> wire(String payment);
    }

    interface Account extends Remote {
        void pay(String payment, Bank bank);

        Promise<Integer> note(String line);

        Promise<List<String>> lines();

        Promise<Integer> version();
    }

    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final Instant READ = WRITTEN.plus(Duration.ofHours(2));
    private static final Duration REST = Duration.ofMinutes(30);
    private static final Duration MOMENT = Duration.ofSeconds(1);
    private static final String PAUSED = "acct/0";
    private static final String CHARGED = "acct/1";
    private static final String ON_TRIAL = "acct/2";
    private static final String PAYER = "payer";
    private static final List<String> VATS = List.of(PAUSED, CHARGED, ON_TRIAL, PAYER);
    private static final List<String> LANES = List.of("running", "resting");

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {Versions.V6, Versions.V7})
    void finishesTheWorkInTheSavedFolders(int version) throws IOException {
        SavedFolders.copy("format-6-topics", folder);
        try (var cluster = SavedCluster.replicatedWithoutClassPath(folder, READ)) {
            finishWork(cluster, version);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.V6, Versions.V7})
    void finishesTheWorkInTheSavedBackup(int version) {
        try (var cluster =
                SavedCluster.restored(folder, READ, Restore.open(SavedFolders.HOME.resolve("format-6-backup")))) {
            finishWork(cluster, version);
        }
    }

    /** The archive's full copy is older than all the work, which therefore comes from its logs. */
    @ParameterizedTest
    @ValueSource(ints = {Versions.V6, Versions.V7})
    void finishesTheWorkInTheSavedArchive(int version) {
        var store = new FolderStore(SavedFolders.HOME.resolve("format-6-archive"));
        Path cut = folder.resolve("cut");
        List<ArchiveNames.Cut> cuts = ArchiveNames.cutsIn(store);
        assertThat(cuts.getLast().full()).isEqualTo(cuts.getFirst().full());
        Unpacking.unpack(store, SimulatedArchive::open, cuts.getLast(), cut);
        try (var cluster = SavedCluster.restored(folder.resolve("nodes"), READ, Restore.open(cut))) {
            finishWork(cluster, version);
        }
    }

    @Test
    void finishesTheSameWorkWhenThisBuildLeftIt() {
        leaveWork(folder.resolve("nodes"), folder.resolve("backup"), folder.resolve("archive"), folder);
        try (var cluster = SavedCluster.replicatedWithoutClassPath(folder.resolve("nodes"), READ)) {
            finishWork(cluster, Versions.V6);
        }
    }

    static void leaveWork(Path data, Path backup, Path archive, Path builds) {
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, WRITTEN)) {
            cluster.runUntil(cluster::isEven);
            cluster.raiseTo(Versions.V6);
            try (Archiver archiver = cluster.archiver(archive, WRITTEN)) {
                follow(cluster, archiver);
                Client client = open(cluster);
                leaveATrial(client, builds);
                follow(cluster, archiver);
                leaveTopics(cluster, client);
                follow(cluster, archiver);
                leaveLanes(client);
                follow(cluster, archiver);
                leaveKeysAndARoundBehindAPause(cluster, client);
                follow(cluster, archiver);
            }
            cluster.backUp(backup, WRITTEN);
        }
    }

    private static void follow(SavedCluster cluster, Archiver archiver) {
        for (int step = 0; step < 4; step++) {
            var _ = archiver.step();
            cluster.run(MOMENT);
        }
    }

    private static void leaveATrial(Client client, Path builds) {
        FrontDesk desk = client.frontDesk();
        client.await(
                desk.deploy("app", SourceJars.compile(SOURCE.formatted(1), builds), Intent.DEPLOY, Optional.empty()));
        for (String vat : VATS) {
            client.await(client.create(
                    vat,
                    Account.class,
                    Blueprint.of("app.Vat").fromProgram("app").onKernel(VATS.indexOf(vat) % 3)));
        }
        var trial = new TrialRequest(List.of(ON_TRIAL), Intent.UPGRADE, DeployOptions.NONE, false);
        client.await(desk.upgradeOnly("app", SourceJars.compile(SOURCE.formatted(2), builds), trial));
    }

    /** One subscriber has passed the first entry, and the other none. */
    private static void leaveTopics(SavedCluster cluster, Client client) {
        for (String service : List.of("ahead", "behind")) {
            subscribe(client, "notes", service);
        }
        try (Client reader = cluster.client(options -> options)) {
            List<Event<String>> events = read(reader, "ahead");
            client.await(account(client, ON_TRIAL).note("read"));
            cluster.run(MOMENT);
            assertThat(events).hasSize(1);
        }
    }

    private static void leaveLanes(Client client) {
        client.await(client.frontDesk()
                .createService(
                        "bank", ServicePolicy.DEFAULT.withTimeout(REST).withDelays(REST, REST), Optional.empty()));
        Deferred<String> never = client.newPromise();
        var _ = client.serve("bank", Bank.class, payment -> switch (payment) {
            case "running" -> never.promise();
            case "resting" -> throw new IllegalStateException("the bank is down");
            default -> Promise.of(payment);
        });
        Account payer = account(client, PAYER);
        payer.pay("done", client.service("bank", Bank.class, "done"));
        for (String lane : LANES) {
            Bank bank = client.service("bank", Bank.class, lane);
            payer.pay(lane, bank);
            payer.pay("behind-" + lane, bank);
        }
    }

    private static void leaveKeysAndARoundBehindAPause(SavedCluster cluster, Client client) {
        assertThat(client.await(noteOnce(client, CHARGED, "answered"))).isOne();
        assertThat(client.await(post(client))).singleElement().isInstanceOf(FrontDesk.Reply.Result.class);
        pause(cluster, true);
        var _ = noteOnce(client, PAUSED, "waiting");
        cluster.run(MOMENT);
        openRound(client);
        client.await(client.frontDesk().advanceRound("fees", 2));
    }

    /** Finishes it at that version, and then uses all of it again at version 7. */
    private static void finishWork(SavedCluster cluster, int version) {
        Client client = open(cluster);
        cluster.settle();
        assertThat(cluster.drivers().map(driver -> driver.kernel().version()))
                .hasSize(3)
                .containsOnly(Versions.V6);
        cluster.raiseTo(version);
        assertThat(story(client, "done")).containsExactly("pay", "wire", "paid");
        assertThat(story(client, "behind-resting")).containsExactly("pay", "wire");
        finishTheRound(cluster, client);

        List<String> wired = new ArrayList<>();
        var _ = client.serve("bank", Bank.class, payment -> {
            wired.add(payment);
            return Promise.of(payment);
        });
        List<Event<String>> ahead = read(client, "ahead");
        List<Event<String>> behind = read(client, "behind");
        subscribe(client, "unclaimed", "late");
        List<Event<String>> late = read(client, "late");
        cluster.skip(Duration.ZERO);
        assertThat(wired)
                .hasSize(4)
                .containsSubsequence("running", "behind-running")
                .containsSubsequence("resting", "behind-resting");
        assertWhole(client, wired, ahead, behind, late);

        cluster.raiseTo(Versions.V7);
        account(client, PAYER).pay("raised", client.service("bank", Bank.class, "resting"));
        cluster.settle();
        assertThat(wired).hasSize(5).endsWith("raised");
        assertWhole(client, wired, ahead, behind, late);

        assertThat(client.await(client.frontDesk().rollBack("app", Optional.empty()))
                        .trial())
                .isEmpty();
        assertThat(versions(client)).containsOnly(1);
        client.close();
        cluster.settle();
        assertThat(cluster.drivers().flatMap(driver -> driver.kernel().failures().stream()))
                .isEmpty();
        assertThat(cluster.total(Census::anomalies)).isZero();
        assertThat(cluster.miscounts()).isEmpty();
    }

    private static void finishTheRound(SavedCluster cluster, Client client) {
        FrontDesk desk = client.frontDesk();
        openRound(client);
        assertThat(client.await(desk.advanceRound("fees", 0)))
                .extracting(RoundProgress::last, RoundProgress::waiting, RoundProgress::succeeded)
                .containsExactly(CHARGED, 1L, 1L);
        assertThat(client.await(desk.stragglers("fees", "")))
                .containsExactly(new RoundProgress.Straggler(PAUSED, Optional.empty()));

        pause(cluster, false);
        client.await(desk.advanceRound("fees", 10));
        cluster.settle();
        assertThat(client.await(desk.advanceRound("fees", 10)))
                .extracting(RoundProgress::isFinished, RoundProgress::succeeded, RoundProgress::failed)
                .containsExactly(true, 3L, 0L);
    }

    /** The keys are repeated first, so that the lines would show a call that ran again. */
    private static void assertWhole(
            Client client,
            List<String> wired,
            List<Event<String>> ahead,
            List<Event<String>> behind,
            List<Event<String>> late) {
        assertThat(client.await(noteOnce(client, CHARGED, "answered"))).isOne();
        assertThat(client.await(noteOnce(client, PAUSED, "waiting"))).isOne();
        assertThat(client.await(post(client))).singleElement().isInstanceOf(FrontDesk.Reply.Result.class);
        Account charged = account(client, CHARGED);
        assertThatThrownBy(() -> client.await(client.once("answered", () -> charged.note("another"))))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.type()).isEqualTo("KeyReused"));

        assertThat(lines(client, PAUSED)).containsExactly("waiting", "fee");
        assertThat(lines(client, CHARGED)).containsExactly("answered", "posted", "fee");
        assertThat(lines(client, ON_TRIAL)).containsExactly("read", "fee");
        assertThat(lines(client, PAYER))
                .startsWith("done")
                .hasSize(wired.size() + 1)
                .containsAll(wired);
        assertThat(versions(client)).containsExactly(1, 1, 2, 1);
        for (String payment : lines(client, PAYER)) {
            assertThat(story(client, payment)).containsExactly("pay", "wire", "paid");
        }
        assertEntries(client, behind);
        assertEntries(client, late);
        assertThat(ahead)
                .containsExactlyInAnyOrderElementsOf(behind.stream()
                        .filter(event -> !event.item().equals("read"))
                        .toList());
    }

    /** Each line of each vat has come once, in order and with its number. */
    private static void assertEntries(Client client, List<Event<String>> events) {
        for (String vat : VATS) {
            List<String> lines = lines(client, vat);
            assertThat(events.stream().filter(event -> event.vat().equals(vat)))
                    .extracting(Event::number, Event::item)
                    .containsExactlyElementsOf(IntStream.range(0, lines.size())
                            .mapToObj(index -> tuple(index + 1L, lines.get(index)))
                            .toList());
        }
    }

    private static Client open(SavedCluster cluster) {
        return cluster.client(options -> options.named("payments").onKernel(0));
    }

    private static void pause(SavedCluster cluster, boolean isPaused) {
        assertThat(cluster.ask(new AdminRequest.Amend(new MetadataChange.Pause(PAUSED, isPaused))))
                .isEqualTo(new AdminReply.Done());
        cluster.run(MOMENT);
    }

    private static void openRound(Client client) {
        client.await(client.frontDesk().openRound(Rounds.calling(client, "fees", "acct/*", "note", "fee")));
    }

    private static void subscribe(Client client, String topic, String service) {
        client.await(client.frontDesk().createService(service, ServicePolicy.DEFAULT, Optional.empty()));
        client.await(client.frontDesk().changeSubscriber(topic, service, true));
    }

    private static List<Event<String>> read(Client client, String service) {
        List<Event<String>> events = new ArrayList<>();
        var _ = client.subscribe(service, String.class, events::addAll);
        return events;
    }

    private static Promise<Integer> noteOnce(Client client, String vat, String key) {
        Account account = account(client, vat);
        return client.once(key, () -> account.note(key));
    }

    /** A keyed call as a web port sends it. */
    private static Promise<List<FrontDesk.Reply>> post(Client client) {
        Packed message =
                Rounds.calling(client, "", CHARGED, "note", "posted").message().orElseThrow();
        return client.frontDesk().postOnce(List.of(new FrontDesk.Post("posted", "digest", CHARGED, List.of(message))));
    }

    /** The program's own turns, without those that keep a lane in order. */
    private static List<String> story(Client client, String key) {
        return client.await(client.frontDesk().history(key, Optional.empty())).turns().stream()
                .map(Turn::method)
                .filter(method -> !method.startsWith("service."))
                .toList();
    }

    private static List<Integer> versions(Client client) {
        return VATS.stream()
                .map(vat -> client.await(account(client, vat).version()))
                .toList();
    }

    private static List<String> lines(Client client, String vat) {
        return client.await(account(client, vat).lines());
    }

    private static Account account(Client client, String vat) {
        return client.await(client.lookup(vat, Account.class));
    }
}
