package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.parallel.Isolated;

/** Single calls into the JDK that would fill the heap or run for minutes. */
@Isolated
class CostlyCallTest {
    /** So that the calls which only the watchdog can end are quick. */
    private static final Duration SHORT_TIME = Duration.ofMillis(40);

    private static final String MEMBERS = """
            record Box(Object content) {}
            record Label(String text) { public String toString() { return text; } }
            static String big() { return "x".repeat(1_000_000); }
            static List<String> wide() { return Collections.nCopies(100_000, big()); }
            static List<Integer> numbers(int from) { return IntStream.range(from, from + 200_000).boxed().toList(); }
            static List<Object> shared() {
                List<Object> list = List.of();
                for (int i = 0; i < 60; i++) list = List.of(list, list);
                return list;
            }
            static List<Object> colliding(int count) { return IntStream.range(0, count).<Object>mapToObj(n -> List.of(n, -31 * n)).toList(); }
            static Comparator<Integer> endless() {
                Comparator<Integer> order = Comparator.naturalOrder();
                for (int i = 0; i < 60; i++) order = order.thenComparing(order);
                return order;
            }
            static List<Object> cycle() { List<Object> list = new ArrayList<>(); list.add(List.of(list)); return list; }
            """;

    /** Each line is a part of the reason, and the code. */
    private static final List<String> CASES = """
            allocated   | String.format("%2000000000d", 1);
            allocated   | "%.2000000000f".formatted(1.0);
            allocated   | String.format(Locale.ROOT, "%1$s".repeat(10_000), big());
            allocated   | String.format("%s", wide());
            allocated   | wide().toString();
            allocated   | result = "" + Map.of(1, Optional.of(wide()));
            allocated   | new StringBuilder().append(wide());
            allocated   | Arrays.toString(wide().toArray());
            allocated   | new Box(wide()).toString();
            allocated   | Collections.nCopies(100_000, new Label(big())).toString();
            allocated   | throw new AssertionError(wide());
            allocated   | wide().stream().collect(Collectors.joining());
            allocated   | String.join(",", wide().toArray(String[]::new));
            allocated   | var j = new StringJoiner(big()); for (int i = 0; i < 1500; i++) j.add(""); j.toString();
            allocated   | String s = big().repeat(12); result = s + s + s + s + s + s + s + s + s + s + s + s + s + s + s + s + s + s + s + s + s + s;
            allocated   | wide().forEach(new StringBuilder()::append);
            allocated   | wide().stream().map(String::toUpperCase).toList();
            allocated   | Collections.nCopies(100_000, wide()).stream().flatMap(List::stream).toList();
            allocated   | Collections.nCopies(100_000, wide()).stream().map(ArrayList::new).toList();
            allocated   | BiFunction<String, Integer, String> f = String::repeat; f.apply(big(), 2000);
            allocated   | numbers(0).stream().gather(Gatherers.windowSliding(50_000)).toList();
            allocated   | big().replaceAll("x", big());
            allocated   | java.util.regex.Pattern.compile("").matcher(big()).replaceAll(big());
            allocated   | big().repeat(12).split("");
            allocated   | "x\\n".repeat(6_000_000).lines().toList();
            allocated   | "x\\n".repeat(100_000).indent(100_000);
            allocated   | new java.time.format.DateTimeFormatterBuilder().padNext(2_000_000_000);
            undone      | shared().hashCode();
            undone      | new HashSet<>().add(shared());
            undone      | shared().equals(shared());
            undone      | new HashSet<Object>().add(shared());
            undone      | new HashMap<Object, Object>().put(new Box(shared()), 1);
            undone      | Stream.of(shared()).distinct().toList();
            undone      | Stream.of(shared()).collect(Collectors.toSet());
            undone      | Stream.of(1).collect(Collectors.groupingBy(n -> shared()));
            undone      | "a".repeat(80).matches("(.*a){20}b");
            undone      | java.util.regex.Pattern.compile("(.*a){20}b").matcher("a".repeat(80)).find();
            undone      | "a".repeat(80).splitWithDelimiters("(.*a){20}b", 0);
            allocated   | Set.of(wide(), wide());
            allocated   | Stream.of(1, 1).collect(Collectors.toUnmodifiableMap(n -> n, n -> wide()));
            allocated   | Arrays.copyOfRange(new long[1], -2_000_000_000, 0);
            allocated   | new SplittableRandom(1).splits().toArray();
            undone      | new ArrayList<>(Collections.nCopies(100_000, big())).equals(wide());
            undone      | "İ".repeat(1_000_000).toLowerCase(Locale.ROOT);
            undone      | Predicate.isEqual(shared()).test(shared());
            undone      | Collections.replaceAll(new ArrayList<>(shared()), shared().getFirst(), 1);
            stack       | new HashSet<>().add(cycle());
            nested      | cycle().hashCode();
            stack       | Function<Object, Object> f = Function.identity(); for (int i = 0; i < 200_000; i++) f = f.andThen(Function.identity()); try { f.apply(1); } catch (Throwable ignored) {}
            stack       | "ab".repeat(200_000).matches("(a|b)*");
            undone      | new ArrayList<>(numbers(0)).removeAll(numbers(-200_000));
            undone      | numbers(0).containsAll(numbers(0));
            undone      | Collections.disjoint(numbers(0), numbers(-200_000));
            comparisons | big().repeat(4).contains(big() + "y");
            undone      | java.util.regex.Pattern.compile(big());
            undone      | new BigInteger("9".repeat(5_000_000));
            undone      | new BigDecimal("9".repeat(5_000_000));
            a number    | new BigInteger(2_000_000_000, new Random(1));
            a number    | Collections.nCopies(100_000, BigInteger.TEN.pow(9000)).stream().reduce(BigInteger::multiply);
            undone      | BigInteger.probablePrime(50_000, new Random(1));
            undone      | BigInteger.TWO.pow(40_000).nextProbablePrime();
            undone      | var n = BigInteger.TEN.pow(20_000); BigInteger.TWO.modPow(n, n.add(BigInteger.ONE));
            load factor | var map = new HashMap<Integer, Integer>(1, 1e-9f); for (int i = 0; i < 40; i++) map.put(i, i);
            processor   | var texts = new ArrayList<String>(); String a = big(), b = big(); for (int i = 0; i < 200_000; i++) texts.add(i % 3 == 0 ? a : b); texts.sort(null);
            undone      | new HashSet<>(colliding(200_000));
            undone      | Set.copyOf(IntStream.range(0, 200_000).mapToObj(n -> (long) n << 32 ^ n).collect(Collectors.toSet()));
            processor   | Function<Object, Object> f = Function.identity(); for (int i = 0; i < 60; i++) f = f.andThen(f); f.apply(1);
            processor   | Function<Object, Object> f = x -> x; for (int i = 0; i < 60; i++) f = f.andThen(f); for (int i = 0; i < 1500; i++) f = f.andThen(x -> x); f.apply(1);
            processor   | endless().compare(1, 1);
            processor   | try { endless().compare(1, 1); } catch (Throwable ignored) {}
            processor   | "".matches("(|)".repeat(60) + "(?!)");
            processor   | var big = numbers(0); while (!big.contains(-1)) {}
            allocated   | var f = new java.time.format.DateTimeFormatterBuilder().appendLiteral(big()).toFormatter(); for (int i = 0; i < 60; i++) f = new java.time.format.DateTimeFormatterBuilder().append(f).append(f).toFormatter();
            undone      | Collector<Object, ?, ?> c = Collectors.counting(); for (int i = 0; i < 60; i++) c = Collectors.teeing(c, c, (a, b) -> a); Stream.of(1).collect(c);
            undone      | Stream<String> all = Stream.of(); for (int i = 0; i < 500; i++) all = Stream.concat(all, Collections.nCopies(1_000_000, "").stream()); all.toArray();
            undone      | var f = new java.text.DecimalFormat(); f.setMinimumFractionDigits(2_000_000_000); f.format(BigDecimal.ONE);
            a number    | var f = new java.text.DecimalFormat(); f.setParseBigDecimal(true); f.parse("1E999999999");
            allocated   | big().replaceFirst(".*", "$0".repeat(10_000));
            allocated   | var m = java.util.regex.Pattern.compile(".*").matcher(big()); m.find(); m.appendReplacement(new StringBuilder(), "$0".repeat(10_000));
            allocated   | Arrays.copyOfRange(new long[1], 2_000_000_000, -2_000_000_000);
            allocated   | new java.io.StringWriter(2_000_000_000);
            allocated   | new java.io.ByteArrayOutputStream(2_000_000_000);
            allocated   | new java.io.BufferedReader(new java.io.StringReader(""), 2_000_000_000);
            allocated   | var in = new java.io.BufferedReader(new java.io.StringReader("a")); in.mark(40_000_000); in.read();
            allocated   | java.io.Reader in = new java.io.BufferedReader(new java.io.StringReader("a")); in.mark(2_000_000_000); in.read();
            allocated   | java.io.Writer out = new java.io.OutputStreamWriter(new java.io.ByteArrayOutputStream()); out.write("", 0, 2_000_000_000);
            allocated   | java.security.SecureRandom.getSeed(2_000_000_000);
            allocated   | new java.security.SecureRandom().generateSeed(2_000_000_000);
            processor   | var key = java.security.KeyFactory.getInstance("RSA").generatePrivate(new java.security.spec.RSAPrivateKeySpec(BigInteger.ONE.setBit(16_383), BigInteger.ONE.setBit(99_000))); var signer = java.security.Signature.getInstance("SHA256withRSA"); signer.initSign(key); signer.sign();
            allocated   | new java.io.ByteArrayInputStream(new byte[1], -2_000_000_000, 2_000_000_000).readAllBytes();
            allocated   | new BitSet().set(Integer.MAX_VALUE - 1);
            allocated   | ((Cloneable) new ArrayList<>(wide())).toString();
            allocated   | HexFormat.ofDelimiter(big()).formatHex(new byte[2000]);
            """.lines().toList();

    @TestFactory
    Stream<DynamicTest> theTurnIsUndoneAndItsNeighbourGoesOn() {
        String jobs = IntStream.range(0, CASES.size())
                .mapToObj(index ->
                        "case %d -> { %s }".formatted(index, CASES.get(index).split(" \\| ", 2)[1]))
                .collect(Collectors.joining("\n"));
        byte[] jar = IsolationTest.program(
                "switch (job) { " + jobs + " }", MEMBERS + "int job; App(int job) { this.job = job; }");
        LoadedProgram program = LoadedProgram.load(jar);
        Bench bench = Jars.bench(program);
        long neighbour = bench.create("app.App", -1);
        return IntStream.range(0, CASES.size())
                .mapToObj(index -> DynamicTest.dynamicTest(CASES.get(index), () -> {
                    long job = bench.create("app.App", index);
                    String reason = CASES.get(index).split(" \\| ", 2)[0].strip();
                    if (reason.equals("processor") || reason.equals("undone")) {
                        program.limitProcessorTime(SHORT_TIME);
                    }
                    Throwable failure = catchThrowable(() -> bench.ask(job, "run"));
                    program.limitProcessorTime(TurnBudget.DEPLOYED.time());
                    assertThat(failure).hasMessageContainingAll("TurnAborted", reason);
                    assertThat(failure).hasMessageNotContaining(":-1)");
                    assertThat(Thread.interrupted()).isFalse();
                    assertThat(bench.ask(job, "count")).isEqualTo(0L);
                    long before = (Long) bench.ask(neighbour, "count");
                    bench.ask(neighbour, "run");
                    assertThat(bench.ask(neighbour, "count")).isEqualTo(before + 1);
                }));
    }

    @Test
    void aMessageWhoseKeysAllCollideIsRefusedWhileItIsRead() {
        LoadedProgram program = LoadedProgram.load(Jars.compile("""
                interface Keys extends Remote { Promise<Integer> count(Set<List<Integer>> keys); }
                class App extends Durable<Void> implements Keys {
                  public Promise<Integer> count(Set<List<Integer>> keys) { return Promise.of(keys.size()); }
                }
                """));
        Bench bench = Jars.bench(program);
        long app = bench.create("app.App");
        program.limitProcessorTime(SHORT_TIME);
        var keys = IntStream.range(0, 50_000).mapToObj(n -> List.of(n, -31 * n)).toList();
        assertThatThrownBy(() -> bench.ask(app, "count", keys)).hasMessageContainingAll("TurnAborted", "not run");
    }

    @Test
    void anInitializerThatIsStuckInTheJdkIsRefusedWithItsLine() {
        byte[] jar = IsolationTest.program("", "static final boolean B = \"\".matches(\"(|)\".repeat(60) + \"(?!)\");");
        assertThatThrownBy(() -> LoadedProgram.load(jar))
                .hasMessageContainingAll("app.App (App.java:6): the class cannot be initialized", "processor time");
    }

    @Test
    void guardedCallsKeepTheirMeaningOnOrdinaryValues() {
        Bench bench = IsolationTest.bench(IsolationTest.program(
                """
                var seen = new LinkedHashSet<Object>(4, 0.75f);
                Stream.of(List.of(1), List.of(1), new Box(List.of(2))).forEach(seen::add);
                var itself = new ArrayList<Object>();
                itself.add(itself);
                var kept = new ArrayList<>(numbers(0));
                kept.removeAll(new HashSet<>(numbers(2)));
                result = List.of(seen, itself, kept, "%5d|%-3s|%%|%2$s".formatted(7, "a"), Named.NAME.apply(3L),
                        Stream.of("b", "a", "b").distinct().map(String::toUpperCase).collect(Collectors.joining(",", "<", ">")),
                        Stream.of(2, 1).map(BigDecimal::new).collect(Collectors.toCollection(TreeSet::new)),
                        Stream.of("a", "bb").collect(Collectors.toMap(String::length, Function.identity(), String::concat, TreeMap::new)),
                        IntStream.of(1, 2).mapToLong(Math::abs).boxed().map(Object::toString).collect(Collectors.toSet()),
                        new Box(Map.of(1, 2)).equals(new Box(Map.of(1, 2))), Objects.equals(null, kept), Objects.toString(null, "-"),
                        "a1b".replaceAll("(\\\\d)", "<$1>"), String.join("+", "a", null), "a".indent(1).length(), "abc".indexOf("c", 1),
                        BigInteger.TEN.nextProbablePrime().modPow(BigInteger.TWO, new BigInteger("100")), Arrays.hashCode(new int[0]),
                        HexFormat.ofDelimiter(":").formatHex(new byte[2]), new UUID(0, 0).toString().length(), big().contains("xxy"),
                        java.nio.ByteBuffer.allocate(2).put((byte) 1).get(0), new Random(1).nextInt(1)).toString();
                """, MEMBERS + "interface Named { Function<Long, String> NAME = Long::toHexString; }"));
        assertThat(bench.ask(bench.create("app.App"), "run"))
                .isEqualTo("[[[1], Box[content=[2]]], [(this Collection)], [0, 1],     7|a  |%|a, 3, <B,A>, [1, 2],"
                        + " {1=a, 2=bb}, [1, 2], true, false, -, a<1>b, a+null, 3, 2, 21, 1, 00:00, 36, false, 1, 0]");
    }
}
