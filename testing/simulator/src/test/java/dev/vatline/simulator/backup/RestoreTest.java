package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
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
    interface Ids extends Remote {
        Promise<Long> next();
    }

    static final class Mint extends Durable<Void> implements Ids {
        @Override
        public Promise<Long> next() {
            return Promise.of(uniqueId());
        }
    }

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
        amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")));
        amend(new MetadataChange.Issue(new Token("teller", Tokens.digest("secret"), Grant.everything("teller"))));
        world.run(Duration.ofSeconds(30));
        new Market(world);

        World restored = plan().nodesPerRegion(1)
                .replicas(1)
                .restoring(Backups.take(world, folder))
                .start();

        Market.audit(restored);
        ClusterMetadata metadata = restored.node("east-0").metadata();
        assertThat(metadata.map().kernels()).hasSize(7);
        assertThat(metadata.map().directoryKernels()).isEqualTo(6);
        assertThat(metadata.tokens()).extracting(Token::name).containsExactly("admin");
    }

    @Test
    void aHoldersRightsOutlastARestore() {
        amend(new MetadataChange.Issue(new Token("teller", Tokens.digest("secret"), Grant.everything("teller"))));
        world.run(Duration.ofSeconds(5));
        World restored = plan().restoring(Backups.take(world, folder)).start();
        Token narrower = new Token("teller", Tokens.digest("other"), new Grant("teller", false, List.of("rates")));

        var reply = restored.await(
                restored.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Issue(narrower))));

        assertThat(reply.toString()).contains("Refused", "more rights");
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
        Restore backup = Backups.take(world, folder);
        World restored = plan().restoring(backup).start();
        ClusterMetadata founding = restored.node("east-0").metadata();

        restored.nodes().forEach(SimulatedNode::destroy);
        restored.nodesIn("east").forEach(node -> backup.fill(node.disk().storage(), founding, node.name(), 1, _ -> {}));
        restored.heal();
        restored.run(Duration.ofSeconds(10));

        Health health = new Health(
                (AdminReply.Reports) restored.await(restored.operator("east").ask(new AdminRequest.Status())));
        assertThat(health.isServing()).isFalse();
        assertThat(health.problems()).anyMatch(problem -> problem.contains("run `vatline restore`"));
    }

    @Test
    void aKernelThatLosesItsDisksAfterTheRestoreDoesNotServeEmpty() {
        World restored = plan().restoring(Backups.take(world, folder)).start();

        restored.nodesIn("west").forEach(SimulatedNode::destroy);
        restored.heal();
        restored.run(Duration.ofSeconds(10));

        assertThat(restored.nodesIn("west")).allMatch(node -> node.drivers().isEmpty());
        Health health = new Health(
                (AdminReply.Reports) restored.await(restored.operator("east").ask(new AdminRequest.Status())));
        assertThat(health.isServing()).isFalse();
        assertThat(health.problems()).anyMatch(problem -> problem.contains("has lost history"));
    }

    @Test
    void anOverrideLetsThatOneGoOn() {
        World restored = plan().restoring(Backups.take(world, folder)).start();
        restored.run(Duration.ofSeconds(10));
        restored.nodesIn("west").forEach(SimulatedNode::destroy);
        restored.heal();
        restored.run(Duration.ofSeconds(10));

        assertThat(overrideTheWest(restored).problems()).isEmpty();

        Client client = restored.client("east");
        int kernel = restored.map().kernelsLostWith("west").getFirst();
        Ids ids = client.create("mint", Ids.class, Blueprint.of(Mint.class).onKernel(kernel));
        assertThat(client.await(ids.next())).isNotEqualTo(client.await(ids.next()));
    }

    @Test
    void anOverrideDoesNotStartAKernelThatWasNeverRestored() {
        Restore backup = Backups.take(world, folder);
        World restored = plan().restoring(backup).start();
        ClusterMetadata founding = restored.node("east-0").metadata();
        restored.nodes().forEach(SimulatedNode::destroy);
        restored.nodesIn("east").forEach(node -> backup.fill(node.disk().storage(), founding, node.name(), 1, _ -> {}));
        restored.heal();
        restored.run(Duration.ofSeconds(10));

        assertThat(overrideTheWest(restored).problems()).anyMatch(problem -> problem.contains("run `vatline restore`"));
    }

    private static Health overrideTheWest(World restored) {
        for (int kernel : restored.map().kernelsLostWith("west")) {
            restored.await(
                    restored.operator("east").ask(new AdminRequest.OverrideGate(kernel, OverrideConsent.TO_LOSS)));
        }
        restored.run(Duration.ofSeconds(20));
        return new Health(
                (AdminReply.Reports) restored.await(restored.operator("east").ask(new AdminRequest.Status())));
    }

    @Test
    void aTokenThatWasRevokedAfterTheBackupStaysRevoked() {
        Restore backup = Backups.take(world, folder);
        Token successor = new Token("successor", Tokens.digest("another secret"), Grant.everything("successor"));
        for (MetadataChange amendment :
                List.of(new MetadataChange.Issue(successor), new MetadataChange.Revoke("admin"))) {
            var _ = world.operator("east").ask(new AdminRequest.Amend(amendment));
            world.run(Duration.ofSeconds(2));
        }
        World restored = plan().restoring(backup).start();

        assertThat(restored.node("east-0").metadata().tokens())
                .extracting(Token::digest)
                .doesNotContain(Tokens.digest(World.TOKEN));
        Client stale = restored.clientProcess("stale", "east", options -> options.withToken(World.TOKEN))
                .client();
        assertThat(restored.await(stale.ended())).hasMessageContaining("token");
    }

    @Test
    void aKernelThatIsAddedAfterARestoreGivesNoIdAgain() {
        Restore backup = Backups.take(world, folder);
        Plan later = plan().restoring(backup);

        assertThat(List.of(
                        firstIdOfANewKernel(world),
                        firstIdOfANewKernel(
                                later.startingAt(world.now().plusSeconds(60)).start()),
                        firstIdOfANewKernel(
                                later.startingAt(world.now().plusSeconds(120)).start())))
                .extracting(id -> id >> 20)
                .doesNotHaveDuplicates();
    }

    /** Both restores were given the same configuration, so only their folders' marks differ. */
    @Test
    void aFolderThatASecondRestoreMissedIsKeptOut() {
        Client client = world.client("east");
        client.await(client.create(
                "ann", Account.class, Blueprint.of(Ledger.class, 5L).onKernel(0)));
        Restore backup = Backups.take(world, folder);
        World restored = plan().restoring(backup).start();
        Client first = restored.client("east");
        first.await(first.lookup("ann", Account.class).deposit(1000));
        ClusterMetadata founding = restored.node("east-0").metadata();
        restored.run(Duration.ofSeconds(5));

        restored.losePower();
        for (SimulatedNode node : restored.nodes()) {
            if (!node.name().equals("east-2")) {
                node.destroy();
                backup.fill(node.disk().storage(), founding, node.name(), 42, _ -> {});
            }
        }
        restored.heal();
        restored.run(Duration.ofSeconds(20));
        assertThat(restored.nodesIn("east")).allMatch(node -> node.drivers().isEmpty());

        restored.node("east-2").destroy();
        restored.heal();
        Client second = restored.client("east");
        assertThat(second.await(second.lookup("ann", Account.class).balance())).isEqualTo(5);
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
    void aBackupCanGoInTheRootOfANewVolume() throws IOException {
        Path volume = folder.resolve("volume");
        Files.createDirectories(volume.resolve("lost+found"));

        assertThat(Backups.take(plan().start(), volume).folder().resolve("manifest"))
                .exists();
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
    void aFileThatIsNotOnThisMachineMayHaveAService() throws IOException {
        Backups.take(world, folder);
        assertThat(Restore.open(folder).mayHaveService()).isFalse();

        Files.delete(folder.resolve("kernel-2"));
        assertThat(Restore.open(folder).mayHaveService()).isTrue();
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

    private static long firstIdOfANewKernel(World growing) {
        growing.startNode("east-3", "east");
        growing.await(growing.operator("east")
                .ask(new AdminRequest.Amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")))));
        growing.run(Duration.ofSeconds(30));
        Client client = growing.client("east");
        return client.await(
                client.create("mint", Ids.class, Blueprint.of(Mint.class).onKernel(6))
                        .next());
    }

    private void assertRefused(String cause) {
        assertThatThrownBy(() -> Restore.open(folder).check(List.of(2), _ -> {}))
                .isInstanceOf(BackupException.class)
                .hasMessageContaining(cause);
    }

    private void amend(MetadataChange amendment) {
        assertThat(world.await(world.operator("east").ask(new AdminRequest.Amend(amendment))))
                .isEqualTo(new AdminReply.Done());
    }

    private static Plan plan() {
        return World.plan().regions("east", "west").logTuning(LogTuning.TINY);
    }
}
