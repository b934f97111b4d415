package dev.vatline.audit.trial;

import dev.vatline.audit.check.ChainEvidence;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Actor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What distance and a lost region may cost. The caller is in {@code eu}. */
public final class RegionDrills {
    private static final int DELAY_MILLIS = 700;
    private static final int HOPS = 10;
    private static final int TRIES = 3;

    private RegionDrills() {}

    /** On nine idle kernels, of which 3 to 5 are in one distant region and 6 to 8 in the other. */
    public static void countTrips(Stage stage) {
        stage.cluster.control("set --delay " + DELAY_MILLIS);
        Supplier<Actor> chain = () -> {
            Actor actor = stage.cast.get(3);
            for (int hop = 1; hop <= HOPS; hop++) {
                actor = actor.colleague(3 + 3 * (hop % 2) + hop % 3);
            }
            return actor;
        };
        time(stage, "a chain", chain);
        time(stage, "a chain sent together", () -> stage.client.together(chain));
    }

    /** Calls to these kernels must be answered while a fault lasts, however long that is. */
    public static void expectService(Stage stage, IntStream kernels) {
        for (int kernel : kernels.toArray()) {
            CompletableFuture<Actor> answer = ping(stage, kernel);
            boolean isAnswered = Waiting.comes(answer, Duration.ofSeconds(20)) && !answer.isCompletedExceptionally();
            stage.expect(Claim.SERVICE, "whether kernel " + kernel + " answered during the fault", true, isAnswered);
        }
    }

    /** Shows that a partition is real. */
    public static void expectSilence(Stage stage, int kernel) {
        if (!Waiting.comes(ping(stage, kernel), Duration.ofSeconds(2))) {
            stage.verdict.saw(Claim.SAW_REGION_CUT);
        }
    }

    private static CompletableFuture<Actor> ping(Stage stage, int kernel) {
        return stage.client.future(stage.cast.get(kernel).colleague(kernel));
    }

    private static void time(Stage stage, String path, Supplier<Actor> chain) {
        List<Long> whole = new ArrayList<>();
        List<Long> later = new ArrayList<>();
        for (int i = 0; i < TRIES; i++) {
            Actor end = timed(stage, chain, whole);
            timed(stage, () -> end.colleague(0), later);
        }
        stage.unread.add(() -> new ChainEvidence(path, HOPS + 1, DELAY_MILLIS, whole));
        stage.unread.add(() -> new ChainEvidence("a later call on the end of " + path, 2, DELAY_MILLIS, later));
    }

    /** Returns the promise itself, once it has settled. */
    private static Actor timed(Stage stage, Supplier<Actor> call, List<Long> millis) {
        long began = System.nanoTime();
        Actor result = call.get();
        stage.client.await(result, Waiting.PATIENCE);
        millis.add(Duration.ofNanos(System.nanoTime() - began).toMillis());
        return result;
    }
}
