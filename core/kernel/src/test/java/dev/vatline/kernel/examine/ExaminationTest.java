package dev.vatline.kernel.examine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.VatLoad;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Pages, sieves and rankings, over rows that say what a test wants them to. */
class ExaminationTest {
    private static final long VAT = Names.of(0, 20, Names.Kind.RECORD);
    private static final long OBJECT = Names.of(0, 21, Names.Kind.OBJECT);
    private static final long[] NO_NAMES = {};

    private final MemoryRows rows = new MemoryRows();
    private final Store store = new Store(0, rows, 0, Settings.DEFAULT.blobBytes(), Settings.DEFAULT.chunkBytes());
    private final List<List<Fact>> factsOfRows = new ArrayList<>();

    @Test
    void pagesAreBoundedByRowsAndTogetherHaveEveryRowOnce() {
        List<Fact> all = LongStream.range(0, 2500)
                .mapToObj(i -> put(Space.STATES, VAT, i, 0, exported(i)))
                .toList();
        List<Page> pages = pages(Query.of(Range.all(Space.STATES)));

        assertThat(pages).extracting(Page::rowsRead).containsExactly(1024L, 1024L, 452L);
        assertThat(pages).flatExtracting(Page::facts).isEqualTo(all);
    }

    @Test
    void aPageOfLargeRowsEndsAtAboutAMebibyteAndListsFewMoreThanItReads() {
        LongStream.range(0, 100).forEach(i -> put(Space.STATES, VAT, i, 100_000, exported(i)));
        long before = rows.reads();

        assertThat(page(Query.of(Range.all(Space.STATES))).rowsRead()).isEqualTo(11);
        assertThat(rows.reads() - before).as("each is listed, and then read").isBetween(22L, 24L);
    }

    @Test
    void aRowWithManyFactsAndARangeWithNoneBothCountAsWork() {
        LongStream.range(0, 5)
                .forEach(i -> put(
                        Space.OUTBOXES,
                        1,
                        i,
                        0,
                        Collections.nCopies(512, exported(i)).toArray(Fact[]::new)));
        Query empty = Query.of(Query.Sieve.ALL, 0, Collections.nCopies(3000, Range.all(Space.PLACES)));

        assertThat(page(Query.of(Range.all(Space.OUTBOXES))).facts()).hasSize(1024);
        assertThat(page(empty).rest()).hasSizeBetween(1900, 2000);
    }

    @Test
    void aRangeHasItsFirstKeyAndNotItsLastAndALimitEndsAPage() {
        for (long major = 1; major <= 3; major++) {
            for (long minor = 1; minor <= 3; minor++) {
                put(Space.STATES, major, minor, 0, exported(10 * major + minor));
            }
        }

        assertThat(facts(Query.of(Range.under(Space.STATES, 2))))
                .containsExactly(exported(21), exported(22), exported(23));
        assertThat(facts(Query.of(Range.under(Space.STATES, 2, 3), Range.row(Space.STATES, 1, 2))))
                .containsExactly(exported(23), exported(12));
        assertThat(pages(Query.of(Range.all(Space.STATES)).atMost(4)))
                .extracting(page -> page.facts().size())
                .containsExactly(4, 4, 1);
        assertThat(page(Query.of(Range.all(Space.STATES)).atMost(0)).facts()).hasSize(1);
    }

    @Test
    void theHoldersOfANameCostAStepEachHoweverMuchTheyHold() {
        for (long holder = 1; holder <= 3; holder++) {
            for (long name = holder; name < 2000; name++) {
                put(Space.ENTRIES, holder, name, 0, new Fact.Exported(name, holder));
            }
        }
        Page page = page(Query.of(Query.Sieve.HOLDERS, 2, List.of(Range.all(Space.ENTRIES))));

        assertThat(page.facts()).containsExactly(new Fact.Exported(2, 1), new Fact.Exported(2, 2));
        assertThat(page.rowsRead()).isEqualTo(3);
        assertThat(page.rest()).isEmpty();
    }

    @Test
    void totalsGiveAnObjectsRowsToItsVatAndAHostsToTheSystemVat() {
        put(Space.EXPORTS, OBJECT, 0, 0, new Fact.Exported(OBJECT, VAT));
        put(Space.OBJECT_ROWS, Names.host(0), 1, 9, exported(0));
        put(Space.OBJECT_ROWS, OBJECT, 1, 19, exported(0));
        put(Space.OBJECT_ROWS, OBJECT, 2, 29, exported(0));
        put(Space.STATES, VAT, OBJECT, 39, exported(0));

        assertThat(facts(Query.of(
                        Query.Sieve.TOTALS, 0, List.of(Range.all(Space.OBJECT_ROWS), Range.all(Space.STATES)))))
                .containsExactly(
                        new Fact.Total(Names.systemVat(0), Space.OBJECT_ROWS, 1, 10),
                        new Fact.Total(VAT, Space.OBJECT_ROWS, 2, 50),
                        new Fact.Total(VAT, Space.STATES, 1, 40));
    }

    @Test
    void vatsAreChosenByTheStartOfTheirNames() {
        VatLoad idle = new VatLoad(1, "", 0, 0, 0);
        Fact bank = put(Space.VATS, 1, 0, 0, new Fact.Hosted(1, "bank/1", "", false, false, 0, 0, 0, idle));
        put(Space.VATS, 2, 0, 0, new Fact.Hosted(2, "shop/1", "", false, false, 0, 0, 0, idle));

        assertThat(facts(Query.of(Range.all(Space.VATS)).named("bank/"))).containsExactly(bank);
    }

    @Test
    void aRankingHasEachWaitingPromiseOnceByItsAgeOrByItsQueue() {
        Fact oldest = holding(1, true, 10);
        Fact resolvedButQueued = home(2, false, true, 20, 500);
        Fact hiddenButQueued = home(3, true, false, 30, 900);
        Fact newest = home(4, false, false, 40, 0);
        put(Space.PLACES, 1, 0, 0, newest, home(5, true, false, 1, 0), home(6, false, true, 1, 0), hiddenButQueued);
        put(Space.PLACES, 2, 0, 0, holding(7, false, 1), resolvedButQueued, exported(1), holding(4, true, 50), oldest);
        List<Range> all = List.of(Range.all(Space.PLACES));

        assertThat(facts(Query.of(Query.Sieve.OLDEST, 0, all)))
                .containsExactly(oldest, resolvedButQueued, hiddenButQueued, newest);
        assertThat(facts(Query.of(Query.Sieve.LARGEST, 0, all).atMost(3)))
                .containsExactly(hiddenButQueued, resolvedButQueued, oldest);
    }

    private static Fact home(long name, boolean isHidden, boolean isResolved, long sinceMillis, long queued) {
        return new Fact.Home(name, isHidden, isResolved, sinceMillis, 0, 0, 0, queued, queued, 0, 0, NO_NAMES);
    }

    private static Fact holding(long name, boolean isUnresolved, long sinceMillis) {
        return new Fact.Holding(VAT, name, 0, 0, isUnresolved, true, sinceMillis, 1, false, Excerpt.NONE, "", "");
    }

    private static Fact exported(long name) {
        return new Fact.Exported(name, VAT);
    }

    private Fact put(Space space, long major, long minor, int paddingBytes, Fact... facts) {
        Range row = Range.row(space, major, minor);
        rows.insert(
                row.stored(row.from()),
                new Encoder()
                        .number(factsOfRows.size())
                        .raw(new byte[paddingBytes], 0, paddingBytes)
                        .finish());
        factsOfRows.add(List.of(facts));
        return facts[0];
    }

    private Page page(Query query) {
        return Examination.page(store, (_, _, row, _) -> factsOfRows.get(row.count()), query);
    }

    private List<Page> pages(Query query) {
        List<Page> pages = new ArrayList<>(List.of(page(query)));
        while (!pages.getLast().rest().isEmpty()) {
            pages.add(page(query.over(pages.getLast().rest())));
        }
        return pages;
    }

    private List<Fact> facts(Query query) {
        return pages(query).stream().flatMap(page -> page.facts().stream()).toList();
    }
}
