package dev.vatline.node.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.balance.Decision;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the planner makes of the loads that nodes report. */
@Tag("long")
class PlacementByLoadTest {
    private static final Layout USUAL = new Layout(3, Placement.REGION, 1);

    @Test
    void evenLoadMovesNothingHoweverNoisyOrHigh() {
        for (double work : List.of(0.0, 0.05, 0.3, 0.95)) {
            ModelCluster cluster = new ModelCluster(USUAL, 10, 1);
            cluster.work = _ -> work;
            cluster.noise = 0.3;

            assertThat(cluster.run(600)).as("at %s", work).isEmpty();
        }
    }

    /** Each period has thirty probes, and the starvation comes in waves. */
    @Test
    void aRegionThatIsEvenlyStarvedMovesNothing() {
        ModelCluster cluster = new ModelCluster(USUAL, 30, 1);
        cluster.work = _ -> 0.1;
        Random random = new Random(1);
        for (double late : List.of(0.0, 0.6, 0.25, 0.85, 0.45, 0.7)) {
            for (int second = 0; second < 30; second++) {
                for (int node = 0; node < 90; node++) {
                    long probes = random.doubles(30).filter(draw -> draw < late).count();
                    cluster.stalledPercent.put(node, (int) (100 * probes / 31));
                }
                cluster.run(1);
            }
        }
        assertThat(cluster.metadata.version()).isOne();
    }

    @Test
    void aSlowNodeLosesItsLeadAtOnceAndItsReplicasIfItStaysSlow() {
        ModelCluster cluster = new ModelCluster(USUAL, 6, 1);
        cluster.work = _ -> 0.1;
        cluster.run(60);
        cluster.stalledPercent.put(2, 75);

        assertThat(cluster.run(9)).singleElement().satisfies(decision -> {
            assertThat(decision.shift().kind()).isEqualTo(ListedMove.Kind.LEADER);
            assertThat(decision.shift().copies()).isFalse();
            assertThat(decision.reason()).isEqualTo("its node ran at 25% of the region's usual speed");
        });
        cluster.run(120);
        assertThat(cluster.kernels()).noneMatch(seat -> seat.holders().contains(2));
        assertThat(cluster.run(600)).isEmpty();

        cluster.stalledPercent.clear();
        assertThat(cluster.run(25)).as("until it has been sound for a while").isEmpty();
        cluster.run(200);
        assertThat(cluster.kernels())
                .filteredOn(seat -> seat.replicas().getFirst() == 2)
                .hasSize(1);
    }

    @Test
    void noLeadPassesToAFullDisk() {
        for (int full : List.of(0, 2)) {
            ModelCluster cluster = new ModelCluster(USUAL, 3, 1);
            cluster.work = _ -> 0.1;
            cluster.fillDisk(full);
            cluster.run(60);

            cluster.stalledPercent.put(1, 75);

            assertThat(cluster.run(9)).map(decision -> decision.shift().to()).containsExactly(2 - full);
        }
    }

    /** A move waits for all its replicas, so one that kept the full disk's would never end. */
    @Test
    void aKernelLeavesAFullDiskBeforeItsOtherReplicasMove() {
        for (int full = 0; full < 3; full++) {
            ModelCluster cluster = new ModelCluster(USUAL, 4, 1);
            cluster.down.add("eu-3");
            cluster.run(60);
            cluster.fillDisk(full);

            cluster.down.clear();

            assertThat(cluster.run(60))
                    .filteredOn(decision -> decision.shift().copies())
                    .flatMap(decision -> decision.shift().result().replicas())
                    .isNotEmpty()
                    .doesNotContain(full);
        }
    }

    @Test
    void aSlowProcessorIsNotTakenForAHotKernel() {
        ModelCluster cluster = new ModelCluster(USUAL, 3, 1);
        cluster.work = _ -> 0.1;
        cluster.run(60);
        cluster.computeFactors.put(1, 4);
        cluster.run(9);

        assertThat(cluster.kernels()).noneMatch(seat -> seat.replicas().getFirst() == 1);
        assertThat(cluster.run(600)).as("although it now leads nothing").isEmpty();
    }

    @Test
    void aBriefStallOrBurstMovesNothing() {
        ModelCluster cluster = new ModelCluster(USUAL, 6, 1);
        cluster.work = _ -> 0.1;
        cluster.run(60);
        cluster.stalledPercent.put(2, 90);
        cluster.run(3);
        cluster.stalledPercent.clear();
        cluster.work = kernel -> kernel < 2 ? 0.9 : 0.1;
        cluster.run(6);
        cluster.work = _ -> 0.1;
        cluster.run(60);

        assertThat(cluster.metadata.version()).isOne();
    }

    @Test
    void aSlowNodeKeepsItsKernelIfTheOthersAreFull() {
        ModelCluster cluster = new ModelCluster(USUAL, 3, 1);
        cluster.work = kernel -> kernel == 0 ? 0.02 : 0.9;
        cluster.run(60);
        cluster.stalledPercent.put(0, 50);

        assertThat(cluster.run(120))
                .noneMatch(decision -> decision.shift().seat().kernel() == 0);
    }

    @Test
    void aNodeThatOnlyLooksSlowWhileItLeadsIsMovedOffLessAndLessOften() {
        ModelCluster cluster = new ModelCluster(USUAL, 3, 1);
        cluster.work = kernel -> kernel == 0 ? 0.9 : 0;
        int moves = 0;
        for (int second = 0; second < 3600; second++) {
            cluster.stalledPercent.clear();
            cluster.stalledPercent.put(cluster.kernels().getFirst().replicas().getFirst(), 60);
            moves += (int) cluster.run(1).stream()
                    .filter(each -> each.shift().seat().kernel() == 0)
                    .count();
        }

        assertThat(moves).isBetween(1, 10);
    }

    /** As a host takes time from a guest only while that wants it. Each kernel used to be tried there in turn. */
    @Test
    void aNodeThatIsSlowOnlyWhileItLeadsIsGivenALeadLessAndLessOften() {
        ModelCluster cluster = new ModelCluster(new Layout(3, Placement.SPREAD, 2), 6, 1);
        cluster.work = _ -> 0.2;
        int returns = 0;
        for (int second = 0; second < 1200; second++) {
            boolean leads =
                    cluster.kernels().stream().anyMatch(seat -> seat.replicas().getFirst() == 2);
            cluster.stalledPercent.put(2, leads ? 60 : 0);
            cluster.run(1);
            returns += !leads
                            && cluster.kernels().stream()
                                    .anyMatch(seat -> seat.replicas().getFirst() == 2)
                    ? 1
                    : 0;
        }

        assertThat(returns).isBetween(1, 3);
    }

    @Test
    void aSomewhatSlowNodeKeepsItsKernelIfACopyWouldFillAnotherLoop() {
        ModelCluster cluster = new ModelCluster(new Layout(3, Placement.SPREAD, 1), 10, 1);
        cluster.work = _ -> 0.33;
        cluster.run(60);
        cluster.stalledPercent.put(2, 45);

        assertThat(cluster.run(300)).noneMatch(decision -> decision.shift().kind() == ListedMove.Kind.LEADER);
    }

    @Test
    void noWorkingFollowerIsCopiedForTheCountsOrASmallExcessWhileSlowNodesAreRelieved() {
        ModelCluster cluster = new ModelCluster(new Layout(3, Placement.SPREAD, 1), 40, 1);
        cluster.work = _ -> 0.14;
        cluster.run(60);
        List.of(2, 12, 22, 32).forEach(node -> cluster.stalledPercent.put(node, 60));

        assertThat(cluster.run(240))
                .isNotEmpty()
                .noneMatch(decision -> decision.reason().contains("share"))
                .hasSizeLessThan(4 * 5);
    }

    @Test
    void noFollowerIsCopiedOffALoopThatIsMostlyIdleWhileSlowNodesAreRelieved() {
        ModelCluster cluster = new ModelCluster(new Layout(3, Placement.SPREAD, 1), 40, 1);
        cluster.work = _ -> 0.04;
        cluster.run(60);
        cluster.stalledPercent.put(2, 60);
        cluster.run(90);
        cluster.work = kernel -> kernel % 10 == 5 ? 0.25 : 0.04;

        assertThat(cluster.run(120)).isEmpty();
    }

    @Test
    void aSmallRegionMakesOneCopyAtATime() {
        ModelCluster cluster = new ModelCluster(new Layout(3, Placement.SPREAD, 2), 10, 1);
        cluster.work = _ -> 0.1;
        cluster.run(60);
        cluster.settles = false;
        List.of(2, 5).forEach(node -> cluster.stalledPercent.put(node, 75));

        assertThat(cluster.run(60)).hasSize(1);
    }

    @Test
    void onSixHundredNodesTheHottestKernelsAndTheMapShareNoNode() {
        ModelCluster cluster = new ModelCluster(USUAL, 200, 1);
        cluster.work = kernel -> kernel % 200 < 3 ? 0.9 - 0.05 * (kernel % 200) : 0.05;
        cluster.noise = 0.1;
        cluster.run(150);

        assertThat(cluster.metadata.seats().stream()
                        .filter(seat -> seat.equals(cluster.metadata.keepers()) || seat.kernel() % 200 < 3)
                        .flatMap(seat -> seat.holders().stream()))
                .doesNotHaveDuplicates();
        assertThat(cluster.run(60)).isEmpty();
    }

    @Test
    void onSixHundredNodesNoLoopPassesHalfBusyBySharingMilderKernels() {
        ModelCluster cluster = new ModelCluster(USUAL, 200, 1);
        cluster.work = kernel -> kernel % 200 < 3 ? 0.8 - 0.15 * (kernel % 200) : 0.05;
        cluster.noise = 0.1;
        assertThat(cluster.busiestSharedLoop()).isGreaterThan(0.9);

        cluster.run(150);

        assertThat(cluster.busiestSharedLoop()).isLessThanOrEqualTo(0.5);
        assertThat(cluster.run(60)).isEmpty();
    }

    @Test
    void aHotKernelStaysWhereItIsAndTheOthersLeave() {
        ModelCluster cluster = new ModelCluster(USUAL, 12, 1);
        cluster.work = kernel -> kernel == 0 ? 0.6 : kernel < 3 ? 0 : 0.25;

        assertThat(cluster.run(300))
                .noneMatch(decision -> decision.shift().seat().kernel() == 0);
        assertThat(cluster.kernels())
                .filteredOn(seat -> seat.holders().contains(0) && seat.kernel() > 2)
                .isEmpty();
    }

    @Test
    void noFollowerIsCopiedFromANodeThatIsOnlyAThirdBusierThanTheRest() {
        ModelCluster cluster = new ModelCluster(USUAL, 10, 1);
        cluster.work = kernel -> kernel < 3 ? 0.65 : kernel < 15 ? 0.4 : 0.35;

        assertThat(cluster.run(300)).isEmpty();
    }

    /** As when some machines of a region take longer than others to compile their code. */
    @Test
    void noFollowerIsCopiedFromANodeThatOnlyTakesLongerOverTheSameTurns() {
        ModelCluster cluster = new ModelCluster(USUAL, 20, 1);
        cluster.work = _ -> 0.18;
        cluster.unseenFactor = node -> node % 20 == 5 || node % 20 == 6 ? 2.1 : 1;

        assertThat(cluster.run(120)).isEmpty();
    }

    @Test
    void afterGrowthAndADrainTheKernelsWithWorkAreSpread() throws Exception {
        ModelCluster cluster = new ModelCluster(USUAL, 3, 1);
        cluster.work = kernel -> kernel < 9 ? 0.1 : 0;
        for (String name : List.of("eu-3", "eu-4")) {
            cluster.amend(new MetadataChange.Add(name, "eu", new Address(name, 1)));
        }
        cluster.run(30);
        cluster.amend(new MetadataChange.Drain("eu-0"));
        cluster.amend(new MetadataChange.Drain("eu-1"));
        cluster.run(120);

        assertThat(cluster.kernels().subList(0, 3))
                .extracting(seat -> seat.replicas().getFirst())
                .doesNotHaveDuplicates();
    }

    @Test
    void anyLoadComesToRestWithinItsPlacementAndNoWorseThanItBegan() {
        for (int seed = 0; seed < Integer.getInteger("vatline.seeds", 20); seed++) {
            Random random = new Random(seed);
            Placement placement = random.nextInt(3) == 0 ? Placement.SPREAD : Placement.REGION;
            Layout layout = new Layout(random.nextInt(4) == 0 ? 1 : 3, placement, 1 + random.nextInt(3));
            ModelCluster cluster = new ModelCluster(layout, 3 + random.nextInt(5), seed);
            List<ReplicaSet> founding = cluster.kernels();
            double[] work = IntStream.range(0, founding.size())
                    .mapToDouble(_ -> random.nextInt(3) == 0 ? 0 : Math.min(1, 0.15 * random.nextExponential()))
                    .toArray();
            cluster.work = kernel -> work[kernel];
            cluster.noise = 0.05;
            double busiest = cluster.busiestLoop();
            List<Decision> moves = cluster.run(1200);
            // Noise can tip a close case at any time, once.
            cluster.noise = 0;
            cluster.run(300);

            assertThat(cluster.run(300).size())
                    .as("seed %d comes to rest", seed)
                    .isZero();
            assertThat(moves.size()).as("seed %d", seed).isLessThanOrEqualTo(3 * founding.size());
            assertThat(cluster.busiestLoop()).as("seed %d", seed).isLessThanOrEqualTo(1.05 * busiest);
            for (ReplicaSet seat : cluster.kernels()) {
                assertThat(seat.replicas()).doesNotHaveDuplicates();
                assertThat(cluster.regionsOf(seat)).isEqualTo(cluster.regionsOf(founding.get(seat.kernel())));
            }
        }
    }
}
