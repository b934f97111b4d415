package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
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
                .singleElement()
                .asString()
                .startsWith("app.Ledger.balance was int and is now String");
    }

    private static List<String> problems(String next) {
        return new Upgrade(SAVED, schema(next)).problems(false);
    }

    private static Schema schema(String source) {
        return Schema.of(LoadedProgram.load(Jars.compile(source)).durableTypes());
    }
}
