package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A record that takes the place of another type converts all that the other saved, whatever form that was in. */
class ReplacedTypesTest {
    private static final String CENTS =
            " record Cents(long n) { @Migration(from = 1) static Cents of(%s old) { return new Cents(100 * %s); } } Cents sum;";

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 2", "3, 2", "2, 3", "3, 3"})
    void everyCaseOfASealedInterfaceIsConverted(int formOfCase, int formOfRecord) {
        String entries = "sealed interface Entry {} record Debit(long n) implements Entry { %s }"
                .formatted(migrations("Debit", 1, formOfCase));
        Versions app = new Versions(
                source(entries + " Table<Long, Entry> t = table(); A() { t.put(1L, new Debit(30)); }", "", "0"));
        String postings = entries + " Table<Long, Posting> t = table(); record Posting(long n) {"
                + " @Migration(from = 1) static Posting of(Entry old) { return new Posting(-((Debit) old).n()); } %s }"
                        .formatted(migrations("Posting", 2, formOfRecord));

        assertThat(app.upgradeKeepingNames(source(postings, "case '' -> t.put(1L, t.get(1L));", "t.get(1L).n()")))
                .isEmpty();
        assertThat(List.of(app.run(""), app.run(""))).containsOnly("-30");
    }

    @Test
    void aRecordWithTheNameAndFormOfACaseIsRefused() {
        String entries = "sealed interface Entry {} record Debit(long n) implements Entry { %s }"
                .formatted(migrations("Debit", 1, 2));
        Versions app = new Versions(source(entries + " Entry sum = new Debit(30);", "", "0"));
        String twin = " sealed interface Sum {} @SavedAs(\"Debit\")"
                + CENTS.formatted("Entry", "((Debit) old).n()").replace("n) {", "n) implements Sum {");

        assertRefused(app.upgrade(source(entries + twin, "", "sum")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Promise<Euros>           | old.get().n()
            Promise<Optional<Euros>> | old.get().get().n()
            Money                    | old.n
            """)
    void aRecordInTheSameFormIsFoundBehindWhatIsSavedAsItsContent(String type, String euros) {
        Versions app = new Versions(withMoney(type + " sum;"));

        assertRefused(app.upgrade(withMoney(CENTS.formatted(type, euros)), false));
    }

    @Test
    void aMigrationThatTakesTheWrongTypeIsToldWhichToTake() {
        Versions app = new Versions(source("Map<String, Long> sum = Map.of(\"ann\", 5L);", "", "0"));
        String cents = CENTS.replace("Cents sum", "Map<String, Cents> sum");

        assertThat(app.upgrade(source(cents.formatted("long", "old"), "", "sum")))
                .singleElement()
                .asString()
                .endsWith("let the migration take Long");
        assertThat(app.upgrade(source(cents.formatted("Long", "old"), "", "sum")))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("{ann=Cents[n=500]}");
    }

    private static void assertRefused(List<String> problems) {
        assertThat(problems)
                .singleElement()
                .asString()
                .contains("may have been saved by the record that its migration takes");
    }

    private static byte[] withMoney(String members) {
        Map<String, byte[]> files = Jars.classes(source("""
                public record Euros(long n) { %s }
                public static final class Money { final long n; Money(long n) { this.n = n; } }
                public static final class OfMoney implements Conversion<Money, Euros> {
                  public Euros save(Money money) { return new Euros(money.n); }
                  public Money restore(Euros saved) { return new Money(saved.n()); } }
                %s""".formatted(migrations("Euros", 1, 2), members), "", "0"));
        files.put("META-INF/services/dev.vatline.api.Conversion", "app.A$OfMoney".getBytes(StandardCharsets.UTF_8));
        return Jars.zip(files);
    }

    private static String migrations(String record, int from, int form) {
        return IntStream.range(from, form)
                .mapToObj(each ->
                        "record F%2$d(long n) {} @Migration(from = %2$d) static %1$s of(F%2$d old) { return new %1$s(old.n()); }"
                                .formatted(record, each))
                .collect(Collectors.joining(" "));
    }
}
