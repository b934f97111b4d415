package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.RunAheadTest.Station;
import dev.vatline.simulator.node.RunAheadTest.Stop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random runs in which kernel 4 sends a batch to kernel 5 early, and may lose it and run its turn again. The map may lose commits
 * at any point, and the sender is destroyed before or after that, and abandoned. The turn must never count twice, and the
 * neighbour may stay shut only if the sender died with no word to the new map.
 */
class LostListsStormTest {
    private static final int RUNS = Integer.getInteger("runs", 12);
    private static final long FIRST_SEED = Long.getLong("seed", 1);

    private enum End {
        KEPT,
        UNDONE,
        SHUT
    }

    @Test
    void noTurnCountsTwiceWhateverTheMapLoses() {
        Set<End> ends = EnumSet.noneOf(End.class);
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS).forEach(seed -> ends.add(new Run(seed).play()));

        assertThat(ends).containsExactlyInAnyOrder(End.values());
    }

    private static final class Run {
        private final long seed;
        private final SplittableRandom dice;
        private final World world;
        private final List<SimulatedNode> keepers;
        private final List<SimulatedNode> senders;
        private final Station sender;
        private final Station neighbour;
        private final Station other;
        private final Client caller;
        private final Client witness;

        Run(long seed) {
            this.seed = seed;
            dice = new SplittableRandom(seed * 97);
            world = World.plan()
                    .seed(seed)
                    .mapOfThree()
                    .spreadReplicas()
                    .clusterVersion(dice.nextBoolean() ? Versions.V6 + (int) (seed % 2) : Versions.V5)
                    .tuning(Tuning.DEFAULT.withRunningAhead(true).withoutDiversions())
                    .start();
            keepers = ofRank(0);
            senders = ofRank(1);
            caller = clientOn(1, "east");
            witness = clientOn(5, "west");
            other = create(caller, 1);
            sender = create(caller, 4);
            neighbour = create(witness, 5);
        }

        End play() {
            Station target = caller.await(caller.lookup("station-5", Station.class));
            caller.await(sender.visit(List.of(target)));
            world.settle();
            SimulatedNode survivor = keepers.get(dice.nextInt(keepers.size()));
            SimulatedNode first = world.leaderOf(4);
            List<Cut> losses = new ArrayList<>();
            if (dice.nextInt(4) > 0) {
                losses.add(world.network()
                        .block(
                                List.of(first.host()),
                                world.hosts().stream()
                                        .filter(host -> !host.region().equals("west"))
                                        .toList()));
            }
            // A second run of the turn visits the other station, which answers 1 where the neighbour answers 2.
            CompletableFuture<Integer> answer =
                    caller.future(sender.visitEither(world.now().toEpochMilli() + 500, target, other));
            world.run(Duration.ofMillis(dice.nextInt(50, 110)));
            world.network().partition(hostsOf(senders), hostsOf(ofRank(2)));
            if (dice.nextInt(4) > 0) {
                survivor.crash();
            }
            first.crash();
            world.run(Duration.ofMillis(dice.nextInt(500, 1500)));
            losses.forEach(Cut::mend);
            first.restart();
            world.run(Duration.ofMillis(dice.nextInt(8000)));

            boolean losesMap = dice.nextInt(4) > 0;
            boolean diesFirst = dice.nextBoolean();
            if (diesFirst) {
                senders.forEach(SimulatedNode::destroy);
            }
            if (losesMap) {
                goOnFrom(survivor);
            } else if (!survivor.isUp()) {
                survivor.restart();
            }
            world.run(Duration.ofSeconds(15));
            boolean hasRunAgain = answer.getNow(0) == 1;
            senders.forEach(SimulatedNode::destroy);
            world.run(Duration.ofSeconds(12));
            abandon(List.of(1, 4, 7));

            Promise<Integer> visits = neighbour.visits();
            if (!world.runUntil(visits::succeeded, Duration.ofSeconds(10))) {
                assertThat(losesMap && diesFirst).as("shut, in seed %d", seed).isTrue();
                abandon(List.of(5));
                return End.SHUT;
            }
            boolean isKept = witness.await(visits) == 2;
            assertThat(isKept && hasRunAgain)
                    .as("counted twice, in seed %d", seed)
                    .isFalse();
            return isKept ? End.KEPT : End.UNDONE;
        }

        private void goOnFrom(SimulatedNode survivor) {
            if (survivor.isUp()) {
                survivor.crash();
            }
            keepers.stream().filter(node -> !node.equals(survivor)).forEach(SimulatedNode::destroy);
            keepers.forEach(SimulatedNode::restart);
            world.run(Duration.ofSeconds(15));
            Operator operator = new Operator(world, "east");
            for (int group : List.of(ClusterMetadata.KEEPERS, 0, 3, 6)) {
                var _ = operator.ask(new AdminRequest.OverrideGate(group, OverrideConsent.TO_LOSS))
                        .expect(AdminReply.Done.class);
            }
        }

        /** The kernels that were overridden may have lost history too. */
        private void abandon(List<Integer> kernels) {
            Operator operator = new Operator(world, "east");
            List<Integer> lost = new ArrayList<>(kernels);
            operator.status().nodes().stream()
                    .flatMap(node -> node.replicas().stream())
                    .filter(ReplicaReport::refusesForLostHistory)
                    .forEach(replica -> lost.add(replica.group()));
            assertThat(operator.ask(new AdminRequest.Amend(new MetadataChange.Abandon(lost, ""))))
                    .as("seed %d", seed)
                    .isEqualTo(new AdminReply.Done());
        }

        private List<SimulatedNode> ofRank(int rank) {
            return world.nodes().stream()
                    .filter(node -> node.name().endsWith("-" + rank))
                    .toList();
        }

        private Client clientOn(int kernel, String region) {
            return world.clientProcess("client-" + kernel, region, options -> options.onKernel(kernel))
                    .client();
        }

        private static List<Host> hostsOf(List<SimulatedNode> nodes) {
            return nodes.stream().map(SimulatedNode::host).toList();
        }

        private static Station create(Client client, int kernel) {
            return client.await(client.create(
                    "station-" + kernel, Station.class, Blueprint.of(Stop.class).onKernel(kernel)));
        }
    }
}
