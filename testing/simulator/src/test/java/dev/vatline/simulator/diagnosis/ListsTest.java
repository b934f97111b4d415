package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.api.Promise;
import dev.vatline.base.Names;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.examine.Examination;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Promises;
import dev.vatline.node.diagnosis.VatContents;
import dev.vatline.node.diagnosis.VatSizes;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.values.References;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Promises, vats, contents and cycles, and the bound on each page. */
class ListsTest {
    private final Office office = new Office();

    @Test
    void theOldestAndTheLargestAreFoundAmongThousands() {
        Promise<Long> oldest = office.carol.stuck();
        office.pause();
        office.bob.hoard(5000);
        Desk dam = office.bob.dam();
        dam.take(new byte[100_000]);
        office.pause();

        Promises byAge = Promises.list(office.probe(), Query.Sieve.OLDEST, 5);
        assertThat(byAge.promises())
                .hasSize(5)
                .isSortedAccordingTo(Comparator.comparingLong(row -> -row.ageMillis() / 3000));
        assertThat(byAge.promises().getFirst().promise()).isEqualTo(Names.show(Office.name(oldest)));
        assertThat(byAge.promises().getFirst().holder()).contains("teller");
        assertThat(Promises.list(office.probe(), Query.Sieve.LARGEST, 1).promises())
                .singleElement()
                .satisfies(row -> assertThat(row.queuedBytes()).isBetween(100_000L, 100_100L));
        assertThat(Promises.list(office.probe(), Query.Sieve.OLDEST, 10_000).promises())
                .extracting(Promises.Row::promise)
                .doesNotHaveDuplicates()
                .hasSize(5004);
    }

    @Test
    void aSearchCountsAsNoCommit() {
        office.bob.hoard(10);
        office.world.settle();
        Supplier<List<List<Long>>> commits = () -> ((AdminReply.Reports) office.ask(new AdminRequest.Status()))
                .nodes().stream().map(node -> node.vitals().commitCounts()).toList();
        List<List<Long>> before = commits.get();

        assertThat(Promises.list(office.probe(), Query.Sieve.OLDEST, 5).promises())
                .hasSize(5);
        office.pause();

        assertThat(commits.get()).containsExactlyInAnyOrderElementsOf(before);
    }

    @Test
    void aPageIsBoundedInRowsAndBytesAndChangesNothing() {
        office.bob.hoard(5000);
        Desk dam = office.bob.dam();
        IntStream.range(0, 20).forEach(_ -> dam.take(new byte[400_000]));
        office.world.settle();
        Kernel kernel = office.world.kernel(1);
        assertThat(kernel.examine(Query.of(Range.all(Space.PLACES))).rowsRead()).isEqualTo(Examination.PAGE_ROWS);
        assertThat(kernel.examine(Query.of(Range.all(Space.HELD))).rowsRead()).isEqualTo(3);
        assertThat(kernel.shouldSeal()).isFalse();
        for (Space space : Space.values()) {
            for (Query.Sieve sieve : Query.Sieve.values()) {
                office.ask(new AdminRequest.Examine(
                        1,
                        Query.of(sieve, Long.MAX_VALUE, List.of(Range.all(space)))
                                .atMost(10)));
            }
        }
        assertThat(office.world.kernel(1)).isSameAs(kernel);
    }

    @Test
    void vatsHaveSizesAndBacklogs() {
        office.bob.hoard(2000);
        office.ann.poke(office.slowDesk(office.client, new CompletableFuture<>()));
        office.pause();
        VatSizes sizes = VatSizes.list(office.probe(), "", VatSizes.Order.SIZE, 10, VatSizes.Counting.COUNTERS);
        VatSizes.Row bob = sizes.vats().getFirst();
        assertThat(sizes.count()).isEqualTo(4);
        assertThat(List.of(bob.name(), bob.objects(), bob.tableRows(), bob.references()))
                .containsExactly("bob", 1L, 2000L, 4000L);
        assertThat(VatSizes.list(office.probe(), "", VatSizes.Order.BACKLOG, 1, VatSizes.Counting.NONE)
                        .vats())
                .singleElement()
                .satisfies(
                        row -> assertThat(List.of(row.name(), row.heldBack())).containsExactly("teller", 1L));
        assertThat(VatSizes.list(office.probe(), "ca", VatSizes.Order.NAME, 10, VatSizes.Counting.NONE)
                        .vats())
                .extracting(VatSizes.Row::name)
                .containsExactly("carol");
    }

    @Test
    void aVatThatMovesKeepsItsBacklogUnderItsName() {
        office.bob.flood(office.carol.dam(), 500);
        office.pause();
        long beforeBytes = undeliveredBytesOf("bob");

        office.client.await(office.client.frontDesk().move(Move.to("bob", 0, Move.Authority.FORCED)));
        office.pause();

        assertThat(undeliveredBytesOf("bob")).isEqualTo(beforeBytes).isGreaterThan(1_000_000);
        assertThat(office.world.kernel(0).backlogs(10))
                .extracting(Backlog::source, Backlog::undeliveredBytes)
                .contains(tuple("bob", beforeBytes));
        assertThat(office.world.kernel(1).backlogs(10)).isEmpty();
    }

    private long undeliveredBytesOf(String vat) {
        return VatSizes.list(office.probe(), vat, VatSizes.Order.NAME, 1, VatSizes.Counting.NONE)
                .vats()
                .getFirst()
                .undeliveredBytes();
    }

    @Test
    void theCountersAgreeWithAReadOfAllRowsAndTakeAFewRowsToRead() {
        office.bob.hoard(2000);
        office.pause();
        Probe quick = office.probe();
        Probe thorough = office.probe();

        assertThat(VatSizes.list(quick, "", VatSizes.Order.NAME, 10, VatSizes.Counting.COUNTERS)
                        .vats())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("savedBytes", "callsPerSecond")
                .isEqualTo(VatSizes.list(thorough, "", VatSizes.Order.NAME, 10, VatSizes.Counting.EXACT)
                        .vats());
        assertThat(quick.rowsRead()).isLessThan(20);
        assertThat(thorough.rowsRead()).isGreaterThan(6000);
    }

    @Test
    void vatsAreRankedByTheirRecentCalls() {
        for (int second = 0; second < 20; second++) {
            IntStream.range(0, 30).forEach(_ -> office.carol.ping());
            IntStream.range(0, 10).forEach(_ -> office.ann.ping());
            office.world.run(Duration.ofSeconds(1));
        }
        List<VatSizes.Row> busiest = VatSizes.list(office.probe(), "", VatSizes.Order.CALLS, 2, VatSizes.Counting.NONE)
                .vats();
        office.world.run(Duration.ofSeconds(15));

        assertThat(busiest).extracting(VatSizes.Row::name).containsExactly("carol", "ann");
        assertThat(busiest.getFirst().callsPerSecond()).isBetween(25.0, 35.0);
        assertThat(VatSizes.list(office.probe(), "", VatSizes.Order.CALLS, 1, VatSizes.Counting.NONE)
                        .vats()
                        .getFirst()
                        .callsPerSecond())
                .isZero();
    }

    @Test
    void aVatsContentsComeInPages() {
        office.bob.keep(office.carol);
        office.bob.sleep();
        List<Desk> desks =
                IntStream.range(0, 30).mapToObj(_ -> office.bob.spawn()).toList();
        for (int i = 0; i < desks.size(); i++) {
            for (int row = 0; row < i % 8; row++) {
                desks.get(i).file("row " + row, office.ann);
            }
        }
        office.pause();
        VatContents first =
                VatContents.of(office.probe(), "bob", new VatContents.Selection(20, Names.NONE, Names.NONE));
        assertThat(first.objects().items().getFirst().fields().toString())
                .contains(
                        "kept={$reference=" + References.handleOf(office.carol).show() + "}", "pings=0");
        assertThat(first.continuations().items())
                .singleElement()
                .satisfies(timer -> assertThat(timer.step() + timer.deadline()).matches("wake20.*Z"));
        assertThat(first.references().items())
                .extracting(VatContents.Reference::state)
                .contains("object", "resolver");

        VatContents rest = VatContents.of(
                office.probe(),
                first.id(),
                new VatContents.Selection(20, Words.name(first.objects().next(), Names.Kind.OBJECT), Names.NONE));
        List<VatContents.SavedObject> spawned = Stream.concat(
                        first.objects().items().stream().skip(1), rest.objects().items().stream())
                .toList();
        assertThat(rest.objects().next()).isNull();
        assertThat(spawned)
                .extracting(object -> object.tableRows().size() + (object.hasMoreRows() ? 1 : 0))
                .isEqualTo(
                        IntStream.range(0, 30).mapToObj(i -> Math.min(i % 8, 6)).toList());
        assertThat(spawned.get(1).tableRows().getFirst().table()).isEqualTo("files");
    }

    @Test
    void aCycleIsReportedOnlyOnceNothingLeadsToIt() {
        Desk one = office.client.await(office.ann.spawn());
        Desk two = office.client.await(office.bob.spawn());
        Desk three = office.client.await(office.carol.spawn());
        Desk dam = office.bob.dam();
        one.keep(two);
        two.file("next", three);
        three.keep(one);
        dam.keep(three);
        office.carol.keep(one);
        assertThat(cycles().cycles()).as("a client holds it").isEmpty();

        Stream.of(one, two, three).forEach(office.client::release);

        assertThat(cycles().cycles()).as("a vat's first object holds it").isEmpty();
        office.carol.keep(null);
        assertThat(cycles().cycles()).as("a queued message holds it").isEmpty();
        office.bob.open(office.ann);
        office.pause();
        office.ann.keep(null);
        assertThat(cycles().objectCount()).isEqualTo(3);
    }

    @Test
    void aCycleAcrossThreeKernelsThroughAFieldATableAndAPromise() {
        Desk one = office.client.await(office.ann.spawn());
        Desk two = office.client.await(office.bob.spawn());
        Desk three = office.client.await(office.carol.spawn());
        Desk promised = one.self();
        one.keep(two);
        two.file("next", three);
        three.keep(promised);
        office.pause();
        Stream.of(one, two, three, promised).forEach(office.client::release);
        office.world.clientProcess("teller again", "east", options -> options.named("teller"));

        assertThat(cycles().cycles()).singleElement().satisfies(group -> {
            assertThat(group.kernels()).containsExactly(0, 1, 2);
            assertThat(group.members())
                    .extracting(Cycles.Member::vat)
                    .containsExactly("vat \"ann\"", "vat \"bob\"", "vat \"carol\"");
        });
        office.world.client("east").end("bob");
        assertThat(cycles().cycles()).isEmpty();
        office.world.leaderOf(2).crash();
        office.pause();
        var probe = office.probe();
        assertThat(Cycles.find(probe, new Cycles.Search(1, 1 << 20), 10).cycles())
                .isEmpty();
        assertThat(probe.silentKernels()).containsExactly(2);
    }

    private Cycles cycles() {
        office.pause();
        return Cycles.find(
                office.probe(), new Cycles.Search(office.world.random().nextLong(), 1 << 20), 10);
    }
}
