package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Charter;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import dev.vatline.simulator.network.Host;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restored cluster has, and the backups and clusters that are refused. */
class RestoreTest {
    private final World world = plan().start();

    @TempDir
    Path folder;

    @Test
    void timersAndUnresolvedPromisesGoOn() {
        Client client = world.client("east");
        Account ann = client.create(
                "ann", Account.class, Blueprint.of(Ledger.class, 100L).onKernel(0));
        Account bob = client.create(
                "bob", Account.class, Blueprint.of(Ledger.class, 0L).onKernel(4));
        client.await(client.create(
                        "escrow", Escrow.class, Blueprint.of(Escrow.Saved.class).onKernel(5))
                .hold(ann, 30));
        ann.payEvery(Duration.ofDays(1), bob, 1);
        world.settle();

        World restored = plan().restoring(Backups.take(world, folder)).start();

        restored.skip(Duration.ofHours(25));
        restored.skip(Duration.ofHours(25));
        Client next = restored.client("west");
        Account payee = next.lookup("bob", Account.class);
        assertThat(next.await(payee.balance())).isEqualTo(2);
        next.await(next.lookup("escrow", Escrow.class).release(payee));
        restored.settle();
        assertThat(next.await(payee.balance())).isEqualTo(32);
        assertThat(next.await(next.lookup("ann", Account.class).balance())).isEqualTo(68);
    }

    @Test
    void aClusterThatHasGrownIsRestoredOnFewerNodesWithoutItsTokens() {
        world.startNode("east-3", "east");
        amend(new Amendment.Add("east-3", "east", Host.addressOf("east-3")));
        amend(new Amendment.Issue(new Token("teller", Tokens.digest("secret"), Grant.everything("teller"))));
        world.run(Duration.ofSeconds(30));
        new Market(world);

        World restored = plan().nodesPerRegion(1)
                .replicas(1)
                .restoring(Backups.take(world, folder))
                .start();

        Market.audit(restored);
        Charter charter = restored.node("east-0").charter();
        assertThat(charter.map().kernels()).hasSize(7);
        assertThat(charter.map().directoryKernels()).isEqualTo(6);
        assertThat(charter.tokens()).extracting(Token::name).containsExactly("admin");
    }

    @Test
    void aRestoredNodeThatLosesItsDiskRefillsAndTheClusterCanBeBackedUpAgain() {
        new Market(world);
        World restored =
                plan().restoring(Backups.take(world, folder.resolve("first"))).start();
        SimulatedNode node = restored.node("east-0");

        node.destroy();
        node.restart();
        restored.run(Duration.ofSeconds(20));

        assertThat(restored.leaderOf(0)).isEqualTo(node);
        Market.audit(plan().restoring(Backups.take(restored, folder.resolve("second")))
                .start());
    }

    @Test
    void aKernelThatWasNotRestoredDoesNotServeEmpty() {
        World restored = plan().restoring(Backups.take(world, folder)).start();

        restored.nodesIn("west").forEach(SimulatedNode::destroy);
        restored.heal();
        restored.run(Duration.ofSeconds(10));

        Health health = new Health(
                (AdminReply.Reports) restored.await(restored.operator("east").ask(new AdminRequest.Status())));
        assertThat(health.isServing()).isFalse();
        assertThat(health.problems()).anyMatch(problem -> problem.contains("run `vatline restore`"));
    }

    @Test
    void aSecondBackupIsRefusedAndDoesNotDisturbTheFirst() {
        new Market(world);
        Restore first = Backups.take(world, world.operator("east"), folder.resolve("first"), (done, _, _) -> {
            if (done == 0) {
                assertThatThrownBy(() -> Backups.take(world, folder.resolve("second")))
                        .hasMessageContaining("another backup is under way");
            }
        });

        Market.audit(plan().restoring(first).start());
        assertThatThrownBy(() -> Backups.take(world, first.folder())).hasMessageContaining("is not empty");
    }

    @Test
    void everyChangedByteAndEveryMissingEndIsRefused() throws IOException {
        Backups.take(world, folder);
        for (String name : List.of("manifest", "kernel-2")) {
            Path file = folder.resolve(name);
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-------");
            byte[] whole = Files.readAllBytes(file);
            for (int i = 0; i < whole.length; i++) {
                byte[] changed = whole.clone();
                changed[i] ^= (byte) (1 << i % 8);
                Files.write(file, changed);
                assertRefused(name + " is damaged");
                Files.write(file, Arrays.copyOf(whole, i));
                assertRefused(name + (name.equals("manifest") ? " is damaged" : " is incomplete"));
            }
            Files.delete(file);
            assertRefused(name.equals("manifest") ? "did not finish" : "is missing");
            Files.write(file, whole);
        }
    }

    @Test
    void aLaterFormatIsRefusedByName() throws IOException {
        Backups.take(world, folder);
        byte[] whole = Files.readAllBytes(folder.resolve("manifest"));
        byte[] body = Arrays.copyOf(whole, whole.length - 32);
        body["vatline backup\n".length()] = 2;
        Files.write(
                folder.resolve("manifest"),
                ByteBuffer.wrap(whole).put(body).put(Tokens.sha256(body)).array());

        assertRefused("is in format 2, and this release reads format 1");
    }

    private void assertRefused(String cause) {
        assertThatThrownBy(() -> Restore.open(folder).check(List.of(2), _ -> {}))
                .isInstanceOf(BackupException.class)
                .hasMessageContaining(cause);
    }

    private void amend(Amendment amendment) {
        assertThat(world.await(world.operator("east").ask(new AdminRequest.Amend(amendment))))
                .isEqualTo(new AdminReply.Done());
    }

    private static Plan plan() {
        return World.plan().regions("east", "west").logTuning(LogTuning.TINY);
    }
}
