package dev.vatline.runtime.vat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.runtime.Bench;
import dev.vatline.wire.Act;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for views refuses those that would stop following, and harms nothing else. */
class ViewsTest {
    interface Script extends Remote {
        Promise<String> run(String name);
    }

    interface Steps {
        void bid(Map<Long, String> bids);
    }

    record Order(List<String> lines) {
        Order {
            lines = Collections.unmodifiableList(new ArrayList<>(lines));
        }
    }

    record Index(Map<String, Long> counts, Set<String> words) {
        Index {
            counts = new LinkedHashMap<>(counts);
            words = counts.keySet();
        }
    }

    @SuppressWarnings({"UnusedVariable", "JdkObsolete"}) // The runtime saves its fields, and a LinkedList is a value.
    static final class Shop extends Durable<Steps> implements Script, Steps {
        private static final List<String> PLANS = new ArrayList<>(List.of("free", "paid"));

        private final Table<Long, List<String>> pages = table();
        private List<String> history = new ArrayList<>(List.of("a", "b", "c"));
        private Deque<String> queue = new ArrayDeque<>(List.of("a", "b"));
        private final NavigableSet<String> sorted = new TreeSet<>(List.of("a", "m"));
        private final String[] array = {"a"};
        private Order last;
        private Index index;
        private Collection<String> other;
        private Script child;
        private String lowest;

        @Override
        public Promise<String> run(String names) {
            for (String name : names.split(" ", -1)) {
                switch (name) {
                    case "order" -> last = new Order(history);
                    case "constant" -> history = PLANS;
                    case "partOfACopy" -> other = new ArrayList<>(history).subList(0, 1);
                    case "twiceWrapped" ->
                        other = Collections.unmodifiableCollection(Collections.synchronizedList(history));
                    case "copy" -> other = List.copyOf(history);
                    case "row" -> pages.put(1L, history.subList(0, 2));
                    case "child" -> child = child(new ArrayList<>());
                    case "sharingChild" -> child = child(history);
                    case "index" -> index = new Index(Map.of("a", 1L), Set.of());
                    case "count" -> index.counts().put("b", 2L);
                    case "empty" -> last = new Order(List.of());
                    case "tail" -> other = new TreeSet<String>().tailSet("m");
                    case "part" -> other = history.subList(1, 3);
                    case "wrappedPart" -> other = Collections.unmodifiableList(history.subList(1, 3));
                    case "linked" -> queue = new LinkedList<>(queue);
                    case "reversed" -> other = queue.reversed();
                    case "reversedCopy" -> other = new ArrayDeque<>(queue).reversed();
                    case "range" -> other = sorted.tailSet("c");
                    case "asList" -> other = Arrays.asList(array);
                    case "childWithQueue" -> {
                        Shop made = child(new ArrayList<>());
                        made.queue = queue;
                        child = made;
                    }
                    case "other" -> {
                        return Promise.of(other + " " + queue);
                    }
                    case "step" -> later().bid(Collections.synchronizedMap(new TreeMap<>(Map.of(200L, "b"))));
                    case "page" -> {
                        return Promise.of(String.valueOf(pages.get(1L)));
                    }
                    case "words" -> {
                        return Promise.of(index.words().toString());
                    }
                    case "lowest" -> {
                        return Promise.of(lowest);
                    }
                    default -> throw new IllegalArgumentException(name);
                }
            }
            return Promise.of("done");
        }

        private Shop child(List<String> itsHistory) {
            Shop made = new Shop();
            made.history = itsHistory;
            made.last = new Order(List.of());
            made.other = history.subList(0, 2);
            return made;
        }

        @Override
        public void bid(Map<Long, String> bids) {
            bids.put(100L, "a");
            lowest = bids.toString();
        }
    }

    private final Bench bench = Bench.onClassPath();
    private final long shop = bench.create(Shop.class.getName());

    @ParameterizedTest
    @ValueSource(strings = {"order", "copy"})
    void aPartOfAListThatHasBeenCopiedCanGoInARow(String copying) {
        bench.ask(shop, "run", copying + " row");
        assertThat(bench.ask(shop, "run", "page")).isEqualTo("[a, b]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"order", "copy"})
    void aPartOfAListThatHasBeenCopiedCanGoInANewObject(String copying) {
        assertThat(bench.ask(shop, "run", copying + " child")).isEqualTo("done");
    }

    @Test
    void aViewThatARecordsConstructorMakesAgainGoesOnFollowing() {
        bench.ask(shop, "run", "index");
        bench.ask(shop, "run", "count");
        assertThat(bench.ask(shop, "run", "words")).isEqualTo("[a, b]");
    }

    /** Other kernels' threads may be reading it. A sublist fails if its list has been changed, even for a moment. */
    @ParameterizedTest
    @ValueSource(strings = {"order", "copy"})
    void aConstantInAFieldIsNotTouched(String copying) {
        List<String> watching = Shop.PLANS.subList(0, 1);
        bench.ask(shop, "run", "constant " + copying);
        assertThat(watching).containsExactly("free");
    }

    @Test
    void aConstantIsNotTouchedBesideAPartOfSomeOtherList() {
        aConstantInAFieldIsNotTouched("partOfACopy");
    }

    @Test
    void anEmptyRangeOfASortedSetIsRefusedForItsBoundsAndIsTakenForNoOtherFieldsView() {
        assertThatThrownBy(() -> bench.ask(shop, "run", "empty tail")).hasMessageContaining("without its bounds");
    }

    @ParameterizedTest
    @CsvSource({"part", "wrappedPart", "twiceWrapped", "order part", "index part", "sharingChild", "order sharingChild"
    })
    void aPartOfAListInTheSameObjectIsRefused(String script) {
        assertThatThrownBy(() -> bench.ask(shop, "run", script)).hasMessageContaining("is a view of");
    }

    @Test
    void aReversedDequeIsRefused() {
        aPartOfAListInTheSameObjectIsRefused("reversed");
        bench.ask(shop, "run", "reversedCopy");
        assertThat(bench.ask(shop, "run", "other")).isEqualTo("[b, a] [a, b]");
    }

    @Test
    void aRangeOfATreeSetIsRefused() {
        aPartOfAListInTheSameObjectIsRefused("range");
    }

    @Test
    void aReversedLinkedListIsRefused() {
        aPartOfAListInTheSameObjectIsRefused("linked reversed");
    }

    @Test
    void anArrayAsAListIsRefused() {
        aPartOfAListInTheSameObjectIsRefused("asList");
    }

    @Test
    void aNewObjectCanHaveAPartOfItsMakersListAndShareSomethingElse() {
        assertThat(bench.ask(shop, "run", "childWithQueue")).isEqualTo("done");
    }

    @Test
    void aNewObjectCanHaveAPartOfAListThoughItsMakerSavesAPartOfAnother() {
        assertThat(bench.ask(shop, "run", "partOfACopy childWithQueue")).isEqualTo("done");
    }

    @Test
    void aWrappedSortedMapStaysSortedInAStepsArgument() {
        bench.resume(
                Bench.acts(bench.call(shop, "run", "step"), Act.Await.class).getFirst());
        assertThat(bench.ask(shop, "run", "lowest")).isEqualTo("{100=a, 200=b}");
    }
}
