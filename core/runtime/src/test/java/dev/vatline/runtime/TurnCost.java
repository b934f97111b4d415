package dev.vatline.runtime;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.vat.Code;
import dev.vatline.values.Values;
import dev.vatline.wire.Value;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Times the runtime's share of a counter increment with a 100-byte payload, with no kernel. Run its main method on the
 * test class path.
 */
public final class TurnCost {
    interface Counter extends Remote {
        Promise<Long> increment(byte[] payload);

        void forward(Counter to, byte[] payload);

        void refuse();
    }

    interface CounterSteps {
        void counted(Promise<Long> count);
    }

    static final class Tally extends Durable<CounterSteps> implements Counter, CounterSteps {
        private long count;

        @Override
        public Promise<Long> increment(byte[] payload) {
            return Promise.of(++count);
        }

        @Override
        public void forward(Counter to, byte[] payload) {
            Promise<Long> counted = to.increment(payload);
            after(counted).counted(counted);
        }

        @Override
        public void counted(Promise<Long> theirs) {}

        @Override
        public void refuse() {
            throw new Refusal("no");
        }
    }

    interface Books extends Remote {
        void post(Entry entry);

        void tag(String tag);
    }

    record Entry(String account, long cents) {}

    /** Has what the checks on saving look at: records, collections and rows. */
    static final class Ledger extends Durable<Void> implements Books {
        private final Table<String, Entry> balances = table();
        private final Table<String, List<String>> tags = table();
        private final List<Entry> recent = new ArrayList<>(Collections.nCopies(10, new Entry("ann", 1)));

        @Override
        public void post(Entry entry) {
            balances.put(
                    "ann", new Entry("ann", balances.getOrDefault("ann", entry).cents() + entry.cents()));
            recent.set(0, entry);
        }

        @Override
        public void tag(String tag) {
            List<String> all = tags.getOrDefault("ann", new ArrayList<>(Collections.nCopies(10, tag)));
            all.set(0, tag);
            tags.put("ann", all);
        }
    }

    /** As users deploy it. */
    private static final String DEPLOYED = """
            record Terms(String name, long seed, List<Integer> regions, int limit) {}
            record Entry(String account, long cents) {}
            record Checked(String account, long cents) { Checked { Objects.requireNonNull(account); } }
            interface Api extends Remote {
                Promise<Long> pay(long id); void post(List<Entry> entries); void check(List<Checked> entries);
            }
            interface Steps { void paid(Promise<Long> answer, long id); }
            public class App extends Durable<Steps> implements Api, Steps {
                private final Table<Integer, Api> links = table();
                private final Terms terms = new Terms("run", 1, List.of(1, 2, 3), 1000);
                private boolean running; private double meanGapMillis, dueMillis;
                private long stopMillis, operations, checksum, calls, open, held, wrong;
                App() { links.put(0, this); }
                public Promise<Long> pay(long id) {
                    checksum += id * terms.regions().size();
                    Promise<Long> answer = links.get(0).pay(id);
                    after(answer).paid(answer, id);
                    return Promise.of(id);
                }
                public void paid(Promise<Long> answer, long id) {}
                public void post(List<Entry> entries) {}
                public void check(List<Checked> entries) {}
            }""";

    private TurnCost() {}

    public static void main(String[] arguments) {
        Code trusted = _ -> Tally.class;
        Bench bench = Jars.bench(trusted);
        long tally = bench.create("Tally");
        byte[] payload = new byte[100];
        time("increment", 1_000_000, bench, tally, "increment", payload);
        time("send and wait", 1_000_000, bench, tally, "forward", bench.reference(tally), payload);
        time("refusal", 1_000_000, bench, tally, "refuse");
        Bench books = Jars.bench(_ -> Ledger.class);
        long ledger = books.create("Ledger");
        time("ten records and a row", 200_000, books, ledger, "post", new Entry("ann", 5));
        time("ten records and a list row", 200_000, books, ledger, "tag", "new");
        Bench deployed = Jars.bench(LoadedProgram.load(Jars.compile(DEPLOYED)));
        long desk = deployed.create("app.App");
        List<Entry> entries = Collections.nCopies(10, new Entry("ann", 5));
        time("deployed: a row and a send", 200_000, deployed, desk, "pay", 7L);
        time("deployed: ten records sent", 200_000, deployed, desk, "post", entries);
        time("deployed: ten checked records", 200_000, deployed, desk, "check", entries);
    }

    private static void time(String name, int turns, Bench bench, long object, String method, Object... arguments) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        Value message = Values.message(method, List.of(arguments), bench.scope());
        long[] nanos = new long[7];
        long bytes = 0;
        for (int round = 0; round < nanos.length; round++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < turns; i++) {
                bench.deliver(object, message);
            }
            nanos[round] = (threads.getCurrentThreadCpuTime() - startNanos) / turns;
            bytes = (threads.getCurrentThreadAllocatedBytes() - startBytes) / turns;
        }
        Arrays.sort(nanos);
        System.out.printf(
                "%-28s %7d ns (median of %d rounds) %7d bytes allocated%n",
                name, nanos[nanos.length / 2], nanos.length, bytes);
    }
}
