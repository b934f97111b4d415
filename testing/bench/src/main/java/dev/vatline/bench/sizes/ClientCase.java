package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The Java client, calling a vat on another node: a burst with no waiting, one call at a time, and connecting. */
final class ClientCase {
    private static final int BURST_CALLS = 50_000;
    private static final int SINGLE_CALLS = 1000;
    private static final int CONNECTIONS = 20;

    private ClientCase() {}

    static void run(Trial trial) {
        Adder adder = trial.create(
                "adder", Adder.class, BENCH.blueprint(Adder.Saved.class, 0).onKernel(1));
        List<Long> totals = new ArrayList<>();
        trial.time(
                "burst",
                () -> Stream.generate(() -> adder.add(1))
                        .limit(trial.scaled(BURST_CALLS))
                        .toList()
                        .forEach(total -> totals.add(trial.await(total))));
        trial.timeEach("single", trial.scaled(SINGLE_CALLS), _ -> totals.add(trial.await(adder.add(1))));
        trial.timeEach("connect", trial.scaled(CONNECTIONS), _ -> {
            try (Client client = Client.connect(trial.cluster().clientOptions("eu"))) {
                totals.add(client.await(
                        client.lookup(trial.name("adder"), Adder.class).add(1), Results.PATIENCE));
            }
        });
        trial.checkEach(totals, number -> number + 1L, "totals");
    }
}
