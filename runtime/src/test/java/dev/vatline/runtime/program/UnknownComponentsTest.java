package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Bench;
import dev.vatline.values.PlainValues;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a rollback, a component that only the newer version knows stays with its own record, or the turn is parked. */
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
            lists.put(1L, List.of(new Day(100, 25))); today = new Day(100, 25);""";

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

    @Test
    void aStepGetsItsArgumentWhole() {
        Versions app = rolledBack("later().step(t.get(1L));");
        Act.Await step = Bench.acts(app.turn(""), Act.Await.class).getFirst();
        assertThat(app.resume(step)).startsWith("parked");

        app.switchTo(2);
        app.resume(step);
        assertThat(app.run("t")).isEqualTo("2:[bob 7 0] 3:[ann 100 25]");
    }

    @Test
    void aResultIsWhole() {
        assertThat(rolledBack("").call("first")).isEqualTo("{id=ann, cents=100, fee=25}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Durable.<Pay>newPromise().resolver().resolve(t.get(1L));",
                "Feed.read(feed, Feed.Position.START); Feed.append(feed, t.get(1L));"
            })
    void aResolutionIsWhole(String statements) {
        Act.Resolve resolution =
                Bench.acts(rolledBack(statements).turn(""), Act.Resolve.class).getFirst();

        assertThat(PlainValues.of(((Outcome.Data) resolution.outcome()).value()))
                .asString()
                .contains("fee=25");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "export(I.class, this).take(t.get(1L));",
                "later().step(new Pay(t.get(1L).id(), 99));",
                "later().close(new Day(days.get(1L).cents() - 1));",
                "t.put(3L, new Pay('ann', t.get(1L).cents()));",
                "t.get(1L); t.put(1L, new Pay('cy', 100));",
                "t.get(1L); t.put(1L, t.get(2L));",
                "days.get(1L); days.remove(1L); days.put(1L, new Day(0));",
                "days.put(0L, days.get(1L)); days.put(1L, new Day(0));",
                "days.put(0L, days.get(1L)); days.update(1L, old -> new Day(0));",
                "Day old = days.get(1L); days.put(1L, new Day(0)); later().close(old);",
                "Day zero = new Day(0); days.get(1L); days.put(1L, zero); days.put(2L, zero);",
                "yesterday = today; today = new Day(today.cents() + 1);",
                "var old = lists.get(1L); lists.put(0L, old); lists.put(1L, List.of(new Day(old.getFirst().cents() + 1)));"
            })
    void aTurnThatWouldDropOrMisplaceOneIsParked(String statements) {
        assertThat(rolledBack(statements).run(""))
                .startsWith("parked: WouldLoseData")
                .contains("\"fee\"");
    }

    record Pay(String id, long cents) {}

    @Test
    void anArgumentDoesNotTakeOnThatOfTheRowThatItReplaces() {
        assertThat(rolledBack("").call("take", new Pay("ann", 5))).startsWith("parked: WouldLoseData");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Pay a = t.get(1L), b = t.get(2L); t.put(1L, b); t.put(2L, a);                 | t    | 1:[bob 7 0] 2:[ann 100 25]
            for (long k : List.of(1L, 2L, 1L)) t.update(k, p -> new Pay(p.id(), p.cents() + 1)); | t | 1:[ann 102 25] 2:[bob 8 0]
            for (long k : List.of(1L, 2L, 1L)) days.put(k, new Day(days.get(k).cents() + 1)); | days | 1:[102 25] 2:[8 0]
            t.put(3L, t.update(1L, p -> new Pay(p.id(), 5)));                             | t    | 1:[ann 5 25] 2:[bob 7 0] 3:[ann 5 25]
            t.put(1L, t.get(1L)); t.put(1L, new Pay('ann', 5));                           | t    | 1:[ann 5 25] 2:[bob 7 0]
            t.put(3L, new Pay('cy', t.get(1L).cents()));                                  | t    | 1:[ann 100 25] 2:[bob 7 0] 3:[cy 100 0]
            """)
    void ordinaryTurnsRun(String statements, String table, String rows) {
        Versions app = rolledBack(statements);
        assertThat(app.run("")).isEqualTo("ran");

        app.switchTo(2);
        assertThat(app.run(table)).isEqualTo(rows);
    }

    @Test
    @ExpectedToFail(value = "Nothing tells it from an update of the row", withExceptions = AssertionError.class)
    void aRowOfNumbersThatIsReadAndStartedAfreshDoesNotKeepIt() {
        Versions app = rolledBack("if (days.get(1L).cents() > 0) days.put(1L, new Day(0));");
        app.run("");

        app.switchTo(2);
        assertThat(app.run("days")).doesNotContain("1:[0 25]");
    }

    @Test
    @ExpectedToFail(value = "Nothing tells it from a new record", withExceptions = AssertionError.class)
    void aCopyOfARowOfNumbersUnderAnotherKeyDoesNotLoseIt() {
        Versions app = rolledBack("days.put(3L, new Day(days.get(1L).cents()));");
        app.run("");

        app.switchTo(2);
        assertThat(app.run("days")).doesNotContain("3:[100 0]");
    }
}
