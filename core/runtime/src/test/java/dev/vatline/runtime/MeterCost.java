package dev.vatline.runtime;

import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.vat.Code;
import dev.vatline.values.Values;
import dev.vatline.wire.Value;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Times whole turns of one jar, deployed, trusted or unmetered. Run its main method on the test class path. */
public final class MeterCost {
    private static final int ROUNDS = 9;
    private static final long ROUND_NANOS = 100_000_000;
    private static final List<String> JOBS =
            List.of("increment", "maps", "arithmetic", "recursion", "streams", "money", "text", "patterns");

    private static final String SOURCE = """
            interface Jobs extends Remote {
              Promise<Long> increment(int n); Promise<Long> maps(int n); Promise<Long> arithmetic(int n);
              Promise<Long> recursion(int n); Promise<Long> streams(int n); Promise<Long> money(int n);
              Promise<Long> text(int n); Promise<Long> patterns(int n);
            }
            class App extends Durable<Void> implements Jobs {
              enum Side { BUY, SELL }
              record Trade(String account, Side side, long cents) {}
              static final java.util.regex.Pattern CODE = java.util.regex.Pattern.compile("([A-Z]{2})(\\\\d+)-\\\\w+");
              long count;
              public Promise<Long> increment(int n) { return Promise.of(++count); }
              public Promise<Long> maps(int n) {
                Map<Integer, Long> sums = new HashMap<>();
                for (int i = 0; i < n; i++) sums.merge(i % 10, (long) i, Long::sum);
                return Promise.of(sums.get(0));
              }
              public Promise<Long> arithmetic(int n) {
                long hash = 0;
                for (int i = 0; i < 10 * n; i++) hash = hash * 31 + (i ^ (hash >>> 7));
                return Promise.of(hash);
              }
              static long fibonacci(int n) { return n < 2 ? n : fibonacci(n - 1) + fibonacci(n - 2); }
              public Promise<Long> recursion(int n) { return Promise.of(fibonacci(n / 60)); }
              public Promise<Long> streams(int n) {
                List<Trade> trades = IntStream.range(0, n).mapToObj(i -> new Trade("a" + i % 20, Side.values()[i % 2], i)).toList();
                return Promise.of(trades.stream().filter(trade -> trade.cents() % 3 != 0)
                    .sorted(Comparator.comparing(Trade::account).thenComparingLong(Trade::cents))
                    .collect(Collectors.groupingBy(Trade::account, Collectors.summingLong(
                        trade -> switch (trade.side()) { case BUY -> trade.cents(); case SELL -> -trade.cents(); })))
                    .get("a3"));
              }
              public Promise<Long> money(int n) {
                BigDecimal total = BigDecimal.ZERO, rate = new BigDecimal("0.0125");
                for (int i = 0; i < n; i++) total = total.add(BigDecimal.valueOf(i, 2).multiply(rate).setScale(2, RoundingMode.HALF_EVEN));
                return Promise.of(total.unscaledValue().longValue());
              }
              public Promise<Long> text(int n) {
                StringBuilder out = new StringBuilder();
                for (int i = 0; i < n / 4; i++) out.append("account ".toUpperCase(Locale.ROOT)).append(i).append(String.format("%5d", i).strip()).append(',');
                return Promise.of((long) out.toString().split(",").length);
              }
              public Promise<Long> patterns(int n) {
                long sum = 0;
                for (int i = 0; i < n / 4; i++) { var found = CODE.matcher("DE" + i + "-settlement"); if (found.matches()) sum += Long.parseLong(found.group(2)); }
                return Promise.of(sum);
              }
            }
            """;

    private MeterCost() {}

    public static void main(String[] arguments) throws IOException {
        byte[] jar = Jars.compile(SOURCE);
        Path file = Files.write(Files.createTempFile("program", ".jar"), jar);
        try (var loader = new URLClassLoader(new URL[] {file.toUri().toURL()})) {
            // One process for each, or the JDK's code would be compiled for both.
            Bench bench = Jars.bench(
                    switch (arguments[0]) {
                        case "deployed" -> LoadedProgram.load(jar);
                        case "trusted" ->
                            LoadedProgram.load(Jar.toStore(jar, true)).codeOf("app");
                        default -> Code.of(loader);
                    });
            long app = bench.create("app.App");
            for (String job : JOBS) {
                Object answer = bench.ask(app, job, 1000);
                System.out.printf("%-11s %9.2f us  %s%n", job, medianMicros(bench, app, job), answer);
            }
        } finally {
            Files.delete(file);
        }
    }

    private static double medianMicros(Bench bench, long app, String job) {
        var threads = ManagementFactory.getThreadMXBean();
        Value message = Values.message(job, List.of(1000), bench.scope());
        double[] micros = new double[ROUNDS];
        for (int round = -ROUNDS; round < ROUNDS; round++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            long turns = 0;
            for (; turns % 128 != 0 || threads.getCurrentThreadCpuTime() - startNanos < ROUND_NANOS; turns++) {
                bench.deliver(app, message);
            }
            micros[Math.max(0, round)] = (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / turns;
        }
        Arrays.sort(micros);
        return micros[ROUNDS / 2];
    }
}
