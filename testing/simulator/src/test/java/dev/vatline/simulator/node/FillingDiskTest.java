package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.vatline.client.Client;
import dev.vatline.log.Storage;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.node.Traffic.Tally;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Replicas leave a disk that is nearly full, and go to none that is. */
class FillingDiskTest {
    private static final Duration A_WHILE = Duration.ofSeconds(30);
    private static final long VOLUME_BYTES = 100L << 30;

    private final World world = World.plan().regions("east").nodesPerRegion(5).start();
    private final Operator operator = new Operator(world, "east");
    private final List<SimulatedNode> nodes = world.nodes();

    @Test
    void aKernelOutlivesTwoDisksThatFillUp() {
        Client client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        Tally tally = client.await(Traffic.create(client, "tally", 0));
        assertThat(client.await(tally.count(1))).isEqualTo(1);

        fill(95, nodes.subList(0, 2));
        assertThat(operator.health().notices())
                .contains("these disks are nearly full: east-0 (4% free), east-1 (4% free)");
        assertThat(operator.health().moves()).noneMatch(move -> move.to().matches("east-[01]"));
        nodes.subList(0, 2).forEach(node -> node.fillDisk(true));

        assertThat(List.of(replicasOn(0), replicasOn(1))).containsOnly(0L);
        assertThat(client.await(tally.count(2))).isEqualTo(2);
    }

    @Test
    void aNodeGetsReplicasBackOnlyOnceItHasPlentyOfRoom() {
        fill(95, nodes.subList(0, 1));
        fill(85, nodes.subList(0, 1));
        assertThat(replicasOn(0)).isZero();
        assertThat(operator.health().moves())
                .isNotEmpty()
                .noneMatch(move -> move.to().equals("east-0"));

        fill(70, nodes.subList(0, 1));
        assertThat(replicasOn(0)).isEqualTo(3);
    }

    @Test
    void nothingMovesIfAllAreNearlyFullButANodeCanStillBeDrained() {
        fill(85, nodes);
        long version = world.map().version();
        fill(95, nodes);
        assertThat(world.map().version()).isEqualTo(version);

        operator.amend(new MetadataChange.Drain("east-4"));
        operator.await(reports -> reports.map().hasRemoved("east-4"));
    }

    @Test
    void aDeadNodesReplicasAreNotRebuiltWhereTheyDoNotFit() {
        fill(95, nodes.subList(0, 2));
        nodes.get(0).leaveRoom(100);
        nodes.get(4).destroy();
        world.run(A_WHILE.multipliedBy(4));

        assertThat(List.of(replicasOn(0), replicasOn(4))).containsOnly(0L);
    }

    @Test
    void aDiskWithNoRoomAtAllIsFreedOfReplicasThatHaveLeft() {
        fill(50, nodes);
        nodes.getFirst().fillDisk(true);
        world.run(A_WHILE);

        assertThat(replicasOn(0)).isZero();
        assertThat(nodes.getFirst().disk().storage().groups()).isEmpty();
    }

    @Test
    void aFullDiskWhoseMapAnEarlierReleaseSavedIsFreedOfReplicasThatHaveLeft() {
        fill(50, nodes);
        SimulatedNode node = nodes.getFirst();
        node.crash();
        Storage storage = node.disk().storage();
        storage.save(ClusterMetadata.FILE, Objects.requireNonNull(storage.load(ClusterMetadata.FILE)));
        storage.disk().delete(ClusterMetadata.FILE + ".spare");
        node.restart();
        world.run(A_WHILE);

        node.fillDisk(true);
        world.run(A_WHILE);

        assertThat(node.disk().storage().groups()).isEmpty();
    }

    @Test
    void aPowerCutWhileAFullDiskSavesTheMapLeavesTheOldOneOrTheNew() {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom dice = new SplittableRandom(seed);
            SimulatedDisk disk = new SimulatedDisk(dice);
            byte[] saved = new byte[5000];
            disk.storage().saveEvenIfFull("map", saved);
            disk.setFull(true);
            for (int round = 0; round < 5; round++) {
                byte[] next = new byte[dice.nextInt(4000, 9000)];
                dice.nextBytes(next);
                disk.crashAtWrite(dice.nextInt(1, 14), disk::losePower);
                Throwable death = catchThrowable(() -> disk.storage().saveEvenIfFull("map", next));
                disk.cancelCrash();
                disk.losePower();

                byte[] found = disk.storage().load("map");
                assertThat(death instanceof UncheckedIOException).isFalse();
                assertThat(found).as("seed %d", seed).isIn(next, death == null ? next : saved);
                saved = found;
            }
        }
    }

    private void fill(int percent, List<SimulatedNode> some) {
        some.forEach(node -> node.disk().shareVolume(VOLUME_BYTES, VOLUME_BYTES / 100 * percent));
        world.run(A_WHILE);
    }

    private long replicasOn(int node) {
        return nodes.get(2).metadata().seats().stream()
                .filter(seat -> seat.holders().contains(node))
                .count();
    }
}
