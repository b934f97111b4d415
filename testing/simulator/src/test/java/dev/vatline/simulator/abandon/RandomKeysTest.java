package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.HostDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * More keys than fit in memory are sent again and again, by {@code once} and as POSTs to any host, while nodes restart, their vat moves
 * and a kernel retires. Then the cluster is restored, or a region is abandoned under them. No key may run twice.
 */
class RandomKeysTest {
    private static final int ATTEMPTS = 1500;

    interface Payee extends Remote {
        /** Returns how often it has had this payment. */
        Promise<Long> pay(int payment);
    }

    static final class CountingPayee extends Durable<Void> implements Payee {
        private final Table<Integer, Long> counts = table();

        @Override
        public Promise<Long> pay(int payment) {
            long count = counts.getOrDefault(payment, 0L) + 1;
            counts.put(payment, count);
            return Promise.of(count);
        }
    }

    private final List<String> keys = new ArrayList<>();
    private Random random;
    private int posts;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("keys.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noKeyRunsTwice(long seed, @TempDir Path folder) {
        random = new Random(seed);
        Site site = new Site(plan(seed).start());
        Client teller = tellerOf(site.world);
        teller.await(teller.create(
                site.nameInShard(1),
                Payee.class,
                Blueprint.of(CountingPayee.class).onKernel(2)));
        String payee = site.nameInShard(1);

        List<Supplier<Object>> answers = new ArrayList<>();
        int retiresAt = random.nextInt(ATTEMPTS);
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            answers.add(send(site.world, teller, payee, anyPayment()));
            disturb(site, payee);
            if (attempt == retiresAt) {
                site.amend(new MetadataChange.Retire(List.of(5), "west"));
            }
        }
        assertThat(answers).map(Supplier::get).containsOnly(1L);
        site.world.runUntil(() -> site.world.map().isRetired(5));

        if (seed % 2 == 0) {
            site.world.settle();
            World restored =
                    plan(seed).restoring(Backups.take(site.world, folder)).start();
            assertThat(sendAll(restored, tellerOf(restored), payee))
                    .map(Supplier::get)
                    .containsOnly(1L);
        } else {
            answers.clear();
            for (int attempt = 0; attempt < 100; attempt++) {
                answers.add(send(site.world, teller, payee, anyPayment()));
                site.world.run(Duration.ofMillis(random.nextInt(4)));
            }
            site.abandonTheSouth();
            assertThat(answers).map(Supplier::get).isSubsetOf(1L, "Abandoned");
            assertThat(sendAll(site.world, teller, payee)).map(Supplier::get).containsOnly(1L, "Abandoned", "KeyLost");
        }
    }

    private static Plan plan(long seed) {
        return World.plan().seed(seed).logTuning(LogTuning.TINY);
    }

    private static Client tellerOf(World world) {
        return world.clientProcess("teller", "east", options -> options.named("teller"))
                .client();
    }

    private int anyPayment() {
        if (keys.isEmpty() || random.nextInt(3) > 0) {
            byte[] key = new byte[random.nextInt(16, 128)];
            random.nextBytes(key);
            keys.add(HexFormat.of().formatHex(key));
            return keys.size() - 1;
        }
        return keys.size() - 1 - random.nextInt(random.nextBoolean() ? keys.size() : Math.min(keys.size(), 10));
    }

    private List<Supplier<Object>> sendAll(World world, Client teller, String payee) {
        List<Supplier<Object>> answers = new ArrayList<>();
        for (int payment = 0; payment < keys.size(); payment++) {
            answers.add(send(world, teller, payee, payment));
        }
        return answers;
    }

    /** Returns what waits for the result, or for the type of its failure. Most POSTs go straight to their key's shard. */
    private Supplier<Object> send(World world, Client teller, String payee, int payment) {
        String key = keys.get(payment);
        if (payment % 2 == 0) {
            Promise<Long> count =
                    teller.once(key, () -> teller.lookup(payee, Payee.class).pay(payment));
            return () -> teller.await(count);
        }
        Scope scope = References.handleOf(teller.frontDesk()).scope();
        int kernel = random.nextInt(4) == 0 ? random.nextInt(9) : Shards.numberOf(key, world);
        List<Packed> messages = List.of(Packed.of(Values.message("pay", List.of(payment), scope), scope));
        if (posts++ % 3 > 0) {
            var answer = new Posts(teller, kernel).send(new FrontDesk.Post(key, "same", payee, messages));
            return () -> world.await(answer);
        }
        var keyed = new HostDirectory(scope, kernel, "").frontDesk().callOnce(key, "same", payee, messages);
        return () -> {
            try {
                return teller.await(teller.await(keyed).last());
            } catch (Failure failure) {
                return failure.type();
            }
        };
    }

    private void disturb(Site site, String payee) {
        switch (random.nextInt(300)) {
            case 0 -> site.world.nodes().get(random.nextInt(9)).restart();
            case 1 -> {
                var _ = site.startMove(payee, random.nextInt(5));
            }
            default -> site.world.run(Duration.ofMillis(random.nextInt(10)));
        }
    }
}
