package dev.vatline.simulator.node;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.EarlyPacketCounts.Outcome;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.RunAheadTest.Station;
import dev.vatline.simulator.node.RunAheadTest.Stop;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kernel 3 calls kernel 4 early, and its leader is replaced while it lives. Kernel 4 should not have to start over. */
class EarlyBatchesAndNewLeadersTest {
    private static final int SENDER = 3;
    private static final int NEIGHBOUR = 4;
    private static final int GAP_MILLIS = 8;
    private static final int STALL_SEEDS = 24;

    /** A stall between an early packet and its batch still loses that batch. */
    private static final int FEW_RESTARTS = 2;

    @ParameterizedTest
    @ValueSource(ints = {480, 540, 600})
    void aLeaderThatHasNotHeardFromItsSuccessorSendsNothingEarly(int callMillis) {
        Pair pair = new Pair(6);
        var network = pair.world.network();
        Host leader = pair.leader.host();
        pair.drainUntilItAsks(successor -> {
            pair.mendAfter(520, network.freeze(leader, successor));
            pair.world.after(Duration.ofMillis(450), () -> pair.mendAfter(400, network.freeze(successor, leader)));
            pair.world.after(Duration.ofMillis(callMillis), pair::call);
        });

        pair.assertOnlyTheSenderHasANewTerm();
    }

    @Test
    void aLeaderWhoseSuccessorNeverGotItsRequestRunsAheadAgain() {
        Pair pair = new Pair(6);
        pair.drainUntilItAsks(
                successor -> pair.mendAfter(20, pair.world.network().drop(pair.leader.host(), successor)));

        pair.keepCalling(1_500);

        pair.assertTheFirstLeaderRunsAhead();
    }

    @ParameterizedTest
    @ValueSource(ints = {1080, 1120, 1160})
    void aLeaderThatWakesFromAStallSendsNothingEarlyOnOldAnswers(int stallMillis) {
        Pair pair = new Pair(3);
        pair.keepCalling(800);
        pair.stall(stallMillis);

        pair.keepCalling(1_000);

        pair.assertOnlyTheSenderHasANewTerm();
    }

    @Test
    void aLeaderThatKeptItsPlaceThroughAStallSoonRunsAheadAgain() {
        Pair pair = new Pair(3);
        pair.keepCalling(200);
        pair.stall(340);

        pair.keepCalling(600);

        pair.assertTheFirstLeaderRunsAhead();
    }

    @Test
    void randomStallsLoseNoCallAndSeldomRestartTheNeighbour() {
        assertThat(restartsIn(new RandomStall())).isLessThanOrEqualTo(FEW_RESTARTS);
    }

    @Test
    void randomStallsRestartTheNeighbourIfALeaderTrustsOldAnswers() throws ReflectiveOperationException {
        ClassDesc owner = ClassDesc.of("dev.vatline.node.ahead.LeaderFinality");
        Ablation trusting = new Ablation(
                "dev.vatline.node.ahead.LeaderFinality",
                "noteStoreTime",
                code -> code.aload(0)
                        .lload(1)
                        .invokevirtual(owner, Ablation.ORIGINAL, MethodTypeDesc.of(CD_void, CD_long))
                        .aload(0)
                        .iconst_0()
                        .putfield(owner, "wasLastStoreStuck", CD_boolean)
                        .return_());

        assertThat(restartsIn(trusting.copyOf(RandomStall.class))).isGreaterThan(FEW_RESTARTS);
    }

    private static long restartsIn(LongFunction<Boolean> run) {
        return LongStream.rangeClosed(1, STALL_SEEDS).filter(run::apply).count();
    }

    /** Stalls the leader at any moment, for about as long as an election takes. Returns whether its neighbour started over. */
    public static final class RandomStall implements LongFunction<Boolean> {
        @Override
        public Boolean apply(long seed) {
            SplittableRandom dice = new SplittableRandom(seed);
            Pair pair = new Pair(World.plan()
                    .seed(seed)
                    .programs(Stop.class.getClassLoader())
                    .replicas(3));
            pair.keepCalling(dice.nextInt(200, 900));
            pair.world.run(Duration.ofNanos(dice.nextLong(GAP_MILLIS * 1_000_000L)));
            pair.stall(dice.nextInt(900, 1400));
            pair.keepCalling(1_600);
            pair.assertEveryCallRunsOnce();
            return pair.reportOf(NEIGHBOUR).term() > 1;
        }
    }

    private static final class Pair {
        final World world;
        final SimulatedNode leader;
        private final Client client;
        private final Station sender;
        private final Station neighbour;
        private int calls;

        Pair(int replicas) {
            this(World.plan().replicas(replicas));
        }

        Pair(Plan plan) {
            world = plan.spreadReplicas()
                    .tuning(Tuning.DEFAULT.withRunningAhead(true).withoutDiversions())
                    .start();
            client = world.clientProcess("client", "east", options -> options.onKernel(1))
                    .client();
            sender = create(SENDER);
            neighbour = create(NEIGHBOUR);
            leader = world.leaderOf(SENDER);
            keepCalling(600);
            world.run(Duration.ofSeconds(3));
            assertTheFirstLeaderRunsAhead();
            world.settle();
        }

        void call() {
            var _ = sender.visit(List.of(neighbour));
            calls++;
        }

        void keepCalling(int millis) {
            for (int left = millis / GAP_MILLIS; left > 0; left--) {
                call();
                world.run(Duration.ofMillis(GAP_MILLIS));
            }
        }

        void stall(int millis) {
            leader.pause();
            world.after(Duration.ofMillis(millis), leader::resume);
        }

        void mendAfter(int millis, Cut cut) {
            world.after(Duration.ofMillis(millis), cut::mend);
        }

        /** The action is given the successor, as the leader's first request to take over is sent. */
        void drainUntilItAsks(Consumer<Host> action) {
            List<Host> asked = new ArrayList<>();
            world.network().tap((_, to, packet) -> {
                if (asked.isEmpty()
                        && PeerMessage.isDatagram(packet)
                        && PeerMessage.decode(packet) instanceof PeerMessage.Replication sent
                        && sent.group() == SENDER
                        && Packets.decode(sent.packet()) instanceof Message.TakeOver) {
                    asked.add(to);
                    action.accept(to);
                }
            });
            var _ = world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Drain(leader.name())));
            world.runUntil(() -> !asked.isEmpty());
        }

        void assertTheFirstLeaderRunsAhead() {
            long before = sentEarly();
            keepCalling(100);
            assertThat(reportOf(SENDER).term()).isEqualTo(1);
            assertThat(sentEarly()).isGreaterThan(before);
        }

        void assertEveryCallRunsOnce() {
            world.run(Duration.ofSeconds(4));
            assertThat(client.await(neighbour.visits())).isEqualTo(calls);
        }

        void assertOnlyTheSenderHasANewTerm() {
            assertEveryCallRunsOnce();
            assertThat(reportOf(SENDER).term()).isGreaterThan(1);
            assertThat(reportOf(NEIGHBOUR).term()).as("the neighbour's term").isEqualTo(1);
        }

        private long sentEarly() {
            return reportOf(SENDER).earlyPackets().orElseThrow().of(Outcome.SENT);
        }

        private ReplicaReport reportOf(int kernel) {
            return world.leaderOf(kernel).replicas().stream()
                    .filter(replica -> replica.group() == kernel)
                    .findFirst()
                    .orElseThrow();
        }

        private Station create(int kernel) {
            return client.await(client.create(
                    "station-" + kernel, Station.class, Blueprint.of(Stop.class).onKernel(kernel)));
        }
    }
}
