package dev.vatline.runtime.vat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.values.PlainValues;
import dev.vatline.wire.Act;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is saved comes back the same, or the turn fails. */
class SavedValuesTest {
    interface Script extends Remote {
        Promise<String> run(String name);

        Promise<Object> answer(Object given);
    }

    interface Steps {
        void take(Basket basket);
    }

    record Book(Map<String, Long> prices) {}

    record Basket(List<String> items) {
        Basket {
            if (items.size() > 1) {
                throw new IllegalArgumentException("one item at most");
            }
        }
    }

    record Copying(List<String> items) {
        Copying {
            items = new ArrayList<>(items);
        }
    }

    record Rules(Collection<String> names) {}

    record Guarded(List<String> items) {
        Guarded {
            items = Collections.unmodifiableList(items);
        }
    }

    record Growing(List<String> items) {
        Growing {
            items.add("fee");
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    record Sealed(byte[] data) {}

    record Defensive(String name, Optional<Sealed> inside, Map<String, byte[]> parts) {
        Defensive {
            name = name.strip();
            inside = inside.map(old -> new Sealed(old.data().clone()));
            parts = new TreeMap<>(parts);
            parts.replaceAll((_, part) -> part.clone());
        }
    }

    record Cents(long amount) {
        Cents {
            amount *= 100;
        }
    }

    @SuppressWarnings({"UnusedVariable", "IdentityHashMapUsage"}) // The runtime reads its fields, to save them.
    static final class Store extends Durable<Steps> implements Script, Steps {
        private final Table<String, List<String>> lists = table();
        private final Table<String, Book> books = table();
        private final Table<Cents, Basket> baskets = table();
        private final Table<Currency, Long> totals = table();
        private final Map<String, Set<Long>> days = new TreeMap<>();
        private final List<String> history = new ArrayList<>();
        private Basket basket;
        private Cents cents;
        private Object anything;
        private Map<String, Long> map;
        private Queue<String> queue;
        private final Set<List<String>> sets = new HashSet<>();
        private List<String> alias;
        private Queue<String> laterQueue;
        private Collection<String> view;
        private Optional<Copying> latest;
        private Rules rules;
        private Set<String> names;
        private final List<Guarded> guarded = new ArrayList<>();
        private final Map<String, List<String>> byName = new HashMap<>();
        private final Map<Integer, Copying> byNumber = new HashMap<>();

        @Override
        @SuppressWarnings({"unchecked", "JdkObsolete"})
        public Promise<String> run(String name) {
            switch (name) {
                case "start" -> {
                    lists.put("k", List.of("a"));
                    books.put("k", new Book(new TreeMap<>(Map.of("m", 1L))));
                    days.put("m", new TreeSet<>(Set.of(5L)));
                    queue = new LinkedList<>(Collections.singleton(null));
                }
                case "sorted" -> {
                    Book book = books.update("k", old -> {
                        old.prices().put("a", 2L);
                        return old;
                    });
                    days.put("a", Set.of());
                    days.get("m").add(1L);
                    return Promise.of(book + " " + days + " " + queue);
                }
                case "update" -> {
                    Currency euro = Currency.getInstance("EUR");
                    totals.update(euro, 10L, total -> total + 1);
                    totals.update(euro, total -> total + 1);
                    lists.update("k", _ -> null);
                    return Promise.of(totals.read(totals.all(), 9).rows() + " " + lists.containsKey("k"));
                }
                case "getChangePut" -> {
                    List<String> list = lists.get("k");
                    list.add("b");
                    lists.put("k", list);
                    return Promise.of(lists.get("k").toString());
                }
                case "reuse" -> {
                    List<String> buffer = new ArrayList<>();
                    for (String item : List.of("x", "y")) {
                        buffer.add(item);
                        lists.put(item, buffer);
                    }
                    lists.put("before", history);
                    history.add("z");
                    List<String> batch = new ArrayList<>(history);
                    lists.put("batch", batch);
                    batch.clear();
                    return Promise.of(lists.read(lists.all(), 9).rows().stream()
                                    .map(Table.Row::value)
                                    .toList() + " " + history);
                }
                case "share" -> {
                    alias = history;
                    anything = Map.of("inside", history);
                    view = Collections.unmodifiableList(new ArrayList<>(history));
                    for (int number = 0; number < 50; number++) {
                        latest = Optional.of(new Copying(List.of()));
                        byNumber.put(number, latest.get());
                    }
                }
                case "changeShared" -> {
                    history.add("h");
                    latest.orElseThrow().items().add("l");
                    return Promise.of(List.of(alias, anything, view, byNumber.get(48), byNumber.get(49))
                            .toString());
                }
                case "shareConstant" -> {
                    alias = List.of();
                    view = alias;
                }
                case "changeOne" -> {
                    alias.add("a");
                    return Promise.of(alias + " " + view);
                }
                case "sharedAsTwoTypes" -> {
                    var both = new LinkedList<String>();
                    laterQueue = both;
                    alias = both;
                }
                case "wrapper" -> view = Collections.unmodifiableList(history);
                case "part" ->
                    view = ((NavigableMap<String, Set<Long>>) days).headMap("z").keySet();
                case "payOneself" -> {
                    List<String> from = lists.get("k");
                    List<String> to = lists.get("k");
                    from.add("debit");
                    to.add("credit");
                    lists.put("k", from);
                    lists.put("k", to);
                }
                case "revert" -> {
                    List<String> before = lists.get("k");
                    List<String> changed = lists.get("k");
                    changed.add("x");
                    lists.put("k", changed);
                    changed.add("y");
                    lists.put("k", changed);
                    lists.put("k", before);
                    return run("getChangePut");
                }
                case "viewInRecord" -> rules = new Rules(Collections.unmodifiableList(history));
                case "keysInRecord" -> rules = new Rules(days.keySet());
                case "viewOfInner" -> {
                    byName.put("ann", new ArrayList<>(List.of("a")));
                    view = Collections.unmodifiableList(byName.get("ann"));
                }
                case "ownWrappers" -> {
                    history.add("h");
                    sets.add(history);
                    guarded.add(new Guarded(new ArrayList<>(history)));
                    guarded.add(new Guarded(new ArrayList<>()));
                    rules = new Rules(new HashMap<>(days).keySet());
                    later().take(new Basket(history));
                }
                case "showWrappers" -> {
                    return Promise.of(guarded + " " + rules + " " + sets + " " + days);
                }
                case "wrapSorted" -> {
                    map = Collections.synchronizedMap(new TreeMap<>(Map.of("m", 1L)));
                    names = Collections.synchronizedSet(new TreeSet<>(Set.of("m")));
                    anything = Collections.unmodifiableMap(new TreeMap<>(Map.of("m", 1L)));
                }
                case "addFirst" -> {
                    map.put("a", 2L);
                    names.add("a");
                    return Promise.of(map + " " + names + " " + anything);
                }
                case "bounded" ->
                    map = new LinkedHashMap<>() {
                        @Override
                        protected boolean removeEldestEntry(Map.Entry<String, Long> eldest) {
                            return size() > 2;
                        }
                    };
                case "overloading" ->
                    map = new LinkedHashMap<>() {
                        {
                            put("m", 2L, 3L);
                        }

                        private void put(String key, long count, long price) {
                            put(key, count * price);
                        }
                    };
                case "overriding" ->
                    map = new LinkedHashMap<>() {
                        @Override
                        public Long put(String key, Long value) {
                            return super.put(key.strip(), value);
                        }
                    };
                case "plainSubclass" -> map = new LinkedHashMap<>(Map.of("m", 1L)) {};
                case "sendChanged" -> {
                    var _ = export(Script.class, this).answer(List.of(new Cents(1)));
                }
                case "sendGrowing" -> {
                    var _ = export(Script.class, this).answer(new Growing(new ArrayList<>()));
                }
                case "sendCopying" -> {
                    byte[] data = {1};
                    var _ = export(Script.class, this)
                            .answer(new Defensive(" a", Optional.of(new Sealed(data)), Map.of("k", data)));
                }
                case "keySet" -> view = days.keySet();
                case "changeAfterGet" -> lists.get("k").add("x");
                case "changeInRecord" -> books.get("k").prices().put("m", 2L);
                case "changeInPage" ->
                    lists.read(lists.all(), 1).rows().getFirst().value().set(0, "x");
                case "changeAfterPut" -> {
                    List<String> list = new ArrayList<>();
                    lists.put("k", list);
                    list.add("y");
                }
                case "refusedField" -> basket = overfull();
                case "refusedStep" -> later().take(overfull());
                case "changedField" -> cents = new Cents(1);
                case "changedKey" -> baskets.put(new Cents(1), new Basket(List.of()));
                case "refusedRow" -> baskets.put(new Cents(0), overfull());
                case "roundedKey" -> baskets.startingWith(1.5);
                case "recordAsObject" -> anything = List.of(new Cents(0));
                case "integerAsObject" -> anything = Map.of("count", 1);
                case "comparator" -> map = new TreeMap<>(Comparator.reverseOrder());
                case "accessOrder" -> map = new LinkedHashMap<>(4, 1, true);
                case "identity" -> map = new IdentityHashMap<>();
                case "stack" -> queue = Collections.asLifoQueue(new ArrayDeque<>());
                case "priority" -> queue = new PriorityQueue<>();
                case "polluted" -> map = (Map<String, Long>) (Map<String, ?>) Map.of("a", "b");
                case "equalItems" -> {
                    List<String> item = new ArrayList<>(List.of("a"));
                    sets.addAll(List.of(item, List.of()));
                    item.clear();
                }
                case "longest" -> {
                    Duration longest = ChronoUnit.FOREVER.getDuration();
                    within(longest, newPromise().promise()).take(null);
                    after(longest).take(null);
                    schedule(longest, steps -> steps.take(null));
                    after(Duration.ofSeconds(Long.MIN_VALUE)).take(null);
                }
                default -> throw new AssertionError(name);
            }
            return Promise.of("done");
        }

        @Override
        public Promise<Object> answer(Object given) {
            return Promise.of(new Cents((Long) given));
        }

        @Override
        public void take(Basket taken) {}

        private static Basket overfull() {
            Basket made = new Basket(new ArrayList<>());
            made.items().addAll(List.of("a", "b"));
            return made;
        }
    }

    private final Bench bench = Bench.onClassPath();
    private final long store = bench.create(Store.class.getName());

    @BeforeEach
    void start() {
        bench.ask(store, "run", "start");
    }

    @Test
    void aSortedCollectionStaysSortedWhateverItIsDeclaredAs() {
        assertThat(bench.ask(store, "run", "sorted")).isEqualTo("Book[prices={a=2, m=1}] {a=[], m=[1, 5]} [null]");
    }

    @Test
    void aSortedCollectionInsideAWrapperStaysSorted() {
        bench.ask(store, "run", "wrapSorted");
        assertThat(bench.ask(store, "run", "addFirst")).isEqualTo("{a=2, m=1} [a, m] {m=1}");
    }

    @Test
    void aWrapperOfWhatNothingElseHoldsIsSavedAsItIs() {
        Turn turn = bench.call(store, "run", "ownWrappers");

        assertThat(PlainValues.of(Bench.acts(turn, Act.Await.class).getFirst().message())
                        .toString())
                .contains("items=[h]");
        assertThat(bench.ask(store, "run", "showWrappers"))
                .isEqualTo("[Guarded[items=[h]], Guarded[items=[]]] Rules[names=[m]] [[h]] {m=[5]}");
        assertThat(bench.ask(store, "run", "plainSubclass")).isEqualTo("done");
    }

    @Test
    void aSubclassMayOverloadWhatItMayNotOverride() {
        assertThat(bench.ask(store, "run", "overloading")).isEqualTo("done");
        assertThatThrownBy(() -> bench.ask(store, "run", "overriding"))
                .hasMessageContaining("without the methods that it overrides");
    }

    @Test
    void aRecordIsSentOnlyIfItsConstructorWouldLeaveItAsItIs() {
        assertThatThrownBy(() -> bench.ask(store, "answer", 1))
                .hasMessageContaining("the constructor of Cents would change amount");
        assertThat(bench.ask(store, "answer", 0)).isEqualTo(Map.of("amount", 0L));
        assertThat(bench.ask(store, "run", "sendCopying")).isEqualTo("done");
    }

    @Test
    void aRowIsChangedByPutOrUpdate() {
        assertThat(bench.ask(store, "run", "getChangePut")).isEqualTo("[a, b]");
        assertThat(bench.ask(store, "run", "update")).isEqualTo("[Row[key=EUR, value=12]] false");
    }

    @Test
    void aRowCanBePutBackAsItWas() {
        assertThat(bench.ask(store, "run", "revert")).isEqualTo("[a, b]");
    }

    @Test
    void aListThatWasPutCanBeEmptiedOrSavedAgain() {
        assertThat(bench.ask(store, "run", "reuse")).isEqualTo("[[z], [], [a], [x], [x, y]] [z]");
    }

    @Test
    void fieldsThatShareAListStillDoInLaterTurns() {
        bench.ask(store, "run", "share");
        bench.ask(store, "run", "changeShared");

        assertThat(bench.ask(store, "run", "changeShared"))
                .isEqualTo("[[h, h], {inside=[h, h]}, [], Copying[items=[]], Copying[items=[l, l]]]");
    }

    @Test
    void fieldsThatStartFromOneConstantAreNotShared() {
        bench.ask(store, "run", "shareConstant");

        assertThat(bench.ask(store, "run", "changeOne")).isEqualTo("[a] []");
    }

    @Test
    void aDelayCanBeAnyDuration() {
        assertThat(Bench.acts(bench.call(store, "run", "longest"), Act.Await.class))
                .extracting(Act.Await::deadlineMillis)
                .containsExactly(Act.Await.NEVER, Act.Await.NEVER, Act.Await.NEVER, 0L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            changeAfterGet  | UnsavedChange: a value of table lists was changed
            changeInRecord  | UnsavedChange: a value of table books was changed
            changeInPage    | UnsavedChange
            changeAfterPut  | UnsavedChange
            refusedField    | field Store.basket: Basket refused its components: one item at most
            refusedRow      | Basket refused its components
            refusedStep     | argument 1 of Steps.take: Basket refused its components
            changedField    | the constructor of Cents would change amount
            changedKey      | the constructor of Cents would change amount
            roundedKey      | expected a whole number in a key
            recordAsObject  | this Cents would not come back the same
            integerAsObject | this Integer would not come back the same
            comparator      | with a comparator is not a value
            accessOrder     | order of access
            identity        | this IdentityHashMap would not come back the same
            stack           | use an ArrayDeque
            priority        | would lose its order
            polluted        | expected Long, but got String
            equalItems      | have become equal
            sharedAsTwoTypes | would come back as two
            wrapper         | field Store.view: it is a view of history
            part            | field Store.view: it is a view of days
            viewInRecord    | is a view of another collection
            keysInRecord    | is a view of another collection
            viewOfInner     | is a view of another collection
            bounded         | would come back as a plain collection
            sendChanged     | the constructor of Cents would change amount
            sendGrowing     | the constructor of Growing would change a collection
            payOneself      | UnsavedChange: two copies of one row of table lists
            keySet          | field Store.view: it is a view of days
            """)
    void whatWouldNotComeBackTheSameFailsTheTurn(String script, String message) {
        assertThatThrownBy(() -> bench.ask(store, "run", script)).hasMessageContaining(message);
        assertThat(bench.ask(store, "run", "getChangePut")).isEqualTo("[a, b]");
    }
}
