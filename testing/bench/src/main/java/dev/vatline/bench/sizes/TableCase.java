package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One large table: put, get, scan and remove every row, a thousand to a turn, with keys in no order. */
final class TableCase {
    private static final int ROWS = 200_000;

    private TableCase() {}

    static void run(Trial trial) {
        int rows = trial.scaled(ROWS);
        Shelf shelf = shelf(trial);
        trial.time("put", () -> inTurns(trial, rows, shelf::put));
        trial.time("get", () -> {
            int right = inTurns(trial, rows, shelf::get).stream().reduce(0, Integer::sum);
            trial.checkEqual(rows, right, "rows that were read");
        });
        trial.time("scan", () -> trial.checkEqual(rows, trial.await(shelf.scan()), "rows that were scanned"));
        trial.time("remove", () -> inTurns(trial, rows, shelf::remove));
        trial.time("scan_empty", () -> trial.checkEqual(0, trial.await(shelf.scan()), "rows that were left"));
    }

    /** In kernel 1. */
    static Shelf shelf(Trial trial) {
        return trial.create(
                "shelf",
                Shelf.class,
                BENCH.blueprint(Shelf.Saved.class, trial.seed()).onKernel(1));
    }

    /** Covers numbers from zero with calls of one turn each. */
    static <T extends @Nullable Object> List<T> inTurns(
            Trial trial, int count, BiFunction<Integer, Integer, Promise<T>> call) {
        return trial.each(
                Math.ceilDiv(count, Shelf.ROWS_PER_TURN),
                turn -> call.apply(turn * Shelf.ROWS_PER_TURN, Math.min(count, (turn + 1) * Shelf.ROWS_PER_TURN)));
    }
}
