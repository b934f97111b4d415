package dev.vatline.runtime.vat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.runtime.Bench;
import java.time.DayOfWeek;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of view and wrapper that the JDK makes. This fails if a later JDK keeps what is behind one in another way. */
@SuppressWarnings({"JdkObsolete", "ImmutableEnumChecker"}) // A LinkedList is a value, and the lambdas hold nothing.
class JdkViewsTest {
    private static final List<String> ITEMS = List.of("a", "b");
    private static final Map<String, String> ENTRIES = Map.of("a", "b");

    enum Kind {
        SUBLIST(() -> new ArrayList<>(ITEMS), list -> list.subList(0, 1)),
        EMPTY_SUBLIST(() -> new ArrayList<>(ITEMS), list -> list.subList(0, 1).subList(0, 0)),
        LINKED_SUBLIST(() -> new LinkedList<>(ITEMS), list -> list.subList(0, 2).subList(0, 1)),
        REVERSED_LIST(() -> new ArrayList<>(ITEMS), List::reversed),
        REVERSED_LINKED_LIST(() -> new LinkedList<>(ITEMS), LinkedList::reversed),
        REVERSED_DEQUE(() -> new ArrayDeque<>(ITEMS), ArrayDeque::reversed),
        REVERSED_SET(() -> new LinkedHashSet<>(ITEMS), LinkedHashSet::reversed),
        REVERSED_MAP(() -> new LinkedHashMap<>(ENTRIES), LinkedHashMap::reversed),
        KEYS(() -> new HashMap<>(ENTRIES), Map::keySet),
        LINKED_KEYS(() -> new LinkedHashMap<>(ENTRIES), LinkedHashMap::sequencedKeySet),
        VALUES(() -> new LinkedHashMap<>(ENTRIES), Map::values),
        SORTED_KEYS(() -> new TreeMap<>(ENTRIES), Map::keySet),
        SORTED_VALUES(() -> new TreeMap<>(ENTRIES), Map::values),
        RANGE_OF_A_MAP(() -> new TreeMap<>(ENTRIES), map -> map.headMap("z")),
        VALUES_OF_A_RANGE(() -> new TreeMap<>(ENTRIES), map -> map.headMap("z").values()),
        RANGE_OF_A_SET(() -> new TreeSet<>(ITEMS), set -> set.tailSet("b")),
        EMPTY_RANGE(() -> new TreeSet<>(ITEMS), set -> set.tailSet("x").headSet("z")),
        WRAPPED_TREE_SET(() -> new TreeSet<>(ITEMS), Collections::unmodifiableNavigableSet),
        PART_OF_A_FIXED_LIST(() -> Arrays.asList("a", "b"), list -> list.subList(0, 1)),
        CHECKED(() -> new ArrayList<>(ITEMS), list -> Collections.checkedList(list, String.class)),
        SYNCHRONIZED(() -> new HashMap<>(ENTRIES), Collections::synchronizedMap),
        WRAPPED_WRAPPER(() -> Collections.synchronizedList(new ArrayList<>(ITEMS)), Collections::unmodifiableList),
        KEYS_OF_A_WRAPPER(() -> Collections.synchronizedMap(new HashMap<>(ENTRIES)), Map::keySet),
        CONCURRENT_KEYS(() -> new ConcurrentHashMap<>(ENTRIES), Map::keySet),
        CONCURRENT_SUBLIST(() -> new CopyOnWriteArrayList<>(ITEMS), list -> list.subList(0, 1));

        private final Supplier<?> owner;
        private final Function<Object, Object> view;

        @SuppressWarnings("unchecked")
        <T> Kind(Supplier<T> owner, Function<T, Object> view) {
            this.owner = owner;
            this.view = (Function<Object, Object>) view;
        }
    }

    interface Script extends Remote {
        Promise<String> keep(Kind kind, boolean isOfTheField);

        Promise<String> run(String name);
    }

    /** Like a library's, it extends none of the JDK's maps that hold entries. */
    static final class LowerCaseMap extends AbstractMap<String, String> {
        private final Map<String, String> entries = new LinkedHashMap<>();

        @Override
        public String put(String key, String value) {
            return entries.put(key.toLowerCase(Locale.ROOT), value);
        }

        @Override
        public Set<Entry<String, String>> entrySet() {
            return entries.entrySet();
        }
    }

    static final class Shop extends Durable<Void> implements Script {
        private static final Map<String, String> RECENT = new LinkedHashMap<>(4, 1, true);

        private Collection<String> items;
        private Collection<String> otherItems;
        private Map<String, String> entries;
        private Map<String, String> otherEntries;
        private Map<Boolean, List<String>> parts;
        private final Map<DayOfWeek, String> hours = Collections.synchronizedMap(new EnumMap<>(DayOfWeek.class));
        private final Set<DayOfWeek> days = Collections.synchronizedSet(EnumSet.noneOf(DayOfWeek.class));

        @Override
        @SuppressWarnings("unchecked")
        public Promise<String> keep(Kind kind, boolean isOfTheField) {
            Object owner = kind.owner.get();
            Object view = kind.view.apply(isOfTheField ? owner : kind.owner.get());
            items = owner instanceof Map ? null : (Collection<String>) owner;
            entries = owner instanceof Map ? (Map<String, String>) owner : null;
            otherItems = view instanceof Map ? null : (Collection<String>) view;
            otherEntries = view instanceof Map ? (Map<String, String>) view : null;
            return Promise.of("kept");
        }

        @Override
        public Promise<String> run(String name) {
            switch (name) {
                case "FRIDAY", "MONDAY" -> {
                    hours.put(DayOfWeek.valueOf(name), "open");
                    days.add(DayOfWeek.valueOf(name));
                    return Promise.of(hours.keySet() + " " + days);
                }
                case "shareWrapper" -> items = otherItems = Collections.synchronizedList(new ArrayList<>());
                case "add" -> items.add("c");
                case "partOfConstant" -> {
                    items = ITEMS;
                    otherItems = Collections.unmodifiableList(ITEMS.subList(0, 1));
                }
                case "partOfFrozen" -> {
                    entries = otherEntries = Collections.unmodifiableMap(new HashMap<>(ENTRIES));
                    otherItems = entries.keySet();
                }
                case "partition" -> {
                    parts = ITEMS.stream().collect(Collectors.partitioningBy("a"::equals));
                    return Promise.of("kept");
                }
                case "parts" -> {
                    return Promise.of(parts.toString());
                }
                case "recent" -> entries = RECENT;
                case "wrappedRecent" -> entries = Collections.synchronizedMap(RECENT);
                case "wrappedIdentities" -> items = Collections.newSetFromMap(new IdentityHashMap<>());
                case "wrappedBound" ->
                    items = Collections.newSetFromMap(new LinkedHashMap<>() {
                        @Override
                        protected boolean removeEldestEntry(Map.Entry<String, Boolean> eldest) {
                            return size() > 2;
                        }
                    });
                case "boundedDeque" ->
                    items = new ArrayDeque<>() {
                        @Override
                        public void addLast(String item) {
                            clear();
                            super.addLast(item);
                        }
                    };
                case "lowerCase" -> entries = new LowerCaseMap();
                case "frozenLowerCase" -> entries = Collections.unmodifiableMap(new LowerCaseMap());
                case "boundedJdkDeque" -> items = new LinkedBlockingDeque<>(1);
                case "frozenIdentities" -> entries = Collections.unmodifiableMap(new IdentityHashMap<>());
                default -> throw new IllegalArgumentException(name);
            }
            return Promise.of(String.valueOf(otherItems));
        }
    }

    private final Bench bench = Bench.onClassPath();
    private final long shop = bench.create(Shop.class.getName());

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"REVERSED_SET", "REVERSED_MAP", "RANGE_OF_A_MAP", "RANGE_OF_A_SET", "EMPTY_RANGE"})
    void aViewIsRefusedOnlyIfItIsOfAnotherField(Kind kind) {
        assertThat(bench.ask(shop, "keep", kind, false)).isEqualTo("kept");
        assertThatThrownBy(() -> bench.ask(shop, "keep", kind, true))
                .hasMessageFindingMatch("field Shop.other\\w+: it is a view of (items|entries),");
    }

    @ParameterizedTest
    @EnumSource(names = {"REVERSED_SET", "REVERSED_MAP", "RANGE_OF_A_MAP", "RANGE_OF_A_SET", "EMPTY_RANGE"})
    void aRangeOrAReversedViewOfASetOrMapIsAlwaysRefused(Kind kind) {
        assertThatThrownBy(() -> bench.ask(shop, "keep", kind, false)).hasMessageContaining("without its bounds");
        assertThatThrownBy(() -> bench.ask(shop, "keep", kind, true))
                .hasMessageFindingMatch("field Shop.other\\w+: it is a view of (items|entries),");
    }

    @Test
    void theMapThatPartitionsAStreamIsSaved() {
        assertThat(bench.ask(shop, "run", "partition")).isEqualTo("kept");
        assertThat(bench.ask(shop, "run", "parts")).isEqualTo("{false=[b], true=[a]}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"partOfConstant", "partOfFrozen"})
    void aViewOfAFieldThatCannotChangeIsSaved(String script) {
        assertThat(bench.ask(shop, "run", script)).isEqualTo("[a]");
    }

    @Test
    void fieldsThatShareAWrapperGoOnSharing() {
        bench.ask(shop, "run", "shareWrapper");
        assertThat(bench.ask(shop, "run", "add")).isEqualTo("[c]");
    }

    @Test
    void aWrappedEnumMapOrSetSortsWhatIsAddedLater() {
        bench.ask(shop, "run", "FRIDAY");
        assertThat(bench.ask(shop, "run", "MONDAY")).isEqualTo("[MONDAY, FRIDAY] [MONDAY, FRIDAY]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"wrappedRecent", "wrappedIdentities", "frozenIdentities", "wrappedBound"})
    void aWrapperDoesNotHideRulesThatWouldBeLost(String script) {
        assertThatThrownBy(() -> bench.ask(shop, "run", script)).hasMessageFindingMatch("would (not )?come back");
    }

    @Test
    void aDequeCannotHaveRulesOfItsOwn() {
        assertThatThrownBy(() -> bench.ask(shop, "run", "boundedDeque")).hasMessageContaining("that it overrides");
    }

    @Test
    void aMapInTheOrderOfAccessIsRefusedAndKeepsItsOrder() {
        Stream.of("a", "b").forEach(key -> Shop.RECENT.put(key, key));
        assertThatThrownBy(() -> bench.ask(shop, "run", "recent")).hasMessageContaining("the order of access");
        assertThat(Shop.RECENT.keySet()).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lowerCase", "frozenLowerCase", "boundedJdkDeque"})
    void aCollectionOfAnUnlistedClassIsRefused(String script) {
        assertThatThrownBy(() -> bench.ask(shop, "run", script))
                .hasMessageContaining("without any rules of its own: copy it");
    }
}
