package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.ObjectType;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpgradeTest {
    private static final String FIRST = """
            interface Account extends Remote { void pay(int cents); }
            interface Steps { void settle(int cents); }
            enum State { OPEN, SHUT }
            record Key(String owner, int day) {}
            record Hold(long cents, State state, List<Hold> parts) {}
            class Ledger extends Durable<Steps> implements Account, Steps {
              int balance; String owner; Table<Key, Hold> holds = table();
              public void pay(int cents) {}
              public void settle(int cents) {}
            }
            """;

    private static final Schema SAVED = schema(FIRST);

    @Test
    void fieldsCanBeAddedRemovedWidenedAndRenamed() {
        assertThat(problems(
                        FIRST.replace("int balance;", "@SavedAs(\"balance\") Optional<Long> cents; List<Instant> seen;")
                                .replace("OPEN, SHUT", "OPEN, @SavedAs(\"SHUT\") CLOSED, FROZEN")
                                .replace("long cents, State", "BigDecimal cents, Optional<UUID> id, long fee, State")
                                .replace("int day", "long day")
                                .replace("void pay(int cents)", "void pay(long cents, Optional<String> memo)")
                                .replace("Steps { void settle", "Steps { @SavedAs(\"settle\") void finish")
                                .replace("public void settle", "public void finish")
                                .replace("class Ledger", "@SavedAs(\"app.Ledger\") class Book")))
                .isEmpty();
        assertThat(problems(FIRST.replace("int balance;", ""))).isEmpty();
    }

    @Test
    void whatCouldNotBeReadIsRefusedEvenWithRemovalsAllowed() {
        String next = FIRST.replace("long cents", "int cents")
                .replace("String owner; ", "Instant owner; ")
                .replace("int day", "int day, int hour")
                .replace("settle(int cents)", "settle(int cents, int fee)");
        assertThat(new Upgrade(SAVED, schema(next)).problems(true))
                .map(Upgrade.Problem::text)
                .containsExactly(
                        "app.Ledger.holds{}.value.cents was long and is now int, so what was saved could not be read. To convert it, add a @Migration",
                        "app.Ledger.owner was String and is now Instant, so what was saved could not be read. To convert it, add a @Migration",
                        "app.Ledger.holds{}.key.3:hour is added to a table's key, so its rows could not be found",
                        "app.Ledger::settle() argument 2 is new, and saved messages lack it: make it Optional");
    }

    @Test
    void removalsAreRefusedUnlessAllowed() {
        String next = FIRST.replace("settle", "finish")
                .replace("pay", "send")
                .replace(", SHUT", "")
                .replace("balance", "total");
        assertThat(String.join("\n", problems(next)))
                .contains("the step app.Ledger::settle() is removed, and a saved continuation may need it")
                .contains("the method app.Ledger.pay() is removed")
                .contains("the case app.Ledger.holds{}.value.state=SHUT is removed")
                .contains("app.Ledger.balance is removed and app.Ledger.total is added, which would start empty")
                .hasLineCount(4);
        assertThat(new Upgrade(SAVED, schema(next)).problems(true)).isEmpty();
        assertThat(problems(FIRST.replace("holds", "locks")))
                .singleElement()
                .asString()
                .startsWith("the table app.Ledger.holds{} is removed");
        assertThat(problems(FIRST.replace("Ledger", "Book")))
                .singleElement()
                .asString()
                .startsWith("the class app.Ledger is removed");
    }

    @Test
    void aRemovedFieldCannotComeBackAsAnotherType() {
        Schema merged = new Upgrade(SAVED, schema(FIRST.replace("int balance;", ""))).merged();
        assertThat(new Upgrade(merged, schema(FIRST.replace("int balance", "int other"))).problems(false))
                .isEmpty();
        assertThat(new Upgrade(merged, schema(FIRST.replace("int balance", "String balance"))).problems(false))
                .map(Upgrade.Problem::text)
                .singleElement()
                .asString()
                .startsWith("app.Ledger.balance was int and is now String");
    }

    /** Each row has the members of a class in two versions. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long cents;                                     | BigDecimal amount;                               | A.cents is removed and app.A.amount is added
            long cents;                                     | Table<String, Long> cents = table();             | A.cents is removed and app.A.cents{} is added
            record R(int a) {} R r; long cents;             | record R(int a, long cents) {} R r;              | A.cents is removed and app.A.r.cents is added
            record R(long cents) {} List<R> r;              | record R(BigDecimal amount) {} List<R> r;        | r[].cents is removed and app.A.r[].amount is added
            record R(long a, long b) {} R r;                | record R(long a) {} R r;                         | r.b is removed, and its saved values
            record R(long a) {} R r;                        | record R(long a, String b) {} R r;               | r.b is new, and would be null
            record B<T>(T in) {} B<B<Long>> r;              | record B<T>(T in) {} B<B<String>> r;             | r.in.in was Long and is now String
            record T(long a, T next) {} T r;                | record U(String a) {} record T(long a, U next) {} T r; | r.next had the type of app.A.r
            Optional<String> r;                             | String r;                                        | r was String? and is now String
            Set<Month> r;                                   | EnumSet<Month> r;                                | r was set and is now sorted set
            A(long a) {}                                    | long limit; A(long a) { limit = a; }             | limit is new, and the constructor sets
            A(long a) {}                                    | long limit; A(long a) { if (a > 0) limit = 1; }  | limit is new, and the constructor sets
            A() {} A(long a) {}                             | long n; A() { n = 1; } A(long a) { n = 2; }      | n may be new to an object, and it is not assigned once
            int a;                                          | int a, n; A() { reset(); } void reset() { n = 5; } | n is new, and the constructor sets
            int a;                                          | int a; List<Long> n = new ArrayList<>(); { n.add(1L); } | n is new, and the constructor sets
            int a;                                          | int a; Table<Long, Long> t = table(); A() { List.of(1L).forEach(k -> t.put(k, k)); } | t{} is new, and the constructor sets
            record R(long cents) {} R r;                    | record R(long a) { record O(long cent) {} @Migration(from = 1) static R of(O o) { return null; } } R r; | r.cents is removed
            record O(long a) {} @Migration(from = 1) void m(O o) {} | int b;                                   | the migration to app.A#2 is removed
            """)
    void theCheckSeesEveryChangeOfShape(String before, String after, String problem) {
        assertThat(new Upgrade(ofClass(before), ofClass(after)).problems(false))
                .map(Upgrade.Problem::text)
                .anyMatch(text -> text.contains(problem), problem);
    }

    /** Each row has a type in two versions, and the problem if there is one. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Long           | String         | was Long and is now String
            Long           | Integer        | was Long and is now Integer
            Optional<Long> | Long           | was Long? and is now Long
            List<Plain>    | List<Text>     | [].cents was long and is now String
            Full           | Plain          | .memo is removed
            Long           | Void           | is removed
            Integer        | Long           |
            Void           | Long           |
            Plain          | Full           |
            """)
    void resultsAndResolversCanOnlyWidenOrGainParts(String before, String after, String problem) {
        String types =
                "record Plain(long cents) {} record Text(String cents) {} record Full(long cents, String memo) {}";
        for (String source : List.of(
                "class A extends Durable<Void> { Resolver<%s> waiting; }",
                "interface I extends Remote { Promise<%1$s> get(); }"
                        + " class A extends Durable<Void> implements I { public Promise<%1$s> get() { return null; } }",
                "interface S { Promise<%1$s> get(); }"
                        + " class A extends Durable<S> implements S { public Promise<%1$s> get() { return null; } }")) {
            Upgrade upgrade =
                    new Upgrade(schema(types + source.formatted(before)), schema(types + source.formatted(after)));
            assertThat(upgrade.problems(false))
                    .hasSize(problem == null ? 0 : 1)
                    .allMatch(found -> found.text().contains(problem));
            assertThat(upgrade.merged().hasRemovedComponents())
                    .as("no row holds a result")
                    .isFalse();
        }
    }

    @Test
    void aRemovedTableCannotComeBackWithAnotherKey() {
        Schema merged = new Upgrade(ofClass("Table<Long, Long> t = table();"), ofClass("")).merged();

        assertThat(new Upgrade(merged, ofClass("")).problems(false)).isEmpty();
        assertThat(new Upgrade(merged, ofClass("Table<String, Long> t = table();")).problems(true))
                .hasSize(1);
    }

    private static Schema ofClass(String members) {
        return schema("class A extends Durable<Void> { " + members + " }");
    }

    @Test
    void aRefusalGivesTheLineInTheNewVersion() {
        String next = FIRST.replace("long cents", "int cents")
                .replace("String owner; Table", "\n@SavedAs(\"owner\") Instant since = Instant.EPOCH;\n Table")
                .replace("Steps { void settle", "Steps { @SavedAs(\"settle\") void finish")
                .replace("settle(int cents)", "finish(int cents)")
                .replace("finish(int cents)", "finish(short cents)")
                .replace("pay", "send");
        assertThat(refusal(next))
                .zipSatisfy(
                        List.of(
                                "app.Ledger (App.java:9): app.Ledger.holds{}.value.cents was long",
                                "app.Ledger (App.java:8): app.Ledger.owner was String",
                                "app.Ledger (App.java:6): the method app.Ledger.pay() is removed",
                                "app.Ledger (App.java:11): app.Ledger::settle() argument 1 was int"),
                        (line, start) -> assertThat(line).startsWith(start));
        assertThat(refusal(FIRST.replace("Ledger", "Book")))
                .singleElement()
                .asString()
                .startsWith("the class app.Ledger is removed");
    }

    private static List<String> refusal(String next) {
        byte[] jar = Jars.compile(next);
        Collection<ObjectType> types = LoadedProgram.load(jar).durableTypes();
        return new Upgrade(SAVED, Schema.of(jar, types))
                .problems(false).stream()
                        .map(new Declarations(jar, types)::show)
                        .toList();
    }

    private static List<String> problems(String next) {
        return new Upgrade(SAVED, schema(next))
                .problems(false).stream().map(Upgrade.Problem::text).toList();
    }

    private static Schema schema(String source) {
        byte[] jar = Jars.compile(source);
        return Schema.of(jar, LoadedProgram.load(jar).durableTypes());
    }
}
