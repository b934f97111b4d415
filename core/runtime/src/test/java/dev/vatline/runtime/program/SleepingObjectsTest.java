package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects and rows that have had no turn through some versions. {@code -Dseeds=N} runs more random chains. */
@Tag("long")
class SleepingObjectsTest {
    private static final String TAKING =
            "BigDecimal ceiling; record Before(%s limit) {} @Migration(from = 1) void convert(Before old) { ceiling = BigDecimal.valueOf(old.limit()%s, 2); }";

    /** Each row has the members that the second version adds, and what the third makes of them. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long n = 5; | long m; record B(long n) {} @Migration(from = 1) void f(B b) { m = b.n(); } | make it Optional
            long n;     | BigDecimal n;                                                              | would be null in old objects
            long n = 5; | long n;                                                                    | still need its initializer
            long n;     | record N(long a) { @Migration(from = 1) static N of(long a) { return new N(a); } } N n; | would be null in old objects
            """)
    void anUpgradeIsRefusedIfASleeperWouldGetAnotherValue(String second, String third, String problem) {
        Versions app = new Versions(source("", "", "0"));
        assertThat(app.upgrade(source(second, "", "0"))).isEmpty();
        assertThat(app.upgrade(source(second + " int unrelated;", "", "0"))).isEmpty();
        assertThat(app.upgrade(source(third + " int unrelated;", "", "0")))
                .singleElement()
                .asString()
                .contains(problem);
        assertThat(new Versions(source(second, "", "0")).upgrade(source(third, "", "0")))
                .isEmpty();
    }

    @Test
    void aLateComponentCannotBecomeOneThatWouldBeNull() {
        String rows = "record Row(%s) {} Table<Long, Row> t = table();";
        Versions app = new Versions(source(rows.formatted("long cents"), "", "0"));
        assertThat(app.upgrade(source(rows.formatted("long cents, int fee"), "", "0")))
                .isEmpty();
        assertThat(app.upgrade(source(rows.formatted("BigDecimal cents, long fee"), "", "0")))
                .isEmpty();
        assertThat(app.upgrade(source(rows.formatted("BigDecimal cents, BigDecimal fee"), "", "0")))
                .singleElement()
                .asString()
                .contains("fee was added by an upgrade, and would be null in old records");
    }

    @Test
    void aLateComponentCannotBecomeOneThatWouldBeEmptyUnlessThatIsMeant() {
        String rows = "record Row(long cents%s) {} Table<Long, Row> t = table();";
        Versions app = new Versions(source(rows.formatted(""), "", "0"));
        assertThat(app.upgrade(source(rows.formatted(", long fee"), "", "0"))).isEmpty();
        byte[] optional = Jars.compile(source(rows.formatted(", Optional<Long> fee"), "", "0"));
        assertThat(app.upgrade(optional, false)).singleElement().asString().contains("would be empty");
        assertThat(app.upgrade(optional, true)).isEmpty();
    }

    @Test
    void aLateComponentCannotBecomeEmptyInAClassThatGainsAMigration() {
        String field = "record R(long cents%s) {} R r;";
        String optional =
                field.formatted(", Optional<Long> fee") + " record None() {} @Migration(from = 1) void f(None old) {}";
        Versions app = new Versions(source(field.formatted(""), "", "0"));
        assertThat(app.upgrade(source(field.formatted(", long fee"), "", "0"))).isEmpty();
        assertThat(app.upgrade(source(optional, "", "0")))
                .singleElement()
                .asString()
                .contains("would be empty");
        assertThat(app.upgrade(Jars.compile(source(optional, "", "0")), true)).isEmpty();
        assertThat(app.upgrade(source(optional, "", "1"))).isEmpty();
    }

    @Test
    void aComponentThatCameBesideAMigrationCannotBecomeOneThatWouldBeNull() {
        String members = "record R(long cents%s) {} R r; long limit;";
        String taking =
                members.replace("long limit;", TAKING.replaceFirst("%s", "long").replace("%s", ""));
        Versions app = new Versions(source(members.formatted(""), "", "0"));
        assertThat(app.upgrade(source(taking.formatted(", long fee"), "", "0"))).isEmpty();
        assertThat(app.upgrade(source(taking.formatted(", BigDecimal fee"), "", "0")))
                .singleElement()
                .asString()
                .contains("fee would be null");
    }

    /** A reader takes a record that lacks one component and has an unknown one for a rename. */
    @Test
    void aComponentIsNotRemovedFromBesideALateOne() {
        String rows = "record Row(long cents%s) {} Table<Long, Row> t = table();";
        Versions app = new Versions(source(rows.formatted(", String note"), "", "0"));
        assertThat(app.upgrade(source(rows.formatted(", String note, long fee"), "", "0")))
                .isEmpty();
        assertThat(app.upgrade(Jars.compile(source(rows.formatted(", long fee"), "", "0")), true))
                .singleElement()
                .asString()
                .contains("note is removed", "fee was added by an upgrade");
        assertThat(app.upgrade(Jars.compile(source(rows.formatted(", Optional<Long> fee"), "", "0")), true))
                .isEmpty();
    }

    @Test
    void aMigrationThatWasAcceptedEarlierParksASleeperUntilItCanTell() {
        Versions app = new Versions(source("", "", "0"));
        assertThat(app.upgrade(source("long limit = 100_000;", "", "limit"))).isEmpty();
        app.force(source(TAKING.formatted("long", ""), "", "ceiling"));
        assertThat(app.run("")).startsWith("parked: WrongType: field A.limit: the object was saved without it");
        assertThat(app.upgrade(source(TAKING.formatted("Optional<Long>", ".orElse(100_000L)"), "", "ceiling")))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("1000.00");
    }

    @Test
    void aMigrationCannotTakeAFieldThatNoVersionSaved() {
        Versions app = new Versions(source("long balance = 12_345;", "", "balance"));
        String misnamed = source(
                "long balance; record Before(long cents) {} @Migration(from = 1) void f(Before old) { balance = old.cents() * 10; }",
                "",
                "balance");
        assertThat(app.upgrade(misnamed))
                .satisfiesExactly(
                        first -> assertThat(first).startsWith("app.A.balance may have a saved value"),
                        second -> assertThat(second)
                                .isEqualTo("a migration takes app.A.cents, which no version has saved"));
        app.force(misnamed);
        assertThat(app.run("")).startsWith("parked: ");
        app.switchTo(1);
        assertThat(app.run("")).isEqualTo("12345");
    }

    @Test
    void aRecordsMigrationCannotTakeAComponentThatWouldBeNull() {
        Versions app = new Versions(source("record R(long cents) {} R r = new R(5);", "", "r"));
        String taking = "record R(String text) { record Old(long cents, %s unit) {}"
                + " @Migration(from = 1) static R of(Old old) { return new R(old.cents() + \" \" + old.unit()); } } R r;";
        assertThat(app.upgrade(source(taking.formatted("String"), "", "r")))
                .singleElement()
                .asString()
                .startsWith("app.A.r.unit would be null");
        assertThat(app.upgrade(source(taking.formatted("Optional<String>"), "", "r")))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("R[text=5 Optional.empty]");
    }

    @Test
    void aRecordCannotGainANullComponentWhileItsObjectGainsAMigration() {
        Versions app = new Versions(source("record R(long cents) {} R r = new R(5); long limit;", "", "r"));
        assertThat(app.upgrade(
                        source("record R(long cents, String unit) {} R r; " + TAKING.formatted("long", ""), "", "r")))
                .singleElement()
                .asString()
                .startsWith("app.A.r.unit would be null");
    }

    @Test
    void aClusterThatNeverRanARecordsFormCanKeepItsMigration() {
        String later = "record R(String text) { record Old(String unit) {}"
                + " @Migration(from = 1) static R of(Old old) { return new R(old.unit()); } } R r;";
        Versions app = new Versions(source("", "", "0"));
        assertThat(app.upgrade(source(later, "", "1"))).isEmpty();
        assertThat(app.upgrade(source(later, "", "2"))).isEmpty();
    }

    /** Both are saved as form 2, so the reader could not tell which it has. */
    @ParameterizedTest
    @ValueSource(strings = {"", "record None() {} @Migration(from = 1) void f(None old) {}"})
    void aRecordThatHasAMigrationIsNotReplacedByOneInTheSameForm(String more) {
        String euros = "record Euros(long n) { @Migration(from = 1) static Euros of(int n) { return new Euros(n); } }";
        Versions app = new Versions(source(euros + " Euros sum = new Euros(5);", "", "sum"));
        String cents = euros + more
                + " record Cents(long n) { @Migration(from = 1) static Cents of(Euros old) { return new Cents(100 * old.n()); } %s } Cents sum;";
        assertThat(app.upgradeVouchingFor(source(cents.formatted(""), "", "sum"), "keeps its name"))
                .first()
                .asString()
                .startsWith("app.A.sum#2 may have been saved by the record that its migration takes");

        String third = cents.formatted(
                "record Two(long n) {} @Migration(from = 2) static Cents of(Two old) { return new Cents(100 * old.n()); }");
        assertThat(app.upgradeKeepingNames(source(third, "", "sum"))).isEmpty();
        assertThat(app.run("")).isEqualTo("Cents[n=500]");
    }

    @Test
    void anAdoptedObjectWhoseRecordMayHaveBeenReplacedIsParked() {
        String euros = "record Euros(long n) { @Migration(from = 1) static Euros of(int n) { return new Euros(n); } }";
        Versions app = new Versions(source(euros + " Euros sum = new Euros(5);", "", "sum"));

        String cents = euros
                + " record Cents(long n) { @Migration(from = 1) static Cents of(Euros old) { return new Cents(100 * old.n()); } %s } Cents sum;";
        app.adopt(source(cents.formatted(""), "", "sum"));
        assertThat(app.run("")).startsWith("parked: ").endsWith("add a @Migration from form 2 too");

        String third = cents.formatted(
                "record Two(long n) {} @Migration(from = 2) static Cents of(Two old) { return new Cents(100 * old.n()); }");
        app.force(source(third, "", "sum"));
        assertThat(List.of(app.run(""), app.run(""))).containsOnly("Cents[n=500]");
    }

    @Test
    void aRecordThatAMigrationTakesCanGainOneIfThatIsMeant() {
        String cents =
                "record Cents(long n) { @Migration(from = 1) static Cents of(Euros old) { return new Cents(100 * old.n()); } } Cents sum;";
        Versions app = new Versions(source("record Euros(long n) {} Euros sum = new Euros(5);", "", "sum"));
        assertThat(app.upgradeKeepingNames(source("record Euros(long n) {}" + cents, "", "sum")))
                .isEmpty();
        String third =
                "record Euros(long n) { record Old(long n) {} @Migration(from = 1) static Euros of(Old old) { return new Euros(old.n()); } }"
                        + cents;
        byte[] jar = Jars.compile(source(third, "", "sum"));
        assertThat(app.upgrade(jar, true)).hasSize(1);
        assertThat(app.upgrade(jar, false, "record:app.A.sum")).isEmpty();
        assertThat(app.upgrade(source(third, "", "sum.n()"))).isEmpty();
        assertThat(app.run("")).isEqualTo("500");
    }

    @Test
    void aClusterThatSkippedAFormCanBeUpgradedAgain() {
        Versions app = new Versions(source("long euros = 5;", "", "euros"));
        String third = """
                long mills; record One(long euros) {} record Two(long cents) {}
                @Migration(from = 1) void f(One old) { mills = old.euros() * 1000; }
                @Migration(from = 2) void g(Two old) { mills = old.cents() * 10; }""";
        assertThat(app.upgrade(source(third, "", "mills"))).isEmpty();
        assertThat(app.upgrade(source(third, "", "(mills + 1)"))).isEmpty();
        assertThat(app.run("")).isEqualTo("5001");
    }

    @Test
    void aClusterThatFirstMetAClassInALaterFormCanBeUpgradedAgain() {
        Versions app = new Versions(source("", "", "0"));
        String added = "static class B extends Durable<Void> { " + TAKING.formatted("long", "") + " }";
        assertThat(app.upgrade(source(added, "", "1"))).isEmpty();
        assertThat(app.upgrade(source(added, "", "2"))).isEmpty();
    }

    @Test
    void aClusterThatSkippedAFieldCanTakeTheMigrationThatOthersNeed() {
        Versions app = new Versions(source("", "", "0"));
        String taking = TAKING.formatted("Optional<Long>", ".orElse(100_000L)");
        assertThat(app.upgrade(source(taking, "", "ceiling")))
                .singleElement()
                .asString()
                .contains("no version has saved; if you mean it, allow removals");
        assertThat(app.upgrade(Jars.compile(source(taking, "", "ceiling")), true))
                .isEmpty();
        assertThat(app.upgrade(source(taking, "", "ceiling.negate()"))).isEmpty();
        assertThat(app.run("")).isEqualTo("-1000.00");
    }

    @Test
    void aMigrationThatIsChangedCannotTakeAFieldThatNoVersionSaved() {
        Versions app = new Versions(source("long limit;", "", "0"));
        assertThat(app.upgrade(source(TAKING.formatted("long", ""), "", "0"))).isEmpty();
        assertThat(app.upgrade(source(TAKING.formatted("long cents, long", ""), "", "0")))
                .containsExactly("a migration takes app.A.cents, which no version has saved");
    }

    @Test
    void aSchemaThatAReleaseSavedLearnsWhichPartsCameLate() {
        Schema newest = schema("long early; long late;");
        Schema saved = merged(schema("long early;"), newest).inPlaceOf(newest);
        assertThat(new Upgrade(saved, schema("BigDecimal early; BigDecimal late;")).problems(false))
                .map(Upgrade.Problem::near)
                .containsExactly("app.A.late");
    }

    @Test
    void aMigrationThatAReleaseDeployedMayGoOnAssigningAField() {
        Schema first = schema("long n; record None() {} @Migration(from = 1) void f(None old) { n = 1; }");
        Schema noted = schema("long n; record None() {} @Migration(from = 1) void f(None old) {}");
        assertThat(new Upgrade(merged(Schema.empty(), first).inPlaceOf(noted), first).problems(false))
                .isEmpty();
    }

    @Test
    void whatAReleaseRemovedAndAddedAgainIsLate() {
        Schema with = schema("long n = 100;");
        Schema saved = merged(merged(with, schema("")), with).inPlaceOf(with);
        assertThat(new Upgrade(saved, schema("long n = 5000;")).problems(false))
                .map(Upgrade.Problem::near)
                .containsExactly("app.A.n");
    }

    @Test
    void whatCameWithItsParentUnderAReleaseIsNotLate() {
        String fee = "record Fee(%s cents%s) {} Fee fee;";
        Schema first = schema("");
        Schema second = schema(fee.formatted("long", ""));
        Schema third = schema(fee.formatted("long", ", long tax"));
        Schema wider = schema(fee.formatted("BigDecimal", ", BigDecimal tax"));

        assertThat(new Upgrade(merged(merged(first, second), third).inPlaceOf(third), wider).problems(false))
                .map(Upgrade.Problem::near)
                .containsExactly("app.A.fee.tax");
        assertThat(new Upgrade(merged(first.afterUnknownVersion(third), third).inPlaceOf(third), wider).problems(false))
                .map(Upgrade.Problem::near)
                .containsExactly("app.A.fee.cents", "app.A.fee.tax");
    }

    private static Schema merged(Schema earlier, Schema next) {
        return new Upgrade(earlier, next).merged();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 8));
    }

    /** Whatever the check accepts, a twin that had a turn under every version must agree with one that slept. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aSleeperEndsAsItsBusyTwinDoes(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        Design design = new Design(null, null, null, null);
        Versions app = new Versions(design.source());
        List<Long> sleepers = new ArrayList<>(List.of(app.create(), app.create(), app.create()));
        int versions = 1;
        for (int change = 0; change < 7; change++) {
            Design next = design.changed(random);
            if (app.upgrade(next.source()).isEmpty()) {
                design = next;
                versions++;
                app.run("");
                if (random.nextInt(3) == 0) {
                    app.run(sleepers.get(random.nextInt(2)), "");
                }
                if (random.nextInt(3) == 0) {
                    app.switchTo(1 + random.nextInt(versions));
                    app.run(sleepers.get(random.nextInt(2)), "");
                    app.switchTo(versions);
                }
            }
        }
        String busy = app.run("");
        assertThat(busy).startsWith("[");
        for (long sleeper : sleepers) {
            assertThat(app.run(sleeper, "")).as(design.source()).isEqualTo(busy);
        }
    }

    /**
     * A version with at most one field {@code n} and one component {@code fee}, each null until it has been added.
     *
     * @param taken the type as which a migration has taken the field over
     */
    private record Design(String field, String initializer, String taken, String component) {
        Design changed(Random random) {
            if (random.nextInt(3) == 0) {
                return new Design(field, initializer, taken, wider(component, random));
            } else if (field == null) {
                return new Design("int", random.nextBoolean() ? "7" : "", null, component);
            } else if (taken != null || random.nextInt(3) == 0) {
                return new Design(
                        field, initializer, random.nextBoolean() ? "BigDecimal" : "Optional<BigDecimal>", component);
            }
            // An initializer may be dropped or spelt out, or give another value.
            String first = random.nextInt(4) == 0 ? "9" : initializer.isEmpty() ? "0" : initializer;
            return new Design(wider(field, random), random.nextBoolean() ? first : "", null, component);
        }

        private static String wider(String type, Random random) {
            return type == null ? "int" : type.equals("int") && random.nextBoolean() ? "long" : "BigDecimal";
        }

        String source() {
            String first = field == null || initializer.isEmpty() ? "0" : initializer;
            String members = "record Row(long cents%s) {} Table<Long, Row> t = table();"
                            .formatted(component == null ? "" : ", " + component + " fee")
                    + " A() { t.put(1L, new Row(5%s)); }"
                            .formatted(component == null ? "" : ", " + number(component, "0"));
            if (taken != null) {
                members +=
                        " String text; record Before(%s n) {} @Migration(from = 1) void f(Before old) { text = \"\" + old.n()%s; }"
                                .formatted(
                                        taken,
                                        taken.startsWith("Optional") ? ".orElse(new BigDecimal(" + first + "))" : "");
            } else if (field != null) {
                members += " %s n%s;".formatted(field, initializer.isEmpty() ? "" : " = " + number(field, initializer));
            }
            String shown = taken != null ? "text" : field != null ? "n" : "0";
            return Versions.source(
                    members, "case '' -> t.put(1L, t.get(1L));", "Arrays.asList(" + shown + ", t.get(1L))");
        }

        private static String number(String type, String digits) {
            return type.equals("BigDecimal") ? "new BigDecimal(" + digits + ")" : digits;
        }
    }

    private static Schema schema(String members) {
        byte[] jar = Jars.compile(source(members, "", "0"));
        return Schema.of(jar, LoadedProgram.load(jar).durableTypes());
    }
}
