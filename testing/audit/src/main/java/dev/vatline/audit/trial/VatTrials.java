package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.FailureEvidence;
import dev.vatline.audit.check.FloodEvidence;
import dev.vatline.audit.check.MoneyEvidence;
import dev.vatline.audit.check.TimerEvidence;
import dev.vatline.audit.vats.Account;
import dev.vatline.audit.vats.Alarm;
import dev.vatline.audit.vats.Flood;
import dev.vatline.audit.vats.Note;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Producer;
import dev.vatline.audit.vats.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Trials of what vats are promised, other than order. */
public final class VatTrials {
    private VatTrials() {}

    /** Half of the floods are only slowed, and half pass the hard cap. */
    public static Supplier<Evidence> flood(Stage stage, Random random) {
        Producer producer =
                stage.create(stage.newName(), Producer.class, Blueprint.of(Flood.class), stage.anyKernel(random));
        Target target = stage.anyActor(random).newTarget(Optional.empty());
        List<Outcome> outcomes =
                stage.await(producer.flood(target, stage.anyActor(random), random.nextBoolean() ? 40 : 80));
        int cuts = outcomes.contains(Outcome.REFUSED_BY_CUT) ? 1 : 0;
        stage.expect(Claim.HARD_CAP, "the cuts that a producer heard of", cuts, stage.await(producer.cutsHeard()));

        return () -> new FloodEvidence(Stage.HARD_CAP_BYTES, outcomes, stage.await(target.read()));
    }

    public static Supplier<Evidence> failures(Stage stage, Random random) {
        String name = stage.newName();
        Target ended = stage.createTarget(name, random);
        stage.await(stage.client.end(name));
        Target target = stage.anyActor(random).newTarget(Optional.empty());
        Target other = stage.anyActor(random).newTarget(Optional.empty());
        // Each call is forwarded through another vat's result on its way.
        Function<Target, Target> far = reference -> stage.anyActor(random).follow(reference, List.of());
        List<FailureEvidence.Mishap> mishaps = new ArrayList<>(List.of(FailureEvidence.Mishap.values()));
        Collections.shuffle(mishaps, random);
        List<Promise<Integer>> results = new ArrayList<>();
        for (FailureEvidence.Mishap mishap : mishaps) {
            Note note = Note.numbered(results.size(), 0);
            results.add(
                    switch (mishap) {
                        case THROWS -> far.apply(target).takeAndThrow(note);
                        case RETURNS_FAILURE -> far.apply(target).takeAndFail(note);
                        case RETURNS_REFUSED_CALL -> far.apply(target).takeAndRelay(note, other.abandoned());
                        case TARGET_FAILED ->
                            far.apply(other.takeAndFail(note).as(Target.class)).take(note);
                        case TARGET_IS_DATA -> other.take(note).as(Target.class).take(note);
                        case TARGET_ABANDONED -> far.apply(other.abandoned()).take(note);
                        case TARGET_CIRCULAR -> far.apply(other.circular()).take(note);
                        case TARGET_ENDED -> far.apply(ended).take(note);
                        case TARGET_UNNAMED ->
                            far.apply(stage.client.lookup("nobody", Target.class))
                                    .take(note);
                    });
        }
        List<Outcome> outcomes = results.stream()
                .map(result -> Stage.outcome(stage.client, result))
                .toList();
        return () -> new FailureEvidence(mishaps, outcomes, stage.await(target.read()));
    }

    /** Pays between accounts that do not exist yet. Some payments overdraw, and some go to nobody. */
    public static Supplier<Evidence> money(Stage stage, Random random) {
        long openingCents = 1000;
        List<Account> accounts =
                stage.cast.stream().map(actor -> actor.newAccount(openingCents)).toList();
        Account nobody = stage.client.lookup("nobody", Account.class);
        List<MoneyEvidence.Payment> payments = new ArrayList<>();
        List<Promise<Long>> results = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            int to = random.nextInt(accounts.size() + 1);
            MoneyEvidence.Payment payment =
                    new MoneyEvidence.Payment(random.nextInt(accounts.size()), to, 1 + random.nextInt(400));
            payments.add(payment);
            results.add(accounts.get(payment.from())
                    .pay(to < accounts.size() ? accounts.get(to) : nobody, payment.cents()));
        }
        // If no payment went to nobody, this is the only look at that failure.
        stage.expect(
                Claim.CERTAINTY,
                "a lookup of nobody",
                "NoSuchVat",
                Stage.outcome(stage.client, Promise.of(nobody)).type());
        List<MoneyEvidence.Payment> paid = IntStream.range(0, payments.size())
                .filter(i -> Stage.outcome(stage.client, results.get(i)).equals(Outcome.SUCCEEDED))
                .mapToObj(payments::get)
                .toList();
        return () -> new MoneyEvidence(
                openingCents,
                paid,
                accounts.stream()
                        .map(account -> stage.await(account.deposit(0)))
                        .toList());
    }

    public static Supplier<Evidence> timers(Stage stage, Random random) {
        int longestMillis = 3000;
        Alarm alarm = stage.anyActor(random).newAlarm();
        List<Integer> standing = new ArrayList<>(IntStream.range(0, 20).boxed().toList());
        standing.forEach(id -> alarm.set(id, Duration.ofMillis(random.nextInt(longestMillis))));
        Promise<Void> over = alarm.sleep(Duration.ofMillis(longestMillis));
        standing.removeIf(id -> id % 4 == 0 && stage.await(alarm.cancel(id)));
        stage.await(over);
        return () -> new TimerEvidence(standing, stage.await(alarm.read()));
    }
}
