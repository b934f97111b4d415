package dev.vatline.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloodedFollowersTest {
    private final World world = World.plan().start();

    @ParameterizedTest
    @ValueSource(ints = {500, 550, 600})
    void followersThatHearNobodyForAMomentKeepTheirLeader(int millis) {
        world.run(Duration.ofSeconds(30));
        Host leader = world.leaderOf(0).host();
        List<Host> followers = world.nodes().stream()
                .filter(node -> node.replicas().stream().anyMatch(replica -> replica.group() == 0))
                .map(SimulatedNode::host)
                .filter(host -> !host.equals(leader))
                .toList();
        List<Integer> before = terms();

        List<Cut> fromLeader = followers.stream()
                .map(follower -> world.network().freeze(leader, follower))
                .toList();
        Cut there = world.network().freeze(followers.getFirst(), followers.getLast());
        Cut back = world.network().freeze(followers.getLast(), followers.getFirst());
        world.run(Duration.ofMillis(millis));
        there.mend();
        back.mend();
        world.run(Duration.ofMillis(50));
        fromLeader.forEach(Cut::mend);
        world.run(Duration.ofSeconds(2));

        assertThat(terms()).hasSize(3).isEqualTo(before);
    }

    private List<Integer> terms() {
        return world.nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.group() == 0)
                .map(ReplicaReport::term)
                .toList();
    }
}
