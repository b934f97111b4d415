package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Resolver;
import dev.vatline.client.Client;
import dev.vatline.simulator.client.Desk.Listener;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One process sends a keyed request with random arguments, and repeats it at random moments. Each attempt reaches
 * its objects by routes of its own. A true retry must get the first result, and another request must not.
 */
class RandomArgumentsTest extends ClientTestBase {
    record Load(
            long number,
            List<Listener> listeners,
            Set<List<Listener>> pairs,
            Map<String, Listener> named,
            List<Promise<Long>> amounts,
            List<Promise<List<Listener>>> lists,
            List<Resolver<Long>> resolvers) {}

    interface Hub extends Listener {
        /** Returns how often it has run. */
        Promise<Long> take(Load load);

        Hub hub(Hub hub, int millis);

        Listener listener(Listener listener, int millis);

        /** Fails if it is negative. */
        Promise<Long> amount(long amount, int millis);

        Promise<List<Listener>> list(Listener listener, int millis);
    }

    interface Steps {
        Hub hub(Hub hub, int millis);

        Listener listener(Listener listener, int millis);

        Promise<Long> amount(long amount, int millis);

        Promise<List<Listener>> list(Listener listener, int millis);
    }

    static final class Slow extends Durable<Steps> implements Hub, Steps {
        private long taken;

        @Override
        public Promise<Long> hear(long number) {
            return Promise.of(taken);
        }

        @Override
        public Promise<Long> take(Load load) {
            return Promise.of(++taken);
        }

        @Override
        public Hub hub(Hub hub, int millis) {
            return millis == 0 ? hub : after(Duration.ofMillis(millis)).hub(hub, 0);
        }

        @Override
        public Listener listener(Listener listener, int millis) {
            return millis == 0 ? listener : after(Duration.ofMillis(millis)).listener(listener, 0);
        }

        @Override
        public Promise<Long> amount(long amount, int millis) {
            if (millis == 0 && amount < 0) {
                throw new Refusal("no");
            }
            return millis == 0
                    ? Promise.of(amount)
                    : after(Duration.ofMillis(millis)).amount(amount, 0);
        }

        @Override
        public Promise<List<Listener>> list(Listener listener, int millis) {
            return millis == 0
                    ? Promise.of(List.of(listener))
                    : after(Duration.ofMillis(millis)).list(listener, 0);
        }
    }

    private enum Place {
        NUMBER,
        LISTENER,
        PAIR,
        NAMED,
        AMOUNT,
        AMOUNT_OR_FAILURE,
        PROMISED_LIST,
        OWN_PROMISE,
        RESOLVER,
        TARGET,
        TARGET_BY_OWN_PROMISE
    }

    private enum Owner {
        VAT,
        UNPUBLISHED,
        PUBLISHED,
        LANE
    }

    /** One thing in a request. Another {@code value} makes it another request. */
    private record Part(Place place, Owner owner, int value) {}

    private static final int KEYS = 12;
    private static final int ATTEMPTS = 6;
    private static final int VALUES = 3;

    private final Client operator = world.client("south");
    private final Client client = world.clientProcess("payer", "east", options -> options.named("payer"))
            .client();
    private final Map<Owner, List<Listener>> objects = new EnumMap<>(Owner.class);
    private final Map<Part, Deferred<Long>> promises = new HashMap<>();
    private final Map<Part, Listener> promisedTargets = new HashMap<>();
    private Random random;
    private Hub hub;
    private Hub guide;

    /** When the attempt that is being prepared will be sent. */
    private int startMillis;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("arguments.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyATrueRetryGetsTheFirstResult(long seed) {
        random = new Random(new Random(seed).nextLong());
        hub = create("hub");
        guide = create("guide");
        for (int value = 0; value < 2 * VALUES; value++) {
            create("vat " + value);
        }
        world.createService("lanes", ServicePolicy.DEFAULT);
        operator.serve("lanes", Listener.class, Promise::of);
        for (Owner owner : Owner.values()) {
            objects.put(
                    owner,
                    IntStream.range(0, 2 * VALUES)
                            .mapToObj(value -> client.await(find(new Part(Place.LISTENER, owner, value))))
                            .toList());
        }

        for (long key = 1; key <= KEYS; key++) {
            promises.clear();
            promisedTargets.clear();
            check(key, Stream.generate(this::part).limit(1 + random.nextInt(4)).toList());
        }
        assertThat(client.await(hub.hear(0))).isEqualTo(KEYS);
    }

    private void check(long key, List<Part> parts) {
        List<Promise<Long>> same = new ArrayList<>();
        List<Promise<Long>> others = new ArrayList<>();
        List<Runnable> sends = new ArrayList<>();
        startMillis = 0;
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            boolean isSame = attempt == 0 || random.nextInt(3) > 0;
            Supplier<Promise<Long>> block = prepare(isSame ? parts : changed(parts));
            int pauseMillis = delay() - startMillis;
            startMillis += pauseMillis;
            sends.add(() -> {
                (isSame ? same : others).add(client.once("key " + key, block));
                if (random.nextInt(3) > 0) {
                    var _ = client.export(Listener.class, Promise::of).hear(1);
                }
                world.run(Duration.ofMillis(pauseMillis));
            });
        }
        sends.forEach(Runnable::run);
        var attempts = Stream.concat(same.stream(), others.stream()).toList();
        assertThat(world.runUntil(() -> attempts.stream().allMatch(Promise::isSettled), Duration.ofSeconds(30)))
                .as("the attempts at %s end", parts)
                .isTrue();
        for (Promise<Long> attempt : same) {
            assertThat(attempt.failure()).as("%s", parts).isEmpty();
            assertThat(attempt.get()).isEqualTo(key);
        }
        for (Promise<Long> other : others) {
            assertThat(other.failure().map(Failure::type))
                    .as("unlike %s", parts)
                    .contains("KeyReused");
        }
    }

    private Part part() {
        return new Part(pick(Place.values()), pick(Owner.values()), random.nextInt(VALUES));
    }

    private List<Part> changed(List<Part> parts) {
        List<Part> changed = new ArrayList<>(parts);
        int index = random.nextInt(parts.size());
        Part part = parts.get(index);
        changed.set(index, new Part(part.place, part.owner, (part.value + 1) % VALUES));
        return changed;
    }

    private Supplier<Promise<Long>> prepare(List<Part> parts) {
        long number = parts.stream()
                .filter(part -> part.place == Place.NUMBER)
                .mapToLong(Part::value)
                .sum();
        var load = new Load(
                number,
                new ArrayList<>(),
                new HashSet<>(),
                new HashMap<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
        List<Listener> targets = new ArrayList<>();
        parts.forEach(part -> add(part, load, targets));
        Hub target = random.nextBoolean() ? hub : guide.hub(hub, delay());
        return () -> {
            for (Listener listener : targets) {
                var _ = listener.hear(1);
            }
            return target.take(load);
        };
    }

    private void add(Part part, Load load, List<Listener> targets) {
        switch (part.place) {
            case NUMBER -> {}
            case LISTENER -> load.listeners.add(reach(part));
            case PAIR -> {
                // Items of different lengths are never equal, whichever routes they take.
                List<Listener> rest = Stream.<Listener>generate(() -> hub)
                        .limit(load.pairs.size() + 1)
                        .toList();
                for (Listener first : List.of(reach(part), hub)) {
                    load.pairs.add(
                            Stream.concat(Stream.of(first), rest.stream()).toList());
                }
            }
            case NAMED -> load.named.put("name " + load.named.size(), reach(part));
            case AMOUNT -> load.amounts.add(guide.amount(part.value, delay()));
            case AMOUNT_OR_FAILURE -> load.amounts.add(guide.amount(part.value - 1, delay()));
            case PROMISED_LIST -> load.lists.add(guide.list(object(part), delay()));
            case OWN_PROMISE -> load.amounts.add(deferred(part).promise());
            case RESOLVER -> load.resolvers.add(deferred(part).resolver());
            case TARGET -> targets.add(reach(part));
            case TARGET_BY_OWN_PROMISE -> targets.add(promisedTargets.computeIfAbsent(part, this::promiseOf));
        }
    }

    private Listener promiseOf(Part part) {
        var stage = new CompletableFuture<Listener>();
        Listener listener = reach(new Part(part.place, part.owner, VALUES + part.value));
        world.after(Duration.ofMillis(delay()), () -> stage.complete(listener));
        return client.promise(stage).as(Listener.class);
    }

    private Deferred<Long> deferred(Part part) {
        return promises.computeIfAbsent(part, _ -> {
            Deferred<Long> own = client.newPromise(Long.class);
            if (part.place == Place.OWN_PROMISE) {
                world.after(Duration.ofMillis(delay()), () -> own.resolver().resolve((long) part.value));
            }
            return own;
        });
    }

    private Listener reach(Part part) {
        boolean isInDirectory = part.owner == Owner.VAT || part.owner == Owner.LANE;
        Listener listener = isInDirectory && random.nextBoolean() ? find(part) : object(part);
        return random.nextBoolean() ? listener : guide.listener(listener, delay());
    }

    private Listener object(Part part) {
        return objects.get(part.owner).get(part.value);
    }

    private Listener find(Part part) {
        Listener own = number -> Promise.of(number + part.value);
        return switch (part.owner) {
            case VAT -> client.lookup("vat " + part.value, Hub.class);
            case LANE -> client.service("lanes", Listener.class, "lane " + part.value);
            case UNPUBLISHED -> client.export(Listener.class, own);
            case PUBLISHED -> client.publish(part.toString(), Listener.class, own);
        };
    }

    private Hub create(String name) {
        return client.await(
                client.create(name, Hub.class, Blueprint.of(Slow.class).onKernel(random.nextInt(9))));
    }

    private int delay() {
        return startMillis + random.nextInt(pick(1, 100, 500, 3_000));
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
