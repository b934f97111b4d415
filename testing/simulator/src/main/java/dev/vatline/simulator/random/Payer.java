package dev.vatline.simulator.random;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** One process of a {@link KeyedRun}. It sends payments with {@code once}, and reaches their objects by routes of its own. */
final class Payer {
    static final String GUIDE = "guide";

    /**
     * What all attempts at a payment have in common.
     *
     * @param isByOwnPromise whether a promise of the process's own stands for the till, which counts in a fingerprint
     */
    record Payment(int number, String till, Form form, boolean isByOwnPromise) {
        String key() {
            return "payment " + number;
        }
    }

    /** The shape of a payment's block. */
    enum Form {
        CALLS_THE_TILL,
        PASSES_THE_TILL,
        PASSES_A_PROMISE,
        LOOKS_THE_TILL_UP
    }

    private final World world;
    private final SimulatedClient process;
    private final Client client;
    private final SplittableRandom dice;
    private final KeyedClaims claims;
    private final IntConsumer confirm;
    private final Till guide;
    private int sent;
    private int unanswered;

    /** @param confirm hears that so many payments are saved */
    Payer(World world, SimulatedClient process, SplittableRandom dice, KeyedClaims claims, IntConsumer confirm) {
        this.world = world;
        this.process = process;
        this.dice = dice;
        this.claims = claims;
        this.confirm = confirm;
        client = process.client();
        guide = client.lookup(GUIDE, Till.class);
    }

    /**
     * Returns once it has every result, or its session has ended.
     *
     * @param saved how many of the payments are known to be saved. It may repeat some of those, or none.
     */
    void pay(List<Payment> payments, int saved, boolean readsKeys) {
        sent = saved;
        client.release(guide.watch(client.publish("progress", Till.Progress.class, () -> Promise.of(sent))));
        for (Payment payment :
                payments.subList(dice.nextBoolean() ? saved : dice.nextInt(saved + 1), payments.size())) {
            boolean isSaved = payment.number < saved;
            if (isSaved && dice.nextInt(4) == 0) {
                hear(attempt(payment, reach(payment), 1), result -> claims.reused(payment.number, result));
            }
            if (isSaved && readsKeys && dice.nextInt(4) == 0) {
                hear(client.resultOf(payment.key(), Integer.class), result -> claims.attempted(payment.number, result));
            }
            send(payment);
            world.run(Duration.ofMillis(dice.nextInt(3) * 20L));
        }
        world.runUntil(() -> unanswered == 0 || process.isDead());
    }

    private void send(Payment payment) {
        Till till = reach(payment);
        Promise<Integer> result = attempt(payment, till, 0);
        int count = payment.number + 1;
        sent = Math.max(sent, count);
        hear(result, settled -> {
            claims.attempted(payment.number, settled);
            confirm.accept(count);
        });
        if (dice.nextInt(4) == 0) {
            var _ = client.saved().thenRun(() -> confirm.accept(count));
        }
        switch (payment.form) {
            case CALLS_THE_TILL, PASSES_A_PROMISE -> {
                if (dice.nextBoolean()) {
                    till.follow(payment.number);
                } else {
                    guide.followAt(till, payment.number);
                }
            }
            case PASSES_THE_TILL, LOOKS_THE_TILL_UP -> {}
        }
    }

    /** @param cents zero for a true attempt */
    private Promise<Integer> attempt(Payment payment, Till till, int cents) {
        int number = payment.number;
        Promise<Integer> amount =
                payment.form == Form.PASSES_A_PROMISE ? guide.slowCents(cents, delayMillis()) : Promise.of(cents);
        Supplier<Promise<Integer>> block = switch (payment.form) {
            case CALLS_THE_TILL, PASSES_A_PROMISE -> () -> till.pay(number, amount);
            case PASSES_THE_TILL -> () -> guide.payAt(till, number, amount);
            case LOOKS_THE_TILL_UP ->
                () -> client.lookup(payment.till, Till.class).pay(number, amount);
        };
        for (long millis = dice.nextInt(4) == 0 ? delayMillis() : 60_000; ; millis = 2 * millis + 1) {
            try {
                return client.once(payment.key(), Duration.ofMillis(millis), block);
            } catch (Failure failure) {
                if (!failure.type().equals("Timeout")) {
                    throw failure;
                }
            }
        }
    }

    private Till reach(Payment payment) {
        Till found = client.lookup(payment.till, Till.class);
        Till till = switch (dice.nextInt(3)) {
            case 0 -> client.await(found);
            case 1 -> guide.slowly(found, delayMillis());
            default -> found;
        };
        if (!payment.isByOwnPromise) {
            return till;
        }
        // A promise of its own that is only passed is not waited for, so it must be decided first.
        if (payment.form == Form.PASSES_THE_TILL || dice.nextBoolean()) {
            Deferred<Till> own = client.newPromise();
            own.resolver().resolve(till);
            return own.promise().as(Till.class);
        }
        var stage = new CompletableFuture<Till>();
        process.loop().schedule(Duration.ofMillis(delayMillis()).toNanos(), () -> stage.complete(till));
        return client.promise(stage).as(Till.class);
    }

    /** The results that the end of its session breaks say nothing. */
    private void hear(Promise<Integer> result, Consumer<Promise<Integer>> then) {
        unanswered++;
        var _ = client.future(result).whenComplete((_, _) -> {
            unanswered--;
            if (!client.ended().isDone()) {
                then.accept(result);
            }
        });
    }

    private int delayMillis() {
        return dice.nextInt(dice.nextInt(4) == 0 ? 1500 : 50);
    }
}
