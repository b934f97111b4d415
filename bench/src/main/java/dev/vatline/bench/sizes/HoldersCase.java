package dev.vatline.bench.sizes;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import java.util.ArrayList;
import java.util.List;

/** One promise that many vats hold and wait for: handing it out, and resolving it until the last has answered. */
public final class HoldersCase {
    private static final int HOLDERS = 10_000;

    /** Waits for a promise. */
    public interface Holder extends Remote {
        /** Resolves to the promise's value plus {@code own}. */
        Promise<Long> hold(Promise<Long> promise, long own);

        Promise<Void> ping();
    }

    /** A holder's steps. */
    public interface Steps {
        Promise<Long> heard(Promise<Long> promise, long own);
    }

    /** A holder in a vat. */
    public static final class Saved extends Durable<Steps> implements Holder, Steps {
        @Override
        public Promise<Long> hold(Promise<Long> promise, long own) {
            return after(promise).heard(promise, own);
        }

        @Override
        public Promise<Void> ping() {
            return Promise.done();
        }

        @Override
        public Promise<Long> heard(Promise<Long> promise, long own) {
            return Promise.of(promise.get() + own);
        }
    }

    private HoldersCase() {}

    static void run(Trial trial) {
        Client client = trial.client();
        int count = trial.scaled(HOLDERS);
        List<Holder> holders = trial.each(
                count,
                number -> Promise.of(client.create(trial.name("" + number), Holder.class, Blueprint.of(Saved.class))));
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
