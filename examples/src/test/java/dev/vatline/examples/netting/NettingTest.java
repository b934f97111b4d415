package dev.vatline.examples.netting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.examples.Crashes;
import dev.vatline.examples.netting.Clearing.Netting;
import dev.vatline.examples.netting.Clearing.Payment;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class NettingTest {
    private static final int BATCH = 1000;

    private World world;
    private Client client;
    private Clearing clearing;
    private SplittableRandom random;
    private Map<String, Long> expected;

    private void start(long seed, int rows) {
        world = World.plan().seed(seed).start();
        client = world.client("west");
        clearing = client.await(client.create(
                "clearing", Clearing.class, Blueprint.of(ClearingHouse.class).onKernel(Crashes.WEST)));
        random = world.random();
        expected = new TreeMap<>();
        for (int row = 0; row < rows; row += BATCH) {
            client.await(submit(BATCH));
        }
    }

    private Promise<Void> submit(int count) {
        List<Payment> batch = Stream.generate(() -> new Payment(
                        "bank-" + random.nextInt(20), "bank-" + random.nextInt(20), random.nextInt(1, 10_000)))
                .limit(count)
                .toList();
        for (Payment payment : batch) {
            expected.merge(payment.payer(), -payment.cents(), Long::sum);
            expected.merge(payment.payee(), payment.cents(), Long::sum);
        }
        return clearing.submit(batch);
    }

    /** Nets the open cycle while payments go on, and then nets those. */
    private Netting netWhilePaymentsGoOn(int rows, Runnable meanwhile) {
        Map<String, Long> closed = expected;
        expected = new TreeMap<>();
        Promise<Netting> netting = clearing.net();
        submit(1);
        meanwhile.run();
        int payments = 1;
        for (; !netting.isSettled(); payments++) {
            client.await(submit(1));
        }

        assertThat(netting.get().payments()).isEqualTo(rows);
        assertThat(netting.get().positions()).isEqualTo(closed);
        assertThat(client.await(clearing.net())).isEqualTo(new Netting(payments, expected, 0));
        assertThat(client.await(clearing.backlog())).isZero();
        Crashes.assertAtRest(world);
        return netting.get();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void netsAHundredThousandRowsAcrossAKilledNode(long seed) {
        start(seed, 100_000);
        SimulatedNode leader = world.leaderOf(Crashes.WEST);

        Netting netting = netWhilePaymentsGoOn(100_000, () -> {
            long backlog;
            do {
                backlog = client.await(clearing.backlog());
            } while (backlog > 99_000);
            leader.losePower();
            assertThat(backlog).as("rows left when the node died").isGreaterThan(1);
            world.after(Duration.ofSeconds(2), leader::restart);
        });

        assertThat(netting.paymentsMeanwhile()).isPositive();
    }

    @Test
    void countsEachRowOnceWhereverTheNodeDies() {
        int crashes = Crashes.atEveryWrite(write -> {
            start(write, 3000);
            Crashes crash = Crashes.atWrite(world, Crashes.WEST, write);
            netWhilePaymentsGoOn(3000, () -> {});
            return crash;
        });
        assertThat(crashes).isGreaterThan(5);
    }

    @Test
    void anEmptyCycleNetsToNothing() {
        start(1, 0);
        assertThat(client.await(clearing.net())).isEqualTo(new Netting(0, Map.of(), 0));
    }

    @Test
    void aBatchWithABadPaymentIsRefusedWhole() {
        start(1, 0);
        Promise<Void> submitted = clearing.submit(List.of(new Payment("a", "b", 1), new Payment("b", "a", 0)));

        assertThatThrownBy(() -> client.await(submitted)).hasMessageContaining("must be positive");
        assertThat(client.await(clearing.backlog())).isZero();
    }
}
