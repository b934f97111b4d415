package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A keyed request waits in its client for the promises from outside its block, and holds back only what must follow it. */
class HeldRequestsTest extends ClientTestBase {
    private final Client operator = world.client("south");
    private final Desk annsDesk = desk(operator, "ann", WEST);
    private final Deferred<Desk> decision = operator.newPromise();
    private final Client client = world.client("east");
    private final Desk bob = desk(client, "bob", WEST);
    private final Desk cy = desk(client, "cy", SOUTH);
    private final Desk slow;

    HeldRequestsTest() {
        operator.await(
                operator.lookup("bob", Desk.class).setNext(decision.promise().as(Desk.class)));
        slow = bob.next();
    }

    @Test
    void savedWaitsForItAndOtherCallsDoNot() {
        Promise<Integer> held = client.once("key", () -> slow.note(1));
        CompletableFuture<Void> saved = client.saved();

        assertThat(client.await(bob.note(1))).isOne();
        assertThat(client.await(client.once("other", () -> find("cy").note(1)))).isOne();
        assertThat(saved).isNotDone();
        resolve();
        assertThat(client.await(held)).isOne();
        assertThat(saved).isCompleted();
    }

    @Test
    void aLaterCallMayDecideThePromiseThatItWaitsFor() {
        Promise<Long> code = find("bob").pending();
        Promise<Long> echo = client.once("key", () -> find("cy").echo(code));

        var _ = find("bob").decide(7);

        assertThat(client.await(echo)).isEqualTo(7);
    }

    @Test
    void itEndsThoughOnlyALaterCallOnItsTargetDecidesItsPromise() {
        Promise<Long> code = bob.pending();
        Promise<Long> echo = client.once("key", () -> bob.echo(code));

        var _ = bob.decide(7);
        world.run(Duration.ofMinutes(2));

        assertThat(echo.isSettled()).isTrue();
        assertThat(echo.get()).isEqualTo(7);
    }

    @Test
    void itGoesFirstIfTheDecisionOfItsOwnPromiseMustFollowIt() {
        assertThat(client.await(noteAtOwnPromise(client, cy), Duration.ofSeconds(5)))
                .isEqualTo(2);
        assertThat(client.await(noteAtOwnPromise(client, cy), Duration.ofSeconds(5)))
                .isEqualTo(2);
        assertThat(client.await(cy.notes())).containsExactly(1L, 2L);
    }

    @Test
    void atVersionFourItFailsInstead() {
        Client old = World.plan().regions("east").clusterVersion(4).start().client("east");
        Desk desk = desk(old, "cy", 0);

        assertFails(() -> old.await(noteAtOwnPromise(old, desk), Duration.ofSeconds(5)), UNKNOWN, "Cycle");
        assertThat(old.await(desk.notes())).isEmpty();
    }

    private static Promise<Integer> noteAtOwnPromise(Client client, Desk desk) {
        Deferred<Desk> payee = client.newPromise();
        Promise<Integer> held = client.once("key", () -> {
            desk.tell(1);
            return payee.promise().as(Desk.class).note(2);
        });
        payee.resolver().resolve(desk);
        return held;
    }

    @Test
    void itOutlastsADecisionThatWaitsBehindAnotherRequest() {
        Deferred<Desk> payee = client.newPromise();
        var _ = noteAtBoth(cy);
        Promise<Integer> held =
                client.once("other", () -> payee.promise().as(Desk.class).note(2));
        payee.resolver().resolve(cy);
        resolve();

        assertThat(client.await(held)).isEqualTo(2);
    }

    @Test
    void thoseThatFillTheLimitDoNotBlockTheCallThatDecidesThem() {
        Client small = smallClient();
        Desk bobs = small.await(small.lookup("bob", Desk.class));
        Desk cys = small.await(small.lookup("cy", Desk.class));
        Promise<Long> code = bobs.pending();
        Promise<Long> echo = small.once("key", () -> {
            var _ = cys.weigh(new byte[100_000]);
            return cys.echo(code);
        });
        world.after(Duration.ofSeconds(20), small::abort);

        var _ = bobs.decide(7);

        assertThat(small.await(echo)).isEqualTo(7);
    }

    @Test
    void theirProducerIsStillSlowed() {
        Client small = smallClient();
        Desk unresolved = small.lookup("bob", Desk.class).next();
        List<Promise<Integer>> results = new ArrayList<>();
        var sentMeanwhile = new AtomicInteger();
        world.after(Duration.ofSeconds(20), () -> {
            sentMeanwhile.set(results.size());
            decision.resolver().resolve(annsDesk);
        });

        for (int round = 0; round < 50; round++) {
            results.add(small.once("key-" + round, () -> unresolved.weigh(new byte[10_000])));
            results.add(unresolved.weigh(new byte[10_000]));
        }

        assertThat(sentMeanwhile).hasValueBetween(1, 14);
        results.forEach(result -> assertThat(small.await(result)).isEqualTo(10_000));
    }

    private Client smallClient() {
        return world.clientProcess("small", "east", options -> options.withUnsavedBytes(64 << 10))
                .client();
    }

    @Test
    void itDoesNotWaitForTheDirectoryOnceItsVatHasBeenFound() {
        upTo(12).forEach(number -> desk(operator, "near-" + number, 0));
        var desks = upTo(12).stream()
                .map(number -> client.await(find("near-" + number)))
                .toList();
        var far = IntStream.range(SOUTH, SOUTH + 3)
                .mapToObj(kernel -> world.leaderOf(kernel).host())
                .toList();
        var rest = world.nodes().stream()
                .map(node -> node.host())
                .filter(host -> !far.contains(host))
                .toList();
        var _ = world.network().partition(far, rest);

        var results = desks.stream()
                .map(desk -> client.once("key-" + desks.indexOf(desk), () -> desk.note(1)))
                .toList();
        world.run(Duration.ofSeconds(20));

        assertThat(results.stream().filter(Promise::isSettled).count()).isEqualTo(12);
    }

    @Test
    void callsOnWhatItOnlyPassesDoNotWait() {
        var _ = client.once("key", () -> slow.setNext(cy));

        assertThat(client.await(cy.note(1))).isOne();
    }

    @Test
    void callsOnTheValueOfOneTargetFollowItWhileAnotherIsUnresolved() {
        Desk promise = find("cy");
        var _ = noteAtBoth(promise);

        Promise<Integer> second = client.await(promise).note(2);
        resolve();

        assertThat(client.await(second)).isEqualTo(2);
    }

    @Test
    void directoryCallsTakeEffectInTheOrderSent() {
        var _ = client.once(
                "key",
                () -> client.create("dee", Desk.class, Blueprint.of(Desk.Saved.class))
                        .setNext(slow));
        Desk found = find("dee");
        var listed = client.list("dee", "", 10);
        resolve();

        assertThat(client.await(found.note(1))).isOne();
        assertThat(client.await(listed)).hasSize(1);
    }

    @Test
    void anEndFollowsAHeldLookup() {
        Desk found = client.once("key", () -> {
            slow.tell(1);
            return find("cy");
        });
        Promise<Void> ended = client.end("cy");
        resolve();

        assertThat(client.await(found)).isEqualTo(cy);
        client.await(ended);
    }

    @Test
    void whatItUsesCanBeReleasedMeanwhile() {
        Promise<Void> result = client.once("key", () -> slow.setNext(cy));
        client.release(cy);
        client.release(slow);
        client.release(result);
        resolve();
        client.awaitSaved();
        world.settle();

        assertThat(operator.await(annsDesk.next())).isEqualTo(operator.await(operator.lookup("cy", Desk.class)));
    }

    @Test
    void aTargetThatIsReleasedAndFoundAgainKeepsItsOrder() {
        var _ = noteAtBoth(cy);
        client.release(cy);

        Desk again = client.await(find("cy"));
        again.tell(2);
        resolve();
        client.awaitSaved();

        assertThat(client.await(again.notes())).containsExactly(1L, 2L);
    }

    @Test
    void itHearsOfAPromiseThatWasReleasedAndCameAgain() {
        Promise<Long> code = bob.pending();
        var wrapped = bob.wrap(code);
        Promise<Long> echo = client.once("key", () -> cy.echo(code));
        client.release(code);
        assertThat(client.await(wrapped)).hasSize(1);

        var _ = bob.decide(7);

        assertThat(client.await(echo)).isEqualTo(7);
    }

    @Test
    void itIsSentThoughItsPromiseFails() {
        Promise<Void> passing = client.once("passing", () -> cy.setNext(slow));
        Promise<Integer> calling = client.once("calling", () -> slow.note(1));

        decision.resolver().reject(new Refusal("no"));

        client.await(passing);
        assertFails(() -> client.await(calling), NOT_RUN, "Refusal");
        assertFails(() -> client.await(client.once("passing", () -> cy.setNext(bob))), UNKNOWN, "KeyReused");
    }

    @Test
    void aPromiseThatTheBlockDecidesIsNotWaitedFor() {
        Promise<Integer> own = client.once("own", () -> {
            Deferred<Desk> desk = client.newPromise();
            desk.resolver().resolve(cy);
            return desk.promise().as(Desk.class).note(1);
        });
        assertThat(client.await(own)).isOne();

        var stage = CompletableFuture.completedFuture(cy);
        assertThat(client.await(client.once(
                        "stage", () -> client.promise(stage).as(Desk.class).note(2))))
                .isEqualTo(2);
    }

    @Test
    void closeWaitsForIt() {
        var _ = client.once("key", () -> slow.note(1));
        world.after(Duration.ofSeconds(5), () -> decision.resolver().resolve(annsDesk));

        client.close();
        world.settle();

        assertThat(operator.await(annsDesk.notes())).containsExactly(1L);
    }

    @Test
    void closeSaysThatItWasNeverSaved() {
        Promise<Integer> held = client.once("key", () -> slow.note(1));
        Promise<Integer> behind = slow.note(2);

        assertFails(client::close, UNKNOWN, "NotSaved");
        assertFails(held::get, UNKNOWN, "ClientClosed");
        assertFails(behind::get, NOT_RUN, "ClientClosed");
    }

    private Promise<Integer> noteAtBoth(Desk desk) {
        return client.once("key", () -> {
            desk.tell(1);
            return slow.note(1);
        });
    }

    private void resolve() {
        world.run(Duration.ofSeconds(2));
        decision.resolver().resolve(annsDesk);
    }

    private Desk find(String name) {
        return client.lookup(name, Desk.class);
    }
}
