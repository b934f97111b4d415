package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The refused programs here are only compiled and inspected. None of them runs. */
class IsolationTest {
    /** The body is on line 4, and the other members are on line 6. */
    static byte[] program(String body, String members) {
        return Jars.compile("""
                interface Job extends Remote { Promise<Object> run() throws Exception; Promise<Integer> count(); }
                class App extends Durable<Void> implements Job { int count; public Promise<Integer> count() { return Promise.of(count); }
                  public Promise<Object> run() throws Exception { count++; Object result = null;
                    %s
                    return Promise.of(result); }
                  %s
                }
                """.formatted(body, Objects.requireNonNullElse(members, "")));
    }

    static Bench bench(byte[] jar) {
        return Jars.bench(LoadedProgram.load(jar));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            new java.io.FileInputStream("x");                              | new java.io.FileInputStream is not allowed
            java.nio.file.Files.exists(null);                              | java.nio.file.Files.exists
            new java.net.Socket();                                         | new java.net.Socket
            new Thread().start();                                          | new java.lang.Thread
            List.of(1).parallelStream();                                   | parallelStream is not allowed: it uses threads
            Stream.of(1).parallel();                                       | parallel is not allowed
            synchronized ("lock") { count++; }                             | synchronized is not allowed
            wait();                                                        | wait is not allowed
            Class.forName("x");                                            | java.lang.Class.forName
            getClass().getDeclaredFields();                                | getDeclaredFields
            getClass().getClassLoader();                                   | getClassLoader
            java.lang.invoke.MethodHandles.lookup();                       | MethodHandles.lookup
            System.exit(1);                                                | java.lang.System.exit
            IntConsumer exit = System::exit;                               | java.lang.System.exit
            System.loadLibrary("x");                                       | loadLibrary
            System.out.println();                                          | java.lang.System.out
            Runtime.getRuntime();                                          | java.lang.Runtime
            new ProcessBuilder();                                          | ProcessBuilder
            Long.getLong("x");                                             | system properties
            Locale.setDefault(Locale.ROOT);                                | the whole process shares
            new Refusal("x") {}.printStackTrace();                         | printStackTrace
            new ArrayList<String>() {};                                    | extending java.util.ArrayList
            dev.vatline.api.spi.CurrentTurn.get();                         | CurrentTurn.get
            dev.vatline.runtime.program.Meter.current().leave(0);          | Meter.current
            new MathContext("precision=999999999 roundingMode=UP");        | cannot be metered
            InstantSource clock = () -> Instant.EPOCH;                     | implementing java.time.InstantSource
            abstract class Rope implements CharSequence {} Rope rope = null; result = Rope.class; | implementing java.lang.CharSequence
            abstract class Bag implements List<String> {} result = Bag.class; | implementing java.util.List
            java.util.concurrent.TimeUnit.SECONDS.sleep(1);                | TimeUnit.sleep
            StreamSupport.intStream(null, true);                           | StreamSupport.intStream
            java.util.random.RandomGenerator.of("x");                      | RandomGenerator.of
            java.time.zone.ZoneRulesProvider.refresh();                    | ZoneRulesProvider.refresh
            Base64.getMimeEncoder(4, new byte[9999]);                      | cannot be metered
            """)
    void forbiddenCallsAreRefusedWithTheirClassAndLine(String body, String reason) {
        assertThatThrownBy(() -> LoadedProgram.load(program(body, "")))
                .isInstanceOf(ProgramRefused.class)
                .hasMessageContainingAll("app.App", "(App.java:4): ", reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            static int total = 1;                                                       | the static field total is not final
            static final int N = spin(); static int spin() { while (true) {} }          | cannot be initialized: it ran for more than
            static final int N = Integer.parseInt("x");                                 | cannot be initialized: java.lang.NumberFormatException
            static final Object O = directory();                                        | only in a vat
            static final Object O = no(); static Object no() { throw new Refusal("x") {}; } | cannot be initialized: app.App$1
            native void escape(); void leave() { escape(); }                            | native method escape
            protected void finalize() {}                                                | finalizer
            synchronized void lock() {}                                                 | synchronized is not allowed
            Thread thread = null;                                                       | field App.thread: java.lang.Thread is not a value
            class Inner extends Durable<Void> {}                                        | top-level or a static nested class
            interface Eager extends Remote { long size(); } static class E extends Durable<Void> implements Eager { public long size() { return 0; } } | Eager.size: a call cannot wait
            @SavedAs("app.App") static class Twin extends Durable<Void> {}              | two classes are saved as app.App
            interface Bag extends Set<String> {} abstract static class B implements Bag {} | app.App$Bag (App.java), implemented by app.App$B
            """)
    void forbiddenMembersAreRefused(String members, String reason) {
        assertThatThrownBy(() -> LoadedProgram.load(program("", members)))
                .isInstanceOf(ProgramRefused.class)
                .hasMessageContainingAll("app.App", "(App.java:6): ", reason);
    }

    @Test
    void aDeclarationThatNoCodeMentionsIsPlacedAtItsClass() {
        for (String member : List.of("static int unused;", "native void unused();", "Thread unused;")) {
            assertThatThrownBy(() -> LoadedProgram.load(program("", member)))
                    .hasMessageStartingWith("app.App (App.java:2): ")
                    .hasMessageContaining("unused");
        }
    }

    @Test
    void withoutLineNumbersARefusalNamesTheMethod() {
        byte[] jar = Jars.compile("class App extends Durable<Void> { void leave() { System.exit(1); } }", "-g:none");
        assertThatThrownBy(() -> LoadedProgram.load(jar)).hasMessageStartingWith("app.App, in leave: ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            while (count > 0) {}                                                        |  | it ran for more than
            while (count > 0) { try { while (count > 0) {} } catch (Throwable t) {} }   |  | it ran for more than
            try { while (count > 0) {} } finally { if (count > 0) return null; }        |  | it ran for more than
            LongStream.range(0, Long.MAX_VALUE).sum();                                  |  | it ran for more than
            Stream.generate(Object::new).count();                                       |  | the turn was undone
            down(); | void down() { down(); }                                              | nested more than 1000 deep
            down(); | void down() { try { down(); } catch (Throwable t) { down(); } }      | nested more than 1000 deep
            result = new long[Integer.MAX_VALUE - 8];                                   |  | it allocated more than
            result = new int[100_000][100_000][0];                                      |  | it allocated more than
            var all = new LinkedList<Object>(); while (count > 0) all.add(new byte[999]); | | it allocated more than
            String s = "x"; while (count > 0) s = s + s;                                |  | it allocated more than
            "x".repeat(1000).repeat(1_000_000);                                         |  | it allocated more than
            new ArrayList<String>(2_000_000_000);                                       |  | it allocated more than
            BigDecimal n = new BigDecimal("1.1"); while (count > 0) n = n.multiply(n);  |  | asked for a number
            new BigDecimal("1e999999999").add(BigDecimal.ONE);                          |  | asked for a number
            "x".repeat(30_000).replace("x", "y".repeat(30_000));                        |  | it allocated more than
            String.join("", Collections.nCopies(30_000, "y".repeat(30_000)));           |  | it allocated more than
            var all = new ArrayList<Object>(); while (count > 0) all.add(new Object());  |  | it allocated more than
            BigInteger.TEN.pow(500_000_000);                                            |  | asked for a number
            BigDecimal.ONE.setScale(900_000_000);                                       |  | asked for a number
            """)
    void aRunawayTurnIsUndoneAndTheNextOneRuns(String body, String members, String reason) {
        Bench bench = bench(program(body, members));
        long job = bench.create("app.App");
        assertThatThrownBy(() -> bench.ask(job, "run"))
                .hasMessageContainingAll("TurnAborted", reason)
                .hasMessageFindingMatch("\\(App.java:[46]\\)");
        assertThat(bench.ask(job, "count")).isEqualTo(0L);
    }

    @Test
    void anExceptionThatCannotDescribeItselfStillFailsOnlyItsTurn() {
        Bench bench = bench(program(
                "if (count > 0) throw new Endless();",
                "static class Endless extends RuntimeException { public String getMessage() { while (true) {} } }"));
        assertThatThrownBy(() -> bench.ask(bench.create("app.App"), "run")).hasMessageContaining("TurnAborted");
    }

    @Test
    void allInitializersShareOneAllowance() {
        String classes = IntStream.range(0, 20)
                .mapToObj("static class C%d { static final String S = \"x\".repeat(10_000_000); }"::formatted)
                .collect(Collectors.joining());
        assertThatThrownBy(() -> LoadedProgram.load(program("", classes)))
                .hasMessageContainingAll("cannot be initialized", "it allocated more than");
    }

    @Test
    void aClassThatNoVatMentionsIsNeitherCheckedNorLoaded() {
        LoadedProgram program = LoadedProgram.load(Jars.compile(
                "class App extends Durable<Void> {} class Main { void main() { System.out.println(); } }"));
        ClassLoader loader = program.durableClass("app.App").getClassLoader();
        assertThatThrownBy(() -> loader.loadClass("app.Main")).isInstanceOf(ClassNotFoundException.class);
        assertThatThrownBy(() -> loader.loadClass(Value.class.getName())).isInstanceOf(ClassNotFoundException.class);
    }

    @Test
    void filesThatAreNotProgramsAreRefused() {
        assertThatThrownBy(() -> LoadedProgram.load(new byte[] {1, 2})).hasMessageContaining("not a jar");
        assertThatThrownBy(() -> LoadedProgram.load(Jars.zip(Map.of("A.class", new byte[20]))))
                .hasMessageContaining("A.class is not a class file");
        assertThatThrownBy(() -> LoadedProgram.load(new byte[Jar.MAX_BYTES + 1]))
                .hasMessageContaining("larger than 7 MiB");
        assertThatThrownBy(() -> LoadedProgram.load(Jars.zip(Map.of("zeros", new byte[33 << 20]))))
                .hasMessageContaining("unpacks to more than");
    }

    @Test
    void classesOfTwoBuildsThatExtendEachOtherAreRefused() {
        Map<String, byte[]> classes = Jars.classes(
                "class App extends Durable<Void> { void f() { new A(); } } class A extends B { int n = 1; } class B {}");
        classes.put(
                "app/B.class", Jars.classes("class A {} class B extends A {}").get("app/B.class"));
        assertThatThrownBy(() -> LoadedProgram.load(Jars.zip(classes))).hasMessageContaining("ClassCircularityError");
    }
}
