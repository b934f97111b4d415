package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Numbered accounts, each a named vat, and the total that each must have. An account's deposits that overlap go through one
 * reference, so they are in order, and each has just one right answer. Any other deposit looks its account up by name.
 */
final class Accounts implements AutoCloseable {
    private static final int CLIENTS = 3;
    private static final int BLOCK = 100;
    private static final int BLOCKS_AT_ONCE = 20;

    /** Opening totals are this far apart, so that no account's answer can be right for another. */
    private static final long SPACING = 1L << 32;

    private record Block(int first, List<Promise<Long>> totals) {}

    private static final class Busy {
        final Adder reference;
        int deposits;

        Busy(Adder reference) {
            this.reference = reference;
        }
    }

    private final Trial trial;
    private final List<Client> clients;
    private final int[] deposits;
    private final Map<Integer, Busy> busy = new HashMap<>();

    Accounts(Trial trial, int count) {
        this.trial = trial;
        deposits = new int[count];
        clients = IntStream.range(0, CLIENTS)
                .mapToObj(kernel ->
                        Client.connect(trial.cluster().clientOptions("eu").onKernel(kernel)))
                .toList();
    }

    int count() {
        return deposits.length;
    }

    /** Returns how many gave a wrong first answer. */
    long open(int from, int to) {
        return countWrong(
                from,
                to,
                (client, number) ->
                        client.create(name(number), Adder.class, BENCH.blueprint(Adder.Saved.class, number * SPACING)));
    }

    /** Returns how many have a wrong total. No deposit may be under way. */
    long audit(int from, int to) {
        return countWrong(from, to, (client, number) -> client.lookup(name(number), Adder.class));
    }

    /** Completes with whether the answer was right, or fails as the call did. Only one thread may make deposits. */
    CompletableFuture<Boolean> deposit(int number) {
        Client client = clients.get(number % CLIENTS);
        Busy account = enter(number, client);
        deposits[number]++;
        long expected = totalOf(number);
        Promise<Long> total = account.reference.add(1);
        return client.future(total).thenApply(answer -> answer == expected).whenComplete((_, _) -> {
            client.release(total);
            if (leave(number, account)) {
                client.release(account.reference);
            }
        });
    }

    @Override
    public void close() {
        clients.forEach(Client::close);
    }

    private Busy enter(int number, Client client) {
        synchronized (busy) {
            Busy account = busy.get(number);
            if (account != null) {
                account.deposits++;
                return account;
            }
        }
        // A lookup may wait for room, and answers must not wait for it.
        Busy account = new Busy(client.lookup(name(number), Adder.class));
        account.deposits = 1;
        synchronized (busy) {
            busy.put(number, account);
        }
        return account;
    }

    private boolean leave(int number, Busy account) {
        synchronized (busy) {
            return --account.deposits == 0 && busy.remove(number, account);
        }
    }

    private long countWrong(int from, int to, BiFunction<Client, Integer, Adder> find) {
        AtomicLong wrong = new AtomicLong();
        IntStream.range(0, CLIENTS)
                .mapToObj(share -> CompletableFuture.runAsync(
                        () -> {
                            Client client = clients.get(share);
                            List<Integer> firsts = IntStream.iterate(
                                            from + share * BLOCK, first -> first < to, first -> first + CLIENTS * BLOCK)
                                    .boxed()
                                    .toList();
                            Results.inWindow(
                                    BLOCKS_AT_ONCE,
                                    firsts,
                                    first -> ask(client, first, Math.min(to, first + BLOCK), find),
                                    block -> wrong.addAndGet(countWrong(client, block)));
                        },
                        Thread.ofPlatform().daemon()::start))
                .toList()
                .forEach(CompletableFuture::join);
        return wrong.get();
    }

    private static Block ask(Client client, int from, int to, BiFunction<Client, Integer, Adder> find) {
        return new Block(
                from,
                client.together(() -> IntStream.range(from, to)
                        .mapToObj(number -> find.apply(client, number).add(0))
                        .toList()));
    }

    private long countWrong(Client client, Block block) {
        long wrong = 0;
        int number = block.first;
        for (Promise<Long> total : block.totals) {
            wrong += client.await(total, Results.PATIENCE) == totalOf(number++) ? 0 : 1;
            client.release(total);
        }
        return wrong;
    }

    private long totalOf(int number) {
        return number * SPACING + deposits[number];
    }

    private String name(int number) {
        return trial.name("" + number);
    }
}
