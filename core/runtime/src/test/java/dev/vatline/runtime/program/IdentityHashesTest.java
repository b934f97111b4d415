package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.LibraryJars.GUAVA;
import static dev.vatline.runtime.program.LibraryJars.KOTLIN;
import static dev.vatline.runtime.program.LibraryJars.LANG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Bench;
import java.time.Period;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No identity hash reaches a program's results. Where the JDK's hash or text has none, a program gets just that. */
@Tag("long")
class IdentityHashesTest {
    private static final String TYPES = """
            enum Ccy { EUR, @SavedAs("EUR2") RENAMED, USD {} } record Key(String owner, Object ccy) {} static class Plain {}
            record Own(Object it) { public final int hashCode() { return 7 * it.hashCode(); } }
            static class Child extends Plain { public int hashCode() { return super.hashCode(); }
              public String toString() { return super.toString(); } }
            record Sample(boolean a, char b, long c, double d, float e, String f, List<Object> g) {}
            """;

    record Sample(boolean a, char b, long c, double d, float e, String f, List<Object> g) {}

    /** Each hashes {@code x}, and must give the same for a constant as for its name. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "x.hashCode()",
                "new Key(\"ann\", x).hashCode()",
                "new Own(new Key(null, x)).hashCode()",
                "List.of(1, Set.of(x, 2), Map.of(x, x, 3, Optional.of(x))).hashCode()",
                "Map.entry(5, x).hashCode()",
                "new Table.Row<>(1, x).hashCode() + Promise.of(x).hashCode()",
                "Objects.hash(1, x) + Objects.hashCode(x)",
                "Arrays.hashCode(new Object[] {x})",
                "Arrays.deepHashCode(new Object[] {new Object[] {x}, new int[] {1}})",
                "Stream.of(x).mapToInt(Object::hashCode).sum()",
                "Stream.of(new Key(\"\", x)).mapToInt(Key::hashCode).sum()",
                "\"%h %d %H\".formatted(x, 5, List.of(x))"
            })
    void aConstantIsHashedByItsName(String hash) {
        assertHashedByName(List.of(), hash);
    }

    @Test
    void aLibraryHashesAConstantByItsName() {
        assertHashedByName(
                GUAVA, "com.google.common.base.Objects.hashCode(x, com.google.common.collect.ImmutableSet.of(x, 1))");
        assertHashedByName(LANG, "new org.apache.commons.lang3.builder.HashCodeBuilder().append(x).toHashCode()");
        assertHashedByName(KOTLIN, "new kotlin.Pair<>(1, x).hashCode()");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ImmutableMultimap.of(1, x)",
                "LinkedListMultimap.create(com.google.common.collect.ImmutableMultimap.of(com.google.common.collect.ImmutableList.of(x), 1))",
                "ImmutableMultiset.of(x, x)",
                "HashMultiset.create(List.of(x))",
                "ImmutableTable.of(1, x, x)"
            })
    void aClassBesideALibrarysCollectionsHashesAConstantByItsName(String value) {
        assertHashedByName(GUAVA, "com.google.common.collect." + value + ".hashCode()");
        assertThat(run(
                        GUAVA,
                        "var x = Ccy.EUR; var one = com.google.common.collect.%1$s; var all = new HashSet<Object>(List.of(one)); one.hashCode(); result = all.contains(one) && all.contains(com.google.common.collect.%1$s);"
                                .formatted(value)))
                .isEqualTo(true);
    }

    @Test
    void anOpenRangeHasNoIdentityInItsHash() {
        assertThat(run(GUAVA, "result = com.google.common.collect.Range.atLeast(2).hashCode();"))
                .hasToString("63");
    }

    @Test
    void aTableFindsALibrarysMapInsideAProgramsHash() {
        assertThat(run(GUAVA, """
                var rates = new HashMap<Object, Integer>(Map.of(com.google.common.collect.ImmutableMap.of(Ccy.EUR, 1, Ccy.USD, 2), 7));
                result = new Object() {
                    public int hashCode() { return rates.getOrDefault(com.google.common.collect.ImmutableMap.of(Ccy.EUR, 1, Ccy.USD, 2), 0); }
                }.hashCode();""")).hasToString("7");
    }

    @Test
    void aLibrarysListStillFindsAnEqualOneInATable() {
        assertThat(
                        run(
                                GUAVA,
                                "result = new HashSet<>(Set.of(List.of(Ccy.EUR))).contains(com.google.common.collect.ImmutableList.of(Ccy.EUR));"))
                .isEqualTo(true);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Ccy.EUR.hashCode() + Stream.of(Ccy.EUR).mapToInt(Ccy::hashCode).sum() | 138052
            new byte[0].hashCode() + new Plain().hashCode() + new Child().hashCode() | 3
            System.identityHashCode("a") + new ArrayDeque<>().hashCode()  | 2
            MathContext.DECIMAL64.hashCode() == MathContext.DECIMAL64.toString().hashCode() | true
            "" + new byte[0] + new Plain() + new Child()                  | [B@1app.App$Plain@1app.App$Child@1
            new Key("ann", new byte[0])                                   | Key[owner=ann, ccy=[B@1]
            List.of(Map.of(1, Optional.of(new int[0]))).toString()        | [{1=Optional[[I@1]}]
            new Table.Row<>(1, Map.entry(2, new int[0]))                  | Row[key=1, value=2=[I@1]
            new StringBuilder().append(new int[0]).insert(0, new Object()) | java.lang.Object@1[I@1
            String.format("%s %d", new int[0], 5)                         | [I@1 5
            Objects.toString(new int[0], "") + Objects.toIdentityString(5) | [I@1java.lang.Integer@1
            Arrays.toString(new int[1][0])                                | [[I@1]
            Arrays.deepToString(new Object[][] {{new int[1], new Object()}}) | [[[0], java.lang.Object@1]]
            Stream.of(new Plain()).map(Plain::toString).toList()          | [app.App$Plain@1]
            new java.text.DecimalFormatSymbols(Locale.US).hashCode() == Locale.US.hashCode() | true
            (Runnable) () -> {}                                           | app.App$$Lambda@1
            """)
    void whatHasOnlyAnIdentityShowsNone(String expression, String shown) {
        assertThat(run(List.of(), "result = \"\" + (" + expression + ");")).isEqualTo(shown);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Set.of(x, x)",
                "Map.of(x, 1, x, 2)",
                "Stream.of(x, x).collect(Collectors.toMap(_ -> 1, it -> it))"
            })
    void theMessageAboutARepeatedItemShowsNoIdentity(String making) {
        assertThat(run(
                        List.of(),
                        "Object x = new int[0]; try { " + making
                                + "; } catch (RuntimeException e) { result = e.getMessage(); }"))
                .asString()
                .endsWith("[I@1");
    }

    @Test
    void otherHashesAndTextsAreTheJdks() {
        Sample sample = new Sample(
                true,
                'b',
                -5L << 40,
                0.1,
                2.5f,
                "f",
                List.of(Map.of(1, Period.ofDays(2)), Set.of("s"), Optional.empty()));
        Object[] nested = {new long[] {7}, new Object[] {sample, null}};

        assertThat(run(List.of(), """
                Sample sample = new Sample(true, 'b', -5L << 40, 0.1, 2.5f, "f", List.of(Map.of(1, Period.ofDays(2)), Set.of("s"), Optional.empty()));
                Object[] nested = {new long[] {7}, new Object[] {sample, null}};
                result = Arrays.deepToString(nested) + Arrays.deepHashCode(nested);""")).isEqualTo(Arrays.deepToString(nested) + Arrays.deepHashCode(nested));
    }

    @Test
    void aTableFindsAKeyThatHasKeptItsHashSince() {
        assertThat(run(List.of(), """
                final class Price { Ccy ccy = Ccy.EUR; int hash; void seal() { hash = hashCode(); }
                  public boolean equals(Object o) { return o instanceof Price p && ccy == p.ccy; }
                  public int hashCode() { return hash != 0 ? hash : Objects.hash(ccy); } }
                var all = new HashSet<Price>(); var key = new Price(); all.add(key); key.seal();
                result = all.contains(key);""")).isEqualTo(true);
    }

    @Test
    @ExpectedToFail(value = "Each such object has the hash 1", withExceptions = AssertionError.class)
    void keysThatAreMadeOfIdentitiesDoNotCollideInATable() {
        assertThat(comparisonsAmongAThousand("Objects.hash(from, to)")).isLessThan(1000);
    }

    @Test
    @ExpectedToFail(value = "A hash that is kept could be used for anything", withExceptions = AssertionError.class)
    void keysThatKeepTheirIdentitiesHashesDoNotCollideInATable() {
        assertThat(comparisonsAmongAThousand("kept == 0 ? kept = Objects.hash(from, to) : kept"))
                .isLessThan(1000);
    }

    @Test
    void aTableFindsAKeyByAnEqualOneOfAnotherClass() {
        assertThat(run(List.of(), """
                interface Priced {}
                class Fresh implements Priced { public boolean equals(Object o) { return o instanceof Priced; }
                  public int hashCode() { return Objects.hash(Ccy.EUR); } }
                class Kept implements Priced { int hash = Objects.hash(Ccy.EUR); public int hashCode() { return hash; }
                  public boolean equals(Object o) { return o instanceof Priced; } }
                class Base { public boolean equals(Object o) { return o instanceof Base; } public int hashCode() { return Objects.hash(Ccy.EUR); } }
                class Heir extends Base { int hash = Objects.hash(Ccy.EUR); public int hashCode() { return hash; } }
                result = new HashSet<>(List.of(new Fresh(), new Kept(), new Base(), new Heir())).size();""")).isEqualTo(2L);
    }

    private static long comparisonsAmongAThousand(String hash) {
        return (Long) run(List.of(), pairWith(hash) + """
                var all = new HashSet<Pair>();
                for (int i = 0; i < 1000; i++) all.add(new Pair(new Plain(), new Plain()));
                result = compared[0];""");
    }

    private static String pairWith(String hash) {
        return """
                long[] compared = {0};
                class Pair { final Object from, to; int kept; Pair(Object a, Object b) { from = a; to = b; }
                  public boolean equals(Object o) { compared[0]++; return o instanceof Pair p && from == p.from && to == p.to; }
                  public int hashCode() { return %s; } }
                """.formatted(hash);
    }

    /** Release 0.4.0 fitted each count in 64 MiB. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            80000   | String.format("B%07d", i)
            1000000 | key.hashCode()
            250000  | key.toString()
            180000  | String.valueOf(key)
            200000  | Arrays.toString(new Object[] {"a", i})
            140000  | Set.of(1, 2)
            """)
    void aValueWithNoIdentityTakesLittleOfTheTurnsMemory(long count, String statement) {
        long times = count * Meter.MAX_ALLOCATED_BYTES / (64 << 20);
        String loop = "var key = new Key(\"ann\", 5L); int i = 0; for (; i < %d; i++) %s; result = i;"
                .formatted(times, statement);

        assertThat(run(List.of(), loop)).isEqualTo(times);
    }

    private static void assertHashedByName(List<Class<?>> libraries, String hash) {
        List<?> both = (List<?>) run(libraries, """
                result = Stream.of(
                        List.<Object>of(Ccy.EUR, Ccy.RENAMED, Ccy.USD, DayOfWeek.MONDAY, Currency.getInstance("GBP"), String.class),
                        List.<Object>of("EUR", "EUR2", "USD", "MONDAY", "GBP", "java.lang.String"))
                    .map(all -> all.stream().map(x -> %s).toList()).toList();""".formatted(hash));
        assertThat(both.getFirst()).isEqualTo(both.getLast());
    }

    private static Object run(List<Class<?>> libraries, String body) {
        Bench bench = LibraryJars.bench(LoadedProgram.load(LibraryJars.jar(libraries, "", body, TYPES)), "app");
        return bench.ask(bench.create("app.App"), "run");
    }
}
