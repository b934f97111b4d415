package dev.vatline.node.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.map.ModelCluster.ModelVat;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap.Member;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which vats the orders of the map's leader come to move. */
@Tag("long")
class VatsByLoadTest {
    private static final Layout USUAL = new Layout(3, Placement.REGION, 1);

    @Test
    void evenOrLightLoadMovesNoVat() {
        ModelCluster even = filled(10, 0.2);
        even.noise = 0.2;
        even.run(600);
        ModelCluster light = filled(10, 0.001);
        add(light, 0, 30, 0.02);
        light.run(600);

        assertThat(even.vatsMoved + light.vatsMoved).isZero();
    }

    @Test
    void machinesThatDifferMoveNothingWhileAllHaveTimeToSpare() {
        ModelCluster cluster = filled(30, 0.07);
        cluster.noise = 0.1;
        Random random = new Random(1);
        for (int minute = 0; minute < 5; minute++) {
            double[] factors = random.doubles(90, 0.7, 1.4).toArray();
            cluster.unseenFactor = node -> factors[node];
            cluster.run(60);
        }

        assertThat(cluster.vatsMoved).isZero();
        assertThat(cluster.metadata.version()).isOne();
    }

    @Test
    void aSlowerMachineGivesVatsAwayWhenItIsShortOfTime() {
        ModelCluster cluster = filled(10, 0.4);
        cluster.unseenFactor = node -> node == 0 ? 1.5 : 1;
        cluster.run(120);

        assertThat(cluster.vats).filteredOn(vat -> vat.kernel == 0).hasSizeBetween(30, 42);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10, 200})
    void aDoubledClusterIsEvenWithinAMinuteAndLittleMoreThanHalfOfItsVatsMove(int nodesPerRegion) throws Exception {
        ModelCluster cluster = filled(nodesPerRegion, 0.2);
        cluster.noise = 0.05;
        cluster.run(30);
        double before = cluster.busiestLoop();
        for (Member node : cluster.metadata.map().nodes()) {
            cluster.amend(new MetadataChange.Add(node.name() + "b", node.region(), new Address(node.name(), 1)));
        }
        cluster.run(60);

        assertThat(before / cluster.busiestLoop()).isGreaterThan(1.7);
        assertThat(cluster.vatsMoved).isLessThan(cluster.vats.size() * 7 / 10);
    }

    @Test
    void aHotVatIsLeftAlone() {
        ModelCluster cluster = filled(20, 0.1);
        ModelVat hot = add(cluster, 0, 1, 0.6).getFirst();
        cluster.run(120);

        assertThat(cluster.vats).filteredOn(vat -> vat.kernel == 0).containsExactly(hot);
    }

    @Test
    void largeVatsMoveOnlyIfSmallOnesAreNotEnough() {
        for (double work : List.of(0.06, 0.6)) {
            ModelCluster cluster = filled(3, 0.1);
            List<ModelVat> large = add(cluster, 0, 10, work);
            large.forEach(vat -> vat.savedBytes = 1L << 30);
            cluster.run(300);

            assertThat(cluster.vatsMoved).isPositive();
            assertThat(large.stream().anyMatch(vat -> vat.kernel != 0)).isEqualTo(work > 0.1);
        }
    }

    @Test
    void twoHotVatsAreParted() {
        ModelCluster cluster = filled(20, 0.1);
        List<ModelVat> hot = add(cluster, 0, 2, 0.8);
        cluster.run(120);

        assertThat(hot).extracting(vat -> vat.kernel).doesNotHaveDuplicates();
    }

    @Test
    void anyVatsComeToRestInTheirRegionsThoughSomeArePinned() {
        for (int seed = 0; seed < Integer.getInteger("vatline.seeds", 12); seed++) {
            Random random = new Random(seed);
            Placement placement = random.nextInt(3) == 0 ? Placement.SPREAD : Placement.REGION;
            Layout layout = new Layout(random.nextInt(4) == 0 ? 1 : 3, placement, 1 + random.nextInt(2));
            ModelCluster cluster = new ModelCluster(layout, 3 + random.nextInt(4), seed);
            for (int rank = 1; rank <= 300; rank++) {
                int kernel = random.nextInt(1 + random.nextInt(cluster.kernels().size()));
                cluster.vats.add(new ModelVat(kernel, 0.3 / rank, random.nextInt(5) == 0));
            }
            List<Integer> first = cluster.vats.stream().map(vat -> vat.kernel).toList();
            double busiest = cluster.busiestLoop();
            cluster.run(2000);
            int moved = cluster.vatsMoved;

            assertThat(cluster.run(1000).size() + cluster.vatsMoved - moved)
                    .as("seed %d", seed)
                    .isZero();
            assertThat(moved).as("seed %d", seed).isLessThan(cluster.vats.size());
            assertThat(cluster.busiestLoop()).as("seed %d", seed).isLessThanOrEqualTo(1.05 * busiest);
            for (int vat = 0; vat < first.size(); vat++) {
                assertThat(cluster.kernels().get(cluster.vats.get(vat).kernel).region())
                        .isEqualTo(cluster.kernels().get(first.get(vat)).region());
            }
        }
    }

    /** With fifty equal vats in each kernel. */
    private static ModelCluster filled(int nodesPerRegion, double workPerKernel) {
        ModelCluster cluster = new ModelCluster(USUAL, nodesPerRegion, 1);
        cluster.kernels().forEach(seat -> add(cluster, seat.kernel(), 50, workPerKernel));
        return cluster;
    }

    private static List<ModelVat> add(ModelCluster cluster, int kernel, int count, double workInAll) {
        List<ModelVat> vats = IntStream.range(0, count)
                .mapToObj(_ -> new ModelVat(kernel, workInAll / count, false))
                .toList();
        cluster.vats.addAll(vats);
        return vats;
    }
}
