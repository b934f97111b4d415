package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.values.Outcomes;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A component that an upgrade removed stays in its row, and holds up no message. Unless a test has the order noted, the kernel is told only what release 0.4.0 told it. */
class RemovedComponentsTest {
    private static final String CARD = ", Optional<String> card";
    private static final String FEE = ", Optional<Long> fee";
    private static final String PROGRAM = """
            record Pay(String id OF_PAY) {} record Refund(String id OF_REFUND) {}
            interface I extends Remote { void put(Pay pay); Promise<Pay> find(); void take(Pay pay); void go(String way); Promise<String> taken();
              void keep(Refund refund); Promise<Refund> refund(); }
            interface S { void take(Pay pay); void got(Promise<Pay> found); }
            class A extends Durable<S> implements I, S { Table<Long, Pay> t = table(); Refund refund; String taken;
              public void put(Pay pay) { t.put(1L, pay); }
              public Promise<Pay> find() { return Promise.of(t.get(1L)); }
              public void keep(Refund refund) { this.refund = refund; }
              public Promise<Refund> refund() { return Promise.of(refund); }
              public void take(Pay pay) { taken = pay.id(); }
              public Promise<String> taken() { return Promise.of(taken); }
              public void got(Promise<Pay> found) { take(found.get()); }
              public void go(String way) { I self = export(I.class, this); switch (way) {
                case "call" -> self.take(t.get(1L));
                case "step" -> later().take(t.get(1L));
                case "result" -> { var found = self.find(); after(found).got(found); }
                case "copy" -> later().take(new Pay(t.get(1L).id() NULLS));
                default -> t.update(1L, old -> new Pay(way NULLS)); } } }""";
    private static final String BILL = "new Bill(\"ann\", Optional.of(\"4111\"))";
    private static final String BOOKS = """
            record Bill(String id %s) {} interface J extends Remote { void go(); Promise<Object> find(); }
            class B extends Durable<Void> implements J { %s
              public void go() { %s } public Promise<Object> find() { return Promise.of(%s); } }""";

    record Carded(String id, String card) {}

    record Charged(String id, long fee) {}

    private final Bench kernel = new Bench(
            "app",
            new VatRuntime(Topology.fixed(List.of("east")), Bench.class.getClassLoader()).programs(Settings.DEFAULT)
                    ::run);
    private final List<byte[]> versions = new ArrayList<>();
    private final Map<String, Schema> schemas = new HashMap<>();
    private Schema history;
    private boolean notesOrder;
    private boolean sendsHistory = true;
    private final byte[] first = upgrade(CARD, "");
    private final long vat = kernel.create("app.A");

    RemovedComponentsTest() {
        kernel.call(vat, "put", new Carded("ann", "4111"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"call", "step", "result", "copy"})
    void anOldRowIsPassedOnWithoutIt(String way) {
        upgrade("", "");
        Turn turn = kernel.call(vat, "go", way);
        assertThat(turn.isParked()).isFalse();
        for (Act.Send call : Bench.acts(turn, Act.Send.class)) {
            kernel.settle(call.result(), kernel.deliver(vat, call.message()).outcome());
        }
        Bench.acts(turn, Act.Await.class).forEach(kernel::resume);

        assertThat(kernel.ask(vat, "taken")).isEqualTo("ann");
        assertThat(kernel.ask(vat, "find")).hasToString("{id=ann}");
    }

    @Test
    void aRowThatWasUpdatedStillHasItAfterARollback() {
        upgrade("", "");
        kernel.call(vat, "go", "ann");
        install(first);

        assertThat(kernel.ask(vat, "find")).hasToString("{id=ann, card=4111}");
    }

    @Test
    void soHasOneWhoseOtherTextsWereChanged() {
        String table = "Table<Long, Bill> t = table();";
        byte[] carded = upgradeTo(BOOKS.formatted(
                ", String state" + CARD, table, "t.put(1L, " + BILL.replace(", ", ", \"due\", ") + ");", "t.get(1L)"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        upgradeTo(
                BOOKS.formatted(", String state", table, "t.update(1L, old -> new Bill(old.id(), \"paid\"));", "null"));
        kernel.call(books, "go");
        install(carded);

        assertThat(kernel.ask(books, "find")).hasToString("{id=ann, state=paid, card=4111}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"step", "result"})
    void itHoldsUpNoStepThatWasAlreadyWaiting(String way) {
        Turn turn = kernel.call(vat, "go", way);
        for (Act.Send call : Bench.acts(turn, Act.Send.class)) {
            kernel.settle(call.result(), kernel.deliver(vat, call.message()).outcome());
        }
        upgrade("", "");
        Bench.acts(turn, Act.Await.class).forEach(kernel::resume);

        assertThat(kernel.ask(vat, "taken")).isEqualTo("ann");
    }

    @Test
    void aNewerVersionsComponentStillGoesWithItsRecord() {
        byte[] second = upgrade("", "");
        upgrade("", FEE);
        kernel.call(vat, "keep", new Charged("bo", 25));
        install(second);

        assertThat(kernel.ask(vat, "find")).hasToString("{id=ann}");
        assertThat(kernel.ask(vat, "refund")).hasToString("{id=bo, fee=25}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWiderResultIsParkedOnlyIfAnotherVersionAddedThatComponent(boolean didOne) {
        upgrade(CARD, FEE);
        upgrade(CARD + (didOne ? FEE : ""), FEE + ", long tax");
        rollBackTo(2);

        assertThat(takenFrom(new Charged("bo", 25))).isEqualTo(didOne ? null : "bo");
    }

    @Test
    void norIsItIfThatWasAddedToAnotherRecord() {
        upgrade(CARD, FEE);
        rollBackTo(1);

        assertThat(takenFrom(new Charged("bo", 25))).isEqualTo("bo");
    }

    @ParameterizedTest
    @ValueSource(strings = {"long fee;", "record Charge(long fee) {} Table<Long, Charge> charges = table();"})
    void norIfItIsInANewFieldOrTable(String members) {
        upgradeTo(source(CARD, "").replace("String taken;", "String taken; " + members));
        rollBackTo(1);

        assertThat(takenFrom(new Charged("bo", 25))).isEqualTo("bo");
    }

    @Test
    void itIsIfTheNewerVersionGaveTheStepAWiderClass() {
        upgradeTo(source(CARD, "")
                        .replace("got(Promise<Pay>", "got(Promise<Wide>")
                        .replace("take(found.get());", "")
                        .replace("after(found).got(found);", "")
                + "record Wide(String id" + CARD + FEE + ") {}");
        rollBackTo(1);

        assertThat(takenFrom(new Charged("bo", 25))).isNull();
    }

    @Test
    @ExpectedToFail(value = "A result does not say which program wrote it", withExceptions = AssertionError.class)
    void anotherProgramsResultIsNotParkedThoughTheNewerVersionReadMoreOfIt() {
        upgrade(CARD + FEE, "");
        rollBackTo(1);

        assertThat(takenFrom(new Charged("bo", 25))).isEqualTo("bo");
    }

    private Object takenFrom(Object result) {
        Turn turn = kernel.call(vat, "go", "result");
        kernel.settle(Bench.acts(turn, Act.Send.class).getFirst().result(), Outcomes.of(result, kernel.scope()));
        Bench.acts(turn, Act.Await.class).forEach(kernel::resume);
        return kernel.ask(vat, "taken");
    }

    @Test
    void evenIfItHasTheRemovedOnesName() {
        byte[] second = upgrade("", "");
        upgrade("", CARD);
        kernel.call(vat, "keep", new Carded("bo", "5500"));
        install(second);

        assertThat(kernel.ask(vat, "refund")).hasToString("{id=bo, card=5500}");
        assertThat(kernel.ask(vat, "find")).hasToString("{id=ann}");
        assertThat(kernel.call(vat, "go", "call").isParked()).isFalse();
    }

    @Test
    void anotherRecordThatTookItsRowDoesNotHaveItAfterARollback() {
        upgrade("", "");
        kernel.call(vat, "go", "bo");
        install(first);

        assertThat(kernel.ask(vat, "find")).asString().doesNotContain("4111");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVersionFromBeforeItWasAddedStillPassesItOn(boolean didThisReleaseUpgrade) {
        notesOrder = didThisReleaseUpgrade;
        upgrade(CARD, FEE);
        kernel.call(vat, "keep", new Charged("bo", 25));
        upgrade("", "");
        rollBackTo(1);

        assertThat(kernel.ask(vat, "refund")).hasToString("{id=bo, fee=25}");
    }

    @Test
    void rollbacksTellAnEarlierReleasesRemovalsApart() {
        upgrade("", "");
        upgrade("", FEE);
        kernel.call(vat, "keep", new Charged("bo", 25));
        upgrade("", ", Optional<Long> other");

        for (int version : new int[] {2, 1, 4, 2, 1}) {
            rollBackTo(version);
            assertThat(kernel.ask(vat, "find").toString().contains("4111")).isEqualTo(version == 1);
            assertThat(kernel.ask(vat, "refund").toString().contains("25")).isEqualTo(version < 4);
        }
    }

    @Test
    @ExpectedToFail(value = "Nothing tells it from the one that was added again", withExceptions = AssertionError.class)
    void oneThatWasAddedAgainHoldsUpNoCallAfterARollback() {
        notesOrder = true;
        upgrade("", "");
        upgrade(CARD, FEE);
        rollBackTo(2);

        assertThat(kernel.call(vat, "go", "call").isParked()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "With no history, a removal looks like a rollback", withExceptions = AssertionError.class)
    void oneThatWasRemovedBeforeKernelsKeptHistoriesHoldsUpNoCall() {
        sendsHistory = false;
        anOldRowIsPassedOnWithoutIt("call");
    }

    @Test
    void itIsStillLeftOutOnceItsFirstTableIsDropped() {
        upgradeTo(BOOKS.formatted(CARD, "Table<Long, Bill> old = table();", "old.put(1L, " + BILL + ");", "null"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        upgradeTo(BOOKS.formatted(
                "", "Table<Long, Bill> old = table(), t = table();", "t.put(1L, old.get(1L));", "t.get(1L)"));
        kernel.call(books, "go");
        upgradeTo(BOOKS.formatted("", "Table<Long, Bill> t = table();", "", "t.get(1L)"));

        assertThat(kernel.ask(books, "find")).hasToString("{id=ann}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"t.remove(1L);", "t.put(1L, new Bill(\"bo\"));", "held = new Bill(\"bo\");", "queue.poll();"})
    void itsRecordCanBeDiscarded(String statement) {
        String fields = "Table<Long, Bill> t = table(); Bill held; Deque<Bill> queue = new ArrayDeque<>();";
        upgradeTo(BOOKS.formatted(
                CARD, fields, "t.put(1L, %1$s); held = %1$s; queue.add(%1$s);".formatted(BILL), "null"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        upgradeTo(BOOKS.formatted("", fields, statement, "null"));

        assertThat(kernel.call(books, "go").isParked()).isFalse();
    }

    @Test
    void itHoldsUpNoMigration() {
        upgradeTo(BOOKS.formatted(CARD, "Bill held;", "held = " + BILL + ";", "held"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        String moved =
                "Bill last; record Old(Bill held) {} @Migration(from = 1) void f(Old old) { last = old.held(); }";
        upgradeTo(BOOKS.formatted("", moved, "", "last"));

        assertThat(kernel.call(books, "find").isParked()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "Nothing tells it from an update of the row", withExceptions = AssertionError.class)
    void aFreshRecordWithNoIdDoesNotInheritIt() {
        String table = "Table<Long, Bill> t = table();";
        String source = BOOKS.replace("String id", "String payer");
        byte[] carded = upgradeTo(source.formatted(CARD, table, "t.put(1L, " + BILL + ");", "t.get(1L)"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        upgradeTo(source.formatted("", table, "t.update(1L, old -> new Bill(\"bo\"));", "null"));
        kernel.call(books, "go");
        install(carded);

        assertThat(kernel.ask(books, "find")).asString().doesNotContain("4111");
    }

    private byte[] upgrade(String ofPay, String ofRefund) {
        return upgradeTo(source(ofPay, ofRefund));
    }

    private static String source(String ofPay, String ofRefund) {
        return PROGRAM.replace("OF_PAY", ofPay)
                .replace("OF_REFUND", ofRefund)
                .replace("NULLS", ofPay.replaceAll(", [^,]*", ", Optional.empty()"));
    }

    private byte[] upgradeTo(String source) {
        byte[] jar = Jars.compile(source);
        Schema schema = Schema.of(jar, LoadedProgram.load(jar).durableTypes());
        Schema merged = history == null ? schema : new Upgrade(history, schema).merged();
        history = history == null || !notesOrder ? merged : new Removals(history).continuedIn(merged, Jar.digest(jar));
        versions.add(jar);
        schemas.put(Jar.digest(jar), schema);
        install(jar);
        return jar;
    }

    private void rollBackTo(int version) {
        List<String> digests = versions.stream().map(Jar::digest).toList();
        List<Schema> later = new Removals(history)
                .unorderedAfter(version, digests).stream().map(schemas::get).toList();
        if (!later.isEmpty()) {
            history = new Removals(history).orderedFrom(version, digests.get(version - 1), later);
        }
        install(versions.get(version - 1));
    }

    private void install(byte[] jar) {
        if (sendsHistory) {
            kernel.ask(Names.host(0), "keepHistory", "app", history);
        }
        kernel.ask(
                Names.host(0),
                "install",
                "app",
                Jar.digest(jar),
                null,
                List.of(),
                List.of(jar),
                history.componentNames());
    }
}
