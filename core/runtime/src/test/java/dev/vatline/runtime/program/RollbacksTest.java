package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Bench;
import dev.vatline.wire.Act;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a newer version saved is still there after an older one has run. */
class RollbacksTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Long       | 5L
            List<Long> | List.of(5L)
            """)
    void aRecordThatTookAPlainValuesPlaceIsNotOverwritten(String type, String value) {
        Versions app = new Versions(source(
                "Table<Long, %s> t = table();".formatted(type),
                "case 'put' -> t.put(1L, %s); case 'drop' -> t.remove(1L); case 'new' -> t.put(2L, %1$s);"
                        .formatted(value),
                "0"));
        String second =
                "record B(long pledged) { @Migration(from = 1) static B of(%s old) { return new B(0); } } Table<Long, B> t = table();"
                        .formatted(type);
        assertThat(app.upgrade(source(second, "case 'pledge' -> t.put(1L, new B(600));", "t.get(1L)")))
                .isEmpty();
        app.run("pledge");
        app.switchTo(1);

        assertThat(app.run("put")).startsWith("parked: WrongType: a row of table t");
        assertThat(app.run("drop")).startsWith("parked: WrongType: a row of table t");
        assertThat(app.run("new") + app.run("new")).isEqualTo("00");
        app.switchTo(2);
        assertThat(app.run("")).isEqualTo("B[pledged=600]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SortedSet<String> q = new TreeSet<>();       | List<String> q;        | q = new ArrayList<>(); q.add('ann'); q.add('max');         | q.add('bob');
            SortedSet<String> q = new TreeSet<>();       | Set<String> q;         | q = new LinkedHashSet<>(); q.add('ann'); q.add('max');     | q.add('bob');
            SortedMap<String, Long> q = new TreeMap<>(); | Map<String, Long> q;   | q = new LinkedHashMap<>(); q.put('a', 1L); q.put('m', 1L); | q.put('b', 1L);
            SortedMap<Long, Long> q = new TreeMap<>();   | Map<Long, Long> q;     | q = new LinkedHashMap<>(); q.put(1L, 1L); q.put(3L, 1L);   | q.put(2L, 1L);
            """)
    void anOrderIsNotSortedAway(String first, String second, String inOrder, String outOfOrder) {
        Versions app = new Versions(source(first, "", "q"));
        String cases = "case 'sorted' -> { %s } case 'unsorted' -> { %1$s %s }".formatted(inOrder, outOfOrder);
        assertThat(app.upgrade(source(second, cases, "q"))).isEmpty();
        String sorted = app.run("sorted");
        app.switchTo(1);
        assertThat(app.run("")).isEqualTo(sorted);

        app.switchTo(2);
        String unsorted = app.run("unsorted");
        app.switchTo(1);
        assertThat(app.run("")).startsWith("parked: WouldLoseData");
        app.switchTo(2);
        assertThat(app.run("")).isEqualTo(unsorted);
    }

    @Test
    void aRowsOrderIsNotSortedAwayInAClassThatHasNoFields() {
        Versions app = new Versions(source("Table<Long, SortedSet<Long>> t = table();", "", "t.get(1L)"));
        assertThat(app.upgrade(
                        source("Table<Long, List<Long>> t = table();", "case '' -> t.put(1L, List.of(2L, 1L));", "0")))
                .isEmpty();
        app.run("");
        app.switchTo(1);
        assertThat(app.run("")).startsWith("parked: WouldLoseData");
    }

    /** The first release did not say which collections were sorted, and let a map become an {@code EnumMap}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            List<Day> q = List.of(Day.SUN, Day.MON);                                      | EnumSet<Day> q;       | [MON, SUN]
            Map<Day, Long> q = new LinkedHashMap<>(); { q.put(Day.SUN, 1L); q.put(Day.MON, 2L); } | EnumMap<Day, Long> q; | {MON=2, SUN=1}
            """)
    void withNoRollbackASortedTypeSortsWhatItReads(String first, String second, String sorted) {
        Versions app = new Versions(source("enum Day { MON, SUN } " + first, "", "0"));
        app.force(source("enum Day { MON, SUN } " + second, "", "q"));
        app.leaveToTheFirstRelease();
        assertThat(app.run("")).isEqualTo(sorted);
    }

    @Test
    void aRemovedFieldKeepsItsReferencesUntilAMigrationTakesIt() {
        Versions app = new Versions(source("I friend;", "case 'meet' -> friend = new A();", "0"));
        app.run("meet");
        assertThat(app.upgrade(source("", "", "0"))).isEmpty();
        assertThat(app.turn("").acts()).isEmpty();
        assertThat(app.upgrade(source(
                        "record Old(Optional<I> friend) {} @Migration(from = 1) void drop(Old old) {}", "", "0")))
                .isEmpty();

        assertThat(Bench.acts(app.turn(""), Act.Save.class))
                .singleElement()
                .satisfies(save -> assertThat(save.state().references()).isEmpty());
    }

    @Test
    void whatIsSharedWithAnUnknownFieldStaysShared() {
        Versions app = new Versions(source(
                "List<I> first = new ArrayList<>(); List<String> a = new ArrayList<>();",
                "case 'add' -> { a.add('old'); for (int i = 0; i < 30; i++) first.add(new A()); }",
                "a"));
        assertThat(app.upgrade(source("""
                        record Box(int n, List<String> in) {} record Pair(I who, List<String> left, List<String> right) {}
                        List<I> first; List<String> a, b, c; Box box; Pair pair;""", """
                        case 'share' -> { b = a; c = new ArrayList<>(); box = new Box(1, a); pair = new Pair(this, c, a); }
                        case 'add' -> { a.add('new'); c.add('c'); }""", "b + ' ' + box.in() + ' ' + pair.left() + ' ' + pair.right()")))
                .isEmpty();
        app.run("share");
        app.switchTo(1);
        assertThat(app.run("")).isEqualTo("[]");
        app.switchTo(2);
        assertThat(app.run("add")).isEqualTo("[new] [new] [c] [new]");

        app.switchTo(1);
        assertThat(app.run("add")).isEqualTo("[new, old]");
        app.switchTo(2);
        assertThat(app.run("add")).isEqualTo("[new, old, new] [new, old, new] [c, c] [new, old, new]");
    }
}
