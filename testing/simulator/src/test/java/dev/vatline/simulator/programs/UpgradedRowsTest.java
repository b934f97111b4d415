package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an upgrade adds to a full vat's row is free, and nothing else is. */
class UpgradedRowsTest {
    private static final String SOURCE = """
            package dev.vatline.simulator.programs;
            import dev.vatline.api.*;
            interface Till extends Remote { Promise<Long> add(long cents); Promise<Void> spin(); Promise<Void> rename(); }
            class Bank extends Durable<Void> implements Till {
              final Table<String, Account> accounts = table();
              final Table<Integer, byte[]> padding = table();
              public Promise<Long> add(long cents) {
                return Promise.of(accounts.update("ann", new Account(0), old -> new Account(old.cents() + cents)).cents());
              }
              public Promise<Void> rename() { accounts.put("bob", accounts.get("ann")); accounts.remove("ann"); return Promise.done(); }
              public Promise<Void> spin() { padding.put(0, new byte[200_000]); return Promise.done(); }
            }
            """;

    @TempDir
    Path folder;

    interface Renamer extends Remote {
        Promise<Void> rename();
    }

    private final World world =
            World.plan().regions("east").nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");
    private Till bank;

    @BeforeEach
    void fillAndUpgrade() throws IOException {
        world.deploy("bank", compile("first", "record Account(long cents) {}"));
        bank = client.await(client.create(
                "bank",
                Till.class,
                Blueprint.of("dev.vatline.simulator.programs.Bank").fromProgram("bank")));
        client.await(bank.add(5000));
        client.await(bank.spin());
        world.await(
                world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Limit(new Quota("*", 64 << 10)))));
        world.losePower();
        world.heal();

        world.upgrade(
                "bank",
                compile("second", "record Account(long cents, long reserved) { Account(long c) { this(c, 0); } }"));
    }

    @Test
    void aFullVatCanMoveARowThatHasGainedAComponent() {
        client.await(client.lookup("bank", Renamer.class).rename());

        assertThatThrownBy(() -> client.await(bank.add(1))).hasMessageStartingWith("OverQuota");
    }

    @Test
    void aFullVatCanUpdateARowThatHasGainedAComponent() {
        assertThatThrownBy(() -> client.await(bank.add(1L << 50))).hasMessageStartingWith("OverQuota");
        assertThat(client.await(bank.add(100))).isEqualTo(5100);
        assertThatThrownBy(() -> client.await(bank.add(1L << 50))).hasMessageStartingWith("OverQuota");
    }

    private Path compile(String version, String account) throws IOException {
        Path source = Files.writeString(folder.resolve("Bank.java"), SOURCE + account);
        Path classes = folder.resolve(version);
        String[] arguments = {"-proc:none", "-parameters", "-d", classes.toString(), source.toString()};
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .isZero();
        return classes;
    }
}
