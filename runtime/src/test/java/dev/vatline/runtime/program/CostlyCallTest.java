package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Bench;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Single calls into the JDK that would fill the heap or run for minutes. */
class CostlyCallTest {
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
            undone      | shared().equals(shared());
            undone      | new HashSet<Object>().add(shared());
            undone      | new HashMap<Object, Object>().put(new Box(shared()), 1);
            undone      | Stream.of(shared()).distinct().toList();
            undone      | Stream.of(shared()).collect(Collectors.toSet());
            undone      | Stream.of(1).collect(Collectors.groupingBy(n -> shared()));
            ran for     | "a".repeat(80).splitWithDelimiters("(.*a){20}b", 0);
            allocated   | Set.of(wide(), wide());
            allocated   | Stream.of(1, 1).collect(Collectors.toUnmodifiableMap(n -> n, n -> wide()));
            allocated   | Arrays.copyOfRange(new long[1], -2_000_000_000, 0);
            allocated   | new SplittableRandom(1).splits().toArray();
            comparisons | new ArrayList<>(Collections.nCopies(100_000, big())).equals(wide());
            comparisons | "İ".repeat(1_000_000).toLowerCase(Locale.ROOT);
            undone      | Predicate.isEqual(shared()).test(shared());
            undone      | Collections.replaceAll(new ArrayList<>(shared()), shared().getFirst(), 1);
            nested      | cycle().hashCode();
            stack       | Function<Object, Object> f = Function.identity(); for (int i = 0; i < 200_000; i++) f = f.andThen(Function.identity()); try { f.apply(1); } catch (Throwable ignored) {}
            stack       | "ab".repeat(200_000).matches("(a|b)*");
            comparisons | new ArrayList<>(numbers(0)).removeAll(numbers(-200_000));
            comparisons | numbers(0).containsAll(numbers(0));
            comparisons | Collections.disjoint(numbers(0), numbers(-200_000));
            comparisons | big().repeat(4).contains(big() + "y");
            comparisons | java.util.regex.Pattern.compile(big());
            a number    | new BigInteger("9".repeat(5_000_000));
            a number    | new BigDecimal("9".repeat(5_000_000));
            a number    | new BigInteger(2_000_000_000, new Random(1));
            a number    | Collections.nCopies(100_000, BigInteger.TEN.pow(9000)).stream().reduce(BigInteger::multiply);
            a prime     | BigInteger.probablePrime(50_000, new Random(1));
            a prime     | BigInteger.TWO.pow(40_000).nextProbablePrime();
            modular     | var n = BigInteger.TEN.pow(20_000); BigInteger.TWO.modPow(n, n.add(BigInteger.ONE));
            load factor | var map = new HashMap<Integer, Integer>(1, 1e-9f); for (int i = 0; i < 40; i++) map.put(i, i);
            allocated   | HexFormat.ofDelimiter(big()).formatHex(new byte[2000]);
            """.lines().toList();

    @TestFactory
    Stream<DynamicTest> theTurnIsUndoneAndItsNeighbourGoesOn() {
        String jobs = IntStream.range(0, CASES.size())
                .mapToObj(index ->
                        "case %d -> { %s }".formatted(index, CASES.get(index).split(" \\| ", 2)[1]))
                .collect(Collectors.joining("\n"));
        Bench bench = IsolationTest.bench(IsolationTest.program(
                "switch (job) { " + jobs + " }", MEMBERS + "int job; App(int job) { this.job = job; }"));
        long neighbour = bench.create("app.App", -1);
        return IntStream.range(0, CASES.size())
                .mapToObj(index -> DynamicTest.dynamicTest(CASES.get(index), () -> {
                    long job = bench.create("app.App", index);
                    String reason = CASES.get(index).split(" \\| ", 2)[0].strip();
                    assertThatThrownBy(() -> bench.ask(job, "run")).hasMessageContainingAll("TurnAborted", reason);
                    assertThat(bench.ask(job, "count")).isEqualTo(0L);
                    long before = (Long) bench.ask(neighbour, "count");
                    bench.ask(neighbour, "run");
                    assertThat(bench.ask(neighbour, "count")).isEqualTo(before + 1);
                }));
    }

    @Test
    void theSameCallsKeepTheirMeaningOnOrdinaryValues() {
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
