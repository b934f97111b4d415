package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.Results;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.util.List;

/** Nodes with many vats and a large table are killed and started again: first all of them, and then one. */
final class RestartCase {
    private static final int ROWS = 500_000;
    private static final int VATS = 10_000;

    private RestartCase() {}

    static void run(Trial trial) {
        LocalCluster cluster = trial.cluster();
        int rows = trial.scaled(ROWS);
        List<Adder> adders = trial.each(
                trial.scaled(VATS),
                number -> Promise.of(trial.client()
                        .create(trial.name("" + number), Adder.class, BENCH.blueprint(Adder.Saved.class, number))));
        Shelf shelf = TableCase.shelf(trial);
        TableCase.inTurns(trial, rows, shelf::put);
        trial.put("disk_mib", Nodes.diskBytes(cluster.leaderOf(1)) / 1048576.0);

        cluster.killAll();
        long startNanos = System.nanoTime();
        cluster.nodes().forEach(LocalNode::start);
        trial.checkEqual(1, trial.await(shelf.get(rows - 1, rows)), "the last row");
        trial.put("all_first_answer_ms", (System.nanoTime() - startNanos) / 1e6);
        trial.time("call_every_vat", () -> {
            List<Long> totals =
                    trial.each(adders.size(), number -> adders.get(number).add(1));
            trial.checkEach(totals, number -> number + 1L, "totals");
        });
        cluster.awaitHealthy(Results.PATIENCE);

        LocalNode leader = cluster.leaderOf(1);
        startNanos = System.nanoTime();
        leader.restart();
        leader.awaitListening();
        cluster.awaitHealthy(Results.PATIENCE);
        trial.put("one_healthy_ms", (System.nanoTime() - startNanos) / 1e6);
        trial.checkEqual(rows, trial.await(shelf.scan()), "rows");
    }
}
