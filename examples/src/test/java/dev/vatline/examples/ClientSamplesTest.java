package dev.vatline.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.examples.archive.Archive;
import dev.vatline.examples.archive.ArchivingTill;
import dev.vatline.examples.archive.Till;
import dev.vatline.examples.settlement.Account;
import dev.vatline.examples.settlement.Account.Position;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import dev.vatline.platform.Address;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The samples of the README and of docs/develop/client.md, word for word. */
class ClientSamplesTest {
    private final World world = World.plan().start();
    private final SimulatedClient process = world.clientProcess("shop", "east", options -> options.named("shop"));
    private Client client = process.client();
    private final Bank bank = client.create("oslo", Bank.class, Blueprint.of(Branch.class));

    @Test
    void paysBetweenPromises() {
        Account ann = bank.open("ann");
        Account bob = bank.open("bob");
        ann.deposit(500);
        Promise<Long> left = ann.pay(bob, 200);

        assertThat(client.await(left)).isEqualTo(300);
    }

    @Test
    void sendsAChainAsOneRequest() {
        Bank lisbon = client.create("lisbon", Bank.class, Blueprint.of(Branch.class));
        Bank tokyo = client.create("tokyo", Bank.class, Blueprint.of(Branch.class));
        bank.connect("lisbon", lisbon);
        lisbon.connect("tokyo", tokyo);
        tokyo.open("ann").deposit(5);
        world.settle();

        Promise<Position> position =
                client.together(() -> bank.via("lisbon").via("tokyo").audit());

        assertThat(client.await(position).balance()).isEqualTo(5);
    }

    /** Only compiled: it needs a real cluster. */
    static Client connectsByName(ClientOptions options) {
        Client client = Client.connect(options.named("payments-1"));
        return client;
    }

    @Test
    void aRestartedClientRepeatsAPaymentSafely() {
        bank.open("bob");
        client.await(bank.open("ann").deposit(500));
        for (int attempt = 0; attempt < 2; attempt++) {
            client = process.restart();
            Account ann = client.lookup("oslo", Bank.class).account("ann");
            Account bob = client.lookup("oslo", Bank.class).account("bob");
            int id = 7;

            long left = client.await(client.once("payment-" + id, () -> ann.pay(bob, 200)));

            assertThat(left).isEqualTo(300);
            assertThat(client.await(bob.history(10))).containsExactly(200L);
        }
    }

    @Test
    void aKeyedBlockFindsItsOwnAccounts() {
        Account payee = bank.open("bob");
        client.await(bank.open("ann").deposit(500));
        int id = 7;
        for (int attempt = 0; attempt < 2; attempt++) {
            Promise<Long> left =
                    client.once("payment-" + id, () -> bank.account("ann").pay(bank.account("bob"), 200));

            assertThat(client.await(left)).isEqualTo(300);
        }
        long left = client.await(client.resultOf("payment-" + id, Long.class));

        assertThat(left).isEqualTo(300);
        assertThat(client.await(payee.history(10))).containsExactly(200L);
    }

    @Test
    void exportsALambda() {
        Map<UUID, Long> database = new HashMap<>();
        Archive archive = client.publish("archive", Archive.class, (payer, cents) -> {
            database.putIfAbsent(client.callId(), cents);
            return Promise.done();
        });

        client.create("till", Till.class, Blueprint.of(ArchivingTill.class, archive))
                .take("ann", 5);

        world.settle();
        assertThat(database.values()).containsExactly(5L);
    }

    /** Only compiled: it needs a real cluster. */
    static long connects(Path authorityPem, String token) {
        ClientOptions options = ClientOptions.of(List.of(Address.parse("eu-1.example:7401")), authorityPem, token);
        try (Client client = Client.connect(options.inRegion("eu"))) {
            Bank bank = client.lookup("oslo", Bank.class);
            Account ann = bank.open("ann"), bob = bank.open("bob");
            ann.deposit(500);
            long left = client.await(ann.pay(bob, 200));

            return left;
        }
    }
}
