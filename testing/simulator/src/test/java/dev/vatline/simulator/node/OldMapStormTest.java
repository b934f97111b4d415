package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.RunAheadTest.Station;
import dev.vatline.simulator.node.RunAheadTest.Stop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Random runs in which a kernel sends a batch early, loses it and may run its turn again. It is destroyed and abandoned, and something
 * befalls the map's three or six keepers. The turn must never count twice. The neighbour may stay shut only if the keepers'
 * mishap could have hidden a loss, and the sender died before it.
 */
@Tag("long")
class OldMapStormTest {
    private static final int RUNS = Integer.getInteger("runs", 3);
    private static final long FIRST_SEED = Long.getLong("seed", 1);
    private static final int SENDER_RANK = 2;
    private static final int NEIGHBOUR_RANK = 3;
    private static final int EAST = 2;
    private static final int SENDER = 6;
    private static final int NEIGHBOUR = 7;

    enum Mishap {
        ALL_PUT_BACK(true),

        /** Some were cut off meanwhile, and perhaps paused, and never restart. The rest are put back. */
        PUT_BACK_BESIDE_LAGGARDS(true),

        /** Some were down meanwhile, one is put back, the rest are lost, and an operator calls the folders the latest. */
        RISK_ACCEPTED(true),
        POWER_CUT(true),
        RESTARTS_IN_TURN(false),
        ONE_PUT_BACK(false),

        /** As many as the map can do without. Of six, one more restarts. */
        SOME_LOST(false);

        final boolean mayHideALoss;

        Mishap(boolean mayHideALoss) {
            this.mayHideALoss = mayHideALoss;
        }
    }

    /** The sender's next leader runs the turn again, or the sender dies in the term of its early batch. */
    private enum Order {
        RERUN_DEATH_MISHAP,
        DEATH_THEN_MISHAP,
        MISHAP_THEN_DEATH
    }

    @ParameterizedTest
    @EnumSource
    void noTurnCountsTwiceAndOnlyAPossibleLossShutsItsNeighbour(Mishap mishap) {
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS).forEach(seed -> new Run(seed, mishap).play());
    }

    @Test
    void aPausedLeaderThatGoesOnInItsTermDoubtsKeepersThatWerePutBack() {
        assertThat(new Run(600_003, Mishap.PUT_BACK_BESIDE_LAGGARDS).play()).isEqualTo("shut");
    }

    @Test
    @ExpectedToFail(
            value = "The map cannot tell that the batch was sent after its restart",
            withExceptions = AssertionError.class)
    void aKernelThatDiesJustAfterTheMapsPowerCutShutsNoNeighbour() {
        var _ = new Run(5, Mishap.POWER_CUT).play(/* hasTimeToVouch= */ false);
    }

    static final class Run {
        private final long seed;
        private final Mishap mishap;
        private final Order order;
        private final SplittableRandom dice;
        private final World world;
        private final List<SimulatedNode> keepers;
        private final List<SimulatedNode> senders;
        private final Map<SimulatedNode, SimulatedDisk.Image> copies = new HashMap<>();

        /** How many of the keepers a majority can do without. They come first. */
        private final int spare;

        Run(long seed, Mishap mishap) {
            this.seed = seed;
            this.mishap = mishap;
            order = List.of(Order.values()).get((int) (seed % Order.values().length));
            dice = new SplittableRandom(seed * 89 + List.of(Mishap.values()).indexOf(mishap));
            Plan plan = World.plan()
                    .seed(seed)
                    .nodesPerRegion(4)
                    .spreadReplicas()
                    .tuning(Tuning.DEFAULT.withRunningAhead(true).withoutDiversions());
            boolean hasSix = seed % 2 == 0;
            world = (hasSix ? plan : plan.mapOfThree()).start();
            if (hasSix) {
                var _ = new Operator(world, "east").awaitSixKeepers();
            }
            keepers = new ArrayList<>(world.nodes().getFirst().metadata().keepers().replicas().stream()
                    .map(id -> world.node(world.map().nameOf(id)))
                    .toList());
            Collections.shuffle(keepers, dice);
            senders = ofRank(SENDER_RANK);
            spare = (keepers.size() - 1) / 2;
            assertThat(keepers)
                    .doesNotContainAnyElementsOf(senders)
                    .doesNotContainAnyElementsOf(ofRank(NEIGHBOUR_RANK));
        }

        String play() {
            return play(/* hasTimeToVouch= */ true);
        }

        /** Returns what became of the neighbour. */
        String play(boolean hasTimeToVouch) {
            Client caller = clientOn(EAST, "east");
            Client witness = clientOn(NEIGHBOUR, "west");
            Station other = create(caller, EAST);
            Station sender = create(caller, SENDER);
            Station neighbour = create(witness, NEIGHBOUR);
            Station target = caller.await(caller.lookup("station-" + NEIGHBOUR, Station.class));
            caller.await(sender.visit(List.of(target)));
            world.settle();

            if (order == Order.MISHAP_THEN_DEATH) {
                strikeKeepers(beginMishap());
                world.run(hasTimeToVouch ? Duration.ofSeconds(15) : Duration.ofMillis(300));
            }
            boolean visitsAgain = order == Order.MISHAP_THEN_DEATH && hasTimeToVouch;
            if (visitsAgain) {
                caller.await(sender.visit(List.of(target)));
                world.run(Duration.ofSeconds(1));
            }

            SimulatedNode first = world.leaderOf(SENDER);
            Cut loss = world.network()
                    .block(
                            List.of(first.host()),
                            world.hosts().stream()
                                    .filter(host -> !host.region().equals("west"))
                                    .toList());
            // A second run of the turn visits the other station, which answers 1 where the neighbour answers more.
            CompletableFuture<Integer> answer =
                    caller.future(sender.visitEither(world.now().toEpochMilli() + 500, target, other));
            runUpTo(70, 110);
            if (order == Order.RERUN_DEATH_MISHAP) {
                world.network().partition(hostsOf(senders), hostsOf(ofRank(NEIGHBOUR_RANK)));
                Runnable comeBack = beginMishap();
                first.crash();
                runUpTo(500, 1500);
                loss.mend();
                first.restart();
                world.runUntil(answer::isDone, Duration.ofSeconds(dice.nextInt(1, 15)));
                senders.forEach(SimulatedNode::destroy);
                strikeKeepers(comeBack);
            } else {
                senders.forEach(SimulatedNode::destroy);
                loss.mend();
                if (order == Order.DEATH_THEN_MISHAP) {
                    strikeKeepers(beginMishap());
                }
            }
            boolean hasRunAgain = answer.getNow(0) == 1;
            world.run(Duration.ofSeconds(15));
            abandonSenders();

            int earlier = visitsAgain ? 2 : 1;
            Promise<Integer> visits = neighbour.visits();
            if (!world.runUntil(visits::succeeded, Duration.ofSeconds(10))) {
                assertThat(mishap.mayHideALoss && order != Order.MISHAP_THEN_DEATH)
                        .as("shut, in seed %d", seed)
                        .isTrue();
                return "shut";
            }
            boolean isKept = witness.await(visits) > earlier;
            assertThat(isKept && hasRunAgain)
                    .as("counted twice, in seed %d", seed)
                    .isFalse();
            return isKept ? "kept" : "undone";
        }

        /** Copies the folders, and returns what brings back the keepers that are away from now on. */
        private Runnable beginMishap() {
            keepers.forEach(node -> copies.put(node, node.saveDisk()));
            boolean pauses = mishap == Mishap.PUT_BACK_BESIDE_LAGGARDS && dice.nextBoolean();
            if (pauses) {
                // A leader that is paused may go on in its term, with no election.
                keepers.sort(Comparator.comparing(node -> !leadsMap(node)));
            }
            List<SimulatedNode> away = keepers.subList(0, spare);
            if (mishap == Mishap.RISK_ACCEPTED) {
                away.forEach(SimulatedNode::crash);
                return () -> away.forEach(SimulatedNode::restart);
            }
            if (mishap != Mishap.PUT_BACK_BESIDE_LAGGARDS) {
                return () -> {};
            }
            List<Host> rest = new ArrayList<>(world.hosts());
            rest.removeAll(hostsOf(away));
            Cut cut = world.network().partition(hostsOf(away), rest);
            List<SimulatedNode> paused = pauses ? away : List.of();
            paused.forEach(SimulatedNode::pause);
            return () -> {
                cut.mend();
                world.run(Duration.ofSeconds(1));
                paused.forEach(SimulatedNode::resume);
            };
        }

        private void strikeKeepers(Runnable comeBack) {
            List<SimulatedNode> rest = keepers.subList(spare, keepers.size());
            switch (mishap) {
                case ALL_PUT_BACK -> putBack(keepers);
                case PUT_BACK_BESIDE_LAGGARDS -> {
                    runUpTo(0, 3000);
                    putBack(rest);
                    runUpTo(0, 3000);
                    comeBack.run();
                }
                case RISK_ACCEPTED -> {
                    List<SimulatedNode> lost = rest.subList(1, rest.size());
                    lost.forEach(SimulatedNode::destroy);
                    putBack(rest.subList(0, 1));
                    // Three of six are no majority, so one is replaced.
                    lost.subList(0, spare - 1).forEach(SimulatedNode::restart);
                    comeBack.run();
                    world.run(Duration.ofSeconds(15));
                    var consent = new OverrideConsent(
                            lost.stream().map(SimulatedNode::name).toList(), false);
                    Operator operator = new Operator(world, "east");
                    assertThat(operator.ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS, consent)))
                            .as("seed %d", seed)
                            .isEqualTo(new AdminReply.Done());
                }
                case POWER_CUT -> {
                    keepers.forEach(SimulatedNode::losePower);
                    keepers.forEach(SimulatedNode::restart);
                }
                case RESTARTS_IN_TURN -> {
                    for (SimulatedNode keeper : keepers) {
                        keeper.crash();
                        runUpTo(0, 3000);
                        keeper.restart();
                        world.runUntil(keeper::hasCaughtUp, Duration.ofSeconds(10));
                        runUpTo(1000, 3000);
                    }
                }
                case ONE_PUT_BACK -> putBack(keepers.subList(0, 1));
                case SOME_LOST -> {
                    keepers.subList(0, spare).forEach(SimulatedNode::destroy);
                    if (spare > 1) {
                        runUpTo(0, 8000);
                        rest.getFirst().crash();
                        rest.getFirst().restart();
                    }
                }
            }
        }

        private void putBack(List<SimulatedNode> nodes) {
            nodes.forEach(node -> node.restoreDisk(copies.get(node)));
            nodes.forEach(SimulatedNode::restart);
        }

        /** Kernels on the keepers' nodes may be lost too. */
        private void abandonSenders() {
            Operator operator = new Operator(world, "east");
            for (int kernel : stoppedKernels(operator)) {
                var _ = operator.ask(new AdminRequest.OverrideGate(kernel, OverrideConsent.TO_LOSS));
            }
            world.run(Duration.ofSeconds(3));
            List<Integer> lost = stoppedKernels(operator);
            assertThat(lost).contains(SENDER).doesNotContain(NEIGHBOUR);
            assertThat(operator.ask(new AdminRequest.Amend(new MetadataChange.Abandon(lost, ""))))
                    .as("seed %d", seed)
                    .isEqualTo(new AdminReply.Done());
        }

        private List<Integer> stoppedKernels(Operator operator) {
            List<Integer> stopped = new ArrayList<>(world.kernelIds());
            operator.status().nodes().stream()
                    .flatMap(node -> node.replicas().stream())
                    .filter(replica -> replica.isServing() || replica.problem().startsWith("it has run calls that"))
                    .map(ReplicaReport::group)
                    .forEach(stopped::remove);
            return stopped;
        }

        private void runUpTo(int leastMillis, int mostMillis) {
            world.run(Duration.ofMillis(dice.nextInt(leastMillis, mostMillis)));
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

        private static boolean leadsMap(SimulatedNode node) {
            return node.replicas().stream()
                    .anyMatch(each -> each.group() == ClusterMetadata.KEEPERS && each.isServing());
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
