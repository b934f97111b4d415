package dev.vatline.simulator.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** A cluster with a vat on each kernel, whose rows cannot be compressed. Its logs are short, and their packets have the real size. */
final class Depot {
    static final LogTuning TUNING = new LogTuning(1 << 20, 1 << 20, 512 << 10, 4 << 20, 256 << 10);

    private static final int CRATE_BYTES = 32 << 10;

    interface Store extends Remote {
        /** Returns how many calls have run. */
        Promise<Long> put(int shelf, int bytes);
    }

    static final class StoreVat extends Durable<Void> implements Store {
        private final Table<Integer, byte[]> shelves = table();
        private long calls;

        @Override
        public Promise<Long> put(int shelf, int bytes) {
            byte[] crate = new byte[bytes];
            new SplittableRandom(uniqueId()).nextBytes(crate);
            shelves.put(shelf, crate);
            return Promise.of(++calls);
        }
    }

    final World world;
    final SplittableRandom dice;
    private final List<Client> clients = new ArrayList<>();
    private final List<Store> stores = new ArrayList<>();
    private final long[] calls;
    private long longestCallNanos;

    Depot(long seed, Plan plan) {
        this(seed, plan, TUNING);
    }

    Depot(long seed, Plan plan, LogTuning tuning) {
        world = plan.seed(seed).logTuning(tuning).start();
        dice = new SplittableRandom(seed);
        calls = new long[world.kernelIds().size()];
        for (int kernel : world.kernelIds()) {
            Client client = world.clientProcess(
                            "clerk-" + kernel, world.map().kernel(kernel).region(), options -> options.onKernel(kernel))
                    .client();
            clients.add(client);
            stores.add(client.await(client.create(
                    "store-" + kernel, Store.class, Blueprint.of(StoreVat.class).onKernel(kernel))));
        }
    }

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds(int usual) {
        return LongStream.rangeClosed(1, Long.getLong("seeds", usual));
    }

    /** Gives each kernel so many bytes of rows, or writes those anew. */
    void stock(long bytes, Duration patience) {
        for (int shelf = 1; shelf <= bytes / CRATE_BYTES; shelf++) {
            callEach(shelf, CRATE_BYTES, patience);
        }
    }

    /** Makes a small call to each kernel at once, and demands the answers. */
    void callEach(Duration patience) {
        callEach(0, 16, patience);
    }

    Duration takeLongestCall() {
        Duration longest = Duration.ofNanos(longestCallNanos);
        longestCallNanos = 0;
        return longest;
    }

    private void callEach(int shelf, int bytes, Duration patience) {
        long beganNanos = world.nowNanos();
        List<Promise<Long>> answers =
                stores.stream().map(store -> store.put(shelf, bytes)).toList();
        if (!world.runUntil(() -> answers.stream().allMatch(Promise::succeeded), patience)) {
            throw world.failure("a call had no answer in " + patience);
        }
        longestCallNanos = Math.max(longestCallNanos, world.nowNanos() - beganNanos);
        for (int kernel = 0; kernel < calls.length; kernel++) {
            assertThat(clients.get(kernel).await(answers.get(kernel))).isEqualTo(++calls[kernel]);
        }
    }
}
