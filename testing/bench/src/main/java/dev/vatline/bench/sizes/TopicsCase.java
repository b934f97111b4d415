package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Event;
import dev.vatline.client.Client;
import dev.vatline.client.Worker;
import dev.vatline.values.service.ServicePolicy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The same number of calls to vats that are picked by chance: without an entry, and with one each. A subscriber then reads them all. */
final class TopicsCase {
    private static final int VATS = 100_000;
    private static final int USUAL_CALLS = 100_000;

    private final Map<String, Long> lastCounts = new HashMap<>();
    private final CompletableFuture<Void> allRead = new CompletableFuture<>();
    private long unread;
    private long misplaced;

    private TopicsCase(int entries) {
        unread = entries;
    }

    static void run(Trial trial) {
        Client client = trial.client();
        int vats = trial.scaled(VATS);
        int calls = Math.max(vats, Math.min(USUAL_CALLS, 100 * vats));
        String topic = trial.name("lines");
        var _ = trial.each(
                vats,
                number -> client.together(() -> client.create(
                                trial.name("" + number), Emitter.class, BENCH.blueprint(Emitter.Saved.class))
                        .count("")));
        trial.await(client.frontDesk().createService(topic, ServicePolicy.DEFAULT, Optional.empty()));
        trial.await(client.frontDesk().changeSubscriber(topic, topic, true));

        RandomGenerator dice = new SplittableRandom(trial.seed());
        for (String target : List.of("", topic)) {
            trial.time(
                    target.isEmpty() ? "call" : "emit",
                    () -> trial.each(
                            calls,
                            _ -> client.together(() -> client.lookup(trial.name("" + dice.nextInt(vats)), Emitter.class)
                                    .count(target))));
        }
        TopicsCase reader = new TopicsCase(calls);
        Worker worker = client.subscribe(topic, Emitter.Line.class, reader::take);
        trial.time("read", () -> reader.allRead.orTimeout(10, TimeUnit.MINUTES).join());
        trial.await(client.frontDesk().changeSubscriber(topic, topic, false));
        worker.stop().join();
        trial.await(client.end(topic));
        trial.checkEqual(0, reader.misplaced, "entries that came too early");
    }

    private synchronized void take(List<Event<Emitter.Line>> events) {
        for (Event<Emitter.Line> event : events) {
            long last = lastCounts.getOrDefault(event.vat(), 0L);
            if (event.item().count() > last) {
                misplaced += event.item().count() == last + 1 ? 0 : 1;
                lastCounts.put(event.vat(), event.item().count());
                unread--;
            }
        }
        if (unread == 0) {
            allRead.complete(null);
        }
    }
}
