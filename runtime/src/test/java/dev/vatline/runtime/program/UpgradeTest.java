package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.ObjectType;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        assertThat(problems(FIRST.replace(
                                "int balance; String owner;",
                                "@SavedAs(\"balance\") Optional<Long> cents; List<Instant> seen;")
                        .replace("OPEN, SHUT", "OPEN, @SavedAs(\"SHUT\") CLOSED, FROZEN")
                        .replace("long cents, State", "BigDecimal cents, UUID id, State")
                        .replace("int day", "long day")
                        .replace("void pay(int cents)", "void pay(long cents, Optional<String> memo)")
                        .replace("Steps { void settle", "Steps { @SavedAs(\"settle\") void finish")
                        .replace("public void settle", "public void finish")
                        .replace("class Ledger", "@SavedAs(\"app.Ledger\") class Book")))
                .isEmpty();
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
                        "app.Ledger.holds{}.value.cents was long and is now int, so what was saved could not be read",
                        "app.Ledger.owner was String and is now Instant, so what was saved could not be read",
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
        return new Upgrade(SAVED, Schema.of(types))
                .problems(false).stream()
                        .map(new Declarations(jar, types)::show)
                        .toList();
    }

    private static List<String> problems(String next) {
        return new Upgrade(SAVED, schema(next))
                .problems(false).stream().map(Upgrade.Problem::text).toList();
    }

    private static Schema schema(String source) {
        return Schema.of(LoadedProgram.load(Jars.compile(source)).durableTypes());
    }
}
