package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** This JVM has 256 MiB, and exits if it runs out. */
class TrustedProgramTest {
    /** An isolated program could do none of these. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            result = ++total;                                                                  | static int total; | 1
            synchronized (App.class) { result = System.getProperty("absent", "read"); }        | | read
            result = new ArrayList<Integer>(List.of(1)) { { add(2); } }.size();                | | 2
            result = Class.forName("app.App") == getClass();                                   | | true
            result = App.class.getResource("App.class") != null;                               | | true
            result = LongStream.range(0, 100_000).parallel().mapToObj(n -> "n" + n).distinct().count(); | | 100000
            var task = new java.util.concurrent.FutureTask<>(() -> churn()); new Thread(task).start(); result = task.get(); | static int churn() { int n = 0; for (int i = 0; i < 2000; i++) n += new byte[100_000].length; return n; } | 200000000
            """)
    void trustedCodeIsNotIsolated(String body, String members, String expected) {
        Bench bench = bench(body, members, Duration.ofMinutes(1));
        assertThat(bench.ask(bench.create("app.App"), "run")).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            while (count > 0) {}                                                        | | 50 | it ran for more than
            while (count > 0) { try { while (count > 0) {} } catch (Throwable t) {} }   | | 50 | it ran for more than
            while (count > 0) { try { while (count > 0) {} } finally { continue; } }    | | 50 | it ran for more than
            `"".matches("(|)".repeat(60) + "(?!)");`                                    | | 50 | it ran for more than
            Thread.sleep(Long.MAX_VALUE);                                               | | 50 | it ran for more than 50 ms
            new java.util.concurrent.CompletableFuture<>().join();                      | | 50 | it ran for more than
            synchronized (App.class) { while (count > 0) {} }                           | | 50 | it ran for more than
            down(); | void down() { try { down(); } catch (Throwable t) { down(); } }      | 60000 | nested more than 1000 deep
            var all = new ArrayList<long[]>(); while (count > 0) all.add(new long[1000]); | | 60000 | it allocated more than
            while (count > 0) ALL.add(new long[1000]); | static final List<long[]> ALL = new ArrayList<>(); | 60000 | it allocated more than
            result = Lazy.ALL; | static class Lazy { static final List<long[]> ALL = Stream.generate(() -> new long[1000]).toList(); } | 60000 | it allocated more than
            String s = "x"; while (count > 0) s = s + s;                                | | 60000 | it allocated more than
            result = new long[Integer.MAX_VALUE - 8];                                   | | 60000 | it allocated more than
            result = BigInteger.ONE.shiftLeft(2_000_000_000);                           | | 60000 | a number of more than
            result = BigInteger.TWO.pow(200_000);                                       | | 60000 | a number of more than
            long n = 0; for (int i = 0; i < 60_000_000; i++) n++; result = n;           | | 60000 | calls and loop iterations
            """)
    void aRunawayTurnIsUndoneEachTime(String body, String members, int millis, String reason) {
        Bench bench = bench(body, members, Duration.ofMillis(millis));
        long app = bench.create("app.App");
        for (int round = 0; round < 2; round++) {
            assertThatThrownBy(() -> bench.ask(app, "run")).hasMessageContainingAll("TurnAborted", reason);
            assertThat(Thread.interrupted()).isFalse();
            assertThat(bench.ask(app, "count")).hasToString("0");
        }
    }

    @Test
    void trustedCodeIsNeverRunAsAScout() {
        Bench bench = bench("result = ++total;", "static int total;", Duration.ofMinutes(1));
        long app = bench.create("app.App");
        bench.isScout = true;
        bench.call(app, "run");
        bench.isScout = false;
        assertThat(bench.ask(app, "run")).hasToString("1");
    }

    @Test
    void theKernelIsToldOfTrustedCodeAndOfNoOther() {
        LoadedProgram trusted = load("", "");
        Bench bench = new Bench(GuardedDelivery.around(
                delivery -> new TurnRunner(new TurnScope(delivery), trusted.codeOf("app")).run(_ -> null))::run);
        Bench isolated = IsolationTest.bench(IsolationTest.program("", ""));
        bench.create("app.App");
        isolated.create("app.App");
        assertThat(bench.hasNotedTrusted).isTrue();
        assertThat(isolated.hasNotedTrusted).isFalse();
    }

    @Test
    void aFileCannotMakeItselfTrusted() {
        byte[] marked = Jar.toStore(IsolationTest.program("", ""), true);
        assertThatThrownBy(() -> Jar.toStore(marked, false)).hasMessage("the file is not a jar");
    }

    /** Two threads that each start one of two initializers that need each other would wait for good. */
    @Test
    void threadsShareNoClassesSoTheirInitializersCannotDeadlock() throws Exception {
        LoadedProgram program = load("", "");
        FutureTask<Class<?>> elsewhere =
                new FutureTask<>(() -> program.codeOf("app").durableClass("app.App"));
        Thread.ofPlatform().start(elsewhere);
        assertThat(elsewhere.get()).isNotSameAs(program.codeOf("app").durableClass("app.App"));
    }

    private static LoadedProgram load(String body, String members) {
        return LoadedProgram.load(Jar.toStore(IsolationTest.program(body, members), true));
    }

    private static Bench bench(String body, String members, Duration time) {
        LoadedProgram program = load(body, members);
        program.limitProcessorTime(time);
        return new Bench(delivery -> new TurnRunner(new TurnScope(delivery), program.codeOf("app")).run(_ -> null));
    }
}
