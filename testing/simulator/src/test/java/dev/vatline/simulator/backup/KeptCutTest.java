package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.Manifest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cut that has been confirmed is read to its end, whatever becomes of the leader that made it. */
class KeptCutTest {
    private static final int KERNEL = 3;

    enum Mishap {
        CRASH,
        RESTART,
        ELECTION,
        BROKEN_CONNECTION,
        DRAIN
    }

    interface Ballast extends Remote {
        Promise<Void> add(int number);

        Promise<Void> hold(int number, Ballast other);
    }

    record Grain(String sand, Ballast other) {}

    static final class Sandbag extends Durable<Void> implements Ballast {
        private final Table<Integer, String> sand = table();
        private final Table<Integer, Grain> grains = table();

        @Override
        public Promise<Void> hold(int number, Ballast other) {
            grains.put(number, new Grain("sand".repeat(500), other));
            return Promise.done();
        }

        @Override
        public Promise<Void> add(int number) {
            for (int row = 0; row < 100; row++) {
                sand.put(100 * number + row, "sand".repeat(500));
            }
            return Promise.done();
        }
    }

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource
    void aBackupHasTheSameFilesAsWithoutIt(Mishap mishap) {
        Manifest calm = new Scene(mishap).backUp(folder.resolve("calm"), Long.MAX_VALUE);
        Scene scene = new Scene(mishap);

        Manifest troubled = scene.backUp(folder.resolve("troubled"), 1 << 20);

        assertThat(scene.hasStruck).isTrue();
        assertThat(troubled.kernels()).isEqualTo(calm.kernels());
        Market.audit(plan().restoring(Restore.open(folder.resolve("troubled"))).start());
    }

    @ParameterizedTest
    @EnumSource
    void aSearchForCyclesReadsEachRowOnce(Mishap mishap) {
        long calm = new Scene(mishap).search(Long.MAX_VALUE);
        Scene scene = new Scene(mishap);

        assertThat(scene.search(calm / 2)).isEqualTo(calm);
        assertThat(scene.hasStruck).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aSearchThroughTablesWithReferencesReadsEachRowOnce(Mishap mishap) {
        long calm = new Scene(mishap).withReferences().search(Long.MAX_VALUE);
        Scene scene = new Scene(mishap).withReferences();

        assertThat(calm).isGreaterThan(2500);
        assertThat(scene.search(calm / 2)).isEqualTo(calm);
        assertThat(scene.hasStruck).isTrue();
    }

    @Test
    void aReplicaThatMovesAwayIsStillReadAndThenDeleted() {
        Scene scene = new Scene(Mishap.CRASH);
        World world = scene.world;
        List<SimulatedNode> stayers = new ArrayList<>(
                world.nodes().stream().filter(KeptCutTest::hasReplica).toList());
        List<SimulatedNode> leavers = new ArrayList<>();
        MetadataChange crowding = new MetadataChange.Zone(world.nodes().stream()
                .map(node -> new MetadataChange.Zone.Assignment(
                        node.name(), stayers.contains(node) && !node.equals(scene.leader) ? "followers" : node.name()))
                .toList());

        Manifest troubled = Backup.take(
                scene.operator, world::await, folder.resolve("troubled"), 1, world.now(), (done, kernels, bytes) -> {
                    if (done == kernels) {
                        stayers.forEach(SimulatedNode::restart);
                    }
                    if (bytes > 1 << 20 && leavers.isEmpty()) {
                        scene.amendUntil(crowding, () -> !stayers.stream().allMatch(KeptCutTest::hasReplica));
                        stayers.stream().filter(node -> !hasReplica(node)).forEach(leavers::add);
                        stayers.removeAll(leavers);
                        stayers.forEach(SimulatedNode::crash);
                    }
                });
        world.run(Duration.ofSeconds(10));

        assertThat(troubled.kernels())
                .isEqualTo(new Scene(Mishap.CRASH)
                        .backUp(folder.resolve("calm"), Long.MAX_VALUE)
                        .kernels());
        assertThat(leavers.getFirst().disk().storage().groups()).doesNotContain(KERNEL);
    }

    private static boolean hasReplica(SimulatedNode node) {
        return node.replicas().stream().anyMatch(replica -> replica.group() == KERNEL);
    }

    private static Plan plan() {
        return World.plan().regions("east").nodesPerRegion(4);
    }

    /** A market, and one kernel of many parts. */
    private static final class Scene {
        final Mishap mishap;
        final World world;
        final AdminClient operator;
        final SimulatedNode leader;
        final Client client;
        final Ballast ballast;
        boolean hasStruck;

        Scene(Mishap mishap) {
            this.mishap = mishap;
            world = plan().start();
            client = world.client("east");
            ballast = client.create(
                    "ballast", Ballast.class, Blueprint.of(Sandbag.class).onKernel(KERNEL));
            for (int number = 0; number < 25; number++) {
                client.await(ballast.add(number));
            }
            new Market(world);
            operator = world.operator("east");
            leader = world.leaderOf(KERNEL);
        }

        /** Once one row of an object mentions a name, a search reads them all. */
        Scene withReferences() {
            Ballast other = client.await(client.create("other", Ballast.class, Blueprint.of(Sandbag.class)));
            client.await(ballast.hold(0, other));
            return this;
        }

        Manifest backUp(Path path, long calmBytes) {
            return Backup.take(
                    operator, world::await, path, 1, world.now(), (_, _, bytes) -> strikeIf(bytes > calmBytes));
        }

        long search(long calmRows) {
            Probe probe = new Probe(operator, world::await, (rows, _) -> strikeIf(rows > calmRows));
            var _ = Cycles.collect(probe, new Cycles.Search(1, 1 << 24), 0);
            return probe.rowsRead();
        }

        private void strikeIf(boolean isDue) {
            if (!isDue || hasStruck) {
                return;
            }
            hasStruck = true;
            switch (mishap) {
                case CRASH -> leader.crash();
                case RESTART -> {
                    world.run(Duration.ofMillis(200));
                    leader.crash();
                    leader.restart();
                    world.run(Duration.ofSeconds(3));
                }
                case ELECTION -> {
                    var others = world.nodes().stream()
                            .filter(node -> !node.equals(leader))
                            .map(SimulatedNode::host);
                    world.network().partition(List.of(leader.host()), others.toList());
                    world.run(Duration.ofSeconds(3));
                    assertThat(world.leaderOf(KERNEL)).isNotEqualTo(leader);
                    world.heal();
                }
                case BROKEN_CONNECTION -> world.network().reset(world.network().host("operator-0"), leader.host());
                case DRAIN -> amendUntil(new MetadataChange.Drain(leader.name()), () -> !hasReplica(leader));
            }
        }

        void amendUntil(MetadataChange amendment, BooleanSupplier isDone) {
            world.await(operator.ask(new AdminRequest.Amend(amendment))).expect(AdminReply.Done.class);
            assertThat(world.runUntil(isDone, Duration.ofSeconds(30))).isTrue();
        }
    }
}
