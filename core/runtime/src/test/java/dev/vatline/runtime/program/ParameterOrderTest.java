package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments are saved by position, so an upgrade must not reorder parameters. {@code -Dseeds=N} runs more random chains. */
class ParameterOrderTest {
    private static final String FIRST = "long cents, long fee";
    private static final String SWAPPED = "long fee, long cents";
    private static final String NO_NAMES = "-g:none";
    private static final String VOUCH = "parameters:app.A.settle";

    private static final String STEP = """
            interface S { void settle(%1$s); }
            interface R extends Remote {} class A extends Durable<S> implements R, S { String booked; public void settle(%1$s) { booked = "" + %2$s; } }""";

    @ParameterizedTest
    @ValueSource(
            strings = {
                STEP,
                "interface I extends Remote { void settle(%1$s); } class A extends Durable<Void> implements I { public void settle(%1$s) {} }",
                "interface S { void settle(long a, long b); } interface R extends Remote {} class A extends Durable<S> implements R, S { public void settle(%1$s) {} }",
                "interface S { default void settle(%1$s) {} } interface R extends Remote {} class A extends Durable<S> implements R, S {}",
                "interface S { void settle(%1$s); } abstract class B extends Durable<S> { public void settle(%1$s) {} } interface R extends Remote {} class A extends B implements R, S {}",
                "interface I extends Remote {} class A extends Durable<Void> implements I { A() {} A(%1$s) {} }"
            })
    void aSwapIsRefusedWhicheverOptionKeptTheNames(String source) {
        for (String option : List.of("-parameters", "-g")) {
            Versions app = new Versions(Jars.compile(source.formatted(FIRST, "cents"), option));
            assertThat(app.upgrade(Jars.compile(source.formatted(SWAPPED, "cents"), option), true))
                    .singleElement()
                    .asString()
                    .containsPattern(
                            "app\\.A\\.\\w+ took \\(\\S*cents, \\S*fee\\) and would take \\(\\S*fee, \\S*cents\\), so saved");
        }
    }

    @Test
    void aSwapIsSeenBehindAGenericInterfaceAndANewMethodName() {
        String source = "interface S<T> { @SavedAs(\"settle\") void %1$s(T a, T b); }"
                + " interface R extends Remote {} class A extends Durable<S<Long>> implements R, S<Long> { public void %1$s(%2$s) {} }";
        Versions app = new Versions(Jars.compile(source.formatted("settle", "Long cents, Long fee"), "-g"));
        assertThat(app.upgrade(Jars.compile(source.formatted("book", "Long fee, Long cents"), "-g"), false))
                .singleElement()
                .asString()
                .startsWith("app.A.settle took (cents, fee) and would take (fee, cents)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int cents, long fee             | long fee, long cents                             | fee
            long cents, long fee            | long fee                                         | fee
            long cents, long fee            | long charge, long cents                          | cents
            long cents, long fee            | long charge, long amount                         | amount
            long cents, Optional<Long> fee  | long cents, Optional<Long> tax, Optional<Long> fee | fee
            Promise<Long> cents, Promise<Long> fee | Promise<Long> fee, Promise<Long> cents    | fee
            """)
    void otherWaysToMoveAParameterAreRefused(String before, String after, String booked) {
        Versions app = new Versions(STEP.formatted(before, "cents"));
        assertThat(app.upgrade(Jars.compile(STEP.formatted(after, booked)), true))
                .singleElement()
                .asString()
                .endsWith("--vouch " + VOUCH);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long cents, long fee   | long cents, long fee                     | (cents - fee)
            long cents, long fee   | long amount, long fee                    | (amount - fee)
            long cents, long fee   | long amount, long charge                 | amount
            long cents, String fee | long amount, String charge               | charge
            long cents, long fee   | long cents, long fee, Optional<Long> tax | tax
            """)
    void changesThatProvablyKeepTheOrderAreAccepted(String before, String after, String booked) {
        assertThat(new Versions(STEP.formatted(before, "cents")).upgrade(STEP.formatted(after, booked)))
                .isEmpty();
    }

    /** No other check compares constructors' types, and a small number is read as any kind of integer. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            A(long cents, int fee) {}                    | A(int fee, long cents) {}                    | 1
            A(long cents, Long fee) {}                   | A(Long fee, long cents) {}                   | 1
            A(long cents, long fee) {}                   | A(int fee, int cents) {}                     | 1
            A(String id, Month due) {}                   | A(Month due, String id) {}                   | 1
            A(long cents, int fee) {} A(String id) {}    | A(int fee, long cents) {} A(String id) {}    | 1
            A(long cents, int fee) {}                    | A(int cents, long fee) {}                    | 0
            A(long fee) {} A(long cents, long fee) {}    | A(long fee) {} A(long cents, long fee) {} int more; | 0
            A(long fee) {}                               | A(long fee) {} A(long cents, long fee) {}    | 0
            A(long fee) {} A(String id, long fee) {}     | A(long fee) {}                               | 0
            A(int fee) {} A(int cents, int fee) {}       | A(int fee) {} A(long cents, long fee) {}     | 0
            """)
    void constructorsAreRefusedOnlyIfTheirParametersMove(String before, String after, int problems) {
        Versions app = new Versions(Versions.source("A() {} " + before, "", "0"));
        assertThat(app.upgrade(Versions.source("A() {} " + after, "", "0"))).hasSize(problems);
    }

    @Test
    void aStepThatWasRemovedCannotReturnWithItsParametersSwapped() {
        Versions app = new Versions(STEP.formatted(FIRST, "cents"));
        assertThat(app.upgrade(
                        Jars.compile(
                                "interface R extends Remote {} class A extends Durable<Void> implements R { String booked; }"),
                        true))
                .isEmpty();
        assertThat(app.upgrade(STEP.formatted(SWAPPED, "cents"))).hasSize(1);
        assertThat(app.upgrade(STEP.formatted(FIRST, "cents"))).isEmpty();
    }

    @Test
    void aNameCannotMoveByWayOfAnother() {
        Versions app = new Versions(STEP.formatted(FIRST, "cents"));
        assertThat(app.upgrade(STEP.formatted("long amount, long fee", "fee"))).isEmpty();
        assertThat(app.upgrade(STEP.formatted("long amount, long cents", "cents")))
                .hasSize(1);
    }

    @Test
    void withNoNamesEachChangeToTheMethodNeedsTheDeployersWord() {
        Versions app = new Versions(Jars.compile(STEP.formatted(FIRST, "cents"), NO_NAMES));
        String unrelated = STEP.formatted(FIRST, "cents").replace("String booked;", "String booked; int more;");
        assertThat(app.upgrade(Jars.compile(unrelated, NO_NAMES), false)).isEmpty();

        byte[] changed = Jars.compile(STEP.formatted(FIRST, "fee"), NO_NAMES);
        assertThat(app.upgrade(changed, true))
                .singleElement()
                .asString()
                .contains("this jar has no names", "-parameters");
        assertThat(app.upgrade(changed, false, "parameters:app.A.other")).hasSize(1);
        assertThat(app.upgrade(changed, false, VOUCH)).isEmpty();

        assertThat(app.upgrade(STEP.formatted(SWAPPED, "fee")))
                .singleElement()
                .asString()
                .contains("the previous jar has no names");
        assertThat(app.upgrade(STEP.formatted(FIRST, "fee")))
                .as("the same code, now with names")
                .isEmpty();
    }

    @Test
    void withNoNamesASwapIsSeenThoughOnlyAHelpersFieldsShowIt() {
        String source = """
                interface S { void settle(long %1$s, long %2$s); }
                record Entry(long %1$s, long %2$s) {}
                interface R extends Remote {} class A extends Durable<S> implements R, S { Entry e; public void settle(long %1$s, long %2$s) { e = new Entry(%1$s, %2$s); } }""";
        Versions app = new Versions(Jars.compile(source.formatted("cents", "fee"), NO_NAMES));
        assertThat(app.upgrade(Jars.compile(source.formatted("fee", "cents"), NO_NAMES), true))
                .hasSize(1);
    }

    @Test
    void aKeysComponentsCannotChangePlaces() {
        String source =
                "record K(%s) {} interface R extends Remote {} class A extends Durable<Void> implements R { Table<K, Long> t = table(); }";
        assertThat(new Versions(source.formatted(FIRST)).upgrade(Jars.compile(source.formatted(SWAPPED)), true))
                .isNotEmpty()
                .allMatch(problem -> problem.contains("a table's key"));
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    /** Each version renames or reorders parameters. A value's meaning is where the step shows it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aStepMeansTheSameInEveryVersionThatIsAccepted(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<String> names = List.of("a", "b", "c");
        List<Integer> order = List.of(0, 1, 2);
        Versions app = new Versions(payer(names, order));
        List<Act.Await> waiting = new ArrayList<>(Bench.acts(app.turn(""), Act.Await.class));
        int versions = 1;
        for (int change = 0; change < 8; change++) {
            List<String> nextNames = new ArrayList<>(names);
            List<Integer> nextOrder = new ArrayList<>(order);
            nextNames.replaceAll(name -> random.nextBoolean() ? name : name + "x");
            if (random.nextBoolean()) {
                Collections.shuffle(nextOrder, random);
            }
            String option = List.of("-parameters", "-g", NO_NAMES).get(random.nextInt(3));
            if (app.upgrade(Jars.compile(payer(nextNames, nextOrder), option), true)
                    .isEmpty()) {
                names = nextNames;
                order = nextOrder;
                versions++;
                waiting.addAll(Bench.acts(app.turn(""), Act.Await.class));
            } else {
                assertThat(nextOrder).isNotEqualTo(order);
            }
        }
        for (Act.Await step : waiting) {
            app.switchTo(1 + random.nextInt(versions));
            app.resume(step);
            assertThat(app.call("take")).isEqualTo("012");
        }
    }

    private static String payer(List<String> names, List<Integer> order) {
        return """
                interface I extends Remote { void run(String what); Promise<String> take(); }
                interface S { void settle(%1$s); }
                class A extends Durable<S> implements I, S {
                  String booked;
                  public void run(String what) { later().settle(%2$s); }
                  public void settle(%1$s) { booked = "" + %3$s; }
                  public Promise<String> take() { String taken = booked; booked = ""; return Promise.of(taken); }
                }""".formatted(
                order.stream().map(meaning -> "long " + names.get(meaning)).collect(Collectors.joining(", ")),
                order.stream().map(String::valueOf).collect(Collectors.joining(", ")),
                String.join(" + ", names));
    }
}
