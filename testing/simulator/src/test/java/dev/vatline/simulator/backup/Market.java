package dev.vatline.simulator.backup;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Accounts in every kernel that keep paying each other, also while the test waits for something else. */
final class Market {
    static final long OPENING_CENTS = 1_000_000;
    private static final int ACCOUNTS = 12;

    private final World world;
    private final SplittableRandom random;
    private final List<Account> accounts = new ArrayList<>();
    private final Client client;

    Market(World world) {
        this(world, world.kernelIds());
    }

    Market(World world, List<Integer> kernels) {
        this.world = world;
        random = world.random();
        client = world.client("east");
        for (int i = 0; i < ACCOUNTS; i++) {
            Blueprint ledger = Blueprint.of(Ledger.class, OPENING_CENTS).onKernel(kernels.get(i % kernels.size()));
            accounts.add(client.create("account " + i, Account.class, ledger));
        }
        accounts.replaceAll(client::await);
        pay();
        world.run(Duration.ofMillis(300));
    }

    /** Fails unless a world has all the money that the market opened with, and nothing is left waiting or miscounted. */
    static void audit(World world) {
        Client client = world.client("east");
        world.settle();
        long cents = IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> client.lookup("account " + i, Account.class).balance())
                .toList()
                .stream()
                .mapToLong(balance -> client.await(balance))
                .sum();
        if (cents != ACCOUNTS * OPENING_CENTS) {
            throw world.failure("the money is out by " + (cents - ACCOUNTS * OPENING_CENTS) + " cents");
        }
        world.assertTablesEmpty();
    }

    /** About 200 a second, each across up to three kernels. */
    private void pay() {
        any().order(any(), any(), random.nextLong(1, 100));
        world.after(Duration.ofNanos(random.nextLong(10_000_000)), this::pay);
    }

    private Account any() {
        return accounts.get(random.nextInt(accounts.size()));
    }
}
