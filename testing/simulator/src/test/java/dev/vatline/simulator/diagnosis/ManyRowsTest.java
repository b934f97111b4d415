package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Query;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Promises;
import dev.vatline.node.diagnosis.VatContents;
import dev.vatline.node.diagnosis.VatSizes;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.simulator.node.Traffic.Counter;
import dev.vatline.simulator.node.Traffic.Tally;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Among many rows, a diagnosis reads few, and says what a full reading would. */
class ManyRowsTest {
    private static final int MANY = 100;

    private final Office office = new Office();

    @Test
    void theOldestPromisesAreAmongEachHoldersFirst() {
        office.ann.plusOne(office.carol);
        office.pause();
        office.carol.hoard(3);
        office.pause();
        List.of(office.ann, office.bob, office.carol).forEach(desk -> desk.hoard(3000));
        office.pause();

        Promises skimmed = Promises.list(hasty(), Query.Sieve.OLDEST, 12);
        Promises exact = Promises.list(office.probe(), Query.Sieve.OLDEST, 12);

        assertThat(skimmed.promises())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("ageMillis")
                .isEqualTo(exact.promises());
        assertThat(List.of(skimmed.isEstimate(), exact.isEstimate())).containsExactly(true, false);
        assertThat(skimmed.rowsRead()).isLessThan(exact.rowsRead() / 100);
    }

    @ParameterizedTest
    @CsvSource({"NAME, ann", "SIZE, bob", "CALLS, carol", "BACKLOG, teller"})
    void kernelsRankTheirOwnVats(VatSizes.Order order, String first) {
        IntStream.range(0, 3 * MANY)
                .forEach(i -> office.client.create("idle-" + i, Desk.class, Blueprint.of(Clerk.class)));
        office.bob.hoard(200);
        office.ann.poke(office.slowDesk(office.client, new CompletableFuture<>()));
        IntStream.range(0, 30).forEach(_ -> office.carol.ping());
        office.pause();
        Probe hasty = hasty();
        Probe thorough = office.probe();

        VatSizes skimmed = VatSizes.list(hasty, "", order, 1, VatSizes.Counting.COUNTERS);

        assertThat(skimmed.vats()).extracting(VatSizes.Row::name).containsExactly(first);
        assertThat(skimmed)
                .usingRecursiveComparison()
                .ignoringFields("vats.callsPerSecond")
                .isEqualTo(VatSizes.list(thorough, "", order, 1, VatSizes.Counting.COUNTERS));
        assertThat(hasty.rowsRead()).isLessThan(thorough.rowsRead() / 2);
    }

    @Test
    void amongThousandsOfIdleVatsNamesAndRankingsAreFoundWithoutReadingThem() {
        int idle = 2000 * office.world.kernelIds().size();
        IntStream.range(0, idle).forEach(i -> office.client.create("idle-" + i, Desk.class, Blueprint.of(Clerk.class)));
        office.client.await(office.client.frontDesk().move(Move.to("idle-123", 0, Move.Authority.FORCED)));
        office.client.await(office.client.frontDesk().move(Move.to("idle-123", 1, Move.Authority.FORCED)));
        office.world.run(Duration.ofSeconds(15));
        office.ann.poke(office.slowDesk(office.client, new CompletableFuture<>()));
        office.pause();
        Probe probe = hasty();

        assertFirst(probe, VatSizes.Order.NAME, "ann");
        assertFirst(probe, VatSizes.Order.BACKLOG, "teller");
        // A rate is of the last five to ten seconds, so the calls come just before their listing.
        IntStream.range(0, 30).mapToObj(_ -> office.carol.ping()).toList().forEach(office.client::await);
        assertFirst(probe, VatSizes.Order.CALLS, "carol");
        for (String prefix : List.of("idle-123", "tell", "nobody")) {
            assertThat(VatSizes.list(probe, prefix, VatSizes.Order.NAME, 40, VatSizes.Counting.COUNTERS))
                    .usingRecursiveComparison()
                    .ignoringFields("vats.callsPerSecond", "vats.cores")
                    .isEqualTo(
                            VatSizes.list(office.probe(), prefix, VatSizes.Order.NAME, 40, VatSizes.Counting.COUNTERS));
        }
        assertThat(VatContents.of(probe, "idle-123", new VatContents.Selection(10, 0, 0))
                        .kernel())
                .isOne();
        assertThat(probe.rowsRead()).isLessThan(idle / 5);
    }

    @Test
    void aSearchForCyclesIsGivenNoRowOfVatsThatHoldNothing() {
        long before =
                Cycles.find(office.probe(), new Cycles.Search(1, 1 << 24), 3).rowsRead();
        IntStream.range(0, 3000)
                .forEach(i -> office.client.release(
                        office.client.create("idle-" + i, Tally.class, Blueprint.of(Counter.class))));
        office.world.settle();

        assertThat(Cycles.find(office.probe(), new Cycles.Search(2, 1 << 24), 3).rowsRead())
                .isLessThan(before + 100);
    }

    @Test
    void aStepThatKeepsAResolverIsFoundAmongVeryManyAndATableIsNotGuessed() {
        IntStream.range(0, 14).forEach(_ -> office.bob.hoardSteps(10_000));
        office.pause();
        Promise<Long> stuck = office.bob.stuck();
        office.bob.answerAfter(office.carol.stuck());
        office.client.await(office.bob.ping());
        office.pause();
        long hoarded = Words.name(
                Promises.list(hasty(), Query.Sieve.OLDEST, 1)
                        .promises()
                        .getFirst()
                        .promise(),
                Names.Kind.PROMISE);
        Probe probe = hasty();

        assertThat(Office.text(Why.explain(probe, Office.name(stuck)))).contains(".pass()");
        assertThat(probe.rowsRead()).isLessThan(1000);
        assertThat(Office.text(Why.explain(hasty(), hoarded))).contains("too much to search");
        assertThat(Office.text(Why.explain(office.probe().takingAsMany(Probe.ALL_ROWS), hoarded)))
                .contains("in a table");
    }

    private void assertFirst(Probe probe, VatSizes.Order order, String first) {
        assertThat(VatSizes.list(probe, "", order, 3, VatSizes.Counting.NONE).vats())
                .hasSize(3)
                .first()
                .extracting(VatSizes.Row::name)
                .isEqualTo(first);
    }

    private Probe hasty() {
        return office.probe().takingAsMany(MANY);
    }
}
