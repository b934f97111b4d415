package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.IsolationTest.program;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ways to share something changeable through a static field. {@link OrdinaryJavaTest} has those that are safe. */
class StaticsTest {
    private static final String TABLES = "static final List<String> LIST = new ArrayList<>(List.of(\"a\"));"
            + " static final int[] ARRAY = {1}; static final int[][] GRID = {{1}};"
            + " static final Map<String, List<String>> MAP = new HashMap<>(Map.of(\"a\", new ArrayList<>()));"
            + " enum Mode { ON; int uses; final int[] counts = {0}; } static void keep(Object value) {}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            LIST.add("b");                                                                      | LIST
            if (count > 0) return Promise.of(LIST);                                                 | LIST
            keep(LIST);                                                                         | LIST
            var same = count > 0 ? LIST : List.<String>of(); same.clear();                      | LIST
            var each = LIST.iterator(); each.next(); each.remove();                             | LIST
            LIST.subList(0, 1).clear();                                                         | LIST
            Collections.addAll(LIST, "b");                                                      | LIST
            Collections.sort(LIST);                                                             | LIST
            Optional.of(LIST).get().clear();                                                    | LIST
            Stream.of("b").forEach(LIST::add);                                                  | LIST
            Supplier<Iterator<String>> each = LIST::iterator;                                   | LIST
            var mine = LIST; Runnable later = () -> mine.clear();                               | LIST
            List<String> mine = null; try { mine = LIST; keep(1); mine = null; } catch (Error e) { mine.clear(); } | LIST
            ARRAY[0]++;                                                                         | ARRAY
            ARRAY[0] = 2;                                                                       | ARRAY
            Arrays.fill(ARRAY, 2);                                                              | ARRAY
            System.arraycopy(new int[1], 0, ARRAY, 0, 1);                                       | ARRAY
            Object[] box = {ARRAY};                                                             | ARRAY
            GRID[0][0] = 2;                                                                     | GRID
            GRID.clone()[0][0] = 2;                                                             | GRID
            for (int[] row : GRID) row[0] = 2;                                                  | GRID
            MAP.get("a").add("b");                                                              | MAP
            MAP.keySet().clear();                                                               | MAP
            MAP.forEach((_, list) -> list.clear());                                             | MAP
            Map.copyOf(MAP).get("a").clear();                                                   | MAP
            MAP.containsValue(new Object());                                                    | MAP
            for (var entry : MAP.entrySet()) entry.setValue(null);                              | MAP
            Mode.ON.uses++;                                                                     | ON
            Mode.ON.counts[0]++;                                                                | ON
            """)
    void aTableThatCodeCouldChangeIsRefusedWithBothLines(String body, String field) {
        assertThatThrownBy(() -> LoadedProgram.load(program(body, TABLES)))
                .isInstanceOf(ProgramRefused.class)
                .hasMessageContainingAll("(App.java:6): the static field " + field + " holds", "app.App (App.java:4)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            new Random()                                                                        | a java.util.Random
            new java.text.DecimalFormat()                                                       | a java.text.DecimalFormat
            List.of(new StringBuilder())                                                        | a java.lang.StringBuilder
            new Counter()                                                                       | whose field n is not final
            new Box(new int[1])                                                                 | an array, int[]
            counting(new int[1])                                                                | an array, int[]
            Comparator.comparing(counting(new int[1])).reversed()                               | an array, int[]
            counting(new int[1]).andThen(n -> n)                                                | an array, int[]
            Predicate.isEqual(new ArrayList<>())                                                | a java.util.ArrayList
            (Consumer<String>) new ArrayList<String>()::add                                     | a java.util.ArrayList
            Collectors.joining(new StringBuilder())                                             | a java.lang.StringBuilder
            Collections.unmodifiableSet(new TreeSet<>(Comparator.comparing(counting(new int[1])))) | an array, int[]
            Collections.unmodifiableList(List.of(new Random()))                                 | a java.util.Random
            Collections.unmodifiableMap(new LinkedHashMap<>(1, 1, true))                        | a java.util.LinkedHashMap
            Collections.unmodifiableList(Collections.synchronizedList(new ArrayList<>()))       | Synchronized
            Map.of(new int[1], 1)                                                               | an array, int[]
            new Refusal("shared")                                                               | a dev.vatline.api.Refusal
            List.of(1).iterator()                                                               | ListItr
            cycle()                                                                             | nested more than 32 deep
            """)
    void aValueThatCanChangeHoweverItIsUsedIsRefused(String value, String reason) {
        String members = "static final Object SHARED = " + value + "; static class Counter { int n; }"
                + " record Box(Object content) {} static Function<String, Integer> counting(int[] n) { return _ -> n[0]++; }"
                + " static Object cycle() { List<Object> list = new ArrayList<>(); list.add(list); return list; }";
        assertThatThrownBy(() -> LoadedProgram.load(program("", members)))
                .isInstanceOf(ProgramRefused.class)
                .hasMessageContainingAll("app.App (App.java:6): the static field SHARED holds", reason);
    }
}
