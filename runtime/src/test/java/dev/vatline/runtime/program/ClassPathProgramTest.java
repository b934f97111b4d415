package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** This JVM has 256 MiB, and exits if it runs out. */
class ClassPathProgramTest {
    @TempDir
    Path folder;

    private URLClassLoader jar;

    @AfterEach
    void closeJar() throws IOException {
        jar.close();
    }

    /** A deployed program could do none of these. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            result = ++total;                                                                  | static int total; | 1
            synchronized (App.class) { result = System.getProperty("absent", "read"); }        | | read
            result = new ArrayList<Integer>(List.of(1)) { { add(2); } }.size();                | | 2
            result = Class.forName("app.App") == getClass();                                   | | true
            result = App.class.getResource("App.class") != null;                               | | true
            result = LongStream.range(0, 100_000).parallel().mapToObj(n -> "n" + n).distinct().count(); | | 100000
            var task = new java.util.concurrent.FutureTask<>(() -> churn()); new Thread(task).start(); result = task.get(); | static int churn() { int n = 0; for (int i = 0; i < 2000; i++) n += new byte[100_000].length; return n; } | 200000000
            int n = 0; for (int i = 0; i < 4000; i++) n += (last = new byte[100_000]).length; result = n; | static byte[] last; | 400000000
            var all = new ArrayList<byte[]>(); while (all.size() < 500) all.add(new byte[100_000]); result = all.size(); | | 500
            long n = 0; for (int i = 0; i < 60_000_000; i++) n++; result = n;                  | | 60000000
            result = down(2000); | int down(int n) { return n == 0 ? 0 : 1 + down(n - 1); }       | 2000
            result = BigInteger.TWO.pow(200_000).bitLength();                                  | | 200001
            """)
    void trustedCodeIsNotRestricted(String body, String members, String expected) throws IOException {
        Bench bench = bench(body, members, Duration.ofMinutes(1));
        assertThat(bench.ask(bench.create("app.App"), "run")).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            while (count > 0) {}                                                        | | 50 | it ran for more than 50 ms
            while (count > 0) { try { while (count > 0) {} } catch (Throwable t) {} }   | | 50 | it ran for more than
            while (count > 0) { try { while (count > 0) {} } finally { continue; } }    | | 50 | it ran for more than
            `"".matches("(|)".repeat(60) + "(?!)");`                                    | | 50 | it ran for more than
            Thread.sleep(Long.MAX_VALUE);                                               | | 50 | it ran for more than
            new java.util.concurrent.CompletableFuture<>().join();                      | | 50 | it ran for more than
            synchronized (App.class) { while (count > 0) {} }                           | | 50 | it ran for more than
            down(); | void down() { try { down(); } catch (Throwable t) { down(); } }      | 60000 | it overflowed the stack
            var all = new ArrayList<long[]>(); while (count > 0) all.add(new long[1000]); | | 60000 | it was filling the heap
            while (count > 0) ALL.add(new long[1000]); | static final List<long[]> ALL = new ArrayList<>(); | 60000 | it was filling the heap
            result = Lazy.ALL; | static class Lazy { static final List<long[]> ALL = Stream.generate(() -> new long[1000]).toList(); } | 60000 | it was filling the heap
            String s = "x"; while (count > 0) s = s + s;                                | | 60000 | it was filling the heap
            result = new long[Integer.MAX_VALUE - 8];                                   | | 60000 | it was filling the heap
            result = BigInteger.ONE.shiftLeft(2_000_000_000);                           | | 60000 | it was filling the heap
            """)
    void aRunawayTurnIsUndoneEachTime(String body, String members, int millis, String reason) throws IOException {
        Bench bench = bench(body, members, Duration.ofMillis(millis));
        long app = bench.create("app.App");
        for (int round = 0; round < 2; round++) {
            assertThatThrownBy(() -> bench.ask(app, "run")).hasMessageContainingAll("TurnAborted", reason);
            assertThat(Thread.interrupted()).isFalse();
            assertThat(bench.ask(app, "count")).hasToString("0");
        }
    }

    /** Two threads that each start one of two initializers that need each other would wait for good. */
    @Test
    @ExpectedToFail("all of a node's threads share a class-path program's classes")
    void threadsShareNoClassesSoTheirInitializersCannotDeadlock() throws Exception {
        bench("", "", Duration.ofMinutes(1));
        ClassPathProgram program = new ClassPathProgram(jar);
        FutureTask<Class<?>> elsewhere = new FutureTask<>(() -> program.durableClass("app.App"));
        Thread.ofPlatform().start(elsewhere);
        assertThat(elsewhere.get()).isNotSameAs(program.durableClass("app.App"));
    }

    private Bench bench(String body, String members, Duration time) throws IOException {
        Path file = Files.write(folder.resolve("app.jar"), IsolationTest.program(body, members));
        jar = new URLClassLoader(new URL[] {file.toUri().toURL()});
        ClassPathProgram program = new ClassPathProgram(jar);
        program.limitProcessorTime(time);
        return Jars.bench(program);
    }
}
