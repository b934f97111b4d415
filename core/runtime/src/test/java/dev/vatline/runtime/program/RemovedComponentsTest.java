package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.values.Outcomes;
import dev.vatline.values.PlainValues;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A component that an upgrade removed holds up nothing, and is never read again. Rows keep its value until cluster version 6. */
@Tag("long")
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

    private int clusterVersion = Versions.V5;
    private final Topology topology = new LoneKernel(() -> clusterVersion);
    private final Bench kernel =
            new Bench("app", new VatRuntime(topology, Bench.class.getClassLoader()).programs(Settings.DEFAULT)::run);
    private final List<byte[]> versions = new ArrayList<>();
    private RecordHistory records = RecordHistory.NONE;
    private byte[] running;
    private Schema history;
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

    @ParameterizedTest
    @ValueSource(ints = {Versions.V5, Versions.V6})
    void anUpdatedRowKeepsItsValueUntilTheRaise(int version) {
        clusterVersion = version;
        upgrade("", "");

        assertThat(savedBy(kernel.call(vat, "go", "ann")))
                .isEqualTo(version == Versions.V5 ? "{id=ann, card=4111}" : "{id=ann}");
    }

    @Test
    void aRowWhoseOtherTextsAreChangedKeepsItsValueUntilTheRaise() {
        String table = "Table<Long, Bill> t = table();";
        upgradeTo(BOOKS.formatted(
                ", String state" + CARD, table, "t.put(1L, " + BILL.replace(", ", ", \"due\", ") + ");", "t.get(1L)"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        upgradeTo(
                BOOKS.formatted(", String state", table, "t.update(1L, old -> new Bill(old.id(), \"paid\"));", "null"));

        assertThat(savedBy(kernel.call(books, "go"))).isEqualTo("{id=ann, state=paid, card=4111}");
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.V5, Versions.V6})
    void aFieldKeepsItsValueUntilTheRaise(int version) {
        clusterVersion = version;
        upgradeTo(BOOKS.formatted(CARD, "Bill held; int n;", "held = " + BILL + ";", "null"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        upgradeTo(BOOKS.formatted("", "Bill held; int n;", "n++;", "null"));

        Act.Save save = Bench.acts(kernel.call(books, "go"), Act.Save.class).getFirst();
        assertThat(String.valueOf(PlainValues.of(save.state())).contains("4111"))
                .isEqualTo(version == Versions.V5);
    }

    private static String savedBy(Turn turn) {
        return String.valueOf(
                PlainValues.of(Bench.acts(turn, Act.Put.class).getFirst().row()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"step", "result"})
    void aRemovedComponentHoldsUpNoStepThatWasAlreadyWaiting(String way) {
        Turn turn = kernel.call(vat, "go", way);
        for (Act.Send call : Bench.acts(turn, Act.Send.class)) {
            kernel.settle(call.result(), kernel.deliver(vat, call.message()).outcome());
        }
        upgrade("", "");
        Bench.acts(turn, Act.Await.class).forEach(kernel::resume);

        assertThat(kernel.ask(vat, "taken")).isEqualTo("ann");
    }

    @Test
    void aNewerVersionsComponentStillParksTheTurnThatMeetsIt() {
        byte[] second = upgrade("", "");
        upgrade("", FEE);
        kernel.call(vat, "keep", new Charged("bo", 25));
        install(second);

        assertThat(kernel.call(vat, "refund").isParked()).isTrue();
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
    void aWiderResultIsNotParkedIfThatComponentWasAddedToAnotherRecord() {
        upgrade(CARD, FEE);
        rollBackTo(1);

        assertThat(takenFrom(new Charged("bo", 25))).isEqualTo("bo");
    }

    @ParameterizedTest
    @ValueSource(strings = {"long fee;", "record Charge(long fee) {} Table<Long, Charge> charges = table();"})
    void aWiderResultIsNotParkedIfThatComponentIsInANewFieldOrTable(String members) {
        upgradeTo(source(CARD, "").replace("String taken;", "String taken; " + members));
        rollBackTo(1);

        assertThat(takenFrom(new Charged("bo", 25))).isEqualTo("bo");
    }

    @Test
    void aWiderResultIsParkedIfTheNewerVersionGaveTheStepAWiderClass() {
        upgradeTo(source(CARD, "")
                        .replace("got(Promise<Pay>", "got(Promise<Wide>")
                        .replace("take(found.get());", "")
                        .replace("after(found).got(found);", "")
                + "record Wide(String id" + CARD + FEE + ") {}");
        rollBackTo(1);

        assertThat(takenFrom(new Charged("bo", 25))).isNull();
    }

    private Object takenFrom(Object result) {
        Turn turn = kernel.call(vat, "go", "result");
        kernel.settle(Bench.acts(turn, Act.Send.class).getFirst().result(), Outcomes.of(result, kernel.scope()));
        Bench.acts(turn, Act.Await.class).forEach(kernel::resume);
        return kernel.ask(vat, "taken");
    }

    @Test
    void aNewComponentParksThoughAnotherRecordLostOneOfItsName() {
        byte[] second = upgrade("", "");
        upgrade("", CARD);
        long other = kernel.create("app.A");
        kernel.call(other, "keep", new Carded("bo", "5500"));
        install(second);

        assertThat(kernel.call(other, "refund").isParked()).isTrue();
        assertThat(kernel.ask(vat, "find")).hasToString("{id=ann}");
        assertThat(kernel.call(vat, "go", "call").isParked()).isFalse();
    }

    @Test
    void anotherRecordThatTakesItsRowDoesNotGetItsValue() {
        upgrade("", "");

        assertThat(savedBy(kernel.call(vat, "go", "bo"))).isEqualTo("{id=bo}");
    }

    @Test
    void aVersionFromBeforeItWasAddedSkipsIt() {
        upgrade(CARD, FEE);
        kernel.call(vat, "keep", new Charged("bo", 25));
        upgrade(CARD, "");
        rollBackTo(1);

        assertThat(kernel.ask(vat, "refund")).hasToString("{id=bo}");
    }

    @Test
    void aRecordThatTheStagedVersionSavedWithoutItIsNotReadByTheRunningOne() {
        clusterVersion = Versions.V6;
        upgrade("", "");
        kernel.call(vat, "go", "ann");
        records = RecordHistory.NONE;
        running = null;
        install(first);

        assertThat(kernel.call(vat, "find").outcome().toString()).contains("lacks \"card\", which a later version");
    }

    @Test
    void aComponentThatWasRemovedBeforeKernelsKeptHistoriesParksUntilTheHistoryIsSent() {
        sendsHistory = false;
        upgrade("", "");
        assertThat(kernel.call(vat, "find").isParked()).isTrue();

        sendsHistory = true;
        install(versions.getLast());
        assertThat(kernel.ask(vat, "find")).hasToString("{id=ann}");
    }

    @Test
    @ExpectedToFail(value = "With no history, a removal looks like a rollback", withExceptions = AssertionError.class)
    void aComponentThatWasRemovedBeforeKernelsKeptHistoriesHoldsUpNoCall() {
        sendsHistory = false;
        anOldRowIsPassedOnWithoutIt("call");
    }

    @Test
    void aRemovedComponentIsStillLeftOutOnceItsFirstTableIsDropped() {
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
    void aRemovedComponentsRecordCanBeDiscarded(String statement) {
        String fields = "Table<Long, Bill> t = table(); Bill held; Deque<Bill> queue = new ArrayDeque<>();";
        upgradeTo(BOOKS.formatted(
                CARD, fields, "t.put(1L, %1$s); held = %1$s; queue.add(%1$s);".formatted(BILL), "null"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        upgradeTo(BOOKS.formatted("", fields, statement, "null"));

        assertThat(kernel.call(books, "go").isParked()).isFalse();
    }

    @Test
    void aRemovedComponentHoldsUpNoMigration() {
        upgradeTo(BOOKS.formatted(CARD, "Bill held;", "held = " + BILL + ";", "held"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        String moved =
                "Bill last; record Old(Bill held) {} @Migration(from = 1) void f(Old old) { last = old.held(); }";
        upgradeTo(BOOKS.formatted("", moved, "", "last"));

        assertThat(kernel.call(books, "find").isParked()).isFalse();
    }

    @Test
    void aProgramThatAnEarlierReleaseRolledBackAcrossItIsParkedUntilItGoesForward() {
        String table = "Table<Long, Bill> t = table();";
        String source = BOOKS.replace("String id", "String payer");
        byte[] carded = upgradeTo(source.formatted(CARD, table, "t.put(1L, " + BILL + ");", "t.get(1L)"));
        long books = kernel.create("app.B");
        kernel.call(books, "go");
        upgradeTo(source.formatted("", table, "t.update(1L, old -> new Bill(\"bo\"));", "t.get(1L)"));
        kernel.call(books, "go");
        install(carded);

        Turn turn = kernel.call(books, "find");
        assertThat(turn.isParked()).isTrue();
        assertThat(turn.outcome().toString()).contains("vatline rollback app --to");
        install(versions.getLast());
        assertThat(kernel.ask(books, "find")).hasToString("{payer=bo}");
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
        history = history == null ? merged : new ComponentHistory(history).continuedIn(merged, Jar.digest(jar));
        versions.add(jar);
        install(jar);
        return jar;
    }

    private void rollBackTo(int version) {
        install(versions.get(version - 1));
    }

    private static RecordHistory.Records recordsOf(byte[] jar) {
        return new RecordHistory.Records(jar, LoadedProgram.load(jar));
    }

    /** Sends the kernel what a registry does, whether or not this release would. */
    private void install(byte[] jar) {
        records = running == null ? records : records.after(recordsOf(running), recordsOf(jar), 1);
        running = jar;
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
                history.componentNames(),
                null,
                records);
    }
}
