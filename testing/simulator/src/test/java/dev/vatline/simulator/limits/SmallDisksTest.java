package dev.vatline.simulator.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.ReplicaStatus;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The log that is kept for a follower never takes the room that the others need. */
@Tag("long")
class SmallDisksTest {
    private static final int ROWS_BYTES = 256 << 10;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private Depot depot;
    private World world;
    private SimulatedNode victim;
    private List<SimulatedNode> sound;

    static LongStream seeds() {
        return Depot.seeds(2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFollowerWhoseDiskHangsIsKeptNoMoreLogThanOneThatIsDown(long seed) {
        start(seed);
        victim.delaySyncs(Duration.ofMinutes(3));
        for (int second = 0; second < 100; second++) {
            depot.stock(ROWS_BYTES, PATIENCE);
            world.run(Duration.ofSeconds(1));
        }

        assertThat(sound)
                .flatMap(SimulatedNode::replicas)
                .allMatch(replica -> replica.logBytes() < 2 * Depot.TUNING.retainedBytes());
        heal();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void smallDisksDoNotFillBeforeAHungFollowerIsForgotten(long seed) {
        start(seed);
        sound.forEach(node -> node.leaveRoom(depot.dice.nextLong(11 << 20, 16 << 20)));
        victim.delaySyncs(Duration.ofMinutes(3));
        for (int round = 0; round < 60; round++) {
            depot.stock(ROWS_BYTES, PATIENCE);
            assertThat(sound)
                    .flatMap(SimulatedNode::replicas)
                    .noneMatch(replica -> replica.role() == ReplicaStatus.Role.FAILED);
        }
        heal();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void disksThatFillGiveUpTheLogThatTheyKeptForAnother(long seed) {
        start(seed);
        victim.crash();
        for (int round = 0; round < 20; round++) {
            depot.stock(ROWS_BYTES, PATIENCE);
        }
        sound.forEach(node -> node.leaveRoom(0));

        depot.stock(ROWS_BYTES, PATIENCE);
        heal();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFollowerThatIsCatchingUpIsKeptTheLogThatFits(long seed) {
        start(seed);
        victim.crash();
        sound.forEach(node -> node.leaveRoom(90 << 20));
        depot.stock(4 * ROWS_BYTES, PATIENCE);
        var _ = world.network()
                .narrow(sound.stream().map(SimulatedNode::host).toList(), victim.host(), 500_000, 128_000);
        victim.restart();
        world.run(Duration.ofSeconds(2));
        for (int round = 0; round < 72; round++) {
            depot.stock(ROWS_BYTES, PATIENCE);
        }

        assertThat(sound)
                .flatMap(SimulatedNode::replicas)
                .filteredOn(replica -> replica.logBytes() > 15 << 20)
                .hasSize(2 * world.kernelIds().size());
    }

    private void start(long seed) {
        depot = new Depot(seed, World.plan().regions("east"));
        world = depot.world;
        world.run(Duration.ofSeconds(20));
        victim = world.nodes().get(depot.dice.nextInt(3));
        sound = world.nodes().stream().filter(node -> node != victim).toList();
    }

    private void heal() {
        world.heal();
        world.run(Duration.ofMinutes(3));
        var _ = new Operator(world, "east").awaitHealthy();
        depot.callEach(PATIENCE);
    }
}
