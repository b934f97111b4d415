package dev.vatline.runtime.program;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.Code;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs as people write them are accepted, and give the answers that the same jar gives on a plain class path. */
class OrdinaryJavaTest {
    private static final String VAT = """
            interface Job extends Remote { Promise<String> run() throws Exception; }
            class App extends Durable<Void> implements Job {
              public Promise<String> run() throws Exception { return Promise.of(Sample.run().toString()); }
            }
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {"collections", "constants", "control", "enums", "streams", "text", "time-and-money", "types"})
    void aDeployedProgramMeansTheSame(String topic, @TempDir Path folder) throws IOException {
        byte[] jar;
        try (InputStream source = getClass().getResourceAsStream("/ordinary/" + topic + ".txt")) {
            jar = Jars.compile(new String(source.readAllBytes(), UTF_8) + VAT);
        }
        URL file = Files.write(folder.resolve("app.jar"), jar).toUri().toURL();
        try (var plain = new URLClassLoader(new URL[] {file})) {
            assertThat(run(LoadedProgram.load(jar)))
                    .isEqualTo(run(Code.of(plain)))
                    .hasSizeGreaterThan(50);
        }
    }

    @Test
    void collectionsOfEnumsAreSavedAndKeepTheirOrder() {
        Bench bench = IsolationTest.bench(IsolationTest.program("""
                Month month = Month.of(13 - count);
                totals.put(month, count); seen.add(month); latest.addFirst(month);
                result = totals + " " + seen + " " + latest;
                """, """
                final EnumMap<Month, Integer> totals = new EnumMap<>(Month.class);
                final EnumSet<Month> seen = EnumSet.noneOf(Month.class);
                final LinkedList<Month> latest = new LinkedList<>();
                """));
        long app = bench.create("app.App");
        bench.ask(app, "run");
        assertThat(bench.ask(app, "run"))
                .isEqualTo("{NOVEMBER=2, DECEMBER=1} [NOVEMBER, DECEMBER] [NOVEMBER, DECEMBER]");
    }

    @Test
    void unmodifiableSetsAndMapsKeepTheOrderThatTheyWereGiven() {
        Bench bench = IsolationTest.bench(IsolationTest.program("""
                List<String> names = List.of("f", "b", "e", "a", "d", "c", "h", "g");
                List<Collection<String>> all = List.of(
                        NAMES,
                        Set.of(names.toArray(String[]::new)),
                        Optional.of(names).map(Set::copyOf).get(),
                        Map.of("f", 1, "b", 1, "e", 1, "a", 1, "d", 1, "c", 1, "h", 1, "g", 1).keySet(),
                        Map.copyOf(names.stream().collect(Collectors.toUnmodifiableMap(n -> n, n -> 1))).keySet(),
                        names.stream().collect(Collectors.toUnmodifiableMap(n -> n, n -> 1, Integer::sum)).keySet(),
                        names.stream().collect(Collectors.toUnmodifiableSet()));
                result = all.stream().map(each -> String.join("", each)).distinct().toList() + " " + RATES;
                try { Set.of(1, 2, 1); } catch (IllegalArgumentException e) { result += " " + e.getMessage(); }
                """, """
                static final Set<String> NAMES = Set.of("f", "b", "e", "a", "d", "c", "h", "g");
                static final Map<String, Integer> RATES =
                        Map.ofEntries(Map.entry("z", 1), Map.entry("x", 2), Map.entry("y", 3));
                Map<String, Integer> byAccess() { return new LinkedHashMap<>(16, 1, true); }
                """));
        assertThat(bench.ask(bench.create("app.App"), "run"))
                .isEqualTo("[fbeadchg] {z=1, x=2, y=3} duplicate element: 1");
    }

    @Test
    void hashMapsAndSetsKeepTheOrderThatTheyWereGiven() {
        Bench bench = IsolationTest.bench(IsolationTest.program("""
                List<Month> months = List.of(Month.values()).reversed();
                Set<Month> sized = HashSet.newHashSet(12);
                sized.addAll(months);
                Map<Month, Integer> sums = count > 0 ? new HashMap<>() : new HashMap<>(4);
                months.forEach(month -> sums.merge(month, 1, Integer::sum));
                List<Collection<Month>> all = List.of(
                        new HashSet<>(months),
                        sized,
                        sums.keySet(),
                        months.stream().collect(Collectors.toCollection(HashSet::new)),
                        months.stream().collect(Collectors.toSet()),
                        months.stream().collect(Collectors.toMap(m -> m, m -> 1)).keySet(),
                        months.stream().collect(Collectors.toMap(m -> m, m -> 1, Integer::sum)).keySet(),
                        months.stream().collect(Collectors.groupingBy(m -> m)).keySet(),
                        months.stream().collect(Collectors.groupingBy(m -> m, Collectors.counting())).keySet());
                result = all.stream().filter(each -> List.copyOf(each).equals(months)).count() + " " + RATES.get("a");
                """, """
                static final Map<String, Integer> RATES = new HashMap<>(Map.of("a", 1));
                Map<String, Integer> byAccess() { return new LinkedHashMap<>(16, 1, true); }
                """));
        assertThat(bench.ask(bench.create("app.App"), "run")).isEqualTo("9 1");
    }

    private static String run(Code code) {
        Bench bench = Jars.bench(code);
        return (String) bench.ask(bench.create("app.App"), "run");
    }
}
