package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.runtime.logging.LogLine;
import dev.vatline.runtime.logging.Loggers;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A turn can end well and still have no effect. Its log lines must say so. */
class UndoneLinesTest {
    private static final int KERNELS = 3;

    interface Leaf extends Remote {}

    interface Tree extends Remote {
        Promise<Integer> grow(int count);
    }

    static final class LeafObject extends Durable<Void> implements Leaf {}

    static final class TreeVat extends Durable<Void> implements Tree {
        private List<Leaf> leaves = List.of();

        @Override
        public Promise<Integer> grow(int count) {
            Loggers.system("tree").log(System.Logger.Level.INFO, "growing");
            leaves = Stream.generate(() -> export(Leaf.class, new LeafObject()))
                    .limit(count)
                    .toList();
            return Promise.of(leaves.size());
        }
    }

    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(1)
            .replicas(1)
            .kernelsPerNode(KERNELS)
            .syncTimes(Duration.ofMillis(50), Duration.ofMillis(50))
            .settings(Settings.DEFAULT.with(Caps.DEFAULT.forHeap(128 << 20, KERNELS)))
            .start();
    private final Client client = world.client("east");

    @Test
    void aTurnThatWaitsForMemoryHasOneLineThatCounts() {
        List<Tree> trees = IntStream.range(0, KERNELS).mapToObj(this::plant).toList();

        trees.stream().map(tree -> tree.grow(30_000)).toList().forEach(client::await);

        assertThat(world.logs()).hasSizeGreaterThan(KERNELS);
        assertThat(world.logs()).filteredOn(line -> !line.isUndone()).hasSize(KERNELS);
    }

    @Test
    void aTurnThatItsQuotaRefusesIsMarked() {
        world.await(
                world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Limit(new Quota("*", 64 << 10)))));

        Promise<Integer> grown = plant(0).grow(3000);
        world.runUntil(grown::isSettled);

        assertThat(grown.failure().orElseThrow().type()).isEqualTo("OverQuota");
        assertThat(world.logs()).map(LogLine::isUndone).containsExactly(true);
    }

    private Tree plant(int kernel) {
        return client.await(client.create(
                "tree " + kernel, Tree.class, Blueprint.of(TreeVat.class).onKernel(kernel)));
    }
}
