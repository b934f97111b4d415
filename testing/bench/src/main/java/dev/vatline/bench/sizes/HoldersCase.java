package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import java.util.ArrayList;
import java.util.List;

/** One promise that many vats hold and wait for: handing it out, and resolving it until the last has answered. */
final class HoldersCase {
    private static final int HOLDERS = 10_000;

    private HoldersCase() {}

    static void run(Trial trial) {
        Client client = trial.client();
        int count = trial.scaled(HOLDERS);
        List<Holder> holders = trial.each(
                count,
                number -> Promise.of(
                        client.create(trial.name("" + number), Holder.class, BENCH.blueprint(Holder.Saved.class))));
        Deferred<Long> shared = client.newPromise();
        List<Promise<Long>> answers = new ArrayList<>();
        trial.time(
                "hand_out",
                () -> trial.each(count, number -> {
                    answers.add(holders.get(number).hold(shared.promise(), number));
                    return holders.get(number).ping();
                }));
        long value = trial.seed() >> 1;
        trial.time("resolve", () -> {
            shared.resolver().resolve(value);
            trial.checkEach(answers.stream().map(trial::await).toList(), number -> value + number, "answers");
        });
    }
}
