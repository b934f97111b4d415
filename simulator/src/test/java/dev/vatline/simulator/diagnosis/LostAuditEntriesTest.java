package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.programs.ShopJars;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ways in which the audit log could lose an entry. */
class LostAuditEntriesTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);

    private World world = World.plan().start();

    @Test
    void anEntryOutlivesTheKernelThatIsAbandonedWithIt() {
        forgetKeys(world.client("south"));
        world.run(A_WHILE);
        abandonTheSouth();

        assertThat(entriesOf(world)).extracting(AuditLog.Line::detail).contains("forget keys");
    }

    @Test
    void theEntryOfATokenOutlivesARestore(@TempDir Path folder) {
        issue("teller");

        World restored = World.plan().restoring(Backups.take(world, folder)).start();

        assertThat(entriesOf(restored)).extracting(AuditLog.Line::subject).contains("teller");
    }

    @Test
    void itOutlivesAllOfTheMapsDisksAsTheTokenDoes() {
        IntStream.range(0, 40).forEach(number -> issue("teller-" + number));
        world.run(A_WHILE);
        world.node("east-0")
                .charter()
                .keepers()
                .replicas()
                .forEach(node -> world.nodes().get(node).destroy());
        world.heal();
        world.run(A_WHILE);
        ask(new AdminRequest.OverrideGate(Charter.KEEPERS, OverrideConsent.TO_LOSS));
        world.run(A_WHILE);

        assertThat(entriesOf(world)).extracting(AuditLog.Line::subject).contains("teller-0");
    }

    @Test
    void eachEntryIsListedOnceThroughNewLeadersAnAbandonmentAndARestore(@TempDir Path folder) {
        Client client = world.clientProcess("script", "south", options -> options.onKernel(6))
                .client();
        issue("teller");
        for (int round = 0; round < 2; round++) {
            for (int number = 0; number < 250; number++) {
                var _ = client.frontDesk().move(Move.to("vat " + round + " " + number, 0, Move.Authority.FORCED));
            }
            world.run(A_WHILE);
            world.leaderOf(6).crash();
            world.run(A_WHILE);
            world.heal();
            world.run(A_WHILE);
        }
        List<AuditLog.Line> before = entriesOf(world);
        assertThat(before).hasSizeGreaterThan(500).doesNotHaveDuplicates();

        abandonTheSouth();
        world.run(A_WHILE);
        List<AuditLog.Line> after = entriesOf(world);
        World restored = World.plan().restoring(Backups.take(world, folder)).start();
        restored.run(A_WHILE);

        assertThat(after).containsAll(before).doesNotHaveDuplicates();
        assertThat(entriesOf(restored)).containsAll(after).doesNotHaveDuplicates();
    }

    @Test
    void anEntryOutlivesAKernelThatSharesTheMapsDisks() {
        List<AuditLog.Line> before = loseTheOnlyDiskOfTheMapAndAKernel();

        assertThat(entriesOf(world)).containsAll(before).doesNotHaveDuplicates();
    }

    @Test
    void aCopyWhoseOriginalIsLostIsCopiedAgain(@TempDir Path folder) {
        List<AuditLog.Line> before = loseTheOnlyDiskOfTheMapAndAKernel();

        world.leaderOf(1).destroy();
        abandon(1);
        World restored =
                World.plan().replicas(1).restoring(Backups.take(world, folder)).start();
        restored.run(A_WHILE);

        assertThat(entriesOf(world)).containsAll(before).doesNotHaveDuplicates();
        assertThat(entriesOf(restored)).containsAll(before).doesNotHaveDuplicates();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void oneThatHasYetToBeCopiedOutlivesItsKernel() {
        forgetKeys(world.client("south"));
        abandonTheSouth();

        assertThat(entriesOf(world)).extracting(AuditLog.Line::detail).contains("forget keys");
    }

    @Test
    void aCollectionOfCyclesHasAnEntry() {
        world.await(world.operator("east").ask(new AdminRequest.Collect(1, new long[0])))
                .expect(AdminReply.Decided.class);
        world.run(A_WHILE);

        assertThat(entriesOf(world))
                .extracting(line -> line.who() + " " + line.action() + " " + line.subject())
                .containsOnlyOnce("admin collect kernel 1");
    }

    /** A few large entries stand for about 100,000 small ones. */
    @Test
    void aHolderCannotPushADeedOutByRepeatingItsKind() {
        Client client = world.client("east");
        var reach = Optional.of(List.of("x".repeat((int) (AuditRetention.SHARE_BYTES / 8))));
        for (int number = 0; number < 9; number++) {
            world.runUntil(client.frontDesk().deploy("p" + number, new byte[1], Intent.DEPLOY, reach)::isSettled);
        }

        assertThat(entriesOf(world)).extracting(AuditLog.Line::subject).contains("p0");
    }

    @Test
    void aChangeThatTheLogHasNoRoomForIsNotMadeUntilAnotherHolderMakesIt() {
        Client client = world.client("east");
        var reach = Optional.of(List.of("x".repeat((int) AuditRetention.SHARE_BYTES / 8 - 170)));
        for (int number = 0; number < 8; number++) {
            world.runUntil(client.frontDesk().deploy("p" + number, new byte[1], Intent.DEPLOY, reach)::isSettled);
        }

        assertThatThrownBy(() -> deployShop(client)).hasMessageContainingAll("audit log", "another holder");
        assertThat(client.await(client.frontDesk().programs())).isEmpty();
        assertThat(entriesOf(world))
                .extracting(AuditLog.Line::subject)
                .contains("p0")
                .doesNotContain("shop");

        issue("ann");
        deployShop(world.clientProcess("ann", "east", options -> options.withToken("ann"))
                .client());
        assertThat(client.await(client.frontDesk().programs())).hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "scripts do these by the thousand, so none is refused",
            withExceptions = AssertionError.class)
    void norARoutineDeed() {
        Client client = world.clientProcess("script", "east", options -> options.onKernel(0))
                .client();
        String reason = "x".repeat((int) (AuditRetention.SHARE_BYTES / 8));
        for (int number = 0; number < 9; number++) {
            world.kernel(0).audit("admin", "fail", "vat" + number, reason);
            client.await(client.frontDesk().nowMillis());
        }

        assertThat(entriesOf(world)).extracting(AuditLog.Line::subject).contains("vat0");
    }

    private static void deployShop(Client client) {
        client.await(client.frontDesk().deploy("shop", ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
    }

    /** Returns the entries from before. */
    private List<AuditLog.Line> loseTheOnlyDiskOfTheMapAndAKernel() {
        world = World.plan().replicas(1).start();
        issue("teller");
        forgetKeys(world.clientProcess("script", "east", options -> options.onKernel(0))
                .client());
        forgetKeys(world.client("south"));
        world.run(A_WHILE);
        List<AuditLog.Line> before = entriesOf(world);
        world.node("east-0").destroy();
        world.heal();
        world.run(A_WHILE);
        abandon(0);
        return before;
    }

    private void abandon(int kernel) {
        world.run(Duration.ofMinutes(1));
        ask(new AdminRequest.Amend(new Amendment.Abandon(List.of(kernel), "")));
        new SimulatedSalvage(world, "south").start().run(false);
        world.run(A_WHILE);
    }

    private void abandonTheSouth() {
        world.nodesIn("south").forEach(SimulatedNode::destroy);
        world.run(A_WHILE);
        var tools = new SimulatedSalvage(world, "east");
        tools.abandon("south").expect(AdminReply.Done.class);
        tools.start().run(false);
    }

    private static void forgetKeys(Client client) {
        client.await(client.frontDesk().forgetLostKeys());
    }

    private void issue(String name) {
        ask(new AdminRequest.Amend(new Amendment.Issue(new Token(name, Tokens.digest(name), Grant.everything(name)))));
    }

    private void ask(AdminRequest request) {
        world.await(world.operator("east").ask(request)).expect(AdminReply.Done.class);
    }

    private static List<AuditLog.Line> entriesOf(World cluster) {
        return AuditLog.read(new Probe(cluster.operator("east"), cluster::await, (_, _) -> {}), Instant.EPOCH)
                .entries();
    }
}
