package dev.vatline.cli.admin;

import dev.vatline.cli.ClusterOptions;
import dev.vatline.node.diagnosis.MoveProgress;
import dev.vatline.node.diagnosis.Probe;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Shows the progress of a vat's move. */
public final class MoveWatch {
    private static final int PERIOD_SECONDS = 1;

    private MoveWatch() {}

    /** Prints each change until the move is over, or until nothing has changed for {@code patience}. */
    public static void show(
            ClusterOptions cluster, String vat, int source, CompletableFuture<?> move, Duration patience)
            throws IOException {
        if (endsSoon(move)) {
            return;
        }
        try (Operator operator = new Operator(cluster)) {
            Probe probe = operator.probe((_, _) -> {});
            String said = "";
            long saidNanos = System.nanoTime();
            do {
                String progress = MoveProgress.of(probe, vat, source);
                if (!progress.equals(said) && !move.isDone()) {
                    System.err.println(progress);
                    said = progress;
                    saidNanos = System.nanoTime();
                }
            } while (!endsSoon(move) && System.nanoTime() - saidNanos < patience.toNanos());
        }
    }

    private static boolean endsSoon(CompletableFuture<?> move) {
        return move.handle((_, _) -> true)
                .completeOnTimeout(false, PERIOD_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}
