package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Event;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.turn.Lag;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Keyed requests make vats emit, while those move and end, and while subscribers fail, crash, come late and go. */
final class EventTraffic {
    interface Emitter extends Remote {
        /** Emits one entry, and has {@code next} emit another from a step. The result lists both. */
        @Recorded
        Promise<List<Line>> post(String key, Emitter next, boolean isUndone);

        Promise<Line> echo(String key);
    }

    interface EmitterSteps {
        Promise<Line> emitLine(String key, boolean isDirect);

        Promise<List<Line>> both(Line own, Promise<Line> other);
    }

    /** An item that says where it must stand, and who must have asked for it. */
    record Line(String vat, long number, String key, boolean isDirect) {}

    static final class Account extends Durable<EmitterSteps> implements Emitter, EmitterSteps {
        private long emitted;

        @Override
        public Promise<List<Line>> post(String key, Emitter next, boolean isUndone) {
            Line own = emitLine(key, true).get();
            if (isUndone) {
                throw new Refusal("undone");
            }
            Promise<Line> other = next.echo(key);
            return after(other).both(own, other);
        }

        @Override
        public Promise<Line> echo(String key) {
            return after(Duration.ofMillis(emitted % 3 * 20)).emitLine(key, false);
        }

        @Override
        public Promise<Line> emitLine(String key, boolean isDirect) {
            Line line = new Line(vatName(), ++emitted, key, isDirect);
            emit(TOPIC, line);
            return Promise.of(line);
        }

        @Override
        public Promise<List<Line>> both(Line own, Promise<Line> other) {
            return Promise.of(other.succeeded() ? List.of(own, other.get()) : List.of(own));
        }
    }

    /** A host has a timer for as long as it keeps any story. */
    static final Duration UNTIL_SWEPT = Duration.ofHours(26);

    private static final String TOPIC = "lines";
    private static final List<String> VATS = List.of("emitter-0", "emitter-1", "emitter-2");
    private static final List<String> SUBSCRIBERS = List.of("steady", "slow", "late");
    private static final int MOST_ACTS = 90;
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    private final World world;
    private final SplittableRandom dice;
    private final List<Integer> kernels;
    private final Client client;
    private final List<Emitter> vats;
    private final Map<String, SimulatedClient> readers = new HashMap<>();
    private final EventLedger ledger = new EventLedger();
    private final List<CompletableFuture<?>> unfinished = new ArrayList<>();
    private boolean isFinishing;

    EventTraffic(World world, Setting setting, UnaryOperator<ClientOptions> options) {
        this.world = world;
        dice = new SplittableRandom(setting.seed() * 97);
        kernels = world.kernelIds();
        world.carryCallers();
        client = world.clientProcess("emitting", "east", options).client();
        vats = VATS.stream()
                .map(name -> client.await(client.create(name, Emitter.class, Blueprint.of(Account.class))))
                .toList();
        for (String subscriber : SUBSCRIBERS) {
            world.createService(
                    subscriber,
                    ServicePolicy.DEFAULT
                            .withDelays(Duration.ofMillis(10), Duration.ofSeconds(1))
                            .withAttempts(dice.nextBoolean() ? 2 : null));
            readers.put(
                    subscriber,
                    world.clientProcess(subscriber, setting.regionNames().getLast(), options));
            read(subscriber);
        }
        for (String subscriber : List.of("steady", "slow")) {
            world.subscribe(TOPIC, subscriber);
            ledger.subscribed(subscriber);
        }
    }

    void start() {
        actSoon(0);
    }

    /** Comes once the world has healed, and leaves no vat, client or entry behind. */
    void finish() {
        isFinishing = true;
        if (!world.runUntil(() -> unfinished.stream().allMatch(CompletableFuture::isDone), PATIENCE)) {
            throw world.failure("a request that emits has no answer");
        }
        for (String vat : VATS) {
            world.await(client.future(client.end(vat)).handle((_, _) -> vat));
        }
        long deadlineNanos = world.nowNanos() + PATIENCE.toNanos();
        do {
            world.run(Duration.ofSeconds(2));
            world.settle();
        } while (!lags().isEmpty() && world.nowNanos() < deadlineNanos);
        for (String key : ledger.keys()) {
            ledger.checkStory(
                    key,
                    client.await(client.frontDesk().history(key, Optional.empty()), PATIENCE)
                            .turns());
        }
        List<String> violations = ledger.violations();
        if (!lags().isEmpty() || !violations.isEmpty()) {
            throw world.failure(
                    "a topic broke its promise: " + (violations.isEmpty() ? lags() : violations.getFirst()));
        }
        SUBSCRIBERS.forEach(subscriber -> reader(subscriber).client().close());
        SUBSCRIBERS.forEach(subscriber -> client.await(client.end(subscriber), PATIENCE));
        client.close();
        // A run comes to rest only once its stories have been swept.
        var _ = world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Retain(1))));
    }

    private List<Lag> lags() {
        return world.kernelIds().stream()
                .flatMap(kernel -> world.kernel(kernel).workload(1).lags().orElse(List.of()).stream())
                .filter(lag -> lag.entries() > 0)
                .toList();
    }

    private void actSoon(int done) {
        world.after(Duration.ofMillis(dice.nextBoolean() ? dice.nextInt(3) : dice.nextInt(150)), () -> {
            if (!isFinishing && done < MOST_ACTS) {
                act(done);
                actSoon(done + 1);
            }
        });
    }

    private void act(int done) {
        if (done == MOST_ACTS / 3) {
            unfinished.add(client.future(client.frontDesk().changeSubscriber(TOPIC, "late", true))
                    .thenRun(() -> ledger.subscribed("late")));
        } else if (done == MOST_ACTS * 3 / 4) {
            ledger.ending(VATS.getLast());
            unfinished.add(client.future(client.end(VATS.getLast())));
        } else if (done == MOST_ACTS - 1 && dice.nextBoolean()) {
            ledger.unsubscribed("slow");
            unfinished.add(client.future(client.frontDesk().changeSubscriber(TOPIC, "slow", false)));
        }
        switch (dice.nextInt(12)) {
            case 0 -> {
                String subscriber = anyOf(SUBSCRIBERS);
                reader(subscriber).restart();
                read(subscriber);
            }
            case 1, 2, 3, 4 ->
                unfinished.add(client.future(
                        client.frontDesk().move(Move.to(anyOf(VATS), anyOf(kernels), Move.Authority.FORCED))));
            default -> post("key-" + done);
        }
    }

    private void post(String key) {
        boolean isUndone = dice.nextInt(10) == 0;
        Emitter first = anyOf(vats);
        Emitter second = anyOf(vats);
        ledger.asked(key, isUndone);
        unfinished.add(client.future(client.once(key, () -> first.post(key, second, isUndone)))
                .thenAccept(lines -> lines.forEach(ledger::confirmed)));
    }

    private void read(String subscriber) {
        int failsOneIn = subscriber.equals("slow") ? 2 : 10;
        var _ = reader(subscriber).client().subscribe(subscriber, Line.class, events -> {
            boolean fails = !isFinishing && dice.nextInt(failsOneIn) == 0;
            for (Event<Line> event : events.subList(0, fails ? dice.nextInt(events.size()) : events.size())) {
                ledger.received(subscriber, event);
            }
            if (fails) {
                throw new IllegalStateException("the database is down");
            }
        });
    }

    private SimulatedClient reader(String subscriber) {
        return Objects.requireNonNull(readers.get(subscriber));
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(dice.nextInt(choices.size()));
    }
}
