package dev.vatline.runtime.program;

import static dev.vatline.base.Versions.V5;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.Outcomes;
import dev.vatline.values.PlainRecord;
import dev.vatline.values.RecordType;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueReader;
import dev.vatline.values.Values;
import dev.vatline.values.directory.Order;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A record that travels or rests without its type is still migrated. */
class UntypedRecordsTest {
    private static final String SOURCE = """
            interface I extends Remote {
              Promise<String> show(List<Money> all); void keep(Object item); Promise<Object> kept(); Promise<Object> copy();
              void keepResult(Promise<Object> result); void set(long amount); void setEach(long amount);
              Promise<Money> pass(Promise<Money> quote); Promise<List<Promise<Money>>> wrap(Promise<Money> quote);
            }
            class A extends Durable<Void> implements I {
              Object item; Table<Long, Object> rows = table();
              public Promise<String> show(List<Money> all) { return Promise.of("" + all); }
              public void set(long amount) { ((Map<String, Object>) item).put("amount", amount); }
              public void setEach(long amount) { for (var each : ((Map<String, Object>) item).entrySet()) each.setValue(amount); }
              public void keepResult(Promise<Object> result) { item = result.get(); }
              public void keep(Object given) { item = given; }
              public Promise<Object> kept() {
                if (item != null) rows.put(1L, item);
                item = null;
                return Promise.of(rows.get(1L));
              }
              public Promise<Object> copy() { return Promise.of(new HashMap<>((Map<?, ?>) item)); }
              public Promise<Money> pass(Promise<Money> quote) { return quote; }
              public Promise<List<Promise<Money>>> wrap(Promise<Money> quote) { return Promise.of(List.of(quote)); }
            }""";
    private static final String EUROS = SOURCE + "record Money(long amount) {}";
    private static final String WITH_FEE = SOURCE + "record Money(long amount, long fee) {}";
    private static final String CENTS = SOURCE + """
            record Money(long amount) {
              record Euros(long amount) {}
              @Migration(from = 1) static Money of(Euros old) { return new Money(old.amount() * 100); }
            }""";

    private static final String RENAMED = SOURCE + """
            record Money(long cents) {
              record Euros(long amount) {}
              @Migration(from = 1) static Money of(Euros old) { return new Money(old.amount() * 100); }
            }""";
    private static final String RENAMED_AFTER_CENTS = RENAMED.replace("record Euros", """
            @Migration(from = 2) static Money ofCents(Euros old) { return new Money(old.amount()); } record Euros""");

    private static final String MAKER =
            EUROS.replace("Object item;", "Object item; A(Object first) { item = first; }") + """
            interface Makes extends Remote { void make(); }
            class Maker extends Durable<Void> implements Makes {
              public void make() { directory().create("holder", I.class, Blueprint.of(A.class, new Money(5))); }
            }""";

    record Money(long amount) {}

    record Quote(long amount) {}

    private byte[] jar = Jars.compile(EUROS);
    private LoadedProgram program = LoadedProgram.load(jar);
    private final ClassLoader first = program.durableClass("app.A").getClassLoader();
    private RecordHistory history = RecordHistory.NONE;
    private final Bench bench = new Bench(delivery ->
            new TurnRunner(new TurnScope(delivery).recalling(history::of), program.codeOf("app")).run(_ -> null));
    private final long object = bench.namingClasses(true).create("app.A");

    @Test
    void jsonIsReadInTheFormOfItsDate() {
        switchAt(100, CENTS);

        assertThat(show(json(99, 5), json(100, 500), json(1, 6)))
                .isEqualTo("[Money[amount=500], Money[amount=500], Money[amount=600]]");
    }

    @Test
    void jsonMayLackOnlyTheComponentsThatCameAfterIt() {
        switchAt(100, WITH_FEE);

        assertThat(show(json(99, 5))).isEqualTo("[Money[amount=5, fee=0]]");
        assertThatThrownBy(() -> show(json(100, 5))).hasMessageContaining("lacks the component \"fee\"");
        assertThatThrownBy(() -> show(PlainRecord.speltOutAt(99)))
                .hasMessageContaining("lacks the component \"amount\"");
    }

    @Test
    void aRecordIsFollowedThroughRenamesAndSeveralChanges() {
        switchAt(100, WITH_FEE.replace("Money", "Sum"));
        switchAt(200, CENTS.replace("Money", "Cents").replace("Euros(long amount", "Euros(long amount, long fee"));

        assertThat(show(json(99, 5), json(200, 7))).isEqualTo("[Cents[amount=500], Cents[amount=7]]");
    }

    @Test
    void jsonForAVersionThatWasRolledBackIsRefused() {
        switchAt(100, CENTS);
        switchAt(200, EUROS);

        assertThat(show(json(99, 5), json(200, 6))).isEqualTo("[Money[amount=5], Money[amount=6]]");
        assertThatThrownBy(() -> show(json(150, 500))).hasMessageContaining("only a later version can read");
    }

    @Test
    void plainDataKeepsItsFormOrItsDateInAFieldAndInARow() {
        bench.ask(object, "keep", List.of(euros(5), json(99, 6), json(100, 700)));
        bench.ask(object, "kept");
        switchAt(100, CENTS);

        assertThat(bench.ask(object, "show", bench.ask(object, "kept")))
                .isEqualTo("[Money[amount=500], Money[amount=600], Money[amount=700]]");
    }

    @Test
    void aMapThatMayBeInEitherFormIsRefused() {
        bench.ask(object, "keep", euros(5));
        assertThat(show(bench.ask(object, "copy"))).isEqualTo("[Money[amount=5]]");
        switchAt(100, CENTS);

        assertThatThrownBy(() -> show(bench.ask(object, "copy"))).hasMessageContaining("may be form 1 of Money");
    }

    @Test
    void aMapThatIsEditedAfterAMigrationIsRefused() {
        switchAt(100, CENTS);

        for (Object old : List.of(json(99, 5), euros(5))) {
            for (var edit : List.of(Map.entry("set", 700), Map.entry("set", 5), Map.entry("setEach", 700))) {
                bench.ask(object, "keep", old);
                bench.ask(object, edit.getKey(), edit.getValue());
                assertThatThrownBy(() -> show(bench.ask(object, "kept")))
                        .hasMessageContaining("may be form 1 of Money");
            }
        }
    }

    @Test
    void jsonThatCameAfterAMigrationCanBeEdited() {
        switchAt(100, CENTS);
        bench.ask(object, "keep", json(100, 0));
        bench.ask(object, "set", 700);

        assertThat(show(bench.ask(object, "kept"))).isEqualTo("[Money[amount=700]]");
    }

    @Test
    void aRecordThatIsKeptAsAnObjectIsNotMigratedAsAnother() {
        switchAt(100, CENTS);
        bench.ask(object, "keep", new Quote(500));

        assertThatThrownBy(() -> show(bench.ask(object, "kept"))).hasMessageContaining("may be form 1 of Money");
    }

    @Test
    void aRecordWhoseSenderNamedNoClassIsNotMigratedAsAnother() {
        switchAt(100, CENTS);
        bench.namingClasses(false).ask(object, "keep", new Quote(500));

        assertThatThrownBy(() -> show(bench.ask(object, "kept"))).hasMessageContaining("may be form 1 of Money");
    }

    @Test
    void aRecordIsNotMigratedAsAnotherWithTheSameSimpleName() {
        switchAt(100, CENTS);
        bench.ask(object, "keep", new Money(500));

        assertThatThrownBy(() -> show(bench.ask(object, "kept"))).hasMessageContaining("may be form 1 of Money");
    }

    @Test
    void aNamesakeIsReadUntilAMigrationMakesItAmbiguous() {
        bench.ask(object, "keep", new Money(5));
        assertThat(show(bench.ask(object, "kept"))).isEqualTo("[Money[amount=5]]");
        switchAt(100, CENTS);

        assertThatThrownBy(() -> show(bench.ask(object, "kept"))).hasMessageContaining("may be form 1 of Money");
        assertThat(bench.ask(object, "kept")).isEqualTo(Map.of("amount", 5L));
    }

    @Test
    void aRecordThatFitsOnlyThePresentFormIsReadAsThat() {
        switchAt(100, CENTS.replace("Euros(long amount", "Euros(long euros").replace("old.amount", "old.euros"));
        bench.ask(object, "keep", new Quote(500));

        assertThat(show(bench.ask(object, "kept"))).isEqualTo("[Money[amount=500]]");
    }

    @Test
    void onlyItsOwnClassMayLackAComponent() {
        bench.ask(object, "keep", List.of(euros(5), new Quote(6), Map.of("amount", 7), euros(8)));
        switchAt(100, WITH_FEE);
        List<?> kept = (List<?>) bench.ask(object, "kept");

        assertThat(show(kept.get(0), kept.get(3))).isEqualTo("[Money[amount=5, fee=0], Money[amount=8, fee=0]]");
        assertThatThrownBy(() -> show(kept.get(1))).hasMessageContaining("lacks the component \"fee\"");
        assertThatThrownBy(() -> show(kept.get(2))).hasMessageContaining("lacks the component \"fee\"");
    }

    @Test
    void aResultThatCameBeforeAComponentWasAddedMayLackIt() {
        bench.ask(object, "keepResult", oldQuote());
        switchAt(100, WITH_FEE);

        assertThat(show(bench.ask(object, "kept"))).isEqualTo("[Money[amount=5, fee=0]]");
    }

    @Test
    void aRecordThatCameAsAResultIsMigrated() {
        bench.ask(object, "keepResult", oldQuote());
        switchAt(100, RENAMED);

        assertThat(show(bench.ask(object, "kept"))).isEqualTo("[Money[cents=500]]");
    }

    @Test
    void aMapIsReadInTheOnlyFormThatHasItsKeysWheneverItCame() {
        switchAt(100, RENAMED);

        assertThat(show(json(99, 5), json(200, 6), Map.of("amount", 7), new Quote(8), Map.of("cents", 9)))
                .isEqualTo("[Money[cents=500], Money[cents=600], Money[cents=700], Money[cents=800], Money[cents=9]]");
        assertThatThrownBy(() -> show(Map.of("amount", 1, "cents", 1))).hasMessageContaining("WrongType");
        assertThatThrownBy(() -> show(Map.of())).hasMessageContaining("WrongType");
    }

    @Test
    void aMapThatFitsTwoEarlierFormsIsRefusedUnlessItSaysWhich() {
        switchAt(100, CENTS);
        switchAt(200, RENAMED_AFTER_CENTS);

        assertThatThrownBy(() -> show(Map.of("amount", 5))).hasMessageContaining("may be form 1 of Money");
        assertThatThrownBy(() -> show(json(300, 5))).hasMessageContaining("has no component \"amount\"");
        assertThat(show(
                        Map.of("@form", 1, "amount", 5),
                        Map.of("amount", 5, "@form", 2),
                        Map.of("@form", 3, "cents", 6)))
                .isEqualTo("[Money[cents=500], Money[cents=5], Money[cents=6]]");
    }

    @Test
    void aMapIsNotTakenForAnEarlierFormIfThePresentOneOnceHadItsKeys() {
        switchAt(100, CENTS);
        switchAt(
                200,
                CENTS.replace("Money(long amount)", "Money(long amount, long fee)")
                        .replace("* 100)", "* 100, 0)"));

        assertThat(show(json(150, 5))).isEqualTo("[Money[amount=5, fee=0]]");
        assertThatThrownBy(() -> show(Map.of("amount", 5))).hasMessageContaining("WrongType");
    }

    @Test
    void aRecordThatAVatGaveToAConstructorIsMigrated() {
        long holder = bench.construct("app.A", blueprintAt(V5));
        switchAt(100, CENTS);

        assertThat(show(bench.ask(holder, "kept"))).isEqualTo("[Money[amount=500]]");
    }

    @Test
    void aRecordThatAClientGaveToAConstructorIsMigrated() {
        switchAt(50, MAKER);
        long holder =
                bench.construct("app.A", Values.construction(Order.CONSTRUCTOR, List.of(euros(5)), bench.scope()));
        switchAt(100, RENAMED);

        assertThat(show(bench.ask(holder, "kept"))).isEqualTo("[Money[cents=500]]");
    }

    private Value blueprintAt(int version) {
        Topology cluster = new LoneKernel(() -> version);
        switchAt(50, MAKER);
        Bench kernel =
                new Bench("app", new VatRuntime(cluster, Bench.class.getClassLoader()).programs(Settings.DEFAULT)::run);
        kernel.ask(Names.host(0), "install", "app", Jar.digest(jar), null, List.of(), List.of(jar), null);
        Act.Send create = Bench.acts(kernel.call(kernel.create("app.Maker"), "make"), Act.Send.class)
                .getFirst();
        return ValueReader.read(create.message(), kernel.scope(), in -> {
            assertThat(in.nextName()).isEqualTo("create");
            return ((Order) in.nextValue(Shapes.of(Order.class))).construction().unpack(kernel.scope());
        });
    }

    @Test
    void plainDataKeepsItsClassAndItsDateInAFieldThatAVersionLacks() {
        bench.ask(object, "keep", List.of(euros(5), json(99, 6)));
        switchAt(100, EUROS.replace("item", "other"));
        bench.ask(object, "keep", new Quote(7));
        switchAt(200, CENTS);

        assertThat(bench.ask(object, "show", bench.ask(object, "kept")))
                .isEqualTo("[Money[amount=500], Money[amount=600]]");
    }

    record Offer(Quote quote, Object sum) {}

    @Test
    void aRecordIsKnownInsideAnotherAndAfterItsClassIsRenamed() {
        bench.ask(object, "keep", new Offer(new Quote(500), euros(5)));
        switchAt(100, EUROS.replace("Money", "Sum"));
        switchAt(200, CENTS.replace("Money", "Cents"));
        Map<?, ?> kept = (Map<?, ?>) bench.ask(object, "kept");

        assertThat(show(kept.get("sum"))).isEqualTo("[Cents[amount=500]]");
        assertThatThrownBy(() -> show(kept.get("quote"))).hasMessageContaining("may be form 1 of Cents");
    }

    @Test
    void aRecordThatIsKeptAsAnObjectIsShownUnderTheNamesThatItWasWrittenWith() {
        bench.ask(object, "keep", euros(5));
        switchAt(100, RENAMED);

        assertThat(bench.ask(object, "kept")).isEqualTo(Map.of("amount", 5L));
    }

    @Test
    void aSettledPromiseIsReturnedInThePresentForm() {
        switchAt(100, CENTS);

        assertThat(bench.ask(object, "pass", oldQuote())).isEqualTo(Map.of("amount", 500L));
    }

    @Test
    void aVeryLargeOneIsReturnedUnread() {
        switchAt(
                100,
                CENTS.replace("Promise<Money> pass(Promise<Money>", "Promise<List<Money>> pass(Promise<List<Money>>"));
        long promise = bench.fresh(Names.Kind.PROMISE);
        bench.settle(promise, Outcomes.of(Collections.nCopies(90_000, euros(5)), bench.scope()));

        assertThat(bench.call(object, "pass", bench.reference(promise)).outcome())
                .isEqualTo(new Outcome.Reference(promise));
    }

    @Test
    void aSettledPromiseInsideAResultStaysTheSamePromise() {
        switchAt(100, CENTS);
        Object quote = oldQuote();

        assertThat(bench.ask(object, "wrap", quote)).isEqualTo(List.of(quote));
    }

    @Test
    void aSettledPromiseInsideAResultIsShownUnderTheNamesThatItWasWrittenWith() {
        switchAt(100, RENAMED);

        assertThat(insideAResult(oldQuote())).isEqualTo(Map.of("amount", 5L));
    }

    @Test
    void twoEarlierFormsThatShareANameAreNeverShownUnderThePresentOne() throws ClassNotFoundException {
        long second = promiseInTheSecondOfThreeForms();

        assertThat(List.of(insideAResult(bench.reference(second)), insideAResult(oldQuote())))
                .containsOnly(Map.of("amount", 5L));
        assertThat(bench.ask(object, "pass", bench.reference(second))).isEqualTo(Map.of("cents", 5L));
        assertThat(bench.ask(object, "pass", oldQuote())).isEqualTo(Map.of("cents", 500L));
    }

    private long promiseInTheSecondOfThreeForms() throws ClassNotFoundException {
        switchAt(100, CENTS);
        Class<?> inCents = program.durableClass("app.A").getClassLoader().loadClass("app.Money");
        long second = bench.fresh(Names.Kind.PROMISE);
        bench.settle(second, Outcomes.of(RecordType.of(inCents).make(new Object[] {5L}), bench.scope()));
        switchAt(200, RENAMED_AFTER_CENTS);
        return second;
    }

    private Object insideAResult(Object promise) {
        Object inside = ((List<?>) bench.ask(object, "wrap", promise)).getFirst();
        return inside instanceof Promise<?> kept ? kept.get() : inside;
    }

    /** Of the first version's own class. */
    private Object euros(long amount) {
        try {
            return RecordType.of(first.loadClass("app.Money")).make(new Object[] {amount});
        } catch (ClassNotFoundException missing) {
            throw new IllegalStateException(missing);
        }
    }

    private Object oldQuote() {
        long promise = bench.fresh(Names.Kind.PROMISE);
        bench.settle(promise, Outcomes.of(euros(5), bench.scope()));
        return bench.reference(promise);
    }

    private Object show(Object... all) {
        return bench.ask(object, "show", List.of(all));
    }

    private static PlainRecord json(long dateMillis, long amount) {
        PlainRecord fields = PlainRecord.speltOutAt(dateMillis);
        fields.put("amount", amount);
        return fields;
    }

    private void switchAt(long nowMillis, String source) {
        var before = new RecordHistory.Records(jar, program);
        jar = Jars.compile(source);
        program = LoadedProgram.load(jar);
        history = history.after(before, new RecordHistory.Records(jar, program), nowMillis);
    }
}
