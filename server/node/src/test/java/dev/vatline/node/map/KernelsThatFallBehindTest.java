package dev.vatline.node.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.balance.Decision;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.map.ModelCluster.ModelVat;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spread kernels, one to a node, are relieved when they are behind, and left alone while they have slack. */
@Tag("long")
class KernelsThatFallBehindTest {
    private static final Layout SPREAD = new Layout(3, Placement.SPREAD, 1);

    @Test
    void aKernelThatIsBehindOnASomewhatStarvedMachineMovesToASpareLoopWithinSeconds() {
        ModelCluster cluster = ofFourCores(kernel -> kernel == 4 ? 0.75 : 0.55);
        cluster.starve(4, 35);
        cluster.starve(0, 25);

        assertThat(cluster.run(10)).singleElement().satisfies(decision -> {
            assertThat(decision.shift().kind()).isEqualTo(ListedMove.Kind.LEADER);
            assertThat(decision.shift().from()).isEqualTo(4);
            assertThat(decision.shift().to()).isNotZero();
            assertThat(decision.reason()).matches("work had waited for . s, and its node ran at 65% .*");
        });
        assertThat(cluster.run(280)).isEmpty();
        assertThat(cluster.backlogs.get(4)).isZero();
    }

    @Test
    void aKernelThatKeepsUpStaysOnASomewhatStarvedMachine() {
        ModelCluster cluster = ofFourCores(_ -> 0.55);
        cluster.starve(4, 35);

        assertThat(cluster.run(300)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"10, true, 0.55", "165, false, 0.15"})
    void aPopularAccountsKernelGivesItsOtherVatsAwayWithinSecondsOfFallingBehind(
            int nodesPerRegion, boolean separatesFollowers, double usual) {
        ModelCluster cluster = new ModelCluster(SPREAD, nodesPerRegion, 1, separatesFollowers);
        cluster.kernels()
                .forEach(seat -> IntStream.range(0, 50)
                        .forEach(_ -> cluster.vats.add(new ModelVat(seat.kernel(), usual / 50, false))));
        cluster.run(60);
        cluster.vats.add(new ModelVat(4, 1.1 - usual, false));
        cluster.run(8);

        assertThat(cluster.vats).filteredOn(vat -> vat.kernel == 4).hasSizeLessThan(25);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingMovesWhileEveryKernelIsBehindThoughSomeMachinesAreStarved(boolean separatesFollowers) {
        ModelCluster cluster = new ModelCluster(SPREAD, 10, 1, separatesFollowers);
        cluster.kernels()
                .forEach(seat -> IntStream.range(0, 50)
                        .forEach(_ -> cluster.vats.add(new ModelVat(seat.kernel(), 1.3 / 50, false))));
        cluster.noise = 0.2;
        cluster.starve(3, 30);
        cluster.starve(4, 60);

        assertThat(cluster.run(300)).isEmpty();
        assertThat(cluster.vatsMoved).isZero();
    }

    @Test
    void unevenKernelsThatAllHaveSlackAreLeftAlone() {
        ModelCluster cluster = new ModelCluster(SPREAD, 165, 1);
        double[] work = new Random(1).doubles(495, 0.02, 0.28).toArray();
        cluster.work = kernel -> work[kernel];
        cluster.noise = 0.1;

        assertThat(cluster.run(60)).isEmpty();
    }

    @Test
    void noFollowerIsCopiedToRelieveALoopThatItDoesNotRunOn() {
        ModelCluster cluster = ofFourCores(kernel -> kernel == 4 ? 1.1 : 0.1);

        assertThat(cluster.run(120)).isEmpty();
        assertThat(cluster.metadata.version()).isOne();
    }

    @Test
    void aNodeThatStaysSlowLosesItsFollowersThoughTheyHaveLoopsOfTheirOwn() {
        ModelCluster cluster = ofFourCores(_ -> 0.55);
        cluster.starve(4, 60);
        cluster.run(90);

        assertThat(cluster.kernels()).noneMatch(seat -> seat.holders().contains(4));
        assertThat(cluster.run(120)).isEmpty();
    }

    @Test
    void aNodeWhoseRestHasEndedTakesALeadFromTheNodeThatRelievedIt() {
        ModelCluster cluster = ofFourCores(_ -> 0.55);
        cluster.starve(4, 60);
        cluster.run(12);
        cluster.stalledPercent.clear();
        cluster.unseenFactor = _ -> 1;

        assertThat(cluster.run(280)).isEmpty();
        assertThat(cluster.run(120))
                .filteredOn(decision -> decision.shift().kind() == ListedMove.Kind.LEADER)
                .singleElement()
                .matches(decision -> decision.shift().to() == 4);
    }

    @Test
    void aNewNodeGetsItsShareOfFollowersThatHaveLoopsOfTheirOwn() throws Exception {
        ModelCluster cluster = ofFourCores(_ -> 0.55);
        cluster.amend(new MetadataChange.Add("new", "eu", new Address("new", 1)));
        cluster.run(60);

        assertThat(cluster.kernels())
                .filteredOn(seat -> seat.holders().contains(30))
                .hasSizeBetween(2, 3);
    }

    @Test
    void theCountsAreNotEvenedOntoANodeThatIsBehind() {
        ModelCluster cluster = new ModelCluster(SPREAD, 10, 1);
        cluster.work = kernel -> kernel == 4 ? 1.1 : 0.009;
        cluster.run(30);
        for (ReplicaSet seat : cluster.kernels()) {
            if (seat.replicas().indexOf(4) > 0) {
                cluster.place(seat, 4, 5);
            }
        }

        assertThat(cluster.run(120)).noneMatch(decision -> decision.shift().to() == 4);
    }

    /** Compiling makes some machines look slow at first, and every kernel has the outage to work off. */
    @Test
    void nothingMovesInTheFirstSecondsAfterEveryMachineHasLostPower() {
        ModelCluster cluster = ofFourCores(_ -> 0.55);
        cluster.place(cluster.kernels().get(4), 4, 5);
        cluster.place(cluster.kernels().get(6), 6, 5);
        cluster.restartAll();
        cluster.kernels().forEach(seat -> cluster.backlogs.put(seat.kernel(), 1.0 + seat.kernel() % 5));
        List.of(1, 7, 12).forEach(node -> cluster.stalledPercent.put(node, 60));
        List<Decision> early = cluster.run(10);
        cluster.stalledPercent.clear();

        assertThat(early).isEmpty();
        assertThat(cluster.run(8)).isEmpty();
    }

    private static ModelCluster ofFourCores(IntToDoubleFunction work) {
        ModelCluster cluster = new ModelCluster(SPREAD, 10, 1, true);
        cluster.work = work;
        cluster.noise = 0.05;
        cluster.run(60);
        return cluster;
    }
}
