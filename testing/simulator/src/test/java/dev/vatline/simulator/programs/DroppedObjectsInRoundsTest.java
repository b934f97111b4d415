package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.UnreachableObjects;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import dev.vatline.simulator.Rounds;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An object that nothing can reach takes no turn, though a round that migrates calls objects by their saved state. */
class DroppedObjectsInRoundsTest {
    private static final String SOURCE = """
            interface Bank extends Remote {
              Promise<Void> open(String id, int rows, boolean isCycle); void cancel(String id); void pay(String id); Promise<String> paid();
            }
            interface Thing extends Remote {}
            class Vat extends Durable<Void> implements Bank {
              final Map<String, Thing> orders = new HashMap<>(); final SortedSet<String> paid = new TreeSet<>();
              public Promise<Void> open(String id, int rows, boolean isCycle) {
                orders.put(id, new Standing(this, id, rows, isCycle));
                return Promise.done();
              }
              public void cancel(String id) { orders.remove(id); }
              public void pay(String id) { paid.add(id); }
              public Promise<String> paid() { return Promise.of(String.join(",", paid)); }
            }
            class Standing extends Durable<Void> implements Thing {
              final Bank bank; final String id; final Thing schedule; final Table<Integer, Integer> days = table();
              Standing(Bank bank, String id, int rows, boolean isCycle) {
                this.bank = bank; this.id = id; schedule = isCycle ? new Schedule(this) : null;
                for (int i = 0; i < rows; i++) days.put(i, i);
              }
              %s
            }
            class Schedule extends Durable<Void> implements Thing { final Thing order; Schedule(Thing order) { this.order = order; } }""";

    interface Bank extends Remote {
        Promise<Void> open(String id, int rows, boolean isCycle);

        void cancel(String id);

        Promise<String> paid();
    }

    private App app;
    private Bank bank;
    private int retries;

    @BeforeEach
    void deploy(@TempDir Path builds) {
        app = new App(World.plan().regions("east").replicas(1), builds, SOURCE.formatted(""));
        bank = app.create("bank", Bank.class, 0);
        app.client.await(bank.open("kept", 0, true));
    }

    @Test
    void anOrderThatOnlyACycleHoldsIsNotMigrated() {
        cancelACycle();
        upgrade();

        collect(app.world.operator("east"), "bank");
        migrate();

        assertThat(paid()).isEqualTo("kept");
    }

    @Test
    void anOrderWhoseRowsAreBeingDeletedIsNotMigrated() {
        app.client.await(bank.open("cancelled", 20_000, false));
        upgrade();
        app.pause("bank");
        bank.cancel("cancelled");
        app.world.run(Duration.ofSeconds(1));

        migrate();
        app.resume("bank");

        assertThat(paid()).isEqualTo("kept");
    }

    @Test
    void aTokenThatMayNotCollectIsStoppedOnlyByACycleInTheRoundsVats() {
        String secret = TokenKey.PREFIX + "secret";
        var grant = new Grant("ann", List.of(Role.DEPLOY), Grant.ALL, Grant.ALL);
        app.amend(new MetadataChange.Issue(new Token("ann", Tokens.digest(secret), grant)));
        AdminClient deployer = app.world.operator("east").withToken(secret);
        collect(deployer, "bank");
        cancelACycle();

        collect(deployer, "other/*");
        assertThatThrownBy(() -> collect(deployer, "ba*")).hasMessageContaining("vatline cycles --collect");
    }

    @Test
    void aSearchThatGivesWayToAnotherCutIsRepeated() {
        cancelACycle();
        upgrade();
        AdminClient operator = app.world.operator("east");
        app.world.await(operator.ask(new AdminRequest.Copy(0, 7, AdminRequest.Copy.Step.PREPARE_MARKING)));

        collect(operator, "bank");
        migrate();

        assertThat(retries).isPositive();
        assertThat(paid()).isEqualTo("kept");
    }

    @Test
    void aCycleInAVatThatMovesDuringTheSearchIsNotMigrated() {
        app.client.await(bank.open("large", 20_000, true));
        bank.cancel("large");
        cancelACycle();
        upgrade();
        var move = app.client.frontDesk().move(Move.to("bank", 1, Move.Authority.FORCED));

        collect(app.world.operator("east"), "bank");
        app.client.await(move);
        migrate();

        assertThat(paid()).isEqualTo("kept");
        assertThat(retries).isPositive();
    }

    private void cancelACycle() {
        app.client.await(bank.open("cancelled", 0, true));
        bank.cancel("cancelled");
        app.world.run(Duration.ofSeconds(5));
    }

    private void upgrade() {
        app.upgrade(
                SOURCE.formatted("record Nothing() {} @Migration(from = 1) void up(Nothing old) { bank.pay(id); }"));
    }

    private void collect(AdminClient operator, String vats) {
        UnreachableObjects.collectBeforeRound(
                new Probe(operator, app.world::await, (_, _) -> {}),
                new Cycles.Search(app.world.random().nextLong(), 1 << 24),
                vats,
                () -> {
                    app.world.run(Duration.ofSeconds(5));
                    return ++retries < 20;
                });
    }

    private void migrate() {
        app.client.await(app.client.frontDesk().openRound(Rounds.migrating("all", "bank")));
        app.client.await(app.client.frontDesk().advanceRound("all", 10));
        app.world.run(Duration.ofSeconds(1));
    }

    private String paid() {
        app.world.run(Duration.ofSeconds(10));
        assertThat(app.client
                        .await(app.client.frontDesk().advanceRound("all", 0))
                        .succeeded())
                .isOne();
        return app.client.await(bank.paid());
    }
}
