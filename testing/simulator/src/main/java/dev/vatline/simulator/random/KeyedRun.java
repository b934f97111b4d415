package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.random.Payer.Payment;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Process after process sends one list of payments with {@code once}, and is killed at any moment, under a seed's faults and while
 * vats move. Each goes on from what was confirmed: by a result, by {@code saved()}, or by an answer of its published object. It has
 * a world of its own, so the seed's random programs run as they would without it.
 */
final class KeyedRun {
    private static final int PAYMENTS = 40;
    private static final List<String> TILLS = List.of("till-0", "till-1", "till-2");

    private final Setting setting;
    private final World world;
    private final SplittableRandom dice;
    private final Client operator;
    private final KeyedClaims claims = new KeyedClaims();
    private final List<Integer> firstKernels;
    private boolean areFaultsOn;
    private int saved;

    private KeyedRun(Setting setting) {
        this.setting = setting;
        world = setting.plan(() -> areFaultsOn).start();
        dice = world.random();
        operator = world.client("east");
        firstKernels = world.kernelIds();
        // A kernel may just have been added, and not every node has heard.
        world.run(Duration.ofSeconds(1));
    }

    static boolean isPartOf(Setting setting) {
        return setting.clients() == 1;
    }

    /** The first promise that was broken. */
    static Optional<String> play(Setting setting) {
        return new KeyedRun(setting).play();
    }

    private Optional<String> play() {
        Till guide = create(Payer.GUIDE);
        List<Till> tills = TILLS.stream().map(this::create).toList();
        List<Payment> payments = IntStream.range(0, PAYMENTS)
                .mapToObj(number ->
                        new Payment(number, pick(TILLS), pick(List.of(Payer.Form.values())), dice.nextInt(3) == 0))
                .toList();
        SimulatedClient process =
                world.clientProcess("payer", pick(setting.regionNames()), options -> options.named("payer"));

        // A lone node's wrong clock would end the keys' lifetime.
        Set<Fault> faults = new HashSet<>(setting.faults());
        faults.removeIf(fault -> fault == Fault.WRONG_CLOCK && world.nodes().size() == 1);
        world.injectFaults(faults, setting.faultGap(dice).multipliedBy(3)).aimAtConsensus();
        areFaultsOn = true;
        poll(guide);
        moveVats();
        for (int lives = dice.nextInt(4, 12); lives > 0; lives--) {
            process.loop()
                    .schedule(
                            Duration.ofMillis(dice.nextInt(pick(List.of(500, 3000, 8000))))
                                    .toNanos(),
                            process::crash);
            live(process, payments);
            world.runUntil(process::isDead);
            world.run(Duration.ofMillis(dice.nextInt(500)));
            process.restart();
        }
        areFaultsOn = false;
        world.heal();
        for (live(process, payments); process.client().ended().isDone(); live(process, payments)) {
            process.restart();
        }
        world.settle();
        return claims.firstBroken(
                PAYMENTS,
                tills.stream().map(till -> operator.await(till.lines())).toList());
    }

    private void live(SimulatedClient process, List<Payment> payments) {
        boolean readsKeys = !setting.chores().contains(Chore.RAISE);
        try {
            new Payer(world, process, dice, claims, this::confirm).pay(payments, saved, readsKeys);
        } catch (SimulatedClient.Died _) {
            // The next process goes on.
        } catch (Failure failure) {
            // A dead process's delayed attempt can take the session from one that is starting.
            if (!process.client().ended().isDone()) {
                throw failure;
            }
        }
    }

    private void confirm(int count) {
        saved = Math.max(saved, count);
    }

    private void poll(Till guide) {
        var _ = operator.future(guide.progress()).thenAccept(sent -> {
            confirm(sent);
            later(100, () -> poll(guide));
        });
    }

    private void moveVats() {
        if (setting.seed() % 2 == 0) {
            String vat =
                    pick(Stream.concat(TILLS.stream(), Stream.of(Payer.GUIDE)).toList());
            var _ = operator.future(
                            operator.frontDesk().move(Move.to(vat, pick(world.kernelIds()), Move.Authority.FORCED)))
                    .whenComplete((_, _) -> later(1000, this::moveVats));
        }
    }

    private void later(int mostMillis, Runnable task) {
        world.after(Duration.ofMillis(dice.nextInt(mostMillis)), () -> {
            if (areFaultsOn) {
                task.run();
            }
        });
    }

    private Till create(String name) {
        return operator.await(
                operator.create(name, Till.class, Blueprint.of(Till.Saved.class).onKernel(pick(firstKernels))));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(dice.nextInt(choices.size()));
    }
}
