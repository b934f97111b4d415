package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.Tuning;
import dev.vatline.node.access.Denial;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Denier;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A token is revoked while one node, which is no keeper, cannot be told by the keepers. */
class RevocationTest {
    private static final String SECRET = "a leaked secret";
    private static final Token LEAKED = new Token("leaked", Tokens.digest(SECRET), Grant.everything("leaked"));

    private final World world = World.plan()
            .tuning(Tuning.DEFAULT.withoutDiversions())
            .regions("east", "west", "north")
            .nodesPerRegion(4)
            .start();
    private final Operator operator = new Operator(world, "east");
    private List<String> keepers;
    private String stray;
    private Probe thief;

    @BeforeEach
    void connectToTheNode() {
        operator.awaitSixKeepers();
        operator.amend(new MetadataChange.Issue(LEAKED));
        AdminReply.Reports status = operator.status();
        keepers = status.keepers().replicas().stream()
                .map(node -> status.map().node(node).name())
                .toList();
        stray = hosts(name -> name.startsWith("west") && !keepers.contains(name))
                .getLast()
                .name();
        thief = Probe.client(world, stray, SECRET);
    }

    @Test
    void aNodeThatIsCutOffFromAllIsReportedUntilItReturns() {
        Cut cut = cutOff(_ -> true);
        long version = revoke();
        world.run(Duration.ofSeconds(20));
        assertThat(thief.isClosed()).isFalse();
        assertThat(operator.status().nodesBehind(version)).containsExactly(stray);

        cut.mend();
        world.run(Duration.ofSeconds(5));
        assertThat(thief.isClosed()).isTrue();
        assertThat(thief.refusal().cause()).isEqualTo(Cause.TOKEN);
        assertThat(operator.status().nodesBehind(version)).isEmpty();
    }

    /** It shares its kernels with the first, and has never spoken to the second. */
    @ParameterizedTest
    @ValueSource(strings = {"west-2", "north-2"})
    void aNodeThatCanReachOnlyOnePeerHearsFromIt(String peer) {
        assertThat(keepers).doesNotContain(peer);
        cutOff(name -> !name.equals(peer));
        world.run(Duration.ofSeconds(30));
        thief = Probe.client(world, stray, SECRET);
        revoke();
        world.run(Duration.ofSeconds(15));

        assertThat(thief.isClosed()).isTrue();
        assertThat(thief.refusal().cause()).isEqualTo(Cause.TOKEN);
    }

    @Test
    void aNodeThatHasNotHeardCannotHaveTheKeepersMakeAnotherToken() {
        world.node(stray).crash();
        revoke();
        // It takes a client before its first check-in, and the keepers take its request before it has their answer.
        world.node(stray).restart();
        Token spare = new Token("spare", Tokens.digest("spare"), Grant.everything("leaked"));
        Probe early = Probe.client(world, stray, SECRET);
        assertThat(early.last()).isInstanceOf(FromNode.Welcome.class);
        early.send(new ToNode.Administer(1, new AdminRequest.Amend(new MetadataChange.Issue(spare)).encode()).encode());
        world.run(Duration.ofSeconds(5));

        assertThat(early.isClosed()).isTrue();
        assertThat(((AdminReply.Tokens) operator.ask(new AdminRequest.ListTokens())).tokens())
                .extracting(Token::name)
                .containsExactly("admin");
    }

    @Test
    void aNodeConfirmsOnlyWhatItHasSaved() {
        world.node(stray).failSyncs(true);
        long version = revoke();
        world.run(Duration.ofSeconds(5));

        assertThat(thief.isClosed()).isTrue();
        assertThat(operator.status().nodesBehind(version)).containsExactly(stray);
        world.node(stray).failSyncs(false);
        world.run(Duration.ofSeconds(5));
        assertThat(operator.status().nodesBehind(version)).isEmpty();
    }

    @Test
    void whatANodeConfirmsOnAFullDiskOutlivesAPowerCut() {
        world.run(Duration.ofSeconds(5));
        world.node(stray).fillDisk(true);
        long version = revoke();
        world.run(Duration.ofSeconds(5));
        assertThat(thief.isClosed()).isTrue();
        assertThat(operator.status().nodesBehind(version)).isEmpty();

        cutOff(_ -> true);
        world.node(stray).losePower();
        world.node(stray).restart();
        world.run(Duration.ofSeconds(5));
        assertThat(world.node(stray).metadata().version()).isGreaterThanOrEqualTo(version);
        assertThat(Probe.client(world, stray, SECRET).last()).isInstanceOf(FromNode.Refused.class);
    }

    @Test
    void aNodeConfirmsNoMapThatHasOutgrownItsRoomOnAFullDisk() {
        world.node(stray).fillDisk(true);
        int roomBytes = 5 * world.node(stray).metadata().encode().length;
        for (int i = 0; world.node(keepers.getFirst()).metadata().encode().length < roomBytes; i++) {
            String name = "filler-" + i;
            operator.amend(new MetadataChange.Issue(new Token(name, Tokens.digest(name), Grant.everything(name))));
        }
        long version = revoke();
        world.run(Duration.ofSeconds(5));

        assertThat(thief.isClosed()).isTrue();
        assertThat(operator.status().nodesBehind(version)).containsExactly(stray);
        world.node(stray).fillDisk(false);
        world.run(Duration.ofSeconds(5));
        assertThat(operator.status().nodesBehind(version)).isEmpty();
    }

    @Test
    void aNodeThatHasLostItsDiskDoesNotTakeTheFirstTokenAgain() {
        thief.send(
                new ToNode.Administer(1, new AdminRequest.Amend(new MetadataChange.Revoke("admin")).encode()).encode());
        world.run(Duration.ofSeconds(5));
        Cut cut = cutOff(_ -> true);
        world.node(stray).destroy();
        for (int start = 0; start < 2; start++) {
            world.node(stray).crash();
            world.node(stray).restart();
            world.run(Duration.ofSeconds(5));
            assertThat(Probe.client(world, stray, World.TOKEN).last())
                    .isInstanceOfSatisfying(
                            FromNode.Refused.class,
                            refused -> assertThat(refused.cause()).isEqualTo(Cause.UNAVAILABLE));
        }

        cut.mend();
        world.run(Duration.ofSeconds(5));
        assertThat(Probe.client(world, stray, World.TOKEN).refusal().cause()).isEqualTo(Cause.TOKEN);
        assertThat(Probe.client(world, stray, SECRET).last()).isInstanceOf(FromNode.Welcome.class);
    }

    @Test
    void aNodeThatStaysCutOffStopsTakingIt() {
        Cut cut = cutOff(_ -> true);
        revoke();
        world.run(Duration.ofSeconds(70));

        assertThat(Probe.client(world, stray, SECRET)
                        .send(new ToNode.Attach(0).encode())
                        .refusal()
                        .message())
                .isEqualTo(Self.ALONE);
        assertThat(askStray(new AdminRequest.ListTokens())).isEqualTo(new AdminReply.Unavailable(Self.ALONE));
        assertThat(askStray(new AdminRequest.Status())).isInstanceOf(AdminReply.Reports.class);

        cut.mend();
        world.run(Duration.ofSeconds(10));
        assertThat(Probe.client(world, stray, SECRET).refusal().cause()).isEqualTo(Cause.TOKEN);
        assertThat(Probe.client(world, stray, World.TOKEN).ask(new AdminRequest.ListTokens()))
                .isInstanceOf(AdminReply.Tokens.class);
    }

    @Test
    void aRegionThatIsCutOffGoesOnServingAndTakesADenial() {
        world.network().partition(hosts(name -> name.startsWith("west")), hosts(name -> !name.startsWith("west")));
        long version = revoke();
        world.run(Duration.ofMinutes(3));
        assertThat(askStray(new AdminRequest.ListTokens())).isInstanceOf(AdminReply.Tokens.class);
        thief = Probe.client(world, stray, SECRET);
        AdminClient command = world.operator("east");
        // Only its neighbours can tell it.
        world.network().partition(hosts(stray::equals), List.of(world.hosts().getLast()));

        AdminReply.Reports status = operator.status();
        var denial = new Denial(LEAKED.digest(), Tokens.digest(World.TOKEN));
        assertThat(status.nodesBehind(version)).hasSize(4);
        assertThat(world.await(new Denier(command, status.map(), denial).tell(status.nodesBehind(version))))
                .isEmpty();

        assertThat(thief.refusal().cause()).isEqualTo(Cause.TOKEN);
        world.node(stray).losePower();
        world.node(stray).restart();
        world.run(Duration.ofSeconds(5));
        assertThat(Probe.client(world, stray, SECRET).refusal().cause()).isEqualTo(Cause.TOKEN);
    }

    @Test
    void aRevokedTokensDenialEndsOnceTheNodeHearsOfThat() {
        Cut cut = cutOff(_ -> true);
        revoke();
        String admin = Tokens.digest(World.TOKEN);

        assertThat(askStray(new AdminRequest.Deny(new Denial(admin, admin), List.of(stray))))
                .isInstanceOf(AdminReply.Refused.class);
        assertThat(askStray(new AdminRequest.Deny(new Denial(admin, LEAKED.digest()), List.of(stray))))
                .isEqualTo(new AdminReply.Denied(List.of(stray)));
        cut.mend();
        world.run(Duration.ofSeconds(10));

        assertThat(Probe.client(world, stray, World.TOKEN).last()).isInstanceOf(FromNode.Welcome.class);
    }

    @Test
    void aRevocationWhoseAnswerWasLostCanBeAskedForAgain() {
        assertThat(revoke()).isEqualTo(revoke());
    }

    @Test
    void aRepeatedRevocationFindsTheTokenInTheRegionThatMissedIt() {
        cutOffTheWest();
        long version = revoke();
        AdminReply.Reports status = operator.status();

        assertThat(world.await(Denier.findDigests(
                        world.operator("east"), status.map(), status.nodesBehind(version), "leaked")))
                .containsExactly(LEAKED.digest());
    }

    /** Under {@code region} it must go on serving, and gets the same packets whether or not anything was revoked. */
    @Test
    void aRegionThatNobodyCanTellIsNamedMakesNoTokenAndStopsTakingItOnceItIsBack() {
        cutOffTheWest();
        long version = revoke();
        world.run(Duration.ofMinutes(5));
        Token spare = new Token("spare", Tokens.digest("spare"), Grant.everything("spare"));

        assertThat(operator.status().nodesBehind(version)).containsExactly("west-0", "west-1", "west-2", "west-3");
        assertThat(askStray(new AdminRequest.Amend(new MetadataChange.Issue(spare))))
                .isInstanceOf(AdminReply.Unavailable.class);

        thief = Probe.client(world, stray, SECRET);
        world.heal();
        world.run(Duration.ofSeconds(15));
        assertThat(thief.refusal().cause()).isEqualTo(Cause.TOKEN);
        assertThat(world.node(stray).metadata().tokens())
                .extracting(Token::name)
                .containsExactly("admin");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aNodeThatStaysCutOffTakesNoOperatorsRequestWithIt() {
        cutOff(_ -> true);
        revoke();
        world.run(Duration.ofSeconds(70));

        assertThat(askStray(new AdminRequest.Status())).isNotInstanceOf(AdminReply.Reports.class);
    }

    @Test
    void aTokenCanBeRevokedWhileTheMapHasNoLeader() {
        keepers.subList(0, 2).forEach(name -> world.node(name).crash());

        assertThat(denyEverywhere(List.of())).containsExactlyInAnyOrderElementsOf(keepers.subList(0, 2));
        world.run(Duration.ofSeconds(15));
        assertThat(thief.isClosed()).isTrue();

        world.nodes().forEach(SimulatedNode::crash);
        world.heal();
        world.run(Duration.ofSeconds(30));
        assertThat(world.node(keepers.getFirst()).metadata().tokens()).doesNotContain(LEAKED);
    }

    @Test
    void aDenialThatTheMapHasYetToHearOutlastsItsSender() {
        Token teller = denyATellerAtTheNode();

        revoke();

        assertStaysRevoked(teller);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDenialOutlastsItsSenderThoughEveryNodeThatHasItIsAway() {
        Token teller = denyATellerAtTheNode();

        Cut cut = cutOff(_ -> true);
        revoke();
        cut.mend();

        assertStaysRevoked(teller);
    }

    @Test
    void aLoneNodeEndsItsEarlierSecretOfANameThatWasUsedAgain() {
        cutOff(_ -> true);
        revoke();
        world.run(Duration.ofSeconds(70));

        assertThat(denyEverywhere(List.of(Tokens.digest("a later secret")))).isEmpty();

        assertThat(Probe.client(world, stray, SECRET).refusal().cause()).isEqualTo(Cause.TOKEN);
    }

    private Token denyATellerAtTheNode() {
        Token teller = new Token("teller", Tokens.digest("teller"), Grant.everything("teller"));
        operator.amend(new MetadataChange.Issue(teller));
        world.run(Duration.ofSeconds(5));
        askStray(new AdminRequest.Deny(new Denial(teller.digest(), LEAKED.digest()), List.of(stray)))
                .expect(AdminReply.Denied.class);
        return teller;
    }

    private void assertStaysRevoked(Token token) {
        world.run(Duration.ofSeconds(30));
        assertThat(world.node(stray).metadata().tokens()).doesNotContain(token, LEAKED);
        assertThat(world.node(stray).metadata().changes())
                .map(entry -> entry.who() + " " + entry.action() + " " + entry.subject())
                .containsOnlyOnce("leaked token revoke " + token.name(), "admin token revoke leaked");
    }

    private List<String> denyEverywhere(List<String> known) {
        List<String> all = world.nodes().stream().map(SimulatedNode::name).toList();
        return Denier.denyName(
                        world.operator("east"),
                        world::await,
                        operator.status().map(),
                        all,
                        LEAKED.name(),
                        known,
                        Tokens.digest(World.TOKEN))
                .orElseThrow();
    }

    private void cutOffTheWest() {
        world.network().partition(hosts(name -> name.startsWith("west")), hosts(name -> !name.startsWith("west")));
    }

    private AdminReply askStray(AdminRequest request) {
        return Probe.client(world, stray, SECRET).ask(request);
    }

    private long revoke() {
        operator.amend(new MetadataChange.Revoke(LEAKED.name()));
        return ((AdminReply.Chartered) operator.ask(new AdminRequest.ReadCharter()))
                .metadata()
                .version();
    }

    private Cut cutOff(Predicate<String> from) {
        return world.network().partition(hosts(stray::equals), hosts(from));
    }

    private List<Host> hosts(Predicate<String> names) {
        return world.nodes().stream()
                .filter(node -> names.test(node.name()))
                .map(SimulatedNode::host)
                .toList();
    }
}
