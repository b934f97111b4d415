package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.kernel.turn.Value;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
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
        LoadedProgram program = LoadedProgram.load(jar);
        return new Bench(delivery -> new TurnRunner(new TurnScope(delivery), program).run(_ -> null));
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
            Base64.getMimeEncoder(4, new byte[9999]);                      | cannot be metered
            """)
    void forbiddenCallsAreRefusedWithTheirClassAndLine(String body, String reason) {
        assertThatThrownBy(() -> LoadedProgram.load(program(body, "")))
                .isInstanceOf(ProgramRefused.class)
                .hasMessageContainingAll("app.App", "(App.java:4): ", reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            static int total = 1;                                                       | (App.java:6): the static field total is not final
            static final List<String> ALL = new ArrayList<>();                          | (App.java:6): the static field ALL holds a java.util.ArrayList
            static final int[] DAYS = {1};                                              | holds a int[]
            static final List<StringBuilder> ALL = List.of(new StringBuilder());        | holds a java.lang.StringBuilder
            enum Mode { ON; int uses; } Mode mode;                                      | holds a app.App$Mode
            static final Supplier<int[]> S = box(new int[1]); static Supplier<int[]> box(int[] a) { return () -> a; } | holds a int[]
            static final int N = spin(); static int spin() { while (true) {} }          | cannot be initialized
            static final Object O = directory();                                        | only in a vat
            native void escape();                                                       | native method escape
            protected void finalize() {}                                                | finalizer
            Thread thread;                                                              | field App.thread: java.lang.Thread is not a value
            class Inner extends Durable<Void> {}                                        | top-level or a static nested class
            """)
    void forbiddenMembersAreRefused(String members, String reason) {
        assertThatThrownBy(() -> LoadedProgram.load(program("", members)))
                .isInstanceOf(ProgramRefused.class)
                .hasMessageContaining(reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            while (count > 0) {}                                                        |  | it ran for more than
            while (count > 0) { try { while (count > 0) {} } catch (Throwable t) {} }   |  | it ran for more than
            try { while (count > 0) {} } finally { if (count > 0) return null; }        |  | it ran for more than
            LongStream.range(0, Long.MAX_VALUE).sum();                                  |  | it ran for more than
            Stream.generate(Object::new).count();                                       |  | the turn was undone
            var big = Collections.nCopies(300_000, 1).stream().toList(); while (!big.contains(null == this ? 1 : 2)) {} | | processor time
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
            "a".repeat(80).matches("(.*a){20}b");                                       |  | it ran for more than
            java.util.regex.Pattern.compile("(.*a){20}b").matcher("a".repeat(80)).find(); | | it ran for more than
            "x".repeat(30_000).replace("x", "y".repeat(30_000));                        |  | it allocated more than
            String.join("", Collections.nCopies(30_000, "y".repeat(30_000)));           |  | it allocated more than
            var all = new ArrayList<Object>(); while (count > 0) all.add(new Object());  |  | it allocated more than
            BigInteger.TEN.pow(500_000_000);                                            |  | asked for a number
            BigDecimal.ONE.setScale(900_000_000);                                       |  | asked for a number
            """)
    void aRunawayTurnIsUndoneAndTheNextOneRuns(String body, String members, String reason) {
        Bench bench = bench(program(body, members));
        long job = bench.create("app.App");
        assertThatThrownBy(() -> bench.ask(job, "run")).hasMessageContainingAll("TurnAborted", reason);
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
    void ordinaryJavaWorks() {
        Bench bench = bench(program("""
                List<Shape> shapes = List.of(new Circle(2), new Square(3), Dot.ONE);
                int area = shapes.stream().mapToInt(shape -> switch (shape) {
                    case Circle(int radius) when radius > 0 -> 3 * radius * radius;
                    case Square(int side) -> side * side;
                    case Dot.ONE -> 1;
                    default -> 0;
                }).sum();
                var byLength = new TreeMap<>(Stream.of("a", "bb", "cc").collect(Collectors.groupingBy(String::length, Collectors.counting())));
                StringBuilder log = new StringBuilder(16).repeat('-', 2).repeat("ab", 2);
                try (AutoCloseable resource = () -> log.append("closed")) {
                    Integer.parseInt("x");
                } catch (NumberFormatException | ArithmeticException error) {
                    log.append(error.getClass().getSimpleName().length());
                } finally {
                    log.append('!');
                }
                for (int i = 0; i < 5000; i++) { try { fail(); } catch (Refusal expected) { area += 0; } }
                switch (Dot.values()[0]) { case ONE -> log.append(NAMES.get(1)); }
                switch (DayOfWeek.MONDAY) { case MONDAY -> log.append(ZERO); default -> {} }
                int[][] grid = new int[2][3];
                assert grid.length == 2;
                var sorted = new ArrayList<>(List.of(3, 1, 2));
                sorted.sort(Comparator.<Integer>naturalOrder().reversed());
                result = String.format(Locale.ROOT, "%d %s %.2f %s %s %d %s", area, byLength, RATE.pow(2).setScale(2, RoundingMode.HALF_EVEN), log,
                        sorted, IntStream.rangeClosed(1, 4).map(App::factorial).sum(), LocalDate.of(2020, 2, 28).plusDays(1))
                        + "a,b".split(",").length + String.join("-", List.of("a", "b")).replace("-", "+").replaceAll("(a).", "$1$1") + Optional.of(new Circle(1)).map(Circle::radius).orElseThrow();
                """, """
                sealed interface Shape {} record Circle(int radius) implements Shape {} record Square(int side) implements Shape {}
                enum Dot implements Shape { ONE }
                static final BigDecimal RATE = new BigDecimal("1.5");
                static final Map<Integer, String> NAMES = Map.of(1, "one");
                static final Circle ZERO = new Circle(0);
                static final Duration PATIENCE = Duration.ofSeconds(1);
                static final Predicate<String> EMPTY = text -> text.isEmpty();
                static int factorial(int n) { return n < 2 ? 1 : n * factorial(n - 1); }
                static void fail() { throw new Refusal("no"); }
                """));
        assertThat(bench.ask(bench.create("app.App"), "run"))
                .isEqualTo("22 {1=1, 2=2} 2.25 --ababclosed21!oneCircle[radius=0] [3, 2, 1] 33 2020-02-292aab1");
    }

    @Test
    void anArrayThatLooksLikeTheCompilersIsCopiedForEachReader() {
        Bench bench = bench(program("result = ++$shared[0];", "static final int[] $shared = {0};"));
        long job = bench.create("app.App");
        assertThat(List.of(bench.ask(job, "run"), bench.ask(job, "run"))).containsExactly(1L, 1L);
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
}
