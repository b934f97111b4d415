package dev.vatline.simulator.random;

import static dev.vatline.simulator.random.LaneAsker.LANE;
import static dev.vatline.simulator.random.LaneAsker.SERVICE;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.random.LaneAsker.Way;
import dev.vatline.simulator.random.LaneHolder.Narrow;
import dev.vatline.simulator.random.LaneLedger.Call;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Two vats and a named client call results of {@code service} that they neither await nor keep, and renew the lane now and then. The
 * service fills, moves and is paused, the vats move, and the client restarts. It needs cluster version 7.
 */
final class LaneAskingTraffic {
    private static final List<String> VATS = List.of("asker-0", "asker-1");
    private static final String GIVER = "asker-giver";
    private static final String CLIENT = "asking-client";
    private static final int MOST_ACTS = 30;

    /** More than a promise passes on in one step. */
    private static final int BURST = 50;

    private final World world;
    private final SplittableRandom dice;
    private final LaneLedger ledger = new LaneLedger();
    private final List<Integer> kernels;
    private final Client director;
    private final Client worker;
    private final SimulatedClient process;
    private final List<LaneAsker> vats;
    private final LaneAsker giver;
    private final List<CompletableFuture<?>> unfinished = new ArrayList<>();
    private int round;
    private int calls;
    private int unanswered;
    private int actsLeft;
    private boolean awaitsLane;
    private boolean isPausing;

    LaneAskingTraffic(World world, long seed, Client director, UnaryOperator<ClientOptions> options) {
        this.world = world;
        this.director = director;
        dice = new SplittableRandom(seed * 103);
        world.createService(
                SERVICE, ServicePolicy.DEFAULT.withBacklogBytes(dice.nextBoolean() ? 1 << 20 : dice.nextInt(1, 4000)));
        kernels = world.kernelIds();
        vats = VATS.stream().map(this::create).toList();
        giver = create(GIVER);
        process = world.clientProcess(
                CLIENT, "east", given -> options.apply(given).named(CLIENT));
        worker = world.clientProcess("asked-worker", "east", options).client();
        worker.serve(SERVICE, Narrow.class, (call, _) -> {
            ledger.ran(call, worker.lanePosition().number());
            return Promise.done();
        });
    }

    void start() {
        actsLeft = MOST_ACTS;
        actSoon();
    }

    /** Comes once the world has healed, and leaves no vat or client behind. */
    void finish() {
        actsLeft = 0;
        if (!world.runUntil(
                () -> !isPausing
                        && !awaitsLane
                        && unanswered == 0
                        && unfinished.stream().allMatch(CompletableFuture::isDone),
                LaneTraffic.PATIENCE)) {
            throw world.failure("a request in an asked lane has no answer");
        }
        vats.forEach(vat -> LaneTraffic.awaitRefusals(world, vat::refusals, ledger));
        List<String> violations = ledger.violations();
        if (!violations.isEmpty()) {
            throw world.failure("a lane broke its promise: " + violations.getFirst());
        }
        process.client().close();
        worker.close();
        Stream.concat(VATS.stream(), Stream.of(GIVER, SERVICE))
                .forEach(name -> director.await(director.end(name), LaneTraffic.PATIENCE));
    }

    private LaneAsker create(String name) {
        return director.await(director.create(name, LaneAsker.class, Blueprint.of(LaneAsker.Vat.class)));
    }

    private void actSoon() {
        world.after(Duration.ofMillis(dice.nextBoolean() ? dice.nextInt(3) : dice.nextInt(400)), () -> {
            if (actsLeft-- > 0) {
                act();
                actSoon();
            }
        });
    }

    private void act() {
        switch (dice.nextInt(20)) {
            case 0 -> restart();
            case 1, 2 -> renew();
            case 3, 4, 5 -> anyOf(vats).renew(giver);
            case 6, 7 -> {
                Move move = Move.to(dice.nextBoolean() ? SERVICE : anyOf(VATS), anyOf(kernels), Move.Authority.FORCED);
                unfinished.add(director.future(director.frontDesk().move(move)));
            }
            case 8, 9 -> burstInAPause();
            case 10, 11, 12 -> callItself(dice.nextInt(1, 5));
            default -> callVat(anyOf(vats), dice.nextInt(1, 5));
        }
    }

    /** Calls pile up on promises of the lane, whose holders then go. */
    private void burstInAPause() {
        if (isPausing) {
            return;
        }
        isPausing = true;
        pause(
                true,
                () -> world.after(Duration.ofMillis(300), () -> {
                    if (dice.nextBoolean()) {
                        callVat(anyOf(vats), BURST);
                    } else {
                        callItself(BURST);
                        world.after(Duration.ofMillis(300), this::restart);
                    }
                    world.after(Duration.ofSeconds(1), () -> pause(false, () -> isPausing = false));
                }));
    }

    private void pause(boolean isPaused, Runnable then) {
        var _ = world.operator("east")
                .ask(new AdminRequest.Amend(new MetadataChange.Pause(SERVICE, isPaused)))
                .whenComplete((reply, _) -> world.after(
                        Duration.ofMillis(100), reply instanceof AdminReply.Done ? then : () -> pause(isPaused, then)));
    }

    private void callVat(LaneAsker vat, int count) {
        List<Way> ways = dice.nextBoolean() ? List.of(Way.values()) : List.of(anyOf(List.of(Way.values())));
        vat.call(Stream.generate(() -> anyOf(ways)).limit(count).toList());
    }

    private void restart() {
        // The old process's futures fail as it ends.
        round++;
        unanswered = 0;
        beginRound(process.restart().service(SERVICE, Narrow.class, LANE));
    }

    private void renew() {
        if (unanswered == 0 && !awaitsLane) {
            beginRound(process.client().renewService(SERVICE, Narrow.class, LANE));
        }
    }

    /** Only a round's first call waits for its lane. */
    private void beginRound(Narrow lane) {
        int asked = ++round;
        calls = 0;
        awaitsLane = true;
        var _ = process.client().future(Promise.of(lane)).whenComplete((settled, _) -> {
            if (asked == round) {
                awaitsLane = false;
                callOn(settled == null ? lane : settled);
                process.client().release(lane);
            }
        });
    }

    private void callItself(int count) {
        for (int left = awaitsLane ? 0 : count; left > 0; left--) {
            callOn(process.client().service(SERVICE, Narrow.class, LANE));
        }
    }

    private void callOn(Narrow lane) {
        Client client = process.client();
        Call call = new Call(CLIENT, round, calls++, true);
        Promise<Void> answer = lane.run(call, call.number() % 3 == 0 ? lane : null);
        client.release(lane);
        unanswered++;
        var _ = client.future(answer).whenComplete((_, _) -> {
            if (call.round() == round) {
                unanswered--;
                answer.failure().ifPresent(failure -> ledger.refused(call, LaneLedger.describe(failure)));
            }
        });
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(dice.nextInt(choices.size()));
    }
}
