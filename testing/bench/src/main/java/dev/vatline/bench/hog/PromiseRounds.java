package dev.vatline.bench.hog;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.bench.calls.Counter;
import dev.vatline.bench.hog.Promiser.Seen;
import dev.vatline.bench.hog.Promiser.Watcher;
import dev.vatline.bench.load.Results;
import java.util.List;
import java.util.stream.IntStream;

/** In each kernel, thousands of promises resolve at once. Each has watchers in every kernel, and a queued call from each. */
final class PromiseRounds implements Runnable {
    private static final int PROMISERS_PER_KERNEL = 8;
    private static final int WATCHERS_PER_KERNEL = 2;
    private static final int PROMISES_EACH = 500;

    private final Sty sty;
    private final List<Promiser> promisers;
    private final List<Watcher> watchers;
    private final Counter counter;
    private long promises;

    PromiseRounds(Sty sty) {
        this.sty = sty;
        promisers = vats(PROMISERS_PER_KERNEL * sty.kernels, Promiser.class, BENCH.blueprint(Promiser.Saved.class));
        watchers = vats(WATCHERS_PER_KERNEL * sty.kernels, Watcher.class, BENCH.blueprint(Promiser.SavedWatcher.class));
        counter = vats(1, Counter.class, BENCH.blueprint(Counter.Saved.class)).getFirst();
    }

    @Override
    public void run() {
        long before = promises;
        promises += (long) promisers.size() * PROMISES_EACH;
        promisers.forEach(promiser -> promiser.promise(PROMISES_EACH, watchers));
        awaitWatchers(new Seen(promises, before, before));
        Results.each(sty.client, promisers, promiser -> promiser.resolveAll(counter));
        awaitWatchers(new Seen(promises, promises, promises));
        sty.figures.checkEqual(promises * watchers.size(), sty.await(counter.count()), "queued calls that ran");
    }

    private void awaitWatchers(Seen expected) {
        List<Seen> all = Results.poll(
                () -> Results.each(sty.client, watchers, Watcher::seen),
                found -> found.stream().allMatch(expected::equals),
                Results.PATIENCE);
        all.forEach(seen -> sty.figures.check(seen.equals(expected), "expected " + expected + ", found " + seen));
    }

    private <R extends Remote> List<R> vats(int count, Class<R> type, Blueprint blueprint) {
        return Results.each(
                sty.client,
                IntStream.range(0, count).boxed().toList(),
                number -> Promise.of(sty.client.create(
                        type.getSimpleName() + "-" + number, type, blueprint.onKernel(number % sty.kernels))));
    }
}
