package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.bench.load.Zipf;
import dev.vatline.client.Client;
import dev.vatline.cluster.Inspector;
import dev.vatline.node.metadata.MetadataChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** A kernel with many small vats is retired, while they get uneven traffic. Each answer shows whether its call ran once and in order. */
final class RetireCase {
    private static final int VATS = 50_000;
    private static final int CALLS_PER_SECOND = 2000;
    private static final int KERNEL = 2;

    private RetireCase() {}

    static void run(Trial trial) {
        Client client = trial.client();
        int count = trial.scaled(VATS);
        List<Adder> adders = trial.each(
                count,
                number -> Promise.of(client.create(
                        trial.name("" + number),
                        Adder.class,
                        BENCH.blueprint(Adder.Saved.class, 0).onKernel(KERNEL))));
        long[] totals = new long[count];
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicLong wrong = new AtomicLong();
        var traffic = CompletableFuture.runAsync(
                () -> OpenLoop.run(CALLS_PER_SECOND, Long.MAX_VALUE, isOver::get, (number, _) -> {
                    int vat = Zipf.rank(count, Mix.of(trial.seed(), number));
                    long expected = ++totals[vat];
                    var _ = client.future(adders.get(vat).add(1))
                            .whenComplete(
                                    (total, failure) -> wrong.addAndGet(failure == null && total == expected ? 0 : 1));
                }),
                Thread.ofPlatform().daemon()::start);
        try (Inspector operator = new Inspector(trial.cluster().operatorOptions())) {
            Bystander.during(
                    trial,
                    "move",
                    1,
                    () -> trial.rate("move", count, () -> {
                        operator.amend(new MetadataChange.Retire(List.of(KERNEL), ""));
                        trial.figures()
                                .check(
                                        operator.await(
                                                        Results.PATIENCE,
                                                        health -> health.isBeingRetired(KERNEL)
                                                                        || !health.map()
                                                                                .isRetired(KERNEL)
                                                                ? List.of("it has vats")
                                                                : List.of())
                                                .isEmpty(),
                                        "the kernel was not emptied");
                    }));
            operator.amend(new MetadataChange.Keep(List.of(KERNEL)));
        } finally {
            isOver.set(true);
            traffic.join();
        }
        trial.checkEach(trial.each(count, vat -> adders.get(vat).add(0)), vat -> totals[vat], "totals");
        trial.checkEqual(0, wrong.get(), "wrong answers while the vats moved");
        trial.each(count, number -> client.end(trial.name("" + number)));
    }
}
