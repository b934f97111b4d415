package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A vat's size is an estimate after a move, and until it first has a quota. A few large rows among small ones make that far off. */
class MovedQuotaTest {
    private static final String SOURCE = """
            interface Account extends Remote { Promise<Void> fill(); Promise<Integer> add(); void addLater(); }
            class Vat extends Durable<Void> implements Account {
              final Table<Integer, byte[]> rows = table(); int added;
              public Promise<Void> fill() {
                for (int i = 0; i < 1000; i++) rows.put(i, new byte[i % 125 == 0 ? 50_000 : 100]);
                return Promise.done();
              }
              public Promise<Integer> add() { rows.put(-++added, new byte[100]); return Promise.of(added); }
              public void addLater() { add(); }
            }""";

    /** Each vat has about 550 kB. */
    private static final int ROOMY_BYTES = 750_000;

    interface Account extends Remote {
        Promise<Void> fill();

        Promise<Integer> add();

        void addLater();
    }

    @TempDir
    Path builds;

    private App app;

    @Test
    void movedVatsThatHaveRoomRefuseAndParkNothing() {
        List<Account> accounts = filled(ROOMY_BYTES);

        for (int i = 0; i < accounts.size(); i++) {
            app.move("acct/" + i, 1);
            accounts.get(i).addLater();
            assertThat(app.client.await(accounts.get(i).add())).isEqualTo(2);
        }
    }

    @Test
    void vatsThatHaveRoomUnderANewQuotaRefuseNothing() {
        List<Account> accounts = filled(0);
        limit(ROOMY_BYTES);
        // A new leader has no allowance left from the time before the quota.
        app.world.losePower();
        app.world.heal();

        accounts.forEach(account -> assertThat(app.client.await(account.add())).isEqualTo(1));
    }

    @Test
    void aMovedVatThatIsFullStillRefuses() {
        Account account = filled(ROOMY_BYTES).getFirst();
        limit(70_000);
        app.move("acct/0", 1);

        assertThatThrownBy(() -> app.client.await(account.add())).hasMessageContaining("may not grow past");
    }

    /** @param quotaBytes zero for none */
    private List<Account> filled(int quotaBytes) {
        app = new App(World.plan().regions("east").replicas(1), builds, SOURCE);
        if (quotaBytes > 0) {
            limit(quotaBytes);
        }
        List<Account> accounts = IntStream.range(0, 12)
                .mapToObj(i -> app.create("acct/" + i, Account.class, 0))
                .toList();
        accounts.forEach(account -> app.client.await(account.fill()));
        return accounts;
    }

    private void limit(int bytes) {
        app.amend(new MetadataChange.Limit(new Quota("acct/*", bytes)));
    }
}
