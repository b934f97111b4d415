package dev.vatline.simulator.random;

import dev.vatline.api.Event;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.turn.Lag;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.versioned.Emitter;
import dev.vatline.simulator.versioned.Emitter.Line;
import dev.vatline.simulator.versioned.EmitterJars;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.ProgramInfo;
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
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Keyed requests make vats emit, while those move, end and are upgraded, and while subscribers fail, crash, come late and go.
 * In a run that raises the cluster's version, the vats are from before the raise, and all this begins as soon as their upgrade is taken.
 */
final class EventTraffic {
    /** A host has a timer for as long as it keeps any story. */
    static final Duration UNTIL_SWEPT = Duration.ofHours(26);

    private static final String TOPIC = Emitter.TOPIC;
    private static final int VERSIONS = 3;
    private static final List<String> VATS = List.of("emitter-0", "emitter-1", "emitter-2");
    private static final List<String> SUBSCRIBERS = List.of("steady", "slow", "late");
    private static final int MOST_ACTS = 90;
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    private final World world;
    private final SplittableRandom dice;
    private final List<Integer> kernels;
    private final Client client;
    private final List<Emitter> vats = new ArrayList<>();
    private final Map<String, SimulatedClient> readers = new HashMap<>();
    private final EventLedger ledger = new EventLedger();
    private final List<CompletableFuture<?>> unfinished = new ArrayList<>();
    private final CompletableFuture<?> isReady;
    private CompletableFuture<?> upgrade = CompletableFuture.completedFuture(null);
    private int acts;
    private boolean isFinishing;

    EventTraffic(World world, Setting setting, UnaryOperator<ClientOptions> options) {
        this.world = world;
        dice = new SplittableRandom(setting.seed() * 97);
        kernels = world.kernelIds();
        client = world.clientProcess("emitting", "east", options).client();
        client.await(
                client.frontDesk().deploy(EmitterJars.PROGRAM, EmitterJars.of(0), Intent.DEPLOY, Optional.empty()));
        VATS.forEach(name -> vats.add(client.await(client.create(name, Emitter.class, EmitterJars.SILENT))));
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
        isReady = onceRaised(() -> upgradeTo(1))
                .thenCompose(_ -> CompletableFuture.allOf(subscribe("steady"), subscribe("slow")));
        if (!setting.chores().contains(Chore.RAISE)) {
            world.await(isReady);
        }
    }

    void start() {
        unfinished.add(isReady.thenRun(this::actSoon));
    }

    private CompletableFuture<Void> subscribe(String subscriber) {
        return onceRaised(() -> client.frontDesk().changeSubscriber(TOPIC, subscriber, true))
                .thenRun(() -> ledger.subscribed(subscriber));
    }

    /** Repeats a request for as long as it is refused, as an operator would. */
    private CompletableFuture<Void> onceRaised(Supplier<Promise<?>> request) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Promise<?> answer = request.get();
        var _ = client.future(answer).whenComplete((_, error) -> {
            if (error == null) {
                done.complete(null);
            } else if (answer.failure()
                    .filter(it ->
                            it.message().contains("version 6") || it.message().contains("repeat this"))
                    .isPresent()) {
                world.after(Duration.ofMillis(50), () -> {
                    var _ = onceRaised(request).whenComplete((_, later) -> {
                        var _ = later == null ? done.complete(null) : done.completeExceptionally(later);
                    });
                });
            } else {
                done.completeExceptionally(error);
            }
        });
        return done;
    }

    private Promise<ProgramInfo> upgradeTo(int version) {
        return client.frontDesk()
                .deploy(EmitterJars.PROGRAM, EmitterJars.of(version), Intent.UPGRADE, Optional.empty());
    }

    /** Comes once the world has healed, and leaves no vat, client or entry behind. */
    void finish() {
        world.await(isReady);
        // The raise may have come only after the faults.
        var _ = world.runUntil(() -> acts >= MOST_ACTS / 3, PATIENCE);
        isFinishing = true;
        if (!world.runUntil(() -> unfinished.stream().allMatch(CompletableFuture::isDone), PATIENCE)) {
            throw world.failure("a request that emits has no answer");
        }
        world.await(upgrade);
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

    private void actSoon() {
        world.after(Duration.ofMillis(dice.nextBoolean() ? dice.nextInt(3) : dice.nextInt(150)), () -> {
            if (!isFinishing && acts < MOST_ACTS) {
                act(acts++);
                actSoon();
            }
        });
    }

    private void act(int done) {
        if (done == MOST_ACTS / 3) {
            unfinished.add(subscribe("late"));
        } else if (done == MOST_ACTS * 3 / 4) {
            ledger.ending(VATS.getLast());
            unfinished.add(client.future(client.end(VATS.getLast())));
        } else if (done == MOST_ACTS - 1 && dice.nextBoolean()) {
            ledger.unsubscribed("slow");
            unfinished.add(client.future(client.frontDesk().changeSubscriber(TOPIC, "slow", false)));
        }
        switch (dice.nextInt(13)) {
            case 12 -> {
                if (upgrade.isDone()) {
                    upgrade = client.future(upgradeTo(dice.nextInt(1, VERSIONS + 1)));
                    unfinished.add(upgrade);
                }
            }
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
