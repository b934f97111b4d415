package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Jars;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a program saves is kept as it is, or something is refused or parked. */
class SilentChangesTest {
    @Test
    void aRecordThatAMigrationTakesIsConvertedByItsOwnFirst() {
        Versions app = new Versions(source(
                "record Amount(long units) {} Amount fee = new Amount(100), balance = new Amount(100);", "", "0"));
        assertThat(app.upgrade(source("""
                record Amount(long tenths) { record Old(long units) {} @Migration(from = 1) static Amount of(Old old) { return new Amount(old.units() * 10); } }
                record Balance(Amount total) { @Migration(from = 1) static Balance of(Amount old) { return new Balance(old); } }
                Amount fee; Balance balance;""", "", "fee.tenths() + ' ' + balance.total().tenths()")))
                .isEmpty();
        assertThat(List.of(app.run(""), app.run(""))).containsOnly("1000 1000");
    }

    @Test
    void aNewConstructorCannotRoundAListInPlace() {
        String rates =
                "record Rates(Map<String, List<BigDecimal>> all) { %s } Rates saved = new Rates(Map.of(\"a\", List.of(new BigDecimal(\"1.239\"))));";
        Versions app = new Versions(source(rates.formatted(""), "", "saved"));
        assertThat(app.upgrade(source(
                        rates.formatted(
                                "Rates { all.get(\"a\").replaceAll(rate -> rate.setScale(2, RoundingMode.DOWN)); }"),
                        "",
                        "saved")))
                .isEmpty();
        assertThat(app.run("")).startsWith("parked: WouldLoseData");
        app.switchTo(1);
        assertThat(app.run("")).contains("1.239");
    }

    @Test
    void aNewConversionCannotRoundWhatWasSaved() {
        Versions app = new Versions(converting("saved"));
        assertThat(app.upgrade(converting("saved.setScale(2, RoundingMode.DOWN)"), false))
                .isEmpty();
        assertThat(app.run("")).startsWith("parked: WouldLoseData");
        app.switchTo(1);
        assertThat(app.run("")).isEqualTo("1.239");
    }

    /** Each row has what a class is saved as, and how that is made from its bytes and gives them back. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Map<String, byte[]> | Map.of("a", bytes)                  | saved.it().get("a")
            Set<byte[]>         | Set.of(bytes)                       | saved.it().iterator().next()
            Set<Part>           | Set.of(new Part(bytes))             | saved.it().iterator().next().bytes()
            Part[]              | new Part[] {new Part(bytes)}        | saved.it()[0].bytes()
            Deque<Part>         | new ArrayDeque<>(List.of(new Part(bytes))) | saved.it().peek().bytes()
            Raw                 | new Raw(bytes[0])                   | new byte[] {saved.it().only}
            """)
    void aConversionCanCopyWhatHasNoEquals(String type, String saved, String restored) {
        Map<String, byte[]> files = Jars.classes(source("""
                public record Part(byte[] bytes) {} public record Saved(%s it) {}
                public static final class Raw { final byte only; Raw(byte only) { this.only = only; } }
                public static final class OfRaw implements Conversion<Raw, Byte> {
                  public Byte save(Raw raw) { return raw.only; } public Raw restore(Byte saved) { return new Raw(saved); } }
                public static final class Seal { final byte[] bytes; Seal(byte[] bytes) { this.bytes = bytes.clone(); }
                  public int hashCode() { return 0; }
                  public boolean equals(Object other) { return other instanceof Seal seal && Arrays.equals(bytes, seal.bytes); } }
                public static final class OfSeal implements Conversion<Seal, Saved> {
                  public Saved save(Seal seal) { byte[] bytes = seal.bytes.clone(); return new Saved(%s); }
                  public Seal restore(Saved saved) { return new Seal(%s); } }
                Seal seal = new Seal(new byte[] {7});""".formatted(type, saved, restored), "", "seal.bytes[0]"));
        files.put(
                "META-INF/services/dev.vatline.api.Conversion",
                "app.A$OfSeal\napp.A$OfRaw".getBytes(StandardCharsets.UTF_8));
        assertThat(new Versions(Jars.zip(files)).run("")).isEqualTo("7");
    }

    /** Each row has what stands before the class, its parent, and its members in two versions. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            abstract class B extends Durable<Void> { B() { setUp(); } abstract void setUp(); } | B             | void setUp() {} | long n; void setUp() { n = 1; }
            ''                                                                                 | Durable<Void> | ''              | long n; A() { D.apply(this); } static class D { static void apply(A a) { a.n = 1; } }
            interface S { void set(A a); }                                                     | Durable<Void> | ''              | long n; A() { S s = new D(); s.set(this); } static class D implements S { public void set(A a) { a.n = 1; } }
            interface S { void setUp(); default void start() { setUp(); } } abstract class B extends Durable<Void> implements S { B() { start(); } } | B | public void setUp() {} | long n; public void setUp() { n = 1; }
            """)
    void aNewFieldThatOtherCodeSetsDuringConstructionIsRefused(
            String others, String parent, String before, String after) {
        Versions app = new Versions(others + source(before, "", "0").replace("Durable<Void>", parent));
        assertThat(app.upgrade(others + source(after, "", "0").replace("Durable<Void>", parent)))
                .singleElement()
                .asString()
                .contains("n is new, and the constructor sets");
    }

    @Test
    void aMessageThatAConstructorSendsIsNoPartOfConstruction() {
        String sending = "A() { export(I.class, this).run(\"go\"); }";
        Versions app = new Versions(source(sending, "", "0"));
        assertThat(app.upgrade(source(sending + " long n;", "case 'go' -> n++;", "n")))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            today = table();
            today = null;
            { var spare = past; past = today; today = spare; }
            { past.put(1L, 1L); past = table(); }
            other = new B(today);
            """)
    void aTableFieldCannotBeGivenAnotherTable(String change) {
        Versions app = new Versions(source("""
                Table<Long, Long> today = table(), past = table(); I other; A() { today.put(1L, 500L); }
                static class B extends Durable<Void> implements I { Table<Long, Long> t; B(Table<Long, Long> t) { this.t = t; }
                  public Promise<String> run(String what) { return null; } }""", "case 'go' -> " + change, "0"));
        assertThat(app.run("go")).startsWith("failed: ").contains("was given another table");
    }

    @Test
    void aTableThatHasNoRowsCanBeMadeAgain() {
        Versions app = new Versions(
                source("Table<Long, Long> t;", "case 'go' -> { t = table(); t.put(1L, 5L); }", "t.get(1L)"));
        assertThat(List.of(app.run("go"), app.run(""))).containsOnly("5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Set<String>       | Collections.unmodifiableSet(new TreeSet<>(String.CASE_INSENSITIVE_ORDER))
            Map<String, Long> | Collections.unmodifiableMap(new TreeMap<>(String.CASE_INSENSITIVE_ORDER))
            Failure           | new Failure(Failure.Certainty.THREW, "Rejected", null, "bank")
            Object            | Collections.singletonMap(null, "x")
            """)
    void whatWouldComeBackDifferentFailsItsTurn(String type, String value) {
        Versions app = new Versions(source(type + " saved;", "case 'go' -> saved = " + value + ";", "(saved == null)"));
        assertThat(app.run("go")).startsWith("failed: ");
        assertThat(app.run("")).isEqualTo("true");
    }

    @Test
    void aBlueprintsArgumentsReachTheConstructorOfTheirKindOrNone() {
        Versions app = new Versions(source("""
                String made; A() {} A(long cents) { made = "long"; } A(BigDecimal euros) { made = "decimal"; }
                A(String name) { made = "text"; } A(UUID id) { made = "id"; }""", "", "made"));
        assertThat(app.run(app.create(500L), "")).isEqualTo("long");
        assertThat(app.run(app.create(new BigDecimal("500")), "")).isEqualTo("decimal");
        assertThat(app.run(app.create("500"), "")).isEqualTo("text");
        assertThatThrownBy(() -> app.create(new UUID(1, 2))).hasMessageContaining("fit several constructors");
    }

    private static byte[] converting(String restored) {
        Map<String, byte[]> files = Jars.classes(source("""
                public static final class Rate { final BigDecimal value; Rate(BigDecimal value) { this.value = value; } }
                public static final class OfRate implements Conversion<Rate, BigDecimal> {
                  public BigDecimal save(Rate rate) { return rate.value; }
                  public Rate restore(BigDecimal saved) { return new Rate(%s); } }
                Rate rate = new Rate(new BigDecimal("1.239"));""".formatted(restored), "", "rate.value"));
        files.put("META-INF/services/dev.vatline.api.Conversion", "app.A$OfRate".getBytes(StandardCharsets.UTF_8));
        return Jars.zip(files);
    }
}
