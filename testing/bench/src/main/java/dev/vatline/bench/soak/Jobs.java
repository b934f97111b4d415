package dev.vatline.bench.soak;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.bench.load.Results;
import dev.vatline.bench.soak.Trader.Fate;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** One client's jobs, which between them end a promise in every way that there is. One thread runs them. */
final class Jobs {
    private static final int CHAIN_HOPS = 10;
    private static final long FOR_EVER_MILLIS = Duration.ofDays(30).toMillis();
    private static final List<Fate> FATES = List.of(Fate.values());
    private static final String REFUSAL = "Refusal";
    private static final String DROPPED = "ResolverDropped";

    private final int number;
    private final Client client;
    private final List<Trader> traders;
    private final long longestWaitMillis;
    private final Outcomes outcomes;
    private final SplittableRandom random;
    private final long[] serials;
    private long vats;

    Jobs(int number, Client client, List<String> names, Duration longestWait, Outcomes outcomes, long seed) {
        this.number = number;
        this.client = client;
        this.traders = Results.each(client, names, name -> Promise.of(client.lookup(name, Trader.class)));
        this.longestWaitMillis = longestWait.toMillis();
        this.outcomes = outcomes;
        this.random = new SplittableRandom(seed);
        this.serials = new long[names.size()];
    }

    /** A client that dies while it holds promises and a resolver. Only its session's expiry frees them. */
    static void vanish(ClientOptions options, String name, Outcomes outcomes) {
        Client doomed = Client.connect(options);
        Trader trader = doomed.lookup(name, Trader.class);
        Deferred<Trader> never = doomed.newPromise();
        var _ = trader.ask(never.promise().as(Trader.class), 0, FOR_EVER_MILLIS);
        var _ = trader.pledge(Fate.KEPT, 0).sibling();
        doomed.awaitSaved();
        doomed.abort();
        outcomes.abandoned.incrementAndGet();
    }

    void runOne() {
        int draw = random.nextInt(100);
        long value = random.nextLong(Long.MAX_VALUE);
        if (draw < 20) {
            outcomes.expect("a chain", client.future(client.together(() -> chain().echo(value))), value);
        } else if (draw < 25) {
            outcomes.expect("a chain of single calls", client.future(chain().echo(value)), value);
        } else if (draw < 45) {
            int to = anyNumber();
            outcomes.expect("a note", client.future(traders.get(to).note(number, serials[to])), serials[to]++);
        } else if (draw < 55) {
            outcomes.expect(
                    "a refusal", client.future(elsewhere().refuse().via(0).echo(value)), REFUSAL);
        } else if (draw < 62) {
            outcomes.expect("a new object", client.future(elsewhere().sibling().echo(value)), value);
        } else if (draw < 98) {
            pledge(FATES.get(random.nextInt(FATES.size())), value);
        } else {
            endVat();
        }
    }

    long notes() {
        return Arrays.stream(serials).sum();
    }

    private void pledge(Fate fate, long value) {
        long delayMillis = random.nextLong(longestWaitMillis);
        Object right = switch (fate) {
            case KEPT -> value;
            case REJECTED -> REFUSAL;
            case DROPPED -> DROPPED;
        };
        int form = random.nextInt(5);
        outcomes.abandoned.addAndGet(fate == Fate.DROPPED || form > 1 ? 1 : 0);
        if (form == 4) {
            Promise<Void> done = any().abandon(anyNumber(), anyNumber(), fate, delayMillis);
            outcomes.expect("a promise that a vat lets go", client.future(done), "null");
            return;
        }
        Trader promised = elsewhere().pledge(fate, delayMillis);
        switch (form) {
            case 0 -> outcomes.expect("a call on a promise", client.future(promised.echo(value)), right);
            case 1 ->
                outcomes.expect("a patient vat", client.future(any().ask(promised, value, FOR_EVER_MILLIS)), right);
            case 2 ->
                outcomes.expect(
                        "an impatient vat",
                        client.future(any().ask(promised, value, delayMillis / 2)),
                        right,
                        TraderVat.GAVE_UP);
            default -> {
                client.release(promised.echo(value));
                client.release(promised);
            }
        }
    }

    /** A vat ends while it holds another's promise, and the resolver of one that another vat waits for. */
    private void endVat() {
        String name = "passing-" + number + "-" + vats++;
        Trader passing = client.create(name, Trader.class, BENCH.blueprint(TraderVat.class));
        var _ = passing.ask(any().pledge(Fate.KEPT, random.nextLong(longestWaitMillis)), 0, FOR_EVER_MILLIS);
        Promise<Long> waiting = any().ask(passing.pledge(Fate.KEPT, FOR_EVER_MILLIS), 0, FOR_EVER_MILLIS);
        outcomes.expect("a wait for a vat that ends", client.future(waiting), DROPPED, "VatEnded");
        outcomes.expect(
                "the end of a vat",
                client.future(passing.echo(0)).thenCompose(_ -> client.future(client.end(name))),
                "null");
        outcomes.abandoned.addAndGet(2);
    }

    private Trader chain() {
        Trader trader = any();
        for (int hop = 1; hop < CHAIN_HOPS; hop++) {
            trader = trader.via(anyNumber());
        }
        return trader;
    }

    private Trader elsewhere() {
        return any().via(anyNumber());
    }

    private Trader any() {
        return traders.get(anyNumber());
    }

    private int anyNumber() {
        return random.nextInt(traders.size());
    }
}
