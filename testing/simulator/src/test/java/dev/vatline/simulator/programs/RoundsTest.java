package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.Rounds;
import dev.vatline.simulator.World;
import dev.vatline.values.References;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.RoundProgress;
import dev.vatline.values.directory.RoundProgress.Straggler;
import dev.vatline.values.directory.RoundRequest;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code vatline vats each}. In the second version, each pocket's migration tells its account, and pockets are otherwise never called. */
class RoundsTest {
    private static final String SOURCE = """
            package app; import dev.vatline.api.*; import java.util.*;
            interface Account extends Remote {
              Promise<Long> charge(long cents); Promise<Void> open(int pockets, int plain); void migrated(); Promise<Long> migrations();
            }
            interface Thing extends Remote {}
            class Plain extends Durable<Void> implements Thing {}
            class Pocket extends Durable<Void> implements Thing {
              final Account owner; byte[] ballast;
              Pocket(Account owner, int bytes) { this.owner = owner; ballast = new byte[bytes]; }
              /*pocket*/
            }
            class Vat extends Durable<Void> implements Account {
              final Table<Integer, Thing> things = table(); int count; long charged; long migrations;
              public Promise<Long> charge(long cents) {
                if (cents > 0 && vatName().endsWith("closed")) throw new Refusal("closed");
                return Promise.of(charged += cents);
              }
              public Promise<Void> open(int pockets, int plain) {
                for (int i = 0; i < plain; i++) things.put(count++, new Plain());
                for (int i = 0; i < pockets; i++) things.put(count++, new Pocket(this, i == 1 ? 300_000 : 0));
                return Promise.done();
              }
              public void migrated() { migrations++; }
              public Promise<Long> migrations() { return Promise.of(migrations); }
              /*vat*/
            }""";

    private static byte[] first;
    private static byte[] second;

    interface Account extends Remote {
        Promise<Long> charge(long cents);

        Promise<Void> open(int pockets, int plain);

        Promise<Long> migrations();
    }

    private World world;
    private Client client;

    @BeforeAll
    static void compile(@TempDir Path builds) {
        String migration = "record Nothing() {} @Migration(from = 1) void up(Nothing old) { %s; }";
        first = SourceJars.compile(SOURCE, builds);
        second = SourceJars.compile(
                SOURCE.replace("/*pocket*/", migration.formatted("owner.migrated()"))
                        .replace("/*vat*/", migration.formatted("migrations += 1000")),
                builds);
    }

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 4));
    }

    @Test
    void aRoundThatIsInterruptedRepeatedAndRunTwiceAtOnceCallsEachMatchingVatOnce() {
        start(World.plan());
        List<Account> accounts = accounts(25);
        Account other = create("b");
        world.createService("a-service", ServicePolicy.DEFAULT);
        open(Rounds.calling(client, "fees", "a*", "charge", 7));
        client.await(client.frontDesk().advanceRound("fees", 10));
        client.close();
        world.run(Duration.ofMinutes(1));
        client = world.client("west");

        open(Rounds.calling(client, "fees", "a*", "charge", 7));
        assertThat(client.await(client.frontDesk().advanceRound("fees", 0)).called())
                .isEqualTo(9);
        client.frontDesk().advanceRound("fees", 3);
        client.frontDesk().advanceRound("fees", 5);
        RoundProgress progress = finish("fees");
        finish("fees");

        assertThat(List.of(progress.succeeded(), progress.failed())).containsExactly(25L, 0L);
        for (int i = 0; i < accounts.size(); i++) {
            assertThat(charged("a" + i)).isEqualTo(7);
        }
        assertThat(charged("b")).as("%s", other).isZero();
    }

    @Test
    void aWholeNameMatchesNoLongerOne() {
        start(World.plan().regions("east"));
        accounts(12);
        open(Rounds.calling(client, "one", "a1", "charge", 7));

        assertThat(finish("one").called()).isEqualTo(1);
        assertThat(List.of(charged("a1"), charged("a10"))).containsExactly(7L, 0L);
    }

    @Test
    void aPausedVatAndAFailedCallAreNamedAndHoldUpNoOther() {
        start(World.plan().regions("east"));
        accounts(3);
        create("a-closed");
        pause("a0", true);
        open(Rounds.calling(client, "fees", "a*", "charge", 7));
        client.await(client.frontDesk().advanceRound("fees", 100));
        world.run(Duration.ofSeconds(2));

        assertThat(client.await(client.frontDesk().stragglers("fees", "")))
                .map(it -> it.vat() + " " + it.failure().map(Failure::message).orElse("waits"))
                .containsExactly("a-closed closed", "a0 waits");
        assertThat(client.await(client.frontDesk().stragglers("fees", "a-closed")))
                .map(Straggler::vat)
                .containsExactly("a0");
        pause("a0", false);
        RoundProgress progress = finish("fees");
        assertThat(List.of(progress.succeeded(), progress.failed())).containsExactly(3L, 1L);
    }

    @Test
    void aNameThatWasUsedForAnotherCallAndAnOldClusterAreRefused() {
        start(World.plan().regions("east"));
        open(Rounds.calling(client, "fees", "a*", "charge", 7));

        for (RoundRequest other : List.of(
                Rounds.calling(client, "fees", "a*", "charge", 8),
                Rounds.calling(client, "fees", "b*", "charge", 7),
                Rounds.calling(client, "fees", "a*", "refund", 7),
                Rounds.migrating("fees", "a*"))) {
            assertThatThrownBy(() -> open(other)).hasMessageContaining("choose a new name");
        }
        assertThatThrownBy(() -> finish("other")).hasMessageContaining("there is no round");
        start(World.plan().regions("east").clusterVersion(Versions.V5));
        assertThatThrownBy(() -> open(Rounds.migrating("m", "*"))).hasMessageContaining("need cluster version 6");
    }

    @Test
    void aNarrowTokenCallsOnlyItsOwnVats() {
        start(World.plan().regions("east"));
        accounts(12);
        connectWith(new Grant("ann", List.of(Role.DEPLOY), List.of("a1*"), Grant.ALL));

        for (String vats : List.of("a*", "a2")) {
            assertThatThrownBy(() -> open(Rounds.calling(client, "wide", vats, "charge", 7)))
                    .hasMessageContaining("this token may not look up " + vats);
        }
        open(Rounds.migrating("all", "*"));
        open(Rounds.calling(client, "own", "a1*", "charge", 7));
        assertThat(finish("own").succeeded()).isEqualTo(3);
    }

    @Test
    void aRoundCallsOnlyItsTokensMethods() {
        start(World.plan().regions("east"));
        accounts(2);
        connectWith(new Grant("ann", List.of(Role.DEPLOY), Grant.ALL, List.of("migrations")));

        assertThatThrownBy(() -> open(Rounds.calling(client, "fees", "a*", "charge", 7)))
                .hasMessageContaining("this token may not call");
        open(Rounds.calling(client, "own", "a*", "migrations"));
        assertThat(finish("own").succeeded()).isEqualTo(2);
    }

    @Test
    void aClientCannotStartAWalkThroughAVatsObjects() {
        start(World.plan().regions("east"));
        Account account = create("a");

        assertThatThrownBy(() -> client.await(References.call(account, "vat.migrate", List.of(0L, account))))
                .hasMessageContaining("UnknownMethod");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyIdleObjectIsMigratedOnceAmongFaultsAndMoves(long seed) {
        start(World.plan().seed(seed).logTuning(LogTuning.TINY).regions("east"));
        List<Account> accounts = accounts(6);
        Account other = create("b");
        for (Account account : List.of(accounts.get(0), accounts.get(1), other)) {
            client.await(account.open(150, 300));
        }
        // Objects that were made in several kernels have names in several ranges.
        client.await(client.frontDesk().move(Move.to("a0", 0, Move.Authority.FORCED)));
        client.await(accounts.getFirst().open(5, 0));
        client.await(client.frontDesk().move(Move.to("a0", 2, Move.Authority.FORCED)));
        client.await(accounts.getFirst().open(5, 0));
        client.await(client.frontDesk().deploy("app", second, Intent.UPGRADE, Optional.empty()));
        open(Rounds.migrating("m", "a*"));

        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(500));
        for (int step = 0; step < 40; step++) {
            Move move = Move.to("a" + world.random().nextInt(2), world.random().nextInt(3), Move.Authority.FORCED);
            var _ = client.future(client.frontDesk().move(move));
            client.frontDesk().advanceRound("m", 1);
            world.run(Duration.ofMillis(world.random().nextInt(100)));
        }
        world.heal();

        assertThat(finish("m").succeeded()).isEqualTo(6);
        world.settle();
        assertThat(accounts.stream().map(account -> client.await(account.migrations())))
                .containsExactly(1160L, 1150L, 1000L, 1000L, 1000L, 1000L);
        assertThat(client.await(other.migrations())).isEqualTo(1000);
    }

    private void start(Plan plan) {
        world = plan.start();
        client = world.client("east");
        client.await(client.frontDesk().deploy("app", first, Intent.DEPLOY, Optional.empty()));
    }

    private void connectWith(Grant grant) {
        String secret = TokenKey.PREFIX + "ann";
        world.await(world.operator("east")
                .ask(new AdminRequest.Amend(new MetadataChange.Issue(new Token("ann", Tokens.digest(secret), grant)))));
        client = world.clientProcess("ann", "east", options -> options.withToken(secret))
                .client();
    }

    private List<Account> accounts(int count) {
        return IntStream.range(0, count).mapToObj(i -> create("a" + i)).toList();
    }

    private Account create(String name) {
        return client.await(
                client.create(name, Account.class, Blueprint.of("app.Vat").fromProgram("app")));
    }

    private long charged(String vat) {
        return client.await(client.lookup(vat, Account.class).charge(0));
    }

    private void open(RoundRequest request) {
        client.await(client.frontDesk().openRound(request));
    }

    private RoundProgress finish(String round) {
        for (int attempt = 0; attempt < 1000; attempt++) {
            RoundProgress progress = client.await(client.frontDesk().advanceRound(round, 4));
            if (progress.isFinished()) {
                return progress;
            }
            world.run(Duration.ofMillis(100));
        }
        throw new AssertionError("the round never ended");
    }

    private void pause(String vats, boolean isPaused) {
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Pause(vats, isPaused))));
        world.run(Duration.ofSeconds(1));
    }
}
