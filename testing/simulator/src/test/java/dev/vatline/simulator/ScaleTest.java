package dev.vatline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.log.LogTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * What one node pays for the size of its cluster, at thirty vats a node. It prints its figures, and holds them to bounds
 * that are the same at every size. {@code -Dnodes=1000} runs the largest.
 */
@Isolated("it weighs the heap")
class ScaleTest {
    private static final int VATS_PER_NODE = 30;
    private static final int PARTNERS_PER_VAT = 5;
    private static final int NODES_PER_CLIENT = 10;
    private static final int IDLE_SECONDS = 12;

    interface Trader extends Remote {
        /** Looks each name up, greets it, and keeps the reference. */
        void meet(List<String> names);

        void greet();

        Promise<Integer> greetings();
    }

    static final class Trading extends Durable<Void> implements Trader {
        private final List<Trader> partners = new ArrayList<>();
        private int greetings;

        @Override
        public void meet(List<String> names) {
            names.forEach(name -> partners.add(directory().lookup(name, Trader.class)));
            partners.forEach(Trader::greet);
        }

        @Override
        public void greet() {
            greetings++;
        }

        @Override
        public Promise<Integer> greetings() {
            return Promise.of(greetings);
        }
    }

    /** One figure, over all nodes. */
    private record Spread(double mean, double most) {
        static Spread of(long[] counts, double divisor) {
            return new Spread(
                    Arrays.stream(counts).average().orElseThrow() / divisor,
                    Arrays.stream(counts).max().orElseThrow() / divisor);
        }
    }

    private final int nodesPerRegion = Math.ceilDiv(Integer.getInteger("nodes", 45), 3);
    private final int nodes = 3 * nodesPerRegion;
    private final int vats = nodes * VATS_PER_NODE;
    private final long[] directoryTurns = new long[nodes];
    private final World world = World.plan()
            .nodesPerRegion(nodesPerRegion)
            .logTuning(new LogTuning(1 << 20, 256 << 10, 64 << 10, 64 << 10, 64 << 10))
            .wrapKernels((id, rows, programs, settings) -> Kernel.open(id, rows, counting(id, programs), settings))
            .start();

    @Test
    void aNodesCostsDoNotGrowWithItsCluster() {
        IO.println(nodes + " nodes, " + vats + " vats: mean and most for one node");
        world.run(Duration.ofSeconds(5));
        Spread fresh = idle("fresh");

        trade();
        world.run(Duration.ofSeconds(10));
        Spread directory = report("directory turns", Spread.of(directoryTurns, 1));
        Spread rested = idle("after trading");
        weigh();

        assertThat(directory.most).isLessThan(2 * directory.mean);
        assertThat(fresh.mean).isLessThan(60);
        assertThat(rested.mean).isLessThan(60);
    }

    private void trade() {
        RandomGenerator random = world.random();
        List<Client> clients = IntStream.range(0, Math.ceilDiv(nodes, NODES_PER_CLIENT))
                .mapToObj(i -> clientOf(i * NODES_PER_CLIENT))
                .toList();
        List<Trader> traders = IntStream.range(0, vats)
                .mapToObj(
                        i -> clients.get(i % clients.size()).create("v" + i, Trader.class, Blueprint.of(Trading.class)))
                .toList();
        world.settle();
        // A client's requests also pass through its own kernel's host. That follows clients, not names.
        IntStream.range(0, vats).forEach(i -> directoryTurns[i % clients.size() * NODES_PER_CLIENT]--);
        int[] expected = new int[vats];
        for (Trader trader : traders) {
            int[] partners = random.ints(PARTNERS_PER_VAT, 0, vats).toArray();
            Arrays.stream(partners).forEach(partner -> expected[partner]++);
            trader.meet(
                    Arrays.stream(partners).mapToObj(partner -> "v" + partner).toList());
        }
        world.settle();
        List<Promise<Integer>> greetings =
                traders.stream().map(Trader::greetings).toList();
        world.assertTablesEmpty();
        assertThat(greetings.stream().mapToInt(Promise::get).toArray()).isEqualTo(expected);
        clients.forEach(Client::close);
        world.settle();
    }

    private Client clientOf(int kernel) {
        String region = world.nodes().get(kernel).host().region();
        return world.clientProcess("client of " + kernel, region, options -> options.onKernel(kernel))
                .client();
    }

    /** Returns the packets that a node sends in a second. */
    private Spread idle(String when) {
        long[] packets = each(node -> node.host().packetsSent());
        long[] bytes = each(node -> node.host().bytesSent());
        long[] syncs = each(node -> node.disk().syncs());
        world.run(Duration.ofSeconds(IDLE_SECONDS));
        report(when + ": connections", Spread.of(each(node -> node.host().openConnections()), 1));
        report(when + ": bytes a second", rate(bytes, node -> node.host().bytesSent()));
        report(when + ": syncs a second", rate(syncs, node -> node.disk().syncs()));
        return report(
                when + ": packets a second", rate(packets, node -> node.host().packetsSent()));
    }

    /** The disks are in the heap too, so a node's memory is what its death gives back. */
    private void weigh() {
        long aliveBytes = Heap.liveBytes();
        world.nodes().forEach(SimulatedNode::crash);
        world.run(Duration.ofMinutes(10));
        IO.println("heap KiB: " + (aliveBytes - Heap.liveBytes()) / nodes / 1024);
    }

    private Programs counting(int kernel, Programs programs) {
        return delivery -> {
            directoryTurns[kernel] += Names.isHost(delivery.object()) ? 1 : 0;
            return programs.run(delivery);
        };
    }

    private Spread rate(long[] before, ToLongFunction<SimulatedNode> count) {
        long[] now = each(count);
        Arrays.setAll(now, node -> now[node] - before[node]);
        return Spread.of(now, IDLE_SECONDS);
    }

    private long[] each(ToLongFunction<SimulatedNode> count) {
        return world.nodes().stream().mapToLong(count).toArray();
    }

    private static Spread report(String what, Spread spread) {
        IO.println(String.format(Locale.ROOT, "%s: %.1f, %.1f", what, spread.mean, spread.most));
        return spread;
    }
}
