package dev.vatline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random payments between an account in each kernel, whose final balances are known. */
final class Payments {
    private static final long OPENING_CENTS = 1_000_000;

    private final World world;
    private final Client client;
    private final RandomGenerator random;
    private final List<Account> accounts = new ArrayList<>();
    private final List<Promise<Long>> results = new ArrayList<>();
    private final long[] expectedCents;

    Payments(World world) {
        this.world = world;
        client = world.client(world.nodes().getFirst().host().region());
        random = world.random();
        for (int kernel : world.kernelIds()) {
            Blueprint ledger = Blueprint.of(Ledger.class, OPENING_CENTS).onKernel(kernel);
            accounts.add(client.create("account " + kernel, Account.class, ledger));
        }
        expectedCents = new long[accounts.size()];
        Arrays.fill(expectedCents, OPENING_CENTS);
    }

    /** Sends about twenty a second. */
    void flow(Duration time) {
        for (long endNanos = world.nowNanos() + time.toNanos(); world.nowNanos() < endNanos; ) {
            int payer = random.nextInt(accounts.size());
            int payee = random.nextInt(accounts.size());
            long cents = random.nextLong(1, 100);
            results.add(accounts.get(payer).pay(accounts.get(payee), cents));
            expectedCents[payer] -= cents;
            expectedCents[payee] += cents;
            world.run(Duration.ofMillis(random.nextInt(100)));
        }
    }

    /** Every payment ran once and was answered, and left nothing behind. */
    void verify() {
        world.assertTablesEmpty();
        long[] balances = accounts.stream().map(Account::balance).toList().stream()
                .mapToLong(balance -> client.await(balance))
                .toArray();
        if (!Arrays.equals(balances, expectedCents)) {
            throw world.failure(
                    "the balances are " + Arrays.toString(balances) + ", not " + Arrays.toString(expectedCents));
        }
        assertThat(results).allMatch(Promise::succeeded);
    }
}
