package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.wire.Act;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What one version of a program does with the state that another saved. */
class VersionsTest {
    @Test
    void everyUseOfARowThatTheOlderVersionPartlyKnowsIsParked() {
        String table = " Table<String, Bal> t = table();";
        Versions app = new Versions(source("record Bal(long free) {}" + table, """
                case 'fund' -> t.put('x', new Bal(t.getOrDefault('x', new Bal(0)).free() + 1000));
                case 'move' -> { t.put('y', t.get('x')); t.remove('x'); }
                case 'reset' -> t.put('x', new Bal(0));
                case 'close' -> t.remove('x');""", "0"));
        app.run("fund");
        assertThat(app.upgrade(source(
                        "record Bal(long free, long pledged) {}" + table,
                        "case 'pledge' -> t.update('x', b -> new Bal(b.free() - 600, b.pledged() + 600));",
                        "t.get('x') + ' ' + t.get('y')")))
                .isEmpty();
        app.run("pledge");
        app.switchTo(1);

        for (String use : List.of("fund", "reset", "close", "move")) {
            assertThat(app.run(use))
                    .isEqualTo("parked: WouldLoseData: a row of table t: a saved Bal has \"pledged\","
                            + " which only another version knows");
        }
        app.switchTo(2);
        assertThat(app.run("")).isEqualTo("Bal[free=400, pledged=600] null");
    }

    @Test
    void aRowThatCannotBeReadParksTheTurnEvenIfTheProgramCatchesTheError() {
        String table = " Table<Long, Acct> t = table();";
        Versions app = new Versions(
                source("record Acct(long cents) {}" + table, "case 'open' -> t.put(1L, new Acct(5));", "0"));
        app.run("open");
        assertThat(app.upgrade(
                        Jars.compile(source(
                                "record Acct(long cents, long limit) { Acct { if (limit < 1) throw new Refusal(\"no limit\"); } }"
                                        + table,
                                "case 'pay' -> t.get(1L); case 'hide' -> { try { t.get(1L); } catch (RuntimeException e) {} }",
                                "0")),
                        false,
                        "record:app.A.t.value.limit"))
                .isEmpty();

        assertThat(List.of(app.run("pay"), app.run("hide")))
                .allMatch(shown -> shown.startsWith("parked: WrongType: a row of table t"));
    }

    @Test
    void aNewConstructorCannotChangeWhatWasSavedUnlessAMigrationDoes() {
        String state = " Fee fee; Table<Long, List<Fee>> t = table();";
        Versions app = new Versions(source("record Fee(BigDecimal rate, String note) {}" + state, """
                case 'row' -> t.put(1L, List.of(new Fee(new BigDecimal('1.239'), null)));
                case 'round' -> fee = new Fee(new BigDecimal('2.50'), null);
                case 'odd' -> fee = new Fee(new BigDecimal('2.505'), null);""", "0"));
        app.run("row");
        app.run("round");
        String rounding = "record Fee(BigDecimal rate, String note) { Fee { rate = rate.setScale(2, RoundingMode.DOWN);"
                + " note = note == null ? \"none\" : note; } %s }" + state;
        assertThat(app.upgrade(source(rounding.formatted(""), "case 'row' -> t.get(1L);", "fee")))
                .isEmpty();

        assertThat(app.run("")).isEqualTo("Fee[rate=2.50, note=none]");
        assertThat(app.run("row")).startsWith("parked: WouldLoseData").contains("would change the saved rate");
        app.switchTo(1);
        app.run("odd");
        app.switchTo(2);
        assertThat(app.run("")).startsWith("parked: WouldLoseData");

        String migration = "record Old(BigDecimal rate, String note) {}"
                + " @Migration(from = 1) static Fee of(Old old) { return new Fee(old.rate(), old.note()); }";
        assertThat(app.upgradeKeepingNames(source(rounding.formatted(migration), "", "t.get(1L)")))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("[Fee[rate=1.23, note=none]]");
    }

    @Test
    void aNewFieldsInitializerRunsOnceForAnOldObject() {
        Versions app = new Versions(source("final long held = Math.abs(7); A() {} A(int unused) {}", "", "0"));
        assertThat(app.upgrade(source(
                        """
                        final long held = Math.abs(1); private static final BigDecimal RATE = new BigDecimal("1.5");
                        final BigDecimal rate = RATE; long limit = held > 5 ? held * 2 : -1; double half = held * 2 / 2.0;
                        final Map<String, Long> seen = new TreeMap<>(Map.of("m", 1L)); Instant since = Instant.ofEpochSecond(1000); String none;
                        A() {} A(int unused) {}""",
                        "case 'go' -> { limit++; seen.put('a', 2L); }",
                        "rate + ' ' + limit + ' ' + half + ' ' + seen + ' ' + since + ' ' + none")))
                .isEmpty();

        assertThat(app.run("go")).isEqualTo("1.5 15 7.0 {a=2, m=1} 1970-01-01T00:16:40Z null");
        app.switchTo(1);
        app.run("");
        app.switchTo(2);
        assertThat(app.run("go")).startsWith("1.5 16 7.0");
    }

    @Test
    void anInitializerAlsoRunsOnTheClassPath() {
        Class<?>[] running = {Before.class};
        Bench bench = Jars.bench(_ -> running[0]);
        long object = bench.create("Before");
        running[0] = After.class;
        assertThat(bench.ask(object, "show")).isEqualTo("[10]");

        running[0] = Constructed.class;
        assertThat(bench.call(object, "show").isParked()).isTrue();
    }

    interface Shown extends Remote {
        Promise<String> show();
    }

    static class Before extends Durable<Void> implements Shown {
        long first = 5;

        @Override
        public Promise<String> show() {
            return Promise.of("");
        }
    }

    static final class After extends Before {
        private final List<Long> added = List.of(10L);

        @Override
        public Promise<String> show() {
            return Promise.of(added.toString());
        }
    }

    static final class Constructed extends Before {
        final String owner;

        Constructed(String owner) {
            this.owner = owner;
        }
    }

    @Test
    void migrationsConvertEachEarlierFormOnceAndAnOlderVersionCannotReadTheResult() {
        Versions app = new Versions(source(
                "record Bal(long cents) {} long fee = 25; long total = 900; Table<Long, List<Bal>> t = table();",
                "case 'open' -> { t.put(1L, List.of(new Bal(1000))); t.put(2L, List.of(new Bal(5))); }",
                "t.get(1L)"));
        app.run("open");
        String second = """
                record Money(BigDecimal units) { @Migration(from = 1) static Money of(long cents) { return new Money(BigDecimal.valueOf(cents, 2)); } }
                record Bal(BigDecimal cents) { record Old(long cents) {}
                  @Migration(from = 1) static Bal of(Old old) { return new Bal(BigDecimal.valueOf(old.cents(), 2)); } }
                Money fee; Table<Long, List<Bal>> t = table(); BigDecimal sum; A() { sum = BigDecimal.ONE; sum = sum.negate(); }
                record Fields(long total) {} @Migration(from = 1) void convert(Fields old) { sum = BigDecimal.valueOf(old.total(), 2); }""";
        String shown = "fee.units() + ' ' + sum + ' ' + t.get(1L) + t.get(2L)";
        assertThat(app.upgradeKeepingNames(source(second, "case 'save' -> t.put(1L, t.get(1L));", shown)))
                .isEmpty();

        assertThat(List.of(app.run("save"), app.run("save")))
                .containsOnly("0.25 9.00 [Bal[cents=10.00]][Bal[cents=0.05]]");
        app.switchTo(1);
        assertThat(app.run(""))
                .isEqualTo("parked: WrongType: A was written in form 2, which only a later version can read");

        String third = second.replace("record Bal(BigDecimal cents) {", """
                        record Bal(String text) { record Two(BigDecimal cents) {}
                          @Migration(from = 2) static Bal of(Two old) { return new Bal("two " + old.cents()); }""")
                .replace("new Bal(BigDecimal.valueOf(old.cents(), 2))", "new Bal(\"one \" + old.cents())");
        assertThat(app.upgrade(source(third.replace("Two(BigDecimal", "Two(long"), "", shown)))
                .singleElement()
                .asString()
                .contains("value[]#2.cents was BigDecimal");
        assertThat(app.upgrade(source(third, "", shown))).isEmpty();
        assertThat(app.run("")).isEqualTo("0.25 9.00 [Bal[text=two 10.00]][Bal[text=one 5]]");
    }

    @Test
    void aMapsKeysAreMigratedFromStrings() {
        Versions app = new Versions(source("Map<String, Long> m = Map.of(\"ann\", 5L);", "", "m"));
        String id = "record Id(String name) { @Migration(from = 1) static Id of(String old) { return new Id(old); } }";
        assertThat(app.upgrade(source(id + " Map<Id, Long> m;", "", "m"))).isEmpty();
        assertThat(List.of(app.run(""), app.run(""))).containsOnly("{Id[name=ann]=5}");
    }

    @Test
    void aMigrationThatIsDeclaredWronglyIsRefusedWhenItIsDeployed() {
        Map.of(
                        "record O(int a) {} @Migration(from = 2) void m(O o) {}",
                                "one migration from each earlier form",
                        "@Migration(from = 1) void m(long a) {}", "must be a record",
                        "record O(Thread a) {} @Migration(from = 1) void m(O o) {}", "Thread is not a value",
                        "record R(int a) { @Migration(from = 1) R of(int a) { return this; } } R r;", "is static")
                .forEach((members, problem) -> assertThatThrownBy(() -> new Versions(source(members, "", "0")))
                        .isInstanceOf(ProgramRefused.class)
                        .hasMessageContaining(problem));
    }

    @Test
    void aStepIsParkedUntilAVersionKnowsAllOfItsArguments() {
        String first = """
                interface I extends Remote { Promise<String> run(String what); } interface S { void step(List<Pay> pays); }
                record Pay(long cents) {}
                class A extends Durable<S> implements I, S { public void step(List<Pay> pays) {}
                  public Promise<String> run(String what) { later().step(List.of(new Pay(1))); return Promise.of(""); } }""";
        Versions app = new Versions(first);
        assertThat(app.upgrade(first.replace("long cents", "long cents, Optional<String> memo")
                        .replace("Pay(1)))", "Pay(1, Optional.of(what).filter(w -> !w.isEmpty()))), Optional.empty())")
                        .replace("List<Pay> pays", "List<Pay> pays, Optional<Long> fee")))
                .isEmpty();
        List<Act.Await> steps = Stream.of("", "rent")
                .map(memo -> Bench.acts(app.turn(memo), Act.Await.class).getFirst())
                .toList();
        app.switchTo(1);

        assertThat(app.resume(steps.getFirst())).isEqualTo("null");
        assertThat(app.resume(steps.getLast())).startsWith("parked").contains("Pay has no component \"memo\"");
        app.switchTo(2);
        assertThat(app.resume(steps.getLast())).isEqualTo("null");
    }

    record Pledged(long free, long pledged) {}

    record Annotated(long free, String note) {}

    @Test
    void aResultFromTheNewerVersionParksItsStepButOneFromAnotherProgramIsRead() {
        String first = """
                interface I extends Remote { Promise<String> run(String what); } interface S { void step(Promise<Bal> taken); }
                record Bal(long free) {}
                class A extends Durable<S> implements I, S { long total; public void step(Promise<Bal> taken) { total += taken.get().free(); }
                  public Promise<String> run(String what) { Promise<Bal> p = Durable.<Bal>newPromise().promise(); after(p).step(p); return Promise.of(""); } }""";
        Versions app = new Versions(first);
        assertThat(app.upgrade(first.replace("long free", "long free, long pledged")))
                .isEmpty();
        app.switchTo(1);
        Act.Await step = Bench.acts(app.turn(""), Act.Await.class).getFirst();

        app.settle(step, new Pledged(400, 600));
        assertThat(app.resume(step))
                .startsWith("parked: WouldLoseData: a promise's value cannot be read: a result's Bal has \"pledged\"");
        app.settle(step, new Annotated(400, "thanks"));
        assertThat(app.resume(step)).isEqualTo("null");
    }

    @Test
    void referencesInWhatAVersionDoesNotKnowStillLeadToTheSameObjects() {
        String hold = "case 'hold' -> { r = List.of(new R(null, List.of(new A(), new A()))); other = new A(); }";
        Versions app = new Versions(source("I first;", "case 'shift' -> first = new A();", "0"));
        assertThat(app.upgrade(
                        source("record R(I a, List<I> more) {} I first; List<R> r; I other;", hold, "r + ' ' + other")))
                .isEmpty();
        app.run("hold");
        String before = app.run("");
        app.switchTo(1);
        assertThat(app.run("shift")).isEqualTo("0");
        app.switchTo(2);

        assertThat(app.run("")).isEqualTo(before);
    }
}
