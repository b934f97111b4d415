package dev.vatline.cli.demo;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.examples.settlement.Account;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import dev.vatline.kernel.Census;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The demo's banks, its client, and its own count of the money that it has put in. */
final class Exchange {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final LocalCluster cluster;
    private final Client client;
    private final Map<String, Bank> banks = new LinkedHashMap<>();
    private long depositedCents;

    /** Creates a bank at each site, and makes each the correspondent of the one before. */
    Exchange(LocalCluster cluster, Client client) {
        this.cluster = cluster;
        this.client = client;
        EXAMPLES.deploy(client);
        for (Site site : Site.ROUTE) {
            banks.put(
                    site.name(),
                    client.create(
                            site.name(),
                            Bank.class,
                            EXAMPLES.blueprint(Branch.class).onKernel(site.kernel())));
        }
        banks.replaceAll((_, bank) -> awaitReference(bank));
        IntStream.range(1, Site.ROUTE.size())
                .mapToObj(hop -> {
                    String next = Site.ROUTE.get(hop).name();
                    return bank(Site.ROUTE.get(hop - 1).name()).connect(next, bank(next));
                })
                .toList()
                .forEach(this::await);
    }

    LocalCluster cluster() {
        return cluster;
    }

    Client client() {
        return client;
    }

    Bank bank(String name) {
        return Objects.requireNonNull(banks.get(name), name);
    }

    Collection<Bank> banks() {
        return banks.values();
    }

    /** Brings money in from outside. */
    Promise<Long> deposit(Account account, long cents) {
        depositedCents += cents;
        return account.deposit(cents);
    }

    long depositedCents() {
        return depositedCents;
    }

    /** An answer that never comes ends the demo, as a wrong one does. */
    <T extends @Nullable Object> T await(Promise<T> promise) {
        return client.await(promise, PATIENCE);
    }

    <R extends Remote> R awaitReference(R reference) {
        return client.await(reference, PATIENCE);
    }

    /** One figure of the kernels' tables, summed over all of them. */
    long count(ToLongFunction<Census> figure) {
        Stopwatch waited = Stopwatch.start();
        List<Census> censuses = cluster.censuses();
        // A kernel does not report while its leadership moves.
        while (censuses.size() < cluster.nodes().size()) {
            if (waited.millis() > PATIENCE.toMillis()) {
                throw new IllegalStateException("only " + censuses.size() + " kernels report their tables");
            }
            cluster.awaitServing(PATIENCE);
            censuses = cluster.censuses();
        }
        return censuses.stream().mapToLong(figure).sum();
    }

    /** The account's history, as the narrator shows it. */
    String history(Account account) {
        return Narrator.changes(await(account.history(100)));
    }
}
