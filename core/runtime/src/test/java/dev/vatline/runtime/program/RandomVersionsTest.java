package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random pairs of versions, which differ in one record that is nested at random in fields and rows. {@code -Dseeds=N}
 * runs more.
 */
@Tag("long")
class RandomVersionsTest {
    /**
     * One level of nesting, as source in which {@code IN} is the type inside and {@code #} the level's number.
     *
     * @param wrap makes one of {@code x}, and {@code unwrap} takes that back out of {@code w}
     */
    private record Level(String type, String declaration, String wrap, String unwrap) {}

    private static final List<Level> LEVELS = List.of(
            new Level("List<IN>", "", "List.of(x)", "w.getFirst()"),
            new Level("Set<IN>", "", "Set.of(x)", "w.iterator().next()"),
            new Level("Map<String, IN>", "", "Map.of(\"k\", x)", "w.get(\"k\")"),
            new Level("Map<IN, Long>", "", "Map.of(x, 1L)", "w.keySet().iterator().next()"),
            new Level("Box<IN>", "", "new Box<>(x)", "w.item()"),
            new Level(
                    "R#",
                    "record R#(long n, Optional<IN> in, List<R#> more) {}",
                    "new R#(1, Optional.of(x), List.of())",
                    "w.in().get()"),
            new Level("R#", "record R#(Promise<IN> in) {}", "new R#(Promise.of(x))", "w.in().get()"),
            new Level("S#", "sealed interface S# {} record C#(IN in) implements S# {}", "new C#(x)", "((C#) w).in()"));

    private static final String TYPES =
            "enum Colour { RED } sealed interface Kind {} record Plain() implements Kind {}";
    private static final String FIRST_LEAF = "record Leaf(int free, Colour colour, Kind kind, Set<Long> ids) {}";

    /** What the second version changes, and the components of a leaf that uses the change. */
    private static final List<List<String>> ADDITIONS = List.of(
            List.of("Set<Long> ids)", "Set<Long> ids, long pledged)", "1, Colour.RED, new Plain(), Set.of(), 600"),
            List.of(
                    "Set<Long> ids)",
                    "Set<Long> ids, Optional<Long> cap)",
                    "1, Colour.RED, new Plain(), Set.of(), Optional.of(0L)"),
            List.of("Plain()", "Plain(List<String> tags)", "1, Colour.RED, new Plain(List.of(\"t\")), Set.of()"),
            List.of("RED }", "RED, BLUE }", "1, Colour.BLUE, new Plain(), Set.of()"),
            List.of(
                    "Kind {} record",
                    "Kind {} record Rare() implements Kind {} record",
                    "1, Colour.RED, new Rare(), Set.of()"),
            List.of("Set<Long>", "List<Long>", "1, Colour.RED, new Plain(), List.of(2L, 2L)"));

    private static final List<List<String>> BREAKS = List.of(
            List.of("int free", "String free"),
            List.of("int free", "BigDecimal amount"),
            List.of("Set<Long> ids", "Set<Integer> ids"),
            List.of(", Set<Long> ids", ""),
            List.of("Set<Long> ids", "Set<Long> ids, Currency currency"),
            List.of("RED", "CRIMSON"),
            List.of("Plain", "Simple"));

    /** What the first version can do. None of it means to take away anything but {@code free}. */
    private static final String WRITES = """
            case 'copy' -> { field = wrap(unwrap(field)); rows.put(1L, wrap(unwrap(rows.get(1L)))); }
            case 'swap' -> { var row = rows.get(1L); rows.put(1L, field); field = row; }
            case 'field' -> field = bump(field);
            case 'row' -> rows.update(1L, row -> bump(row));
            case 'other' -> count++;""";

    private static final String BUMP =
            "static TOP bump(TOP w) { Leaf old = unwrap(w); return wrap(new Leaf(old.free() + 1, old.colour(), old.kind(), old.ids())); }";

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterARollbackEachWriteKeepsWhatTheNewerVersionSavedOrIsParked(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<Level> levels = random.ints(random.nextInt(5), 0, LEVELS.size())
                .mapToObj(LEVELS::get)
                .toList();
        List<String> addition = ADDITIONS.get((int) (seed % ADDITIONS.size()));
        List<String> broken = BREAKS.get(random.nextInt(BREAKS.size()));
        String types = TYPES + FIRST_LEAF;
        String shown = "unwrap(field) + ' ' + unwrap(rows.get(1L))";
        Versions app = new Versions(source(members(levels, types + BUMP), WRITES, "0"));

        assertThat(app.upgrade(source(members(levels, types.replace(broken.get(0), broken.get(1))), "", "0")))
                .isNotEmpty();
        String use = "case 'use' -> { field = wrap(new Leaf(%1$s)); rows.put(1L, wrap(new Leaf(%1$s))); }"
                .formatted(addition.get(2));
        assertThat(app.upgrade(source(members(levels, types.replace(addition.get(0), addition.get(1))), use, shown)))
                .isEmpty();
        String leaf = app.run("use").replaceFirst(" Leaf.*", "");

        int[] free = {1, 1};
        for (int round = 0; round < 12; round++) {
            app.switchTo(1);
            String write = List.of("copy", "swap", "field", "row", "other").get(random.nextInt(5));
            String result = app.run(write);
            if (result.equals("0")) {
                free = switch (write) {
                    case "swap" -> new int[] {free[1], free[0]};
                    case "field" -> new int[] {free[0] + 1, free[1]};
                    case "row" -> new int[] {free[0], free[1] + 1};
                    default -> free;
                };
            } else {
                assertThat(result).startsWith("parked: ");
                assertThat(write + app.lackedBy(1))
                        .as("a refusal names each new component that can park: %s", result)
                        .matches(ADDITIONS.indexOf(addition) > 2 ? ".*" : ".*\\[app.*");
            }
            app.switchTo(2);
            assertThat(app.run(""))
                    .isEqualTo(leaf.replace("free=1", "free=" + free[0]) + " "
                            + leaf.replace("free=1", "free=" + free[1]));
        }
    }

    private static String members(List<Level> levels, String leafTypes) {
        StringBuilder members = new StringBuilder("record Box<T>(T item) {} " + leafTypes);
        String type = "Leaf";
        String wrapped = "x";
        String unwrapped = "%s";
        for (int i = 0; i < levels.size(); i++) {
            Level level = levels.get(i);
            members.append((level.declaration() + " static " + level.type() + " wrap#(IN x) { return " + level.wrap()
                            + "; } static IN unwrap#(" + level.type() + " w) { return " + level.unwrap() + "; }")
                    .replace("#", String.valueOf(i))
                    .replace("IN", type));
            type = level.type().replace("#", String.valueOf(i)).replace("IN", type);
            wrapped = "wrap" + i + "(" + wrapped + ")";
            unwrapped = unwrapped.formatted("unwrap" + i + "(%s)");
        }
        members.append("TOP field; long count; Table<Long, TOP> rows = table(); static TOP wrap(Leaf x) { return "
                + wrapped + "; } static Leaf unwrap(TOP w) { return " + unwrapped.formatted("w") + "; }");
        return members.toString().replace("TOP", type);
    }
}
