package dev.vatline.simulator.random;

import static dev.vatline.simulator.random.LaneHolder.SERVICE;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.UpgradeProgress;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.random.LaneHolder.Narrow;
import dev.vatline.simulator.random.LaneHolder.Order;
import dev.vatline.simulator.random.LaneHolder.Source;
import dev.vatline.simulator.random.LaneLedger.Call;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Two vats and a named client each hold several references to one lane, of a service whose backlog fills. The vats and the service
 * move, and the client restarts. In a run that raises the cluster's version, each keeps two references from before the raise.
 */
final class LaneTraffic {
    private static final List<String> VATS = List.of("holder-0", "holder-1");
    private static final String CLIENT = "lane-client";
    private static final int MOST_ACTS = 120;
    private static final int ACTS_ON_OLD_REFERENCES = 40;
    private static final int MOST_EARLY_ACTS = 150;
    private static final List<Source> FRESH = List.of(Source.LOOKUP, Source.RENEWAL, Source.HAND_OVER);
    static final Duration PATIENCE = Duration.ofMinutes(30);

    private final World world;
    private final SplittableRandom dice;
    private final LaneLedger ledger = new LaneLedger();
    private final List<Integer> kernels;
    private final Client director;
    private final Client worker;
    private final Narrow bystander;
    private final SimulatedClient process;
    private final List<LaneHolder> vats;
    private final Optional<LaneAskingTraffic> asking;
    private final List<Narrow> held = new ArrayList<>();
    private final List<CompletableFuture<?>> unfinished = new ArrayList<>();
    private int round;
    private int calls;
    private int unanswered;
    private boolean beganIdle;
    private boolean hasRestarted;
    private boolean isFinishing;
    private final boolean hasRoom;
    private boolean isBeforeRaise;
    private int actsWithoutRounds;

    LaneTraffic(World world, Setting setting, UnaryOperator<ClientOptions> options) {
        this.world = world;
        dice = new SplittableRandom(setting.seed() * 101);
        isBeforeRaise = setting.chores().contains(Chore.RAISE);
        hasRoom = dice.nextInt(3) == 0;
        world.createService(SERVICE, ServicePolicy.DEFAULT.withBacklogBytes(hasRoom ? 1 << 20 : dice.nextInt(1, 4000)));
        kernels = world.kernelIds();
        director = world.clientProcess("lane-director", "east", options).client();
        vats = VATS.stream()
                .map(name ->
                        director.await(director.create(name, LaneHolder.class, Blueprint.of(LaneHolder.Vat.class))))
                .toList();
        bystander = director.await(director.lookup(SERVICE, Narrow.class));
        process = world.clientProcess(
                CLIENT,
                setting.regionNames().getLast(),
                given -> options.apply(given).named(CLIENT));
        worker = world.clientProcess("lane-worker", "east", options).client();
        worker.serve(SERVICE, Narrow.class, (call, _) -> {
            ledger.ran(call, worker.lanePosition().number());
            return Promise.done();
        });
        vats.forEach(vat -> director.await(vat.beginRound(sources(), vats.getFirst())));
        world.await(beginRound());
        // Its ledger can judge neither a loss nor a restored copy.
        boolean keepsAll = !Excuses.of(setting).areAny()
                && Collections.disjoint(setting.chores(), List.of(Chore.BACK_UP, Chore.ARCHIVE));
        asking = keepsAll
                ? Optional.of(new LaneAskingTraffic(world, setting.seed(), director, options))
                : Optional.empty();
    }

    void start() {
        if (isBeforeRaise) {
            actEarlySoon(MOST_EARLY_ACTS);
            awaitRaise();
        } else {
            actSoon(MOST_ACTS);
            asking.ifPresent(LaneAskingTraffic::start);
        }
    }

    /** Once the raise is over, each caller begins a round with two of its old references and some new ones. */
    private void awaitRaise() {
        var _ = world.operator("east").ask(new AdminRequest.Status()).whenComplete((reply, _) -> {
            if (!(reply instanceof AdminReply.Reports reports
                    && reports.clusterVersion() == Versions.OF_RELEASE.newest()
                    && new UpgradeProgress(reports).isMigrated())) {
                world.after(Duration.ofMillis(100), this::awaitRaise);
                return;
            }
            isBeforeRaise = false;
            actsWithoutRounds = ACTS_ON_OLD_REFERENCES;
            vats.forEach(vat -> unfinished.add(director.future(vat.beginRound(oldAndNew(), anyOf(vats)))));
            var _ = beginRound(oldAndNew());
            actSoon(MOST_ACTS);
            asking.ifPresent(LaneAskingTraffic::start);
        });
    }

    /** A refusal would make each later reference a renewal, so nobody calls unless the backlog has room. */
    private void actEarlySoon(int left) {
        world.after(Duration.ofMillis(dice.nextInt(100)), () -> {
            if (!isBeforeRaise || left == 0) {
                return;
            }
            List<Order> orders = List.of(new Order(dice.nextInt(12), dice.nextBoolean(), false));
            if (dice.nextInt(4) == 0) {
                moveOne();
            } else if (hasRoom && dice.nextBoolean()) {
                anyOf(vats).callEarly(orders);
            } else if (hasRoom) {
                callItself(orders);
            }
            actEarlySoon(left - 1);
        });
    }

    /** Comes once the world has healed, and leaves no vat or client behind. */
    void finish() {
        if (!world.runUntil(() -> !isBeforeRaise && actsWithoutRounds == 0, PATIENCE)) {
            throw world.failure("the raise never ended");
        }
        isFinishing = true;
        if (!world.runUntil(
                () -> unanswered == 0 && unfinished.stream().allMatch(CompletableFuture::isDone), PATIENCE)) {
            throw world.failure("a request in a narrow lane has no answer");
        }
        asking.ifPresent(LaneAskingTraffic::finish);
        vats.forEach(vat -> awaitRefusals(world, vat::refusals, ledger));
        // An earlier process's calls are ahead of this one, and may still fill the backlog.
        for (int tries = 0; tries < 100 && (tries == 0 || !ledger.hasRun(CLIENT, round)); tries++) {
            world.await(beginRound());
            callItself(List.of(new Order(0, false, false)));
            var _ = world.runUntil(() -> unanswered == 0, PATIENCE);
        }
        Promise<Void> first = bystander.run(new Call("bystander", 0, 0, true), null);
        if (!world.runUntil(first::isSettled, PATIENCE) || first.failure().isPresent()) {
            throw world.failure("a refusal broke a bystander's lane: " + first.failure());
        }
        List<String> violations = ledger.violations();
        if (!violations.isEmpty() || !ledger.hasRun(CLIENT, round)) {
            throw world.failure(
                    "a lane broke its promise: " + (violations.isEmpty() ? "it stays broken" : violations.getFirst()));
        }
        process.client().close();
        worker.close();
        Stream.concat(VATS.stream(), Stream.of(SERVICE)).forEach(name -> director.await(director.end(name), PATIENCE));
        director.close();
    }

    static void awaitRefusals(World world, Supplier<Promise<List<LaneHolder.Refused>>> question, LaneLedger ledger) {
        for (long endNanos = world.nowNanos() + PATIENCE.toNanos(); world.nowNanos() < endNanos; ) {
            Promise<List<LaneHolder.Refused>> refusals = question.get();
            if (world.runUntil(refusals::isSettled, PATIENCE)
                    && refusals.failure().isEmpty()) {
                refusals.get().forEach(refused -> ledger.refused(refused.call(), refused.why()));
                return;
            }
            world.run(Duration.ofSeconds(2));
        }
        throw world.failure("a vat's call in a narrow lane has no answer");
    }

    private void actSoon(int left) {
        world.after(Duration.ofMillis(dice.nextBoolean() ? dice.nextInt(3) : dice.nextInt(150)), () -> {
            if (!isFinishing && left > 0) {
                act();
                actSoon(left - 1);
            }
        });
    }

    private void act() {
        List<Order> orders = Stream.generate(
                        () -> new Order(dice.nextInt(12), dice.nextInt(3) == 0, dice.nextInt(12) == 0))
                .limit(dice.nextInt(1, 7))
                .toList();
        int kind = actsWithoutRounds > 0 ? dice.nextInt(6, 20) : dice.nextInt(20);
        actsWithoutRounds = Math.max(0, actsWithoutRounds - 1);
        switch (kind) {
            case 0 -> {
                process.restart();
                hasRestarted = true;
                unanswered = 0;
                held.clear();
                var _ = beginRound();
            }
            case 1, 2 -> {
                var _ = beginRound();
            }
            case 3, 4, 5 -> unfinished.add(director.future(anyOf(vats).beginRound(sources(), anyOf(vats))));
            case 6, 7, 8, 9 -> moveOne();
            case 10, 11, 12, 13 -> callItself(orders);
            default -> anyOf(vats).call(orders);
        }
    }

    private void moveOne() {
        String name = dice.nextBoolean() ? SERVICE : anyOf(VATS);
        unfinished.add(
                director.future(director.frontDesk().move(Move.to(name, anyOf(kernels), Move.Authority.FORCED))));
    }

    private CompletableFuture<?> beginRound() {
        return beginRound(sources());
    }

    /** As {@link LaneHolder#beginRound}, for the client. */
    private CompletableFuture<?> beginRound(List<Source> sources) {
        Client client = process.client();
        Iterator<Narrow> kept = List.copyOf(held).iterator();
        held.stream().skip(Collections.frequency(sources, Source.KEPT)).forEach(client::release);
        held.clear();
        int asked = ++round;
        boolean wasIdle = unanswered == 0 && !hasRestarted;
        List<CompletableFuture<Narrow>> lanes = sources.stream()
                .map(source -> switch (source) {
                    case LOOKUP, RENEWAL -> client.lookup(SERVICE, Narrow.class);
                    case HAND_OVER ->
                        client.lookup(anyOf(VATS), LaneHolder.class).lookUp();
                    case KEPT -> kept.next();
                })
                .map(lane -> client.future(Promise.of(lane)))
                .toList();
        return CompletableFuture.allOf(lanes.toArray(CompletableFuture[]::new)).thenRun(() -> {
            if (asked == round) {
                lanes.forEach(lane -> held.add(lane.join()));
                calls = 0;
                beganIdle = wasIdle;
            }
        });
    }

    private void callItself(List<Order> orders) {
        Client client = process.client();
        for (Order order : orders) {
            if (held.isEmpty()) {
                return;
            }
            Narrow lane = held.get(order.reference() % held.size());
            Call call = new Call(CLIENT, isBeforeRaise ? LaneLedger.EARLY : round, calls++, beganIdle);
            Promise<Void> answer = lane.run(call, order.hasWitness() ? lane : null);
            unanswered++;
            var _ = client.future(answer).whenComplete((_, _) -> {
                if (client == process.client()) {
                    unanswered--;
                    answer.failure().ifPresent(failure -> ledger.refused(call, LaneLedger.describe(failure)));
                }
            });
            if (order.dropsReference()) {
                client.release(held.remove(order.reference() % held.size()));
            }
        }
    }

    private List<Source> sources() {
        return Stream.generate(() -> anyOf(FRESH)).limit(dice.nextInt(2, 5)).toList();
    }

    private List<Source> oldAndNew() {
        return Stream.concat(
                        Stream.of(Source.KEPT, Source.KEPT), sources().stream().skip(2))
                .toList();
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(dice.nextInt(choices.size()));
    }
}
