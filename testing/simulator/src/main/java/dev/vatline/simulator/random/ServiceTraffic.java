package dev.vatline.simulator.random;

import static dev.vatline.simulator.random.ServiceCaller.SERVICE;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.random.ServiceCaller.Habit;
import dev.vatline.simulator.random.ServiceCaller.Outside;
import dev.vatline.simulator.random.ServiceLedger.Call;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Vats and a client call a service in a few lanes, while all of them move and its workers fail and crash. */
final class ServiceTraffic implements Traffic {
    private static final List<String> LANES = List.of("a", "b");
    private static final List<String> VATS = List.of("caller-0", "caller-1");
    private static final int MOST_ACTS = 60;
    private static final int MOST_ONE_WAY = 12;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Scene scene;
    private final World world;
    private final SplittableRandom dice;
    private final boolean keepsOrder;
    private final ServiceLedger ledger;
    private final List<Integer> kernels;
    private final Client client;
    private final List<ServiceCaller> vats;
    private final List<SimulatedClient> workers;
    private final Map<String, Outside> kept = new HashMap<>();
    private final Map<Call, Promise<UUID>> ownCalls = new LinkedHashMap<>();
    private final Map<SimulatedClient, CompletableFuture<Void>> workerEnds = new HashMap<>();
    private int calls;
    private boolean isFinishing;

    ServiceTraffic(Scene scene) {
        this.scene = scene;
        world = scene.world();
        Setting setting = scene.setting();
        dice = new SplittableRandom(setting.seed() * 83);
        // Before the raise, two results of `service` have no order.
        keepsOrder = !setting.chores().contains(Chore.RAISE);
        boolean givesUp = dice.nextInt(3) == 0;
        ledger = new ServiceLedger(givesUp, Excuses.of(setting));
        world.createService(
                SERVICE,
                ServicePolicy.DEFAULT
                        .withConcurrency(dice.nextInt(1, 4))
                        .withTimeout(TIMEOUT)
                        .withDelays(Duration.ofMillis(10), TIMEOUT)
                        .withAttempts(givesUp ? 2 : null)
                        .givingUpAfter(givesUp ? TIMEOUT.multipliedBy(3) : null));
        kernels = world.kernelIds();
        client = scene.nearClient("service-caller").client();
        vats = VATS.stream()
                .map(name ->
                        client.await(client.create(name, ServiceCaller.class, Blueprint.of(ServiceCaller.Vat.class))))
                .toList();
        workers = List.of(scene.nearClient("worker-0"), scene.farClient("worker-1"));
        workers.forEach(this::serve);
    }

    @Override
    public void start() {
        actSoon(MOST_ACTS);
    }

    @Override
    public void finish() {
        isFinishing = true;
        if (client.ended().isDone() && !scene.setting().isCut()) {
            throw world.failure(
                    "the service's caller has ended: " + client.ended().join());
        }
        try (Inspector inspector = scene.inspector("service")) {
            if (!client.ended().isDone()) {
                // These follow every order that the vats were given.
                vats.forEach(vat -> world.await(client.future(vat.endings()).handle((_, _) -> vat)));
            }
            boolean hasService = inspector.has(SERVICE);
            Runnable keepServing = hasService ? this::replaceEndedWorker : () -> {};
            inspector.demand(
                    () -> {
                        keepServing.run();
                        return ownCalls.values().stream().allMatch(Promise::isSettled);
                    },
                    "a client's call to the service has no answer");
            ownCalls.forEach((call, result) -> ledger.checkOutcome(call, ServiceCaller.describe(result)));
            for (ServiceCaller.Ending ending : awaitEndings(inspector, keepServing)) {
                if (ending.outcome().equals(ServiceCaller.ONE_WAY)) {
                    ledger.checkMade(ending.call());
                } else {
                    ledger.checkOutcome(ending.call(), ending.outcome());
                }
            }
            if (keepsOrder) {
                ledger.checkOrder();
            }
            if (!ledger.violations().isEmpty()) {
                throw world.failure(
                        "the service broke its promise: " + ledger.violations().getFirst());
            }
            workers.forEach(worker -> scene.close(worker.client()));
            endAll(inspector);
        }
        scene.close(client);
    }

    @Override
    public void finishIn(Inspector restored) {
        Client worker = restored.newClient();
        worker.serve(SERVICE, Outside.class, new Outside() {
            @Override
            public Promise<UUID> apply(Call call) {
                return Promise.of(worker.callId());
            }

            @Override
            public void note(Call call, Remote witness) {}
        });
        var _ = awaitEndings(restored, () -> {});
        restored.drain(SERVICE);
        endAll(restored);
    }

    private static void endAll(Inspector inspector) {
        inspector.end(VATS);
        inspector.end(List.of(SERVICE));
    }

    /** A loss or a cut may end a worker. One that has not ended must go on by itself. */
    private void replaceEndedWorker() {
        SimulatedClient near = workers.getFirst();
        if (Excuses.of(scene.setting()).areAny()
                && Objects.requireNonNull(workerEnds.get(near)).isDone()) {
            near.restart();
            serve(near);
        }
    }

    private static List<ServiceCaller.Ending> awaitEndings(Inspector inspector, Runnable meanwhile) {
        List<ServiceCaller.Ending> all = new ArrayList<>();
        for (String name : VATS) {
            inspector.find(name, ServiceCaller.class).ifPresent(vat -> {
                inspector.demand(
                        () -> {
                            meanwhile.run();
                            return inspector.await(vat.endings()).stream()
                                    .noneMatch(ending -> ending.outcome().equals(ServiceCaller.UNANSWERED));
                        },
                        "a vat's call to the service has no answer");
                all.addAll(inspector.await(vat.endings()));
            });
        }
        return all;
    }

    private void actSoon(int left) {
        scene.soon(dice, 200, () -> {
            if (!isFinishing && left > 0 && !client.ended().isDone()) {
                act();
                actSoon(left - 1);
            }
        });
    }

    private void act() {
        String lane = anyOf(LANES);
        Habit habit = anyOf(List.of(Habit.values()));
        int oneWay = dice.nextInt(4) == 0 ? dice.nextInt(MOST_ONE_WAY) : 0;
        switch (dice.nextInt(12)) {
            case 0 -> {
                SimulatedClient worker = anyOf(workers);
                worker.restart();
                serve(worker);
            }
            case 1 -> {
                String name = dice.nextBoolean() ? SERVICE : anyOf(VATS);
                var _ = client.future(client.frontDesk().move(Move.to(name, anyOf(kernels), Move.Authority.FORCED)));
            }
            case 2, 3, 4, 5 -> callItself(lane, habit, oneWay);
            default -> anyOf(vats).call(lane, habit, oneWay);
        }
    }

    private void callItself(String lane, Habit habit, int oneWay) {
        boolean asks = habit == Habit.ASKS_AND_DROPS || habit == Habit.ASKS_AND_KEEPS;
        Outside held = asks ? null : kept.remove(lane);
        Outside outside = held == null ? client.service(SERVICE, Outside.class, lane) : held;
        for (int count = 0; count < oneWay; count++) {
            outside.note(new Call("client", lane, ++calls), vats.getFirst());
        }
        Call call = new Call("client", lane, ++calls);
        ownCalls.put(call, outside.apply(call));
        Outside unwanted =
                habit == Habit.ASKS_AND_KEEPS || habit == Habit.USES_THE_KEPT ? kept.put(lane, outside) : outside;
        if (unwanted != null) {
            client.release(unwanted);
        }
    }

    private void serve(SimulatedClient process) {
        Client worker = process.client();
        Outside outside = new Outside() {
            @Override
            public Promise<UUID> apply(Call call) {
                UUID key = begin(call);
                var answer = new CompletableFuture<UUID>();
                long nanos = dice.nextInt(30) == 0 ? 2 * TIMEOUT.toNanos() : TIMEOUT.toNanos() / 100;
                process.loop().schedule(dice.nextLong(nanos), () -> {
                    ledger.answered(call);
                    answer.complete(key);
                });
                return worker.promise(answer);
            }

            @Override
            public void note(Call call, Remote witness) {
                var _ = begin(call);
                ledger.answered(call);
            }

            private UUID begin(Call call) {
                ledger.began(call, worker.callId(), worker.lanePosition());
                if (dice.nextInt(10) == 0) {
                    throw new IllegalStateException("the reply was lost");
                }
                return worker.callId();
            }
        };
        workerEnds.put(process, worker.serve(SERVICE, Outside.class, outside, 2).ended());
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(dice.nextInt(choices.size()));
    }
}
