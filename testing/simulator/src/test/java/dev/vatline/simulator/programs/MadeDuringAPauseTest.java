package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.Rounds;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.RoundProgress.Straggler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A constructor is a turn, so a vat whose name is paused is not made until the resume. Nothing else waits for that. */
class MadeDuringAPauseTest {
    private static final String SOURCE = """
            interface Account extends Remote { Promise<Long> add(long cents); Promise<String> made(); }
            class Vat extends Durable<Void> implements Account {
              long balance; String made;
              Vat() { made = %d + " " + caller().holder().isEmpty() + " " + now().isAfter(java.time.Instant.EPOCH); }
              Vat(long cents) { if (cents < 0) throw new Refusal("overdrawn"); balance = cents; }
              public Promise<Long> add(long cents) { return Promise.of(balance += cents); }
              public Promise<String> made() { return Promise.of(made); }
            }""";
    private static final Duration SOON = Duration.ofSeconds(5);

    interface Account extends Remote {
        Promise<Long> add(long cents);

        Promise<String> made();
    }

    @TempDir
    Path builds;

    private App app;

    @Test
    void itsConstructorRunsAfterTheResumeOnTheVersionOfThatTimeWithItsCallerAndItsCallsInOrder() {
        Account account = orderedInAPause();
        var first = app.client.future(account.add(1));
        var second =
                app.client.future(app.client.lookup("acct/new", Account.class).add(0));
        var third = app.client.future(account.add(2));
        app.upgrade(SOURCE.formatted(2));
        app.world.run(SOON);
        assertThat(List.of(first, second, third)).noneMatch(CompletableFuture::isDone);

        app.resume("acct/*");

        assertThat(app.client.await(account.made(), SOON)).isEqualTo("2 false true");
        assertThat(List.of(app.world.await(first), app.world.await(third))).containsExactly(1L, 3L);
        app.world.await(second);
    }

    @Test
    void aListThatFollowsTheOrderAtOnceShowsItsNameAndKernel() {
        orderedInAPause();

        assertThat(app.client.await(app.client.list("", "", 10), SOON))
                .map(entry -> entry.name() + " " + entry.kernel())
                .containsExactly("acct/new 2", "bank 0");
    }

    @Test
    void aRoundCallsTheOthersAndNamesItAsWaitingAndCallsItOnceAfterTheResume() {
        Account account = orderedInAPause();
        app.client.await(app.client.frontDesk().openRound(Rounds.calling(app.client, "fee", "*", "add", 5)));
        app.client.await(app.client.frontDesk().advanceRound("fee", 10), SOON);
        app.world.run(SOON);

        assertThat(app.client.await(app.client.lookup("bank", Account.class).add(0)))
                .isEqualTo(5);
        assertThat(app.client.await(app.client.frontDesk().stragglers("fee", "")))
                .containsExactly(new Straggler("acct/new", Optional.empty()));
        app.resume("acct/*");
        app.world.run(SOON);
        assertThat(app.client.await(account.add(0))).isEqualTo(5);
    }

    @Test
    void anEndCancelsItAndALaterOrderForTheNameStands() {
        Account account = orderedInAPause();
        Promise<Long> call = account.add(1);
        Promise<Void> ended = app.client.end("acct/new");
        Account next = app.client.create("acct/new", Account.class, opening(7));

        app.client.await(ended, SOON);

        assertThatThrownBy(() -> app.client.await(call, SOON)).hasMessageContaining("VatEnded", "not run");
        app.world.run(SOON);
        app.resume("acct/*");
        assertThat(app.client.await(next.add(0), SOON)).isEqualTo(7);
    }

    @Test
    void endsThatRaceWithMovesAndTheResumeAllSucceedAndLeaveNothing() {
        start(World.plan());
        app.pause("acct/*");
        List<CompletableFuture<Void>> ends = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            String name = "acct/" + i;
            var _ = app.client.create(name, Account.class, opening(i % 3 - 1).onKernel(2));
            app.world.after(Duration.ofMillis(5L * i), () -> {
                var _ = app.client.frontDesk().move(Move.to(name, 1, Move.Authority.FORCED));
                ends.add(app.client.future(app.client.end(name)));
            });
        }
        app.world.run(Duration.ofMillis(200));

        app.resume("acct/*");
        app.world.run(SOON);

        assertThat(ends).hasSize(200).allMatch(CompletableFuture::isDone);
        for (int i = 0; i < ends.size(); i++) {
            if (ends.get(i).isCompletedExceptionally()) {
                assertThat(i % 3)
                        .as("only a constructor that refuses frees its name")
                        .isZero();
                assertThat(ends.get(i).exceptionNow()).hasMessageContaining("NoSuchVat");
            }
        }
        assertThat(app.client.await(app.client.list("acct/", "", 10))).isEmpty();
        assertThat(app.world.census().vats()).isOne();
    }

    @Test
    void itCanBeMovedAndAnotherVatCanBeMadeBesideIt() {
        Account account = orderedInAPause();
        app.world.run(Duration.ofSeconds(1));

        app.client.await(app.client.frontDesk().move(Move.to("acct/new", 1, Move.Authority.FORCED)), SOON);
        app.client.await(
                app.client
                        .create("card", Account.class, App.VAT.beside("acct/new"))
                        .add(0),
                SOON);
        app.resume("acct/*");
        app.client.await(account.add(0), SOON);

        assertThat(app.client.await(app.client.list("", "", 10)))
                .map(Directory.Entry::kernel)
                .containsExactly(1, 0, 1);
    }

    @Test
    void itsKernelCanRetire() {
        Account account = orderedInAPause();
        app.world.run(Duration.ofSeconds(1));

        app.amend(new MetadataChange.Retire(List.of(2), "east"));

        assertThat(app.world.runUntil(() -> app.world.kernel(2).isEmptied(), Duration.ofMinutes(5)))
                .isTrue();
        app.resume("acct/*");
        assertThat(app.client.await(account.add(1))).isEqualTo(1);
    }

    @Test
    void aConstructorThatRefusesAfterTheResumeFreesTheName() {
        start(World.plan());
        app.pause("acct/*");
        Account account = app.client.create("acct/new", Account.class, opening(-1));
        app.world.run(SOON);
        app.resume("acct/*");

        assertThatThrownBy(() -> app.client.await(account)).hasMessageContaining("overdrawn");
        assertThat(app.client.await(app.client.list("acct/", "", 10))).isEmpty();
    }

    @Test
    void aRestoredClusterKeepsTheOrder(@TempDir Path folder) {
        orderedInAPause();
        app.world.run(SOON);
        World restored = World.plan()
                .regions("east")
                .restoring(Backups.take(app.world, folder))
                .start();
        var client = restored.client("east");

        restored.await(restored.operator("east").ask(App.amendment(new MetadataChange.Pause("acct/*", false))));

        assertThat(client.await(client.lookup("acct/new", Account.class).add(1)))
                .isEqualTo(1);
    }

    @Test
    void anOrderFromBeforeTheRaiseWaitsInItsKernelAndIsNotLost() {
        start(World.plan().clusterVersion(Versions.V6));
        app.pause("acct/*");
        Account account = app.client.create("acct/new", Account.class, opening(7));
        app.world.run(SOON);

        app.amend(new MetadataChange.Raise(Versions.V7, List.of(), List.of()));
        app.world.run(SOON);
        app.resume("acct/*");

        assertThat(app.client.await(account.add(0))).isEqualTo(7);
    }

    @Test
    @ExpectedToFail(value = "its builder waits in a step of version 6", withExceptions = AssertionError.class)
    void anOrderFromBeforeTheRaiseIsListedAfterIt() {
        start(World.plan().clusterVersion(Versions.V6));
        app.pause("acct/*");
        var _ = app.client.create("acct/new", Account.class, opening(7));
        app.world.run(SOON);
        app.amend(new MetadataChange.Raise(Versions.V7, List.of(), List.of()));
        app.world.run(SOON);

        var listed = app.client.future(app.client.list("acct/", "", 10));
        app.world.run(SOON);

        assertThat(listed).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachOrderThatRacesWithPausesAndFaultsIsMadeOnce(long seed) {
        start(World.plan().seed(seed));
        List<CompletableFuture<Long>> balances = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            String name = "acct/" + i;
            app.world.after(
                    Duration.ofMillis(20L * i),
                    () -> balances.add(app.client.future(
                            app.client.create(name, Account.class, App.VAT).add(1))));
        }
        app.world.injectFaults(EnumSet.of(Fault.CRASH), Duration.ofSeconds(2));
        for (int i = 0; i < 7; i++) {
            app.world.await(
                    app.world.operator("east").ask(App.amendment(new MetadataChange.Pause("acct/*", i % 2 == 0))));
            app.world.run(Duration.ofSeconds(1));
        }
        app.world.heal();
        app.pause("acct/*");

        assertThat(app.client.await(app.client.list("acct/", "", 1000))).hasSize(300);
        app.resume("acct/*");
        assertThat(balances.stream().map(app.world::await)).hasSize(300).containsOnly(1L);
        app.world.run(SOON);
        assertThat(app.world.census().vats()).isEqualTo(301);
    }

    private Account orderedInAPause() {
        start(World.plan());
        app.pause("acct/*");
        return app.client.create("acct/new", Account.class, App.VAT.onKernel(2));
    }

    private void start(Plan plan) {
        app = new App(plan.regions("east"), builds, SOURCE.formatted(1));
        app.create("bank", Account.class, 0);
    }

    private static Blueprint opening(long cents) {
        return Blueprint.of("app.Vat", cents).fromProgram("app");
    }
}
