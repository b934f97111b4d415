package dev.vatline.simulator.random;

import dev.vatline.api.Event;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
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
import dev.vatline.values.topic.Story;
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
import java.util.stream.LongStream;

/** Keyed requests make vats emit, while those move, end and are upgraded, and while subscribers fail, crash, come late and go.
 * In a run that raises the cluster's version, the vats are from before the raise, and all this begins as soon as their upgrade is taken.
 */
final class EventTraffic implements Traffic {
    /** A host has a timer for as long as it keeps any story. */
    static final Duration UNTIL_SWEPT = Duration.ofHours(26);

    private static final String TOPIC = Emitter.TOPIC;
    private static final int VERSIONS = 3;
    private static final List<String> VATS = List.of("emitter-0", "emitter-1", "emitter-2");
    private static final List<String> SUBSCRIBERS = List.of("steady", "slow", "late");
    private static final int MOST_ACTS = 90;
    private static final List<String> REFUSALS = List.of("version 6", "repeat this", "has finished");

    private final Scene scene;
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

    EventTraffic(Scene scene) {
        this.scene = scene;
        world = scene.world();
        Setting setting = scene.setting();
        dice = new SplittableRandom(setting.seed() * 97);
        kernels = world.kernelIds();
        client = scene.nearClient("emitting").client();
        client.await(
                client.frontDesk().deploy(EmitterJars.PROGRAM, EmitterJars.of(0), Intent.DEPLOY, Optional.empty()));
        VATS.forEach(name -> vats.add(client.await(client.create(name, Emitter.class, EmitterJars.SILENT))));
        for (String subscriber : SUBSCRIBERS) {
            world.createService(
                    subscriber,
                    ServicePolicy.DEFAULT
                            .withDelays(Duration.ofMillis(10), Duration.ofSeconds(1))
                            .withAttempts(dice.nextBoolean() ? 2 : null));
            readers.put(subscriber, scene.farClient(subscriber));
            read(subscriber);
        }
        isReady = onceRaised(() -> upgradeTo(1))
                .thenCompose(_ -> CompletableFuture.allOf(subscribe("steady"), subscribe("slow")));
        if (!setting.chores().contains(Chore.RAISE)) {
            world.await(isReady);
        }
    }

    @Override
    public void start() {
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
                    .filter(it -> REFUSALS.stream().anyMatch(it.message()::contains))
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

    @Override
    public void finish() {
        boolean hasLosses = Excuses.of(scene.setting()).areAny();
        // The raise may have come only after the faults, and a loss may have failed what followed it.
        world.runUntil(isReady::isDone);
        if (!hasLosses) {
            world.await(isReady);
        }
        var _ = world.runUntil(
                () -> acts >= MOST_ACTS / 3 || client.ended().isDone() || isReady.isCompletedExceptionally(),
                Inspector.PATIENCE);
        isFinishing = true;
        if (!world.runUntil(() -> unfinished.stream().allMatch(CompletableFuture::isDone), Inspector.PATIENCE)) {
            throw world.failure("a request that emits has no answer");
        }
        try (Inspector inspector = scene.inspector("event")) {
            if (hasLosses) {
                replaceReaders(inspector);
            } else {
                world.await(upgrade);
            }
            drain(inspector, this::restartCutReaders);
            for (String key : ledger.keys()) {
                List<Story.Turn> turns = inspector
                        .await(inspector.client.frontDesk().history(key, Optional.empty()))
                        .turns();
                if (hasLosses) {
                    ledger.checkNoRepeat(turns);
                } else {
                    ledger.checkStory(key, turns);
                }
            }
            List<String> violations = ledger.violations();
            if (!violations.isEmpty()) {
                throw world.failure("a topic broke its promise: " + violations.getFirst());
            }
            SUBSCRIBERS.forEach(subscriber -> scene.close(reader(subscriber).client()));
            endAll(inspector);
        }
        scene.close(client);
    }

    /** A subscriber must get each vat's remaining entries in order. A repeat may be followed by a gap that it had before the restore. */
    @Override
    public void finishIn(Inspector restored) {
        List<String> gaps = new ArrayList<>();
        for (String subscriber : SUBSCRIBERS) {
            Map<String, Long> latest = new HashMap<>();
            var _ = restored.newClient().subscribe(subscriber, Line.class, events -> {
                for (Event<Line> event : events) {
                    if (LongStream.range(latest.getOrDefault(event.vat(), event.number()) + 1, event.number())
                            .anyMatch(number -> !ledger.hasReceived(subscriber, event.vat(), number))) {
                        gaps.add(event + " followed " + latest + " to " + subscriber);
                    }
                    latest.merge(event.vat(), event.number(), Math::max);
                }
            });
        }
        drain(restored, () -> {});
        if (!gaps.isEmpty()) {
            throw restored.world.failure("a topic broke its promise after a restore: " + gaps.getFirst());
        }
        endAll(restored);
    }

    /** Does what the manual says after a loss. The surviving vats' entries are then owed as before. */
    private void replaceReaders(Inspector inspector) {
        VATS.stream().filter(vat -> !inspector.has(vat)).forEach(ledger::lost);
        for (String subscriber : SUBSCRIBERS) {
            scene.close(reader(subscriber).client());
            if (!inspector.has(subscriber)) {
                world.createService(subscriber, ServicePolicy.DEFAULT);
            }
            readers.put(subscriber, scene.nearClient("new-" + subscriber));
            read(subscriber);
        }
    }

    /** Ends the vats, and waits until all their entries have been read. One of them may have ended already. */
    private static void drain(Inspector inspector, Runnable keepReading) {
        World world = inspector.world;
        for (String vat : VATS) {
            world.await(inspector.client.future(inspector.client.end(vat)).handle((_, _) -> vat));
        }
        inspector.demand(
                () -> {
                    keepReading.run();
                    return lags(world).isEmpty();
                },
                () -> "a topic broke its promise: " + lags(world));
    }

    /** A run with low caps can cut a reader for one hand-out, as it can any client. */
    private void restartCutReaders() {
        for (String subscriber : SUBSCRIBERS) {
            var ended = reader(subscriber).client().ended();
            if (scene.setting().isCut() && ended.isDone() && ended.join().type().equals("ConnectionCut")) {
                reader(subscriber).restart();
                read(subscriber);
            }
        }
    }

    private static void endAll(Inspector inspector) {
        inspector.end(SUBSCRIBERS);
        // A run comes to rest only once its stories have been swept.
        var _ = inspector.world.await(
                inspector.world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Retain(1))));
    }

    private static List<Lag> lags(World world) {
        world.settle();
        return world.kernelIds().stream()
                .flatMap(kernel -> world.kernel(kernel).workload(1).lags().orElse(List.of()).stream())
                .filter(lag -> lag.entries() > 0)
                .toList();
    }

    private void actSoon() {
        scene.soon(dice, 150, () -> {
            if (!isFinishing && acts < MOST_ACTS && !client.ended().isDone()) {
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
        Client reader = reader(subscriber).client();
        int failsOneIn = subscriber.equals("slow") ? 2 : 10;
        var _ = reader.subscribe(subscriber, Line.class, events -> {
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
