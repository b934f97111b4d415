package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.node.Tuning;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One of two voters freezes, and its successor goes on with the other. The frozen process must not wake and go on with the third
 * replica, which has no vote, and has restarted since it met the successor.
 */
class FrozenVoterTest {
    private static final int KERNEL = 1;
    private static final Duration A_MOMENT = Duration.ofSeconds(6);

    private final World world = World.plan()
            .nodesPerRegion(4)
            .tuning(Tuning.DEFAULT.withoutDiversions())
            .start();
    private final SimulatedNode frozen = world.node("east-1");
    private final SimulatedNode other = world.node("east-2");
    private final SimulatedNode third = world.node("east-3");

    @BeforeEach
    void takeTheThirdVote() {
        try (Client client = client("creator")) {
            client.await(Traffic.create(client, "tally", KERNEL).count(1));
        }
        world.run(A_MOMENT);
        third.losePower();
        world.run(A_MOMENT);
    }

    @Test
    void aFrozenVoterStaysOutIfItsSuccessorNeverReachedTheKeepers() {
        var _ = cut(third, List.of(other));
        third.restart();
        SimulatedNode successor = freezeAndReplace();
        var _ = cut(successor, nodesBut(other, third));

        assertOnlyTheSuccessorGoesOn(successor, List.of(third));
    }

    @Test
    void aFrozenVoterStaysOutIfItWasAloneWithTheThirdAndTheKeepersHaveRestarted() {
        Cut thirdApart = cut(third, nodesBut(frozen));
        Cut otherApart = cut(other, world.nodes());
        third.restart();
        world.run(A_MOMENT);
        SimulatedNode successor = freezeAndReplace();
        var _ = cut(third, List.of(other));
        thirdApart.mend();
        otherApart.mend();

        assertOnlyTheSuccessorGoesOn(successor, nodesBut(frozen, successor, other));
    }

    private SimulatedNode freezeAndReplace() {
        frozen.pause();
        SimulatedNode successor = world.startTwin(frozen);
        successor.restoreDisk(frozen.saveDisk());
        successor.restart();
        world.network().readdress(frozen.host(), successor.host());
        return successor;
    }

    private void assertOnlyTheSuccessorGoesOn(SimulatedNode successor, List<SimulatedNode> restarted) {
        world.runUntil(() -> hasPassedTheGate(successor));
        third.losePower();
        try (Client client = client("first")) {
            assertThat(client.await(client.lookup("tally", Tally.class).count(2)))
                    .isEqualTo(2);
        }
        restarted.stream().filter(SimulatedNode::isUp).forEach(SimulatedNode::losePower);
        var _ = cut(successor, nodesBut(other));
        var _ = cut(other, nodesBut(successor));
        world.network().readdress(frozen.host(), frozen.host());
        restarted.forEach(SimulatedNode::restart);
        frozen.resume();
        world.runUntil(() -> !serves(frozen));

        assertThat(world.runUntil(() -> serves(frozen) || serves(third), A_MOMENT.multipliedBy(4)))
                .as("the two that lack a confirmed call serve")
                .isFalse();
        assertThat(serves(successor) || serves(other)).isTrue();
    }

    private static boolean hasPassedTheGate(SimulatedNode node) {
        return node.replicas().stream()
                .anyMatch(replica -> replica.group() == KERNEL
                        && List.of(Role.FOLLOWER, Role.LEADER).contains(replica.role()));
    }

    private static boolean serves(SimulatedNode node) {
        return node.isUp()
                && node.replicas().stream().anyMatch(replica -> replica.group() == KERNEL && replica.isServing());
    }

    private List<SimulatedNode> nodesBut(SimulatedNode... some) {
        return world.nodes().stream()
                .filter(node -> !List.of(some).contains(node))
                .toList();
    }

    private Cut cut(SimulatedNode node, List<SimulatedNode> from) {
        return world.network()
                .partition(
                        List.of(node.host()),
                        from.stream()
                                .filter(each -> !each.equals(node))
                                .map(SimulatedNode::host)
                                .toList());
    }

    private Client client(String name) {
        return world.clientProcess(name, "east", options -> options.onKernel(KERNEL))
                .client();
    }
}
