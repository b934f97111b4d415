package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk.Intent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An upgrade or a rollback fails no call or creation that a version has sent, unless the operator has allowed that. */
class WaitingCallsAcrossChangesTest {
    /** It takes the types, the parameters of {@code credit}, its arguments and what else it does. */
    private static final String PAYING = """
            %s
            interface Account extends Remote { void pay(Account to, long extra); void credit(%s); Promise<Long> credits(); }
            class Vat extends Durable<Void> implements Account {
              long credits;
              public void pay(Account to, long extra) { to.credit(%s); }
              public void credit(%2$s) { credits++; }
              public Promise<Long> credits() { return Promise.of(credits); }
            }""";

    /** It takes the types, the arguments of a ledger, and its constructors. */
    private static final String OPENING = """
            %s
            interface Bank extends Remote { void open(String name); }
            interface Account extends Remote { Promise<Long> credits(); }
            class Vat extends Durable<Void> implements Bank {
              public void open(String name) { directory().create(name, Account.class, Blueprint.of(Ledger.class, %s)); }
            }
            class Ledger extends Durable<Void> implements Account { %s public Promise<Long> credits() { return Promise.of(0L); } }""";

    interface Account extends Remote {
        void pay(Account to, long extra);

        Promise<Long> credits();
    }

    interface Careless extends Remote {
        Promise<Void> credit(boolean wrong);
    }

    interface Untyped extends Remote {
        Promise<Void> credit(Object cents, String day, Map<String, Long> fee);
    }

    interface Bank extends Remote {
        void open(String name);
    }

    @TempDir
    Path builds;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            record P(long c) {} | P p | new P(1) | record P(long c, long fee) {} | P p | new P(1, extra)
                                | long c | 1     |  | long c, Optional<Long> fee | 1, extra == 0 ? Optional.empty() : Optional.of(extra)
                                | int c  | 1     |  | long c | extra << 40
            enum K { A }        | K k    | K.A   | enum K { A, B } | K k | extra == 0 ? K.A : K.B
            """)
    void afterARollbackACallThatFitsRunsAndOneThatDoesNotWaitsForTheNewerVersion(
            String types,
            String parameters,
            String arguments,
            String newTypes,
            String newParameters,
            String newArguments) {
        App app = start(PAYING.formatted(types == null ? "" : types, parameters, arguments));
        Account payer = app.create("payer", Account.class, 0);
        Account fitting = app.create("acct/fitting", Account.class, 0);
        Account wider = app.create("acct/wider", Account.class, 1);
        app.upgrade(PAYING.formatted(newTypes == null ? "" : newTypes, newParameters, newArguments));
        app.pause("acct/*");
        payer.pay(fitting, 0);
        payer.pay(wider, 5);
        app.world.run(Duration.ofSeconds(1));

        app.rollBack();
        app.resume("acct/*");

        assertThat(app.client.await(fitting.credits())).isOne();
        assertThatThrownBy(() ->
                        app.client.await(Promise.of(fitting).as(Careless.class).credit(true)))
                .as("a client's mistake")
                .hasMessageContaining("WrongType");
        CompletableFuture<Long> later = app.client.future(wider.credits());
        app.world.run(Duration.ofSeconds(5));
        assertThat(later).isNotDone();
        app.rollBackTo(2);
        assertThat(app.world.await(later)).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            record P(long c) {}           | new P(1), "why"  | Ledger(P p, String why) {}
            record P(long c) {}           | 1L               | Ledger(long c) {}
            record P(long c, String s) {} | new P(1, "")     | Ledger(P p) {}
            """)
    void anUpgradeThatCouldNotReadAWaitingCreationNeedsRemovalsAllowed(
            String types, String arguments, String constructors) {
        App app = start(OPENING.formatted("record P(long c) {}", "new P(1)", "Ledger(P p) {}"));
        String next = OPENING.formatted(types, arguments, constructors);

        assertThatThrownBy(() -> app.upgrade(next)).hasMessageContaining("takes the arguments of app.Ledger(P)");

        app.release(next, Intent.UPGRADE_WITH_REMOVALS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1L, Optional.of("why") | Ledger(long c, Optional<String> why) {}
            1L, "why"              | Ledger(long c) {} Ledger(long c, String why) {}
            """)
    void aWaitingCreationOutlastsAnAcceptedUpgradeAndTheWayBackIsAnEmergency(String arguments, String constructors) {
        App app = start(OPENING.formatted("", "1L", "Ledger(long c) {}"));
        Bank bank = app.create("bank", Bank.class, 0);
        app.pause("acct/*");
        bank.open("acct/ann");
        app.world.run(Duration.ofSeconds(1));

        app.upgrade(OPENING.formatted("", arguments, constructors));
        app.resume("acct/*");

        assertThat(app.client.await(app.client.lookup("acct/ann", Account.class).credits()))
                .isZero();
        assertThatThrownBy(app::rollBack)
                .hasMessageContaining("a creation that is waiting would fail: app.Ledger(long, ");
        app.rollBackParking();
    }

    @Test
    void theConstructorOfAClassThatTheProgramMakesNoVatsOfMayChange() {
        String source = OPENING.formatted(
                "class Note extends Durable<Void> implements Bank { Note(%s) {} public void open(String name) {} }",
                "1L", "Ledger(long c) {}");
        App app = start(source.formatted("long c"));

        app.upgrade(source.formatted("String s"));

        assertThat(app.rollBack().version()).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            record P(%s c) {} final Table<Long, P> rows = table(); | app.Vat.rows{}.value.c
            List<%s> amounts;                                      | app.Vat.amounts[]
            %s balance;                                            | app.Vat.balance
            """)
    void aRollbackAcrossADecimalSaysWhatWouldBeParked(String members, String path) {
        String source =
                "interface A extends Remote {} class Vat extends Durable<Void> implements A { " + members + " }";
        App app = start(source.formatted("Long"));
        app.upgrade(source.formatted("java.math.BigDecimal"));

        assertThatThrownBy(app::rollBack).hasMessageContaining("a turn that meets one would be parked: " + path);

        app.rollBackParking();
        assertThat(app.rollBackTo(2).version()).isEqualTo(2);
    }

    @Test
    void afterARollbackAMistakeThatUsesNothingNewFailsAndParksNothing() {
        String fee = "record Fee(long c) { Fee { if (c < 0) throw new IllegalArgumentException(); } }";
        String parameters = "long c, java.time.LocalDate day, Fee fee";
        App app = start(PAYING.formatted(fee, parameters, "1, null, null"));
        Account account = app.create("acct/ann", Account.class, 0);
        app.upgrade(PAYING.formatted(fee, parameters + ", Optional<String> note", "1, null, null, Optional.empty()"));
        app.rollBack();
        Untyped untyped = Promise.of(account).as(Untyped.class);

        for (Promise<Void> call : List.of(
                untyped.credit(1.5, "2027-01-10", Map.of("c", 1L)),
                untyped.credit(1L, "2027-02-30", Map.of("c", 1L)),
                untyped.credit(1L, "2027-01-10", Map.of("c", -1L)))) {
            app.world.run(Duration.ofSeconds(1));
            assertThat(call.failure()).isPresent();
        }
        app.client.await(untyped.credit(1L, "2027-01-10", Map.of("c", 1L)));
        assertThat(app.client.await(account.credits())).isOne();
    }

    private App start(String source) {
        return new App(World.plan().regions("east").replicas(1), builds, source);
    }
}
