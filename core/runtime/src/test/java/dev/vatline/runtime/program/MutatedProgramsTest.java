package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Adds state and work to a constructor in random ways, beside migrations that may or may not make up for it. Each upgrade must
 * be refused, or leave every old object as a fresh one is. {@code -Dseeds=N} runs more chains.
 */
@Tag("long")
class MutatedProgramsTest {
    /** A member, a statement that changes it, and an expression that shows it. Each has {@code @} for a name. */
    private record Addition(String member, String change, String shown) {}

    private static final List<Addition> ADDITIONS = List.of(
            new Addition("long @;", "@ = 7;", "@"),
            new Addition("long @ = 0;", "@ += 7;", "@"),
            new Addition("Optional<Long> @;", "@ = Optional.of(7L);", "@"),
            new Addition("Optional<Long> @ = Optional.empty();", "@ = Optional.of(7L);", "@"),
            new Addition("final List<Long> @ = new ArrayList<>();", "@.add(7L);", "@"),
            new Addition("final Map<Long, Long> @ = new HashMap<>();", "@.put(1L, 7L);", "@"),
            new Addition("final Table<Long, Long> @ = table();", "@.put(1L, 7L);", "@.get(1L)"),
            new Addition("", "later().tick();", "0"),
            new Addition("", "schedule(Duration.ofDays(1), S::tick);", "0"));

    /** Each runs {@code %} once. The first four are sure to, for all that a check can see. */
    private static final List<String> WAYS = List.of(
            "%",
            "set_@();",
            "Other_@.set(this);",
            "if (zero < 0) throw new Refusal(\"no\"); %",
            "if (zero == 0) { % }",
            "try { % } catch (RuntimeException e) {}",
            "List.of(1).forEach(_ -> { % });",
            "for (int i = 0; i < 1; i++) { % }");

    private static final int SURE_WAYS = 4;
    private static final int WAYS_WITH_NO_LOOP = 6;

    /** Each only seems to run {@code %}. */
    private static final List<String> EVASIONS = List.of(
            "",
            "zero = 0 * zero;",
            "String.valueOf(#);",
            "if (zero > 0) { % }",
            "if (zero > 0) set_@();",
            "Optional.empty().ifPresent(_ -> { % });",
            "{ Runnable unused = () -> { % }; }",
            "switch (zero) { case 1 -> { % } default -> {} }",
            "try { zero /= zero; % } catch (ArithmeticException e) {}");

    private record Design(String members, String constructor, List<String> migrations, String shown) {
        String source() {
            String all = IntStream.range(0, migrations.size())
                    .mapToObj(i -> "@Migration(from = %1$d) void from%1$d(None old) { %2$s }\n"
                            .formatted(i + 1, migrations.get(i)))
                    .collect(Collectors.joining());
            return """
                    interface I extends Remote { Promise<String> run(String what); } interface S { void tick(); } record None() {}
                    class A extends Durable<S> implements I, S { int zero; %s
                      A() { %s }
                      %s
                      public void tick() {}
                      public Promise<String> run(String what) { return Promise.of("state" %s); }
                    }""".formatted(members, constructor, all, shown);
        }

        /** @param isFaithful whether it gains a migration, and each is sure to do what the constructor gains */
        Design mutated(String name, boolean isFaithful, Random random) {
            Addition added = any(ADDITIONS, random);
            UnaryOperator<String> spelt = text ->
                    text.replace("%", added.change).replace("#", added.shown).replace("@", name);
            List<String> next = new ArrayList<>(migrations);
            if (isFaithful || random.nextInt(4) > 0) {
                next.add("");
            }
            next.replaceAll(body -> body
                    + spelt.apply(any(
                            isFaithful ? WAYS.subList(0, SURE_WAYS) : random.nextInt(3) == 0 ? WAYS : EVASIONS,
                            random)));
            String helpers = " void set_@() { % } static class Other_@ { static void set(A a) { a.set_@(); } }\n";
            return new Design(
                    members + spelt.apply(added.member + helpers),
                    constructor
                            + spelt.apply(any(
                                    isFaithful && added.member.isEmpty() ? WAYS.subList(0, WAYS_WITH_NO_LOOP) : WAYS,
                                    random)),
                    next,
                    shown + spelt.apply(" + \" \" + #"));
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anUpgradeIsRefusedOrLeavesOldObjectsAsAFreshOneIs(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        Design design = new Design("", "", List.of(), "");
        Versions app = new Versions(design.source());
        Map<Long, Integer> stepsByObject = new LinkedHashMap<>();
        for (int change = 0; change < 8; change++) {
            stepsByObject.put(app.create(), app.takeCountOfSteps());
            boolean isFaithful = random.nextInt(3) == 0;
            Design next = design.mutated("n" + change, isFaithful, random);
            List<String> problems = app.upgrade(Jars.compile(next.source()), random.nextBoolean());
            if (isFaithful && !problems.isEmpty()) {
                problems = app.upgradeVouchingFor(next.source(), "in a loop or a branch");
            }
            if (problems.isEmpty()) {
                design = next;
                assertLikeAFreshOne(app, stepsByObject, _ -> random.nextBoolean(), design);
            } else if (isFaithful) {
                assertThat(problems)
                        .as(next.source())
                        .allMatch(problem -> problem.contains("begin a @Migration by assigning it"));
            }
        }
        assertLikeAFreshOne(app, stepsByObject, _ -> true, design);
    }

    private static void assertLikeAFreshOne(
            Versions app, Map<Long, Integer> stepsByObject, Predicate<Long> wakes, Design design) {
        String state = app.run(app.create(), "");
        int steps = app.takeCountOfSteps();
        assertThat(state).startsWith("state");
        for (long object : stepsByObject.keySet().stream().filter(wakes).toList()) {
            assertThat(app.run(object, "")).as(design.source()).isEqualTo(state);
            assertThat(stepsByObject.merge(object, app.takeCountOfSteps(), Integer::sum))
                    .as(design.source())
                    .isEqualTo(steps);
        }
    }

    private static <T> T any(List<T> items, Random random) {
        return items.get(random.nextInt(items.size()));
    }
}
