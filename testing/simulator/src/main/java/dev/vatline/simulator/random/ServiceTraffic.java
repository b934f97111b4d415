package dev.vatline.simulator.random;

import static dev.vatline.simulator.random.ServiceCaller.SERVICE;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.random.ServiceCaller.Habit;
import dev.vatline.simulator.random.ServiceCaller.Outside;
import dev.vatline.simulator.random.ServiceLedger.Call;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Vats and a client call a service in a few lanes, while all of them move and its workers fail and crash. */
final class ServiceTraffic {
    private static final List<String> LANES = List.of("a", "b");
    private static final List<String> VATS = List.of("caller-0", "caller-1");
    private static final int MOST_ACTS = 60;
    private static final int MOST_ONE_WAY = 12;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofMinutes(30);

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
    private int calls;
    private boolean isFinishing;

    ServiceTraffic(World world, Setting setting, UnaryOperator<ClientOptions> options) {
        this.world = world;
        dice = new SplittableRandom(setting.seed() * 83);
        // Before the raise, two results of `service` have no order.
        keepsOrder = !setting.chores().contains(Chore.RAISE);
        boolean givesUp = dice.nextInt(3) == 0;
        ledger = new ServiceLedger(givesUp);
        world.createService(
                SERVICE,
                ServicePolicy.DEFAULT
                        .withConcurrency(dice.nextInt(1, 4))
                        .withTimeout(TIMEOUT)
                        .withDelays(Duration.ofMillis(10), TIMEOUT)
                        .withAttempts(givesUp ? 2 : null)
                        .givingUpAfter(givesUp ? TIMEOUT.multipliedBy(3) : null));
        kernels = world.kernelIds();
        client = world.clientProcess("service-caller", "east", options).client();
        vats = VATS.stream()
                .map(name ->
                        client.await(client.create(name, ServiceCaller.class, Blueprint.of(ServiceCaller.Vat.class))))
                .toList();
        workers = List.of(
                world.clientProcess("worker-0", "east", options),
                world.clientProcess("worker-1", setting.regionNames().getLast(), options));
        workers.forEach(this::serve);
    }

    void start() {
        actSoon(MOST_ACTS);
    }

    /** Comes once the world has healed, and leaves no vat or client behind. */
    void finish() {
        isFinishing = true;
        if (client.ended().isDone()) {
            throw world.failure(
                    "the service's caller has ended: " + client.ended().join());
        }
        // This follows every order that the vats were given.
        vats.forEach(vat -> client.await(vat.endings(), PATIENCE));
        if (!world.runUntil(() -> ownCalls.values().stream().allMatch(Promise::isSettled), PATIENCE)) {
            throw world.failure("a client's call to the service has no answer");
        }
        ownCalls.forEach((call, result) -> ledger.checkOutcome(call, ServiceCaller.describe(result)));
        vats.forEach(this::checkEndings);
        if (keepsOrder) {
            ledger.checkOrder();
        }
        if (!ledger.violations().isEmpty()) {
            throw world.failure(
                    "the service broke its promise: " + ledger.violations().getFirst());
        }
        workers.forEach(worker -> worker.client().close());
        Stream.concat(VATS.stream(), Stream.of(SERVICE)).forEach(name -> client.await(client.end(name), PATIENCE));
        client.close();
    }

    private void checkEndings(ServiceCaller vat) {
        long deadlineNanos = world.nowNanos() + PATIENCE.toNanos();
        List<ServiceCaller.Ending> endings;
        do {
            world.run(TIMEOUT);
            endings = client.await(vat.endings(), PATIENCE);
        } while (world.nowNanos() < deadlineNanos
                && endings.stream().anyMatch(ending -> ending.outcome().equals(ServiceCaller.UNANSWERED)));
        for (ServiceCaller.Ending ending : endings) {
            if (ending.outcome().equals(ServiceCaller.ONE_WAY)) {
                ledger.checkMade(ending.call());
            } else {
                ledger.checkOutcome(ending.call(), ending.outcome());
            }
        }
    }

    /** Acts come in bursts, so that one's calls are often still on their way at the next. */
    private void actSoon(int left) {
        world.after(Duration.ofMillis(dice.nextBoolean() ? dice.nextInt(3) : dice.nextInt(200)), () -> {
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
        worker.serve(SERVICE, Outside.class, outside, 2);
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(dice.nextInt(choices.size()));
    }
}
