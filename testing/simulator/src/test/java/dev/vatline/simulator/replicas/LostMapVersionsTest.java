package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.replicas.OverriddenIdsTest.Mint;
import dev.vatline.simulator.replicas.OverriddenIdsTest.Press;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The keepers' log has lost versions of the map, which a node that is away still has. */
class LostMapVersionsTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);
    private static final int ADDED_KERNEL = 9;

    enum Loss {
        ONE_OLD_ONE_EMPTY_ONE_AWAY(3),
        TWO_EMPTY_ONE_AWAY(3),
        ALL_EMPTY(3),
        ALL_OLD(3),
        THE_ONLY_ONE_EMPTY(1),
        THE_ONLY_ONE_OLD(1),
        FIVE_OLD_ONE_AWAY(6),
        FOUR_OLD_ONE_EMPTY_ONE_AWAY(6),
        ONE_OLD_FOUR_EMPTY_ONE_AWAY(6),
        ALL_SIX_EMPTY(6),
        ALL_SIX_OLD(6);

        final int keepers;

        Loss(int keepers) {
            this.keepers = keepers;
        }
    }

    private final Map<SimulatedNode, Image> oldDisks = new HashMap<>();
    private World world;
    private Operator operator;
    private List<SimulatedNode> founders;
    private List<SimulatedNode> keepers;
    private SimulatedNode away;

    @Test
    void oneCutLinkHoldsUpNoChangeAfterAnOutage() {
        cutOneLinkAfterAnOutage();

        issue("later");

        assertThat(hasToken(world.node("east-0"), "later")).isTrue();
    }

    private void cutOneLinkAfterAnOutage() {
        world = World.plan().regions("east").nodesPerRegion(4).start();

        operator = new Operator(world, "east");
        world.run(A_WHILE);
        world.losePower();
        world.heal();
        world.run(A_WHILE);
        var _ = world.network()
                .partition(
                        List.of(world.node("east-0").host()),
                        List.of(world.node("east-3").host()));
        world.node("east-0").pause();
        world.run(Duration.ofSeconds(3));
        world.node("east-0").resume();
        world.run(A_WHILE.multipliedBy(4));
    }

    @ParameterizedTest(name = "{0}, {1} lost")
    @CsvSource({
        "ONE_OLD_ONE_EMPTY_ONE_AWAY, 20",
        "ONE_OLD_ONE_EMPTY_ONE_AWAY, 1",
        "TWO_EMPTY_ONE_AWAY, 20",
        "ALL_EMPTY, 20",
        "ALL_OLD, 20",
        "THE_ONLY_ONE_EMPTY, 20",
        "THE_ONLY_ONE_OLD, 20",
        "FIVE_OLD_ONE_AWAY, 20",
        "FOUR_OLD_ONE_EMPTY_ONE_AWAY, 20",
        "FOUR_OLD_ONE_EMPTY_ONE_AWAY, 1",
        "ONE_OLD_FOUR_EMPTY_ONE_AWAY, 20",
        "ALL_SIX_EMPTY, 20",
        "ALL_SIX_OLD, 20"
    })
    void aNodeThatReturnsUndoesNothingThatWasConfirmedSince(Loss loss, int lostChanges) {
        start(loss);
        for (int i = 0; i < lostChanges; i++) {
            issue("lost-" + i);
        }
        suffer(loss);
        operator.amend(new MetadataChange.Revoke("leaked"));

        away.restart();
        world.run(A_WHILE);

        assertThat(world.nodes()).noneMatch(node -> hasToken(node, "leaked"));
        issue("later");
        world.run(A_WHILE);
        assertThat(world.nodes()).allMatch(node -> hasToken(node, "later") && !hasToken(node, "leaked"));
    }

    @ParameterizedTest
    @EnumSource
    void aNodeThatReturnsBeforeTheNextChangeBringsThemBack(Loss loss) {
        start(loss);
        operator.amend(new MetadataChange.Revoke("leaked"));
        suffer(loss);

        away.restart();
        world.run(A_WHILE);

        assertThat(world.nodes()).noneMatch(node -> hasToken(node, "leaked"));
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE_OLD_ONE_EMPTY_ONE_AWAY", "FOUR_OLD_ONE_EMPTY_ONE_AWAY", "ONE_OLD_FOUR_EMPTY_ONE_AWAY"})
    void theLaterOfTwoHistoriesThatWentOnFromOneVersionWins(Loss loss) {
        start(loss);
        suffer(loss);
        away.restart();
        for (int i = 0; i < 20; i++) {
            issue("lost-" + i);
        }
        suffer(loss);
        operator.amend(new MetadataChange.Revoke("leaked"));

        away.restart();
        world.run(A_WHILE);

        assertThat(world.nodes()).noneMatch(node -> hasToken(node, "leaked"));
    }

    @Test
    void aKernelThatTakesTheNumberOfALostOneRepeatsNoneOfItsIds() {
        start(Loss.THE_ONLY_ONE_OLD);
        SimulatedNode forgotten = add("west-3");
        List<Long> given = takeIds("first");
        forgotten.crash();
        suffer(Loss.THE_ONLY_ONE_OLD);
        add("west-4");

        assertThat(takeIds("second")).doesNotContainAnyElementsOf(given);
    }

    @Test
    void aNodeThatOnlyALostVersionAddedServesNothingWhenItReturns() {
        start(Loss.THE_ONLY_ONE_OLD);
        SimulatedNode forgotten = add("west-3");
        world.run(A_WHILE);
        forgotten.pause();
        suffer(Loss.THE_ONLY_ONE_OLD);
        operator.amend(new MetadataChange.Revoke("leaked"));

        forgotten.resume();
        world.run(A_WHILE);

        assertThat(forgotten.drivers()).isEmpty();
    }

    @Test
    void aKernelThatTakesTheNumberOfALostOneStartsEmptyBesideItsFiles() {
        start(Loss.ALL_OLD);
        SimulatedNode forgotten = add("west-3");
        List<Long> given = takeIds("first");
        away = founders.get(world.map().kernel(ADDED_KERNEL).replicas().getLast());
        world.run(A_WHILE);
        forgotten.crash();
        suffer(Loss.ALL_OLD);
        issue("later");
        away.restart();
        world.run(A_WHILE);

        add("west-4");

        assertThat(takeIds("second", "other")).doesNotContainAnyElementsOf(given);
    }

    @Test
    void aNodeThatHadRaisedItsVersionDoesNotGoBack() {
        start(Loss.THE_ONLY_ONE_OLD, World.plan().clusterVersion(Versions.V5));
        operator.amend(new MetadataChange.Raise(Versions.V6));
        suffer(Loss.THE_ONLY_ONE_OLD);
        issue("later");

        away.restart();
        world.run(A_WHILE);

        assertThat(away.metadata().clusterVersion()).isEqualTo(Versions.V6);
    }

    /** The node that is down may have gone back to the last release. */
    @Test
    void theRaiseIsMadeAgainOnlyOnceEveryNodeIsUpAndOutlastsARestart() {
        start(Loss.THE_ONLY_ONE_OLD, World.plan().clusterVersion(Versions.V5));
        operator.amend(new MetadataChange.Raise(Versions.V6, List.of("names:books"), List.of("amount")));
        suffer(Loss.THE_ONLY_ONE_OLD);
        issue("later");
        world.node("west-1").crash();
        away.restart();
        world.run(A_WHILE);
        assertThat(keepers.getFirst().metadata().clusterVersion()).isEqualTo(Versions.V5);

        world.losePower();
        world.heal();
        world.run(A_WHILE);

        assertThat(world.nodes())
                .allMatch(node -> node.metadata().clusterVersion() == Versions.V6 && hasToken(node, "later"))
                .allMatch(node -> node.metadata().unclearNames().equals(List.of("amount")));
    }

    private void start(Loss loss) {
        start(loss, World.plan());
    }

    private void start(Loss loss, Plan plan) {
        world = (loss.keepers == 6 ? plan : plan.replicas(loss.keepers).mapOfThree()).start();
        operator = new Operator(world, "east");
        if (loss.keepers == 6) {
            world.run(A_WHILE);
        }
        founders = List.copyOf(world.nodes());
        keepers = operator.status().keepers().replicas().stream()
                .map(founders::get)
                .toList();
        assertThat(keepers).hasSize(loss.keepers);
        away = switch (loss) {
            case ONE_OLD_ONE_EMPTY_ONE_AWAY,
                    TWO_EMPTY_ONE_AWAY,
                    FIVE_OLD_ONE_AWAY,
                    FOUR_OLD_ONE_EMPTY_ONE_AWAY,
                    ONE_OLD_FOUR_EMPTY_ONE_AWAY -> keepers.getLast();
            default -> world.node("south-2");
        };
        issue("leaked");
        world.run(A_WHILE);
        assertThat(away.metadata().hasSkipped()).isFalse();
        founders.forEach(node -> oldDisks.put(node, node.saveDisk()));
    }

    /** Leaves one founder stopped, as the only one to know what has changed since the start. */
    private void suffer(Loss loss) {
        world.run(A_WHILE);
        away.crash();
        List<SimulatedNode> others =
                founders.stream().filter(node -> !node.equals(away)).toList();
        others.forEach(node -> node.restoreDisk(oldDisks.get(node)));
        int emptied = switch (loss) {
            case ALL_OLD, THE_ONLY_ONE_OLD, FIVE_OLD_ONE_AWAY, ALL_SIX_OLD -> 0;
            case ONE_OLD_ONE_EMPTY_ONE_AWAY, THE_ONLY_ONE_EMPTY, FOUR_OLD_ONE_EMPTY_ONE_AWAY -> 1;
            case TWO_EMPTY_ONE_AWAY -> 2;
            case ALL_EMPTY -> 3;
            case ONE_OLD_FOUR_EMPTY_ONE_AWAY -> 4;
            case ALL_SIX_EMPTY -> 6;
        };
        keepers.subList(0, emptied).forEach(SimulatedNode::destroy);
        others.forEach(SimulatedNode::restart);
        world.run(A_WHILE);
        if (keepers.size() > 1 && emptied > (keepers.size() == 6 ? 1 : 0)) {
            assertThat(operator.ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS, OverrideConsent.TO_LOSS)))
                    .isEqualTo(new AdminReply.Done());
            world.run(A_WHILE);
        }
    }

    private SimulatedNode add(String name) {
        SimulatedNode node = world.startNode(name, "west");
        operator.amend(new MetadataChange.Add(name, "west", Host.addressOf(name)));
        world.runUntil(() -> node.drivers().stream().anyMatch(kernel -> kernel.id() == ADDED_KERNEL));
        return node;
    }

    private List<Long> takeIds(String name) {
        return takeIds(name, "escrow");
    }

    private List<Long> takeIds(String name, String vat) {
        try (Client client = world.clientProcess(name, "west", options -> options.onKernel(ADDED_KERNEL))
                .client()) {
            Mint mint = client.await(
                    client.create(vat, Mint.class, Blueprint.of(Press.class).onKernel(ADDED_KERNEL)));
            return client.await(mint.ids());
        }
    }

    private void issue(String name) {
        operator.amend(new MetadataChange.Issue(new Token(name, Tokens.digest(name), Grant.everything(name))));
    }

    private static boolean hasToken(SimulatedNode node, String name) {
        return node.metadata().tokens().stream().anyMatch(token -> token.name().equals(name));
    }
}
