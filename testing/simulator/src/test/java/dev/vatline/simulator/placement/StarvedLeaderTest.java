package dev.vatline.simulator.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.EarlyPacketCounts.Outcome;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Six spread kernels run ahead, on machines of four cores. Each keeps calling its neighbour, at a rate that nothing slows. */
@Tag("long")
class StarvedLeaderTest {
    private static final int KERNELS = 6;
    private static final int STARVED = 3;
    private static final Duration GAP = ofMillis(20);
    private static final Duration TURN = ofMillis(2).dividedBy(5);
    private static final Duration USUAL_WORST = ofMillis(450);

    private final Plan plan = World.plan()
            .nodesPerRegion(2)
            .spreadReplicas()
            .separateFollowers(true)
            .costs(new Costs(4, 50_000, 15_000, 2_000, 60, 3_000_000, 35_000))
            .turnTimes(_ -> TURN)
            .tuning(Tuning.DEFAULT.withRunningAhead(true));

    interface Teller extends Remote {
        Promise<Integer> ask(Teller other);

        Promise<Integer> count();
    }

    static final class TellerVat extends Durable<Void> implements Teller {
        private int calls;

        @Override
        public Promise<Integer> ask(Teller other) {
            return other.count();
        }

        @Override
        public Promise<Integer> count() {
            return Promise.of(++calls);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "3, 6"})
    void aStarvedLeaderThatFallsBehindHandsOverOnceAndNoNeighbourStartsOver(long seed, int replicas) {
        Load load = new Load(plan.seed(seed).replicas(replicas), 68, STARVED);
        SimulatedNode starved = load.world.leaderOf(STARVED);
        assertThat(load.reportOf(STARVED).earlyPackets().orElseThrow().of(Outcome.SENT))
                .isPositive();

        load.starve(starved);
        load.run(8);
        assertThat(load.world.leaderOf(STARVED)).isNotEqualTo(starved);
        load.run(6);

        assertThat(load.run(15)).isLessThan(USUAL_WORST);
        assertThat(load.terms()).containsExactly(1L, 1L, 1L, 2L, 1L, 1L);

        load.starved.clear();
        load.percents[STARVED] = 0;
        load.world.run(ofSeconds(260));
        load.run(5);
        assertThat(load.terms())
                .as("it is tried again only after five minutes")
                .containsExactly(1L, 1L, 1L, 2L, 1L, 1L);
        load.percents[STARVED] = 68;
        for (int second = 0; second < 15 && starved.drivers().isEmpty(); second++) {
            load.run(1);
        }
        load.run(1);
        assertThat(load.world.leaderOf(STARVED)).isEqualTo(starved);
        assertThat(load.terms()).containsExactly(1L, 1L, 1L, 3L, 1L, 1L);
        load.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderIsRelievedOnceThoughItsTimersAreNeverLate(boolean hasRivals) {
        Load load = new Load(plan, 68, STARVED);
        SimulatedNode starved = load.world.leaderOf(STARVED);
        if (hasRivals) {
            starved.host().processor().contend(0.4);
        } else {
            load.starve(starved, ofMillis(2), ofMillis(5));
        }

        load.run(5);
        assertThat(load.world.leaderOf(STARVED)).isNotEqualTo(starved);
        load.run(6);

        assertThat(load.run(15)).isLessThan(USUAL_WORST);
        assertThat(load.terms()).containsExactly(1L, 1L, 1L, 2L, 1L, 1L);
        load.finish();
    }

    @Test
    void aSuccessorThatIsStillBehindDoesNotGiveTheLeadBackForAFewStalls() {
        Load load = new Load(plan, 68, STARVED);
        load.starve(load.world.leaderOf(STARVED));
        load.run(5);
        SimulatedNode successor = load.world.leaderOf(STARVED);
        load.percents[STARVED] = 100;

        load.starve(successor, ofMillis(6), ofMillis(40));
        load.run(18);

        assertThat(load.terms()).containsExactly(1L, 1L, 1L, 2L, 1L, 1L);
    }

    @Test
    void aSuccessorThatIsStarvedTooPassesTheLeadToTheThirdRegion() {
        Load load = new Load(plan, 68, STARVED);
        SimulatedNode starved = load.world.leaderOf(STARVED);
        starved.host().processor().contend(0.4);
        load.run(5);
        SimulatedNode successor = load.world.leaderOf(STARVED);

        successor.host().processor().contend(0.5);
        load.run(6);

        assertThat(load.world.leaderOf(STARVED)).isNotIn(starved, successor);
        assertThat(load.terms()).containsExactly(1L, 1L, 1L, 3L, 1L, 1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {14, 60})
    void aNeighbourThatStallsButKeepsUpDoesNotGiveTheLeadBackToAStarvedMachine(int stalls) {
        Load load = new Load(plan.replicas(6), 68, STARVED);
        SimulatedNode neighbour = load.world.leaderOf(STARVED ^ 1);
        load.world.leaderOf(STARVED).host().processor().contend(0.4);
        load.run(5);
        assertThat(load.world.leaderOf(STARVED)).isEqualTo(neighbour);
        load.percents[STARVED] = 10;
        load.run(16);

        load.starve(neighbour, ofMillis(20), ofMillis(45));
        load.world.after(ofMillis(45L * stalls), load.starved::clear);
        load.run(5);

        assertThat(load.terms().get(STARVED)).isEqualTo(2);
        load.finish();
    }

    @Test
    void aLeadThatWentAbroadReturnsToTheNeighbourOnceThatIsWell() {
        Load load = new Load(plan.replicas(6), 68, STARVED);
        SimulatedNode home = load.world.leaderOf(STARVED);
        SimulatedNode neighbour = load.world.leaderOf(STARVED ^ 1);
        load.starve(neighbour);
        home.host().processor().contend(0.4);
        load.run(5);
        assertThat(load.world.leaderOf(STARVED)).isNotIn(home, neighbour);

        load.starved.clear();
        load.run(14);

        assertThat(load.world.leaderOf(STARVED)).isEqualTo(neighbour);
        assertThat(load.terms()).containsExactly(1L, 1L, 1L, 3L, 1L, 1L);
        load.finish();
    }

    @Test
    void noLeadGoesToAMachineThatStarvesItsOwnKernel() {
        Load load = new Load(plan, 30, 0, 1, 2, 4, 5);
        load.percents[STARVED] = 68;
        load.world.nodes().forEach(node -> node.host().processor().contend(0.4));

        load.run(8);

        assertThat(load.terms()).containsOnly(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void noLeadGoesToAMachineThatIsStarvedWorseButHasLittleToDo(int replicas) {
        Load load = new Load(plan.replicas(replicas), 68, STARVED);
        load.world.nodes().forEach(node -> node.host().processor().contend(0.8));
        SimulatedNode home = load.world.leaderOf(STARVED);
        home.host().processor().contend(0.4);

        for (int second = 0; second < 8; second++) {
            load.run(1);
            assertThat(load.world.nodes())
                    .filteredOn(node -> node.drivers().stream().anyMatch(driver -> driver.id() == STARVED))
                    .isSubsetOf(home);
        }
    }

    @Test
    void aKernelThatIsTooBusyForAHealthyMachineStaysThere() {
        Load load = new Load(plan, 68, STARVED);
        load.percents[STARVED] = 110;

        load.run(6);

        assertThat(load.world.leaderOf(STARVED).drivers())
                .singleElement()
                .satisfies(driver -> assertThat(driver.behindNanos())
                        .isGreaterThan(ofSeconds(4).toNanos()));
        assertThat(load.terms()).containsOnly(1L);
    }

    @Test
    void aStarvedLeaderThatKeepsUpKeepsItsLead() {
        Load load = new Load(plan, 40, STARVED);
        load.starve(load.world.leaderOf(STARVED));

        load.run(10);

        assertThat(load.terms()).containsOnly(1L);
    }

    @Test
    void noLeadMovesWhileEveryKernelIsBehind() {
        Load load = new Load(plan, 68, STARVED);
        Arrays.fill(load.percents, 110);
        load.starve(load.world.leaderOf(STARVED));

        load.run(10);

        assertThat(load.terms()).containsOnly(1L);
    }

    @Test
    void noLeadGoesToAFollowerWhoseLoopIsBusyWithItsOwnKernel() {
        Load load = new Load(plan.separateFollowers(false), 65, 0, 1, STARVED, 4, 5);
        load.starve(load.world.leaderOf(STARVED));

        load.run(10);

        assertThat(load.terms()).containsOnly(1L);
    }

    @Test
    void aNodeThatIsGivenASecondKernelRunsItOnAnotherLoop() {
        Load load = new Load(plan, 60, STARVED, STARVED ^ 1);
        SimulatedNode drained = load.world.leaderOf(STARVED);
        var _ = load.world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Drain(drained.name())));
        load.run(12);

        assertThat(load.world.leaderOf(STARVED)).isEqualTo(load.world.leaderOf(STARVED ^ 1));
        assertThat(load.run(5)).isLessThan(USUAL_WORST);
        load.finish();
    }

    @Test
    void aFollowerThatTakesOverWithinItsRegionDoesNotShareALoopWithItsNodesLeader() {
        Load load = new Load(plan.replicas(6), 60, STARVED, STARVED ^ 1);
        load.world.leaderOf(STARVED).crash();
        load.run(12);

        assertThat(load.world.leaderOf(STARVED)).isEqualTo(load.world.leaderOf(STARVED ^ 1));
        assertThat(load.run(5)).isLessThan(USUAL_WORST);
        load.finish();
    }

    private static final class Load {
        final World world;
        final Set<SimulatedNode> starved = new HashSet<>();
        private final List<Client> clients = new ArrayList<>();
        private final List<Teller> own = new ArrayList<>();
        private final List<Teller> neighbours = new ArrayList<>();

        /** How much of a loop each kernel's other calls take. */
        final int[] percents = new int[KERNELS];

        private int rounds;
        private int answers;
        private long worstNanos;

        /** Returns once the nodes have run for long enough to be steady. */
        Load(Plan plan, int percent, int... busyKernels) {
            world = plan.start();
            for (int kernel = 0; kernel < KERNELS; kernel++) {
                int home = kernel;
                Client client = world.clientProcess(
                                "client-" + home, world.map().kernel(home).region(), options -> options.onKernel(home))
                        .client();
                clients.add(client);
                own.add(create(client, "asker-" + home, home));
                neighbours.add(create(client, "counter-" + home, home ^ 1));
            }
            world.run(ofSeconds(10));
            Arrays.stream(busyKernels).forEach(kernel -> percents[kernel] = percent);
            run(2);
            assertThat(run(2)).isLessThan(USUAL_WORST);
        }

        /** Stops a node for 30% of the time, which is too little for its machine to count as slow by that alone. */
        void starve(SimulatedNode node) {
            starve(node, ofMillis(15), ofMillis(50));
        }

        void starve(SimulatedNode node, Duration stall, Duration period) {
            starved.add(node);
            stall(node, stall, period);
        }

        /** Returns the time of the slowest call that ended meanwhile. */
        Duration run(int seconds) {
            worstNanos = 0;
            for (long left = ofSeconds(seconds).dividedBy(GAP); left > 0; left--) {
                int round = ++rounds;
                long startNanos = world.nowNanos();
                for (int kernel = 0; kernel < KERNELS; kernel++) {
                    for (long call = GAP.dividedBy(TURN) * percents[kernel] / 100; call > 0; call--) {
                        var _ = own.get(kernel).count();
                    }
                    var _ = clients.get(kernel)
                            .future(own.get(kernel).ask(neighbours.get(kernel)))
                            .thenAccept(count -> {
                                answers += count == round ? 1 : 0;
                                worstNanos = Math.max(worstNanos, world.nowNanos() - startNanos);
                            });
                }
                world.run(GAP);
            }
            return Duration.ofNanos(worstNanos);
        }

        void finish() {
            world.run(ofSeconds(2));
            assertThat(answers).as("right answers").isEqualTo(KERNELS * rounds);
        }

        List<Long> terms() {
            return IntStream.range(0, KERNELS)
                    .mapToObj(kernel -> (long) reportOf(kernel).term())
                    .toList();
        }

        ReplicaReport reportOf(int kernel) {
            return world.leaderOf(kernel).replicas().stream()
                    .filter(replica -> replica.group() == kernel)
                    .findFirst()
                    .orElseThrow();
        }

        private void stall(SimulatedNode node, Duration stall, Duration period) {
            if (starved.contains(node)) {
                node.pause();
                world.after(stall, node::resume);
                world.after(period, () -> stall(node, stall, period));
            }
        }

        private static Teller create(Client client, String name, int kernel) {
            return client.await(client.create(
                    name, Teller.class, Blueprint.of(TellerVat.class).onKernel(kernel)));
        }
    }
}
