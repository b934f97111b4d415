package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.load.Mix;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One kernel with more rows than RocksDB's cache, read at random: while the system has its files in memory, and while it does not.
 * Each figure is for the same number of rows.
 */
final class ColdCase {
    private static final int ROWS = 1_000_000;
    private static final int READS = 100_000;
    private static final int VATS = 16;
    private static final int ROWS_PER_TURN = 100;
    private static final int KERNEL = 1;

    private final Trial trial;
    private final int rowsEach;
    private final int reads;
    private final List<Archive> archives;
    private long draws;

    private ColdCase(Trial trial) {
        this.trial = trial;
        rowsEach = Math.ceilDiv(trial.scaled(ROWS), VATS);
        reads = Math.min(READS, trial.scaled(READS));
        archives = IntStream.range(0, VATS)
                .mapToObj(vat -> trial.create(
                        "" + vat,
                        Archive.class,
                        BENCH.blueprint(Archive.Saved.class).onKernel(KERNEL)))
                .toList();
    }

    static void run(Trial trial) {
        ColdCase loads = new ColdCase(trial);
        loads.fill();
        loads.measure("cached", () -> loads.read(VATS, 1));
        if (Eviction.isPossible()) {
            Eviction.during(trial.cluster(), () -> {
                loads.measure("read", () -> loads.read(VATS, 1));
                loads.measure("one_vat", () -> loads.read(1, 1));
                loads.measure("many_a_turn", () -> loads.read(VATS, ROWS_PER_TURN));
                loads.measure("change", loads::change);
            });
        }
        trial.each(VATS, vat -> trial.client().end(trial.name("" + vat)));
    }

    private void fill() {
        trial.each(VATS * Math.ceilDiv(rowsEach, ROWS_PER_TURN), turn -> {
            int from = turn / VATS * ROWS_PER_TURN;
            return archives.get(turn % VATS).fill(from, Math.min(rowsEach, from + ROWS_PER_TURN));
        });
    }

    private void measure(String key, Runnable load) {
        Bystander.during(trial, key, KERNEL, () -> trial.rate(key, reads, load));
    }

    private void read(int vats, int rowsPerTurn) {
        List<List<Integer>> turns = IntStream.range(0, Math.ceilDiv(reads, rowsPerTurn))
                .mapToObj(_ -> draw(rowsPerTurn))
                .toList();
        List<Long> sums =
                trial.each(turns.size(), turn -> archives.get(turn % vats).read(turns.get(turn)));
        trial.checkEach(
                sums,
                turn -> turns.get(turn).stream().mapToLong(Archive::markOf).sum(),
                "rows");
    }

    private void change() {
        List<Integer> rows = draw(reads);
        List<Integer> counts =
                trial.each(reads, turn -> archives.get(turn % VATS).change(rows.get(turn)));
        Map<Long, Integer> changes = new HashMap<>();
        trial.checkEach(
                counts,
                turn -> changes.merge((long) rows.get(turn) * VATS + turn % VATS, 1, Integer::sum) - 1,
                "counts of changes");
    }

    private List<Integer> draw(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> Math.floorMod(Mix.of(trial.seed(), draws++), rowsEach))
                .toList();
    }
}
