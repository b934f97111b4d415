package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Bench;
import dev.vatline.wire.Act;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a rollback that may park, no turn runs on a record that its version only partly knows, and every other turn runs. */
class UnknownComponentsTest {
    private static final String PROGRAM = """
            record Pay(String id, long cents FEE) {} record Day(long cents FEE) {}
            interface I extends Remote { Promise<String> run(String what); Promise<Pay> first(); void take(Pay pay); }
            interface S { Promise<String> step(Pay pay); void close(Day day); }
            class A extends Durable<S> implements I, S {
              Table<Long, Pay> t = table(); Table<Long, Day> days = table(); Table<Long, List<Day>> lists = table();
              Table<Long, Feed.Slot<Pay>> feed = table(); Day today, yesterday;
              public Promise<Pay> first() { return Promise.of(t.get(1L)); }
              public void take(Pay pay) { if (t.get(1L) != null) t.put(1L, pay); }
              public Promise<String> step(Pay pay) { t.remove(1L); t.put(3L, pay); return Promise.of(""); }
              public void close(Day day) {}
              public Promise<String> run(String what) { if (what.isEmpty()) { %s } return Promise.of(%s); } }""";

    private static final String FILL = """
            t.put(1L, new Pay("ann", 100, 25)); days.put(1L, new Day(100, 25));
            lists.put(1L, List.of(new Day(100, 25))); today = new Day(100, 0);
            t.put(5L, new Pay("di", 9, 0));""";

    private static Versions rolledBack(String statements) {
        String first = "if (t.containsKey(2L)) { %s } else { t.put(2L, new Pay('bob', 7)); days.put(2L, new Day(7)); }"
                .formatted(statements);
        Versions app = new Versions(PROGRAM.replace("FEE", "").formatted(first.replace('\'', '"'), "\"ran\""));
        app.run("");
        String shown = """
                (what.equals("days") ? days : t).read(t.all(), 9).rows().stream().map(row -> row.key() + ":" + row.value())
                  .collect(Collectors.joining(" ")).replaceAll("Pay|Day|,|[a-z]+=", "")""";
        assertThat(app.upgrade(PROGRAM.replace("FEE", ", long fee").formatted(FILL, shown)))
                .isEmpty();
        app.run("");
        app.switchTo(1);
        return app;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t.get(1L);",
                "t.read(t.all(), 9);",
                "t.remove(1L);",
                "t.put(1L, new Pay('cy', 100));",
                "t.put(1L, t.get(2L));",
                "try { t.remove(1L); } catch (RuntimeException e) {}",
                "later().step(t.get(1L));",
                "Durable.<Pay>newPromise().resolver().resolve(t.get(1L));",
                "Feed.append(feed, t.get(1L));",
                "export(I.class, this).take(t.get(1L));",
                "t.update(1L, p -> new Pay(p.id(), p.cents() + 1));",
                "if (days.get(1L).cents() > 0) days.put(1L, new Day(0));",
                "days.put(3L, new Day(days.get(1L).cents()));",
                "lists.put(1L, List.of());",
                "later().step(new Pay(t.get(1L).id(), 99));",
                "later().close(new Day(days.get(1L).cents() - 1));",
                "t.put(3L, new Pay('ann', t.get(1L).cents()));",
                "Pay a = t.get(1L), b = t.get(2L); t.put(1L, b); t.put(2L, a);",
                "days.get(1L); days.remove(1L); days.put(1L, new Day(0));",
                "days.put(0L, days.get(1L)); days.update(1L, old -> new Day(0));",
                "Day old = days.get(1L); days.put(1L, new Day(0)); later().close(old);",
                "Day zero = new Day(0); days.get(1L); days.put(1L, zero); days.put(2L, zero);",
                "var old = lists.get(1L); lists.put(0L, old); lists.put(1L, List.of(new Day(old.getFirst().cents() + 1)));"
            })
    void aTurnThatReadsOrOverwritesARowWithANewComponentIsParkedAndLosesNothing(String statements) {
        Versions app = rolledBack(statements);
        assertThat(app.run("")).startsWith("parked: WouldLoseData").contains("\"fee\"");

        app.switchTo(2);
        assertThat(app.run("t")).isEqualTo("1:[ann 100 25] 2:[bob 7 0] 5:[di 9 0]");
        assertThat(app.run("days")).isEqualTo("1:[100 25] 2:[7 0]");
    }

    record Pay(String id, long cents) {}

    @Test
    void aCallThatWouldReturnOrReplaceSuchARowIsParked() {
        Versions app = rolledBack("");
        assertThat(app.call("first")).startsWith("parked: WouldLoseData");
        assertThat(app.call("take", new Pay("ann", 5))).startsWith("parked: WouldLoseData");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            t.update(2L, p -> new Pay(p.id(), 8));                       | 2:[bob 8 0] 5:[di 9 0]
            t.update(5L, p -> new Pay(p.id(), 8));                       | 2:[bob 7 0] 5:[di 8 0]
            t.put(3L, t.get(5L)); t.remove(5L);                          | 2:[bob 7 0] 3:[di 9 0]
            if (t.containsKey(1L)) t.put(3L, new Pay('cy', today.cents())); | 2:[bob 7 0] 3:[cy 100 0] 5:[di 9 0]
            """)
    void aTurnRunsIfItsRecordsLackTheComponentOrHaveZeroInIt(String statements, String rows) {
        Versions app = rolledBack(statements);
        assertThat(app.run("")).isEqualTo("ran");

        app.switchTo(2);
        assertThat(app.run("t")).isEqualTo("1:[ann 100 25] " + rows);
    }

    /** A value is skipped only if the newer version reads the same from a record that lacks it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long                 | 0                      | false
            double               | 0.0                    | false
            boolean              | false                  | false
            char                 | (char) 0               | false
            List<Long>           | List.of()              | false
            Map<String, Long>    | Map.of()               | false
            Map<Long, Long>      | Map.of()               | false
            Optional<Long>       | Optional.empty()       | false
            double               | -0.0                   | true
            boolean              | true                   | true
            List<Long>           | List.of(0L)            | true
            Optional<Long>       | Optional.of(0L)        | true
            Optional<Boolean>    | Optional.of(false)     | true
            Optional<List<Long>> | Optional.of(List.of()) | true
            """)
    void aFieldsRecordParksItsObjectUnlessTheNewComponentIsEmpty(String type, String value, boolean isParked) {
        Versions app = new Versions(source("record D(long a) {} D d;", "case '' -> d = new D(d.a());", "'ran'"));
        String second = "record D(long a, %s b) {} D d;".formatted(type);
        assertThat(app.upgrade(source(second, "case 'set' -> d = new D(1, %s);".formatted(value), "d")))
                .isEmpty();
        String saved = app.run("set");
        app.switchTo(1);

        assertThat(app.run("")).startsWith(isParked ? "parked: WouldLoseData" : "ran");
        app.switchTo(2);
        assertThat(app.run("")).isEqualTo(saved);
    }

    @Test
    void aStepThatTheNewerVersionSavedWithTheComponentWaitsForThatVersion() {
        String shown = "String.valueOf(t.get(3L))";
        Versions app = new Versions(PROGRAM.replace("FEE", "").formatted("", shown));
        assertThat(app.upgrade(
                        PROGRAM.replace("FEE", ", long fee").formatted("later().step(new Pay(\"a\", 1, 25));", shown)))
                .isEmpty();
        Act.Await step = Bench.acts(app.turn(""), Act.Await.class).getFirst();
        app.switchTo(1);
        assertThat(app.resume(step)).startsWith("parked");

        app.switchTo(2);
        app.resume(step);
        assertThat(app.run("show")).isEqualTo("Pay[id=a, cents=1, fee=25]");
    }
}
