package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.programs.ShopJars;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void theEntryOfATokenOutlivesAllOfTheMapsDisksAsTheTokenDoes() {
        IntStream.range(0, 40).forEach(number -> issue("teller-" + number));
        world.run(A_WHILE);
        world.node("east-0")
                .metadata()
                .keepers()
                .replicas()
                .forEach(node -> world.nodes().get(node).destroy());
        world.heal();
        world.run(A_WHILE);
        ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS, OverrideConsent.TO_LOSS));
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
    void theEntryOfAChangeOutlivesAKernelThatIsLostRightAfterTheConfirmation() {
        forgetKeys(world.client("south"));
        abandonTheSouth();

        assertThat(entriesOf(world)).extracting(AuditLog.Line::detail).contains("forget keys");
    }

    @Test
    void aConfirmedChangeStaysDoneThoughTheMapCopiedItWhileItWasUnderWay() {
        Client client = world.clientProcess("script", "south", options -> options.onKernel(6))
                .client();
        String vat = nameInShard(0);
        client.await(client.create(vat, Desk.class, Blueprint.of(Clerk.class).onKernel(3)));
        var keepers = world.node("east-0").metadata().keepers().replicas().stream()
                .map(world.nodes()::get)
                .toList();
        List<SimulatedNode> slow = world.nodesIn("west").stream()
                .filter(node -> !keepers.contains(node))
                .toList();
        slow.forEach(SimulatedNode::pause);
        var ended = client.future(client.end(vat));
        world.run(A_WHILE);
        slow.forEach(SimulatedNode::resume);
        world.await(ended);

        abandonTheSouth();

        assertThat(entriesOf(world))
                .filteredOn(line -> line.action().equals("end"))
                .extracting(AuditLog.Line::outcome)
                .containsExactly(AuditEntry.DONE);
    }

    @Test
    void theEntryOfADismissalOutlivesAKernelThatIsLostRightAfterTheConfirmation() {
        ask(dismissal(6), AdminReply.Decided.class);
        abandonTheSouth();

        assertThat(entriesOf(world)).extracting(AuditLog.Line::action).containsOnlyOnce("dismiss");
    }

    @Test
    void aRegionThatIsCutOffConfirmsNoChangeUntilItIsBack() {
        Client client = world.clientProcess("script", "south", options -> options.onKernel(6))
                .client();
        String vat = nameInShard(6);
        client.await(client.create(vat, Desk.class, Blueprint.of(Clerk.class).onKernel(6)));
        AdminRequest dismissal = dismissal(6);
        Cut cut = world.network().partition(nodesOf("south"), nodesOf("east", "west"));

        var ended = client.future(client.end(vat));
        assertThat(world.await(world.operator("south").ask(dismissal))).isInstanceOf(AdminReply.Unavailable.class);
        assertThat(ended).isNotDone();
        client.await(client.create(vat, Desk.class, Blueprint.of(Clerk.class).onKernel(6))
                .ping());

        cut.mend();
        world.await(ended);
        assertThat(ask(dismissal, AdminReply.Decided.class)).isEqualTo(new AdminReply.Decided(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void aChangeIsConfirmedWhileOneOtherRegionIsDown(String down) {
        Client client = world.clientProcess("script", "south", options -> options.onKernel(6))
                .client();
        String vat = nameInShard(6);
        client.await(client.create(vat, Desk.class, Blueprint.of(Clerk.class).onKernel(6)));
        AdminRequest dismissal = dismissal(6);
        world.nodesIn(down).forEach(SimulatedNode::losePower);

        client.await(client.end(vat));
        assertThat(world.await(world.operator("south").ask(dismissal))).isEqualTo(new AdminReply.Decided(1));
    }

    @Test
    void aChangeThatWaitsForACopyInALostRegionIsConfirmedOnceThatIsAbandoned() {
        world = World.plan().regions("east", "south").start();
        Client client = world.clientProcess("script", "east", options -> options.onKernel(0))
                .client();
        String vat = nameInShard(0);
        client.await(client.create(vat, Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
        world.nodesIn("south").forEach(SimulatedNode::destroy);
        var ended = client.future(client.end(vat));

        abandonTheSouth();

        world.await(ended);
    }

    @Test
    void theMapsEntriesOutliveItsDisksThoughTheyAreLostRightAfterABurst() {
        IntStream.range(0, 40).forEach(number -> issue("teller-" + number));
        world.run(Duration.ofMillis(300));
        world.node("east-0")
                .metadata()
                .keepers()
                .replicas()
                .forEach(node -> world.nodes().get(node).destroy());
        world.heal();
        world.run(A_WHILE);
        ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS, OverrideConsent.TO_LOSS));
        world.run(A_WHILE);

        assertThat(entriesOf(world).stream().filter(line -> line.action().equals("token create")))
                .hasSize(40);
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

    /** The flood fits the share of each kernel that is left. */
    @Test
    @Tag("long")
    void aFloodThroughOtherKernelsDoesNotPushOutTheLastCopyOfADeed() {
        deployShop(clientOn(6));
        world.run(A_WHILE);
        abandonTheSouth();

        var reach = Optional.of(List.of("x".repeat((int) (AuditRetention.SHARE_BYTES / 8))));
        for (int kernel = 0; kernel < 6; kernel++) {
            Client client = clientOn(kernel);
            for (int number = 0; number < 5; number++) {
                client.await(client.frontDesk().deploy("p" + kernel + number, ShopJars.FIRST, Intent.DEPLOY, reach));
            }
        }
        world.run(A_WHILE);

        assertThat(entriesOf(world)).extracting(AuditLog.Line::subject).containsOnlyOnce("shop");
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
    void aHolderWhoseDecisionsFillTheirShareIsRefusedTheNext() {
        AdminRequest dismissal = dismissal(0);
        Client client = world.clientProcess("script", "east", options -> options.onKernel(0))
                .client();
        String reason = "x".repeat((int) (AuditRetention.SHARE_BYTES / 8));
        for (int number = 0; number < 9; number++) {
            world.kernel(0).audit("admin", "dismiss", "vat" + number, reason);
            client.await(client.frontDesk().nowMillis());
        }

        assertThat(entriesOf(world)).extracting(AuditLog.Line::subject).contains("vat0");
        assertThat(ask(dismissal, AdminReply.Refused.class).reason()).contains("`dismiss`", "another holder");
        assertThat(world.kernel(0).failures()).hasSize(1);
    }

    @Test
    void aHolderWhoseMovesFillTheirShareIsRefusedTheNextUntilTheyAreOld() {
        Client client = fillShare("move");
        Move move = Move.to("tally", 1, Move.Authority.FORCED);

        long vats = world.kernel(0).census().vats();
        assertThatThrownBy(() -> client.await(client.frontDesk().move(move)))
                .hasMessageContainingAll("`move`", "90 days", "another holder");
        assertThat(world.kernel(0).census().vats()).isEqualTo(vats);

        world.skip(Duration.ofDays(91));
        Client later = world.clientProcess("later", "east", options -> options.onKernel(0))
                .client();
        later.await(later.frontDesk().move(move));
        assertThat(entriesOf(world)).extracting(AuditLog.Line::subject).contains("vat7", "tally");
    }

    @Test
    void aHolderWhoseDecisionsOfLongAgoFillTheirShareCanDecideAgain() {
        AdminRequest dismissal = dismissal(0);
        fillShare("dismiss");
        world.skip(Duration.ofDays(91));
        world.run(A_WHILE);

        assertThat(ask(dismissal, AdminReply.Decided.class)).isEqualTo(new AdminReply.Decided(1));
    }

    @Test
    void aHolderCanEndMoreVatsThanAShareHoldsAndLosesNoEntry() {
        Client client = fillShare("end");

        client.await(client.end("tally"));

        assertThat(entriesOf(world)).extracting(AuditLog.Line::subject).contains("vat0", "tally");
    }

    /** Fills the administrator's share in kernel 0, which gets a vat named tally, and returns a client of that kernel. */
    private Client fillShare(String action) {
        Client client = world.clientProcess("script", "east", options -> options.onKernel(0))
                .client();
        client.await(
                client.create("tally", Desk.class, Blueprint.of(Clerk.class).onKernel(0)));
        for (int number = 0; number < 8; number++) {
            world.kernel(0).audit("admin", action, "vat" + number, "x".repeat((int) (AuditRetention.SHARE_BYTES / 8)));
            client.await(client.frontDesk().nowMillis());
        }
        return client;
    }

    @Test
    void aHolderWhoseTokensFillTheirShareCanStillRevokeAndMakeAnotherAdministrator() {
        world = World.plan().regions("east").start();
        List<String> names = List.of("x".repeat(4000));
        AdminReply reply;
        int made = 0;
        do {
            var grant = new Grant("teller", false, names);
            var teller = new Token("teller", Tokens.digest("teller " + made++), grant);
            reply = world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Issue(teller))));
            ask(new AdminRequest.Amend(new MetadataChange.Revoke("teller")));
        } while (reply instanceof AdminReply.Done);

        assertThat(reply.reason()).contains("`token create`", "another holder");
        issue("ann");
        assertThat(entriesOf(world).stream().filter(line -> line.action().equals("token create")))
                .hasSize(made);
    }

    /** Makes a failure that nobody observes in a kernel, and gives the request that dismisses it. */
    private AdminRequest dismissal(int kernel) {
        Client client = world.client("east");
        Desk desk = client.await(
                client.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(kernel)));
        desk.open(desk);
        world.settle();
        return Decide.of(
                kernel,
                Decide.Action.DISMISS,
                world.kernel(kernel).failures().getFirst().id());
    }

    private String nameInShard(int shard) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "vat-" + number)
                .filter(name -> Math.floorMod(Topology.hash(name), world.map().directoryKernels()) == shard)
                .findFirst()
                .orElseThrow();
    }

    private List<Host> nodesOf(String... regions) {
        return Stream.of(regions)
                .flatMap(region -> world.nodesIn(region).stream())
                .map(SimulatedNode::host)
                .toList();
    }

    private <T extends AdminReply> T ask(AdminRequest request, Class<T> wanted) {
        AdminReply reply = world.await(world.operator("east").ask(request));
        assertThat(reply).isInstanceOf(wanted);
        return wanted.cast(reply);
    }

    private Client clientOn(int kernel) {
        return world.clientProcess(
                        "script-" + kernel, world.map().kernel(kernel).region(), options -> options.onKernel(kernel))
                .client();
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
        ask(new AdminRequest.Amend(new MetadataChange.Abandon(List.of(kernel), "")));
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
        ask(new AdminRequest.Amend(
                new MetadataChange.Issue(new Token(name, Tokens.digest(name), Grant.everything(name)))));
    }

    private void ask(AdminRequest request) {
        world.await(world.operator("east").ask(request)).expect(AdminReply.Done.class);
    }

    private static List<AuditLog.Line> entriesOf(World cluster) {
        return AuditLog.read(new Probe(cluster.operator("east"), cluster::await, (_, _) -> {}), Instant.EPOCH)
                .entries();
    }
}
