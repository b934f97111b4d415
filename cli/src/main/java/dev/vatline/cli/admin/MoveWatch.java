package dev.vatline.cli.admin;

import dev.vatline.cli.ClusterOptions;
import dev.vatline.node.diagnosis.MoveProgress;
import dev.vatline.node.diagnosis.Probe;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Shows the progress of a vat's move. */
public final class MoveWatch {
    private static final int PERIOD_SECONDS = 1;

    private MoveWatch() {}

    /** Prints each change until the move is over. Throws {@link IllegalStateException} if it stands still for {@code patience}. */
    public static void show(
            ClusterOptions cluster, String vat, int source, CompletableFuture<?> move, Duration patience) {
        if (endsSoon(move)) {
            return;
        }
        var operator = new Operator();
        operator.cluster = cluster;
        Probe probe = operator.probe();
        MoveProgress progress = new MoveProgress(probe, vat, source);
        String said = "";
        long advancedNanos = System.nanoTime();
        while (System.nanoTime() - advancedNanos < patience.toNanos()) {
            if (progress.look()) {
                advancedNanos = System.nanoTime();
            }
            if (!progress.words().equals(said) && !move.isDone()) {
                said = progress.words();
                System.err.println(said);
            }
            if (endsSoon(move)) {
                return;
            }
        }
        throw new IllegalStateException(
                "Timeout: the move of %s has made no progress for %d s (outcome unknown). It may still end or fail: the same command waits for that"
                        .formatted(vat, patience.toSeconds()));
    }

    private static boolean endsSoon(CompletableFuture<?> move) {
        return move.handle((_, _) -> true)
                .completeOnTimeout(false, PERIOD_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}
