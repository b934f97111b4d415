package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random values of random types, whose parts are shared at random, are changed over several turns. The model makes the same changes
 * in one turn, and saves nothing. {@code -Dseeds=N} runs more.
 */
@Tag("long")
class RandomValuesTest {
    /**
     * As source, in which {@code IN} is the type inside, {@code %} its number and {@code #} this one's.
     *
     * @param make an expression, which may draw on {@code g}
     * @param poke statements that change all that they can in {@code v}
     */
    private record Form(String type, String declaration, String make, String poke, String show) {}

    private record Made(int number, String type) {}

    private static final String SHOW_ITEMS = "v.stream().map(x -> show%(x)).toList()";

    private static final List<Form> LEAVES = List.of(
            new Form("Long", "", "247L * g.pick(3)", "", "v"),
            new Form("String", "", "'s' + g.pick(3)", "", "v"),
            new Form("Remote", "", "g.self", "", "'self'"),
            new Form("byte[]", "", "new byte[] {(byte) 246}", "v[0]++;", "v[0]"),
            new Form("List<Long>", "", "new ArrayList<>()", "v.add(1L);", "v"));

    private static final Form COPYING = new Form(
            "R#",
            "record C#(List<IN> in) { C# { in = new ArrayList<>(in); } } record R#(C# c, List<IN> l) {}"
                    + " static R# of#(C# c, G g) { return new R#(c, g.shares && g.pick(3) == 0 ? c.in() : new ArrayList<>()); }",
            "of#(new C#(List.of()), g)",
            "v.l().add(make%(g));",
            "v.c().in().size()");

    private static final List<Form> FORMS = List.of(
            items("List", "ArrayList"),
            items("List", "LinkedList"),
            items("Collection", "ArrayList"),
            items("Queue", "LinkedList"),
            items("Deque", "LinkedList"),
            items("Deque", "ArrayDeque"),
            new Form("Set<IN>", "", "new HashSet<>()", "v.add(make%(g.apart())); v.add(make%(g.apart()));", SHOW_ITEMS),
            new Form(
                    "Set<IN>",
                    "",
                    "g.pick(3) == 0 ? new LinkedHashSet<IN>() : Collections.synchronizedSet(new HashSet<IN>())",
                    "v.add(make%(g.apart()));",
                    SHOW_ITEMS),
            new Form(
                    "Map<IN, Long>",
                    "",
                    "new HashMap<>()",
                    "v.merge(make%(g.apart()), 1L, Long::sum);",
                    "v.keySet().stream().map(x -> show%(x) + v.get(x)).toList()"),
            new Form(
                    "Map<Integer, IN>",
                    "",
                    "g.pick(2) == 0 ? new TreeMap<>() : new HashMap<>()",
                    "v.put(g.pick(4), make%(g)); for (var x : v.values()) poke%(x, g);",
                    "v.keySet().stream().map(k -> k + show%(v.get(k))).toList()"),
            new Form(
                    "Two<IN>",
                    "",
                    "new Two<IN>(make%(g), make%(g))",
                    "poke%(v.one(), g);",
                    "show%(v.one()) + show%(v.other())"),
            new Form(
                    "Box<R#>",
                    "record R#(IN in) {}",
                    "new Box<>(new R#[] {new R#(make%(g))})",
                    "R#[] all = v.items(); poke%(all[0].in(), g);",
                    "show%(v.items()[0].in())"),
            new Form(
                    "R#",
                    "record R#(Optional<IN> in) { Optional<IN> any() { return in == null ? Optional.empty() : in; } }",
                    "new R#(g.pick(3) > 0 ? Optional.of(make%(g)) : g.pick(2) == 0 ? null : Optional.empty())",
                    "v.any().ifPresent(x -> poke%(x, g));",
                    "v.any().map(x -> show%(x))"),
            new Form(
                    "S#",
                    "sealed interface S# {} record R#(int id, IN in) implements S# { public int hashCode() { return id; }"
                            + " public boolean equals(Object o) { return o instanceof R# r && r.id == id; } }",
                    "new R#(g.pick(2), make%(g))",
                    "poke%(((R#) v).in(), g);",
                    "show%(((R#) v).in())"),
            new Form(
                    "Promise<R#>",
                    "record R#(IN in) {}",
                    "Promise.of(new R#(make%(g)))",
                    "poke%(v.get().in(), g);",
                    "show%(v.get().in())"),
            COPYING);

    private static final String COMMON = """
            record Two<T>(T one, T other) {} record Box<T>(T[] items) {}
            interface I extends Remote { Promise<String> model(long seed); Promise<String> shown(); void go(String way, long seed, int round); }
            final class G { long state; boolean shares; Remote self; Map<Integer, Object> made = new HashMap<>();
              G(long seed, Remote self) { state = seed; shares = seed >= 0; this.self = self; }
              int pick(int n) { state = (state + 1) * 0x9E3779B97F4A7C15L; state ^= state >>> 29; return (int) ((state >>> 33) % n); }
              G apart() { G g = new G(pick(2), self); g.shares = shares; return g; } }
            """;

    private static final String HOLDER = """
            interface I# extends I { void take(TOP v, long seed); Promise<Two<TOP>> give(); }
            interface Steps# { void step(TOP v, long seed); void got(Promise<Two<TOP>> p, long seed); }
            class A# extends Durable<Steps#> implements I#, Steps# {
              TOP field; Table<Long, TOP> rows = table(); String shown;
              TOP next(TOP v, long seed) { G g = new G(seed, this); v = v == null ? T.make#(g) : v; T.poke#(v, g); shown = T.show#(v); return v; }
              public Promise<String> model(long seed) { next(next(next(null, seed), seed + 1), seed + 2); return shown(); }
              public Promise<String> shown() { return Promise.of(shown); }
              public void take(TOP v, long seed) { next(next(v, seed + 1), seed + 2); }
              public void step(TOP v, long seed) { take(v, seed); }
              public void got(Promise<Two<TOP>> p, long seed) { take(p.get().one(), seed); }
              public Promise<Two<TOP>> give() { return Promise.of(new Two<>(next(null, Long.parseLong(shown)), null)); }
              public void go(String way, long seed, int round) { switch (way) {
                case "field" -> field = next(field, seed + round);
                case "row" -> rows.update(1L, v -> next(v, seed + round));
                case "step" -> later().step(next(null, seed), seed);
                case "call" -> export(I#.class, this).take(next(null, seed), seed);
                default -> { shown = "" + seed; var p = export(I#.class, this).give(); after(p).got(p, seed); } } } }
            """;

    /** A negative seed shares nothing, since only fields keep what they share. */
    private static final long UNSHARED = -2000;

    private static final int TYPES = 40;
    private static final List<String> WAYS = List.of("field", "row", "step", "call", "result");

    private final StringBuilder members = new StringBuilder();
    private int count;

    private static Form items(String declared, String actual) {
        return new Form(
                declared + "<IN>",
                "",
                "new " + actual + "<IN>(Collections.<IN>singletonList(make%(g)))",
                "for (var x : v) poke%(x, g); if (v.size() < 3) v.add(make%(g));",
                SHOW_ITEMS);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aValueBehavesAsIfItHadStayedInMemoryOrItsTurnFails(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<Made> types = Stream.generate(() -> type(random, 1 + random.nextInt(3)))
                .limit(TYPES)
                .toList();
        Bench bench = benchFor(types);
        int compared = 0;
        int comparedApart = 0;
        for (Made type : types) {
            for (int drawn : random.ints(3, 0, 1000).toArray()) {
                compared += isCompared(bench, type, "field", drawn) ? 1 : 0;
                // A message is not checked, so it is tried only with what can be saved.
                comparedApart += WAYS.stream().allMatch(way -> isCompared(bench, type, way, UNSHARED + drawn)) ? 1 : 0;
            }
        }
        assertThat(compared).isGreaterThan(TYPES * 2);
        assertThat(comparedApart).isGreaterThan(TYPES * 2);
    }

    /** False if the value is refused. */
    private static boolean isCompared(Bench bench, Made type, String way, long seed) {
        long object = bench.create("app.A" + type.number);
        for (int round = 0; round < (WAYS.indexOf(way) < 2 ? 3 : 1); round++) {
            Turn turn = bench.call(object, "go", way, seed, round);
            if (turn.outcome() instanceof Outcome.Failure why) {
                assertThat(turn.isParked()).as("%s in a %s: %s", type, way, why).isFalse();
                assertThat(why.type()).as("%s in a %s: %s", type, way, why).isEqualTo("UnsupportedType");
                assertThat(way).as("%s: %s", type, why).isEqualTo("field");
                return false;
            }
            for (Act.Send call : Bench.acts(turn, Act.Send.class)) {
                bench.settle(
                        call.result(), bench.deliver(object, call.message()).outcome());
            }
            Bench.acts(turn, Act.Await.class).forEach(bench::resume);
        }
        Object shown = bench.ask(object, "shown");
        assertThat(shown).as("%s in a %s", type, way).isEqualTo(bench.ask(object, "model", seed));
        return true;
    }

    private Bench benchFor(List<Made> types) {
        String holders = types.stream()
                .map(type -> HOLDER.replace("#", "" + type.number).replace("TOP", type.type))
                .collect(Collectors.joining());
        return Jars.bench(LoadedProgram.load(
                Jars.compile("import app.T.*; " + COMMON + "class T { " + members + " }" + holders)));
    }

    private Made type(Random random, int depth) {
        List<Form> forms = depth == 0 ? LEAVES : FORMS;
        return add(forms.get(random.nextInt(forms.size())), depth == 0 ? new Made(0, "") : type(random, depth - 1));
    }

    private Made add(Form form, Made inner) {
        String number = "" + ++count;
        String source = """
                %2$s
                static %1$s make#(G g) { if (g.shares && g.made.containsKey(#) && g.pick(2) == 0) return (%1$s) g.made.get(#);
                  %1$s v = %3$s; g.made.put(#, v); return v; }
                static void poke#(%1$s v, G g) { %4$s }
                static String show#(%1$s v) { return '(' + %5$s + ')'; }
                """.formatted(form.type, form.declaration, form.make, form.poke, form.show);
        members.append(source.replace("#", number)
                .replace("%", "" + inner.number)
                .replace("IN", inner.type)
                .replace('\'', '"'));
        return new Made(count, form.type.replace("#", number).replace("IN", inner.type));
    }
}
