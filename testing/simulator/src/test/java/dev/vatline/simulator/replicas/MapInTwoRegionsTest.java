package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two of the map's replicas are in the east, and the third is on west-0. The two must be able to go on without it, and
 * yet confirm nothing that only the east has. */
class MapInTwoRegionsTest {
    private static final Token TOKEN = new Token("new", Tokens.digest("a secret"), Grant.everything("new"));
    private static final MetadataChange ISSUE = new MetadataChange.Issue(TOKEN);
    private static final long HUNG_NANOS = Duration.ofHours(1).toNanos();

    private final World world = World.plan().regions("east", "west").start();
    private final Operator operator = new Operator(world, "east");

    @BeforeEach
    void start() {
        operator.awaitHealthy();
        assertThat(operator.status().keepers().replicas()).containsExactlyInAnyOrder(0, 1, 3);
    }

    @Test
    void theMapGoesOnWithoutItsOnlyReplicaInOneRegionAndRebuildsIt() {
        world.node("west-0").destroy();

        operator.amend(ISSUE);

        operator.await(reports -> !reports.keepers().holders().contains(3));
    }

    @Test
    void theRegionWithOneReplicaOfTheMapCanBeAbandoned() {
        world.nodesIn("west").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(15));

        operator.amend(new MetadataChange.Abandon(List.of(3, 4, 5), "west"));

        operator.await(reports -> reports.keepers().holders().stream().allMatch(node -> node < 3));
    }

    @Test
    void aNodeThatIsLostDuringACutLeavesTheMapWithALeaderAfterIt() {
        var cut = world.isolate("west");
        world.run(Duration.ofSeconds(8));
        world.node("east-1").destroy();
        world.run(Duration.ofSeconds(2));
        cut.mend();
        world.run(Duration.ofSeconds(30));

        assertThat(new Health(operator.status()).problems()).doesNotContain("the map has no leader");
        operator.amend(ISSUE);
    }

    @Test
    void aNodeCanRestartBesideTheDeadReplica() {
        world.node("west-0").destroy();
        world.run(Duration.ofSeconds(6));
        world.node("east-1").crash();
        world.node("east-1").restart();

        operator.amend(ISSUE);
    }

    @Test
    @ExpectedToFail(
            value = "the lost replica keeps its vote, and one that restarts must hear every voter",
            withExceptions = AssertionError.class)
    void theMapNeedsNoOperatorForARestartAfterTheSecondRegionIsLost() {
        world.nodesIn("west").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(15));
        world.node("east-1").crash();
        world.node("east-1").restart();
        world.run(Duration.ofMinutes(3));

        assertThat(operator.health().problems())
                .noneMatch(problem -> problem.equals("the map has no leader")
                        || (problem.startsWith("the map on") && problem.contains("vatline override")));
    }

    @Test
    void aRestartAfterTheSecondRegionIsLostNeedsAnOverrideThatLosesNothing() {
        operator.amend(ISSUE);
        world.nodesIn("west").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(15));
        world.node("east-1").crash();
        world.node("east-1").restart();
        world.run(Duration.ofSeconds(10));
        assertThat(operator.health().problems())
                .anyMatch(problem -> problem.startsWith("the map on east-1") && problem.contains("vatline override"));

        assertThat(operator.ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS)))
                .isEqualTo(new AdminReply.Done());
        world.run(Duration.ofSeconds(15));
        operator.amend(new MetadataChange.Abandon(List.of(3, 4, 5), "west"));

        assertThat(tokensBy(operator)).contains(TOKEN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConfirmedChangeOutlivesTheFirstRegion(boolean isThirdReplicaDown) {
        if (isThirdReplicaDown) {
            world.node("west-0").crash();
            world.run(Duration.ofSeconds(10));
        }
        operator.amend(ISSUE);
        var cut = world.isolate("east");
        world.nodesIn("east").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(1));
        cut.mend();
        if (isThirdReplicaDown) {
            world.node("west-0").restart();
        }

        assertThat(tokensBy(recoverInTheWest())).contains(TOKEN);
    }

    @Test
    void aCopyThatIsNotSavedConfirmsNothing() {
        world.node("west-0").crash();
        world.run(Duration.ofSeconds(10));
        List.of("west-1", "west-2").forEach(node -> world.node(node).disk().setSyncNanos(HUNG_NANOS, HUNG_NANOS));

        assertThat(operator.ask(new AdminRequest.Amend(ISSUE)))
                .isInstanceOfSatisfying(
                        AdminReply.Unavailable.class,
                        reply -> assertThat(reply.reason()).contains("in force in east"));
    }

    /** More changes than a map lists while its third replica keeps up. Only west-1 has them, and it loses power with the east. */
    @Test
    void theEntriesOfConfirmedChangesOutliveTheFirstRegionToo() {
        List.of("west-0", "west-2").forEach(node -> world.node(node).crash());
        world.run(Duration.ofSeconds(10));
        for (int i = 0; i < 20; i++) {
            operator.amend(ISSUE);
            operator.amend(new MetadataChange.Revoke(TOKEN.name()));
        }
        List<AuditLog.Line> entries = entriesSeenFrom("east");
        assertThat(entries).hasSize(40);
        world.nodesIn("east").forEach(SimulatedNode::destroy);
        world.node("west-1").crash();
        world.nodesIn("west").forEach(SimulatedNode::restart);

        recoverInTheWest();

        assertThat(entriesSeenFrom("west")).containsAll(entries).doesNotHaveDuplicates();
    }

    @Test
    void theMapListsOnlyItsLatestChangesWhileItsThirdReplicaKeepsUp() {
        for (int i = 0; i < 20; i++) {
            operator.amend(ISSUE);
            operator.amend(new MetadataChange.Revoke(TOKEN.name()));
        }

        assertThat(world.node("east-0").metadata().changes()).hasSize(32);
        assertThat(entriesSeenFrom("east")).hasSize(40);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15})
    void noChangeIsConfirmedWhileTheSecondRegionIsCutOff(int afterSeconds) {
        var cut = world.isolate("west");
        world.run(Duration.ofSeconds(afterSeconds));

        assertThat(operator.ask(new AdminRequest.Amend(ISSUE)))
                .isInstanceOfSatisfying(
                        AdminReply.Unavailable.class,
                        reply -> assertThat(reply.reason())
                                .contains(afterSeconds > 0 ? "no node outside east answers" : "in force in east"));
        assertThat(new Operator(world, "west").ask(new AdminRequest.Amend(ISSUE)))
                .isInstanceOfSatisfying(
                        AdminReply.Unavailable.class,
                        reply -> assertThat(reply.reason()).contains("a change needs nodes of both"));
        assertThat(tokensBy(operator).contains(TOKEN)).isEqualTo(afterSeconds == 0);

        cut.mend();
        operator.awaitHealthy();
        operator.amend(ISSUE);
    }

    @Test
    void aRevocationThenTakesEffectInTheFirstButIsNotConfirmed() {
        operator.amend(ISSUE);
        world.isolate("west");
        world.run(Duration.ofSeconds(5));

        assertThat(operator.ask(new AdminRequest.Amend(new MetadataChange.Revoke(TOKEN.name()))))
                .isInstanceOfSatisfying(
                        AdminReply.Unavailable.class,
                        reply -> assertThat(reply.reason()).contains("in force in east"));
        assertThat(world.node("east-2").metadata().tokens()).doesNotContain(TOKEN);
    }

    @Test
    void theNodesOfALostSecondRegionCanBeDrainedOnceItHasNoKernels() {
        operator.amend(new MetadataChange.Retire(List.of(3, 4, 5), "east"));
        operator.awaitMap(map -> map.regions().size() == 1);
        world.nodesIn("west").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(15));

        world.nodesIn("west").forEach(node -> operator.amend(new MetadataChange.Drain(node.name())));
        operator.amend(ISSUE);

        operator.awaitHealthy();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyNodeOfASecondRegionCanBeReplaced(boolean startsFirst) {
        operator.amend(new MetadataChange.Retire(List.of(3, 4, 5), "east"));
        operator.awaitMap(map -> map.regions().size() == 1);
        operator.amend(new MetadataChange.Drain("west-1"));
        operator.amend(new MetadataChange.Drain("west-2"));
        operator.awaitHealthy();
        world.node("west-0").destroy();
        world.run(Duration.ofSeconds(15));
        SimulatedNode spare = world.startNode("spare", "west");
        if (!startsFirst) {
            spare.crash();
        }

        operator.amend(new MetadataChange.Replace("west-0", "spare", Host.addressOf("spare")));

        if (!startsFirst) {
            spare.restart();
        }
        operator.await(reports -> reports.keepers().replicas().contains(6));
        assertThat(operator.awaitHealthy().hasRemoved("west-0")).isTrue();
    }

    @Test
    void statusSaysWhenTheMapsLeaderCannotCommit() {
        world.node("east-1").disk().setSyncNanos(HUNG_NANOS, HUNG_NANOS);
        world.node("west-0").disk().setSyncNanos(HUNG_NANOS, HUNG_NANOS);
        operator.ask(new AdminRequest.Amend(ISSUE));

        assertThat(operator.health().problems())
                .anyMatch(problem -> problem.startsWith("the map on east-0") && problem.contains("cannot commit"));
    }

    /** Does what the status says. */
    private Operator recoverInTheWest() {
        Operator western = new Operator(world, "west");
        world.run(Duration.ofSeconds(15));
        assertThat(western.health().problems())
                .anyMatch(problem -> problem.contains("on east-0, east-1. If they are gone for good, start one"));
        world.node("east-0").restart();
        world.run(Duration.ofSeconds(15));
        assertThat(western.ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS, OverrideConsent.TO_LOSS)))
                .isEqualTo(new AdminReply.Done());
        world.run(Duration.ofSeconds(30));
        western.amend(new MetadataChange.Abandon(List.of(0, 1, 2), ""));
        return western;
    }

    private List<AuditLog.Line> entriesSeenFrom(String region) {
        var probe = new dev.vatline.node.diagnosis.Probe(world.operator(region), world::await, (_, _) -> {});
        return AuditLog.read(probe, Instant.EPOCH).entries();
    }

    private static List<Token> tokensBy(Operator asker) {
        return ((AdminReply.Chartered) asker.ask(new AdminRequest.ReadCharter()))
                .metadata()
                .tokens();
    }
}
