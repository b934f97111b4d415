package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code once} waits in its caller for the promises from outside its block, and is then an ordinary request. */
class OnceWaitsTest extends ClientTestBase {
    interface Picker extends Remote {
        Desk pick();
    }

    private static final Duration A_WHILE = Duration.ofSeconds(2);

    private final Client operator = world.client("south");
    private final Desk annsDesk = desk(operator, "ann", WEST);
    private final Deferred<Desk> decision = operator.newPromise();
    private final SimulatedClient process = world.clientProcess("payer", "east", options -> options.named("payer"));
    private Client client = process.client();
    private final Desk bob = desk(client, "bob", WEST);
    private final Desk cy = desk(client, "cy", SOUTH);
    private final Desk slow;

    OnceWaitsTest() {
        operator.await(
                operator.lookup("bob", Desk.class).setNext(decision.promise().as(Desk.class)));
        slow = bob.next();
    }

    @Test
    void onceReturnsWhenItsPromiseHasSettledAndBeforeItsResult() {
        resolveLater();
        Promise<Integer> result = client.once("key", () -> slow.note(1));

        assertThat(Promise.of(slow).isSettled()).isTrue();
        assertThat(result.isSettled()).isFalse();
        assertThat(client.await(result)).isOne();
    }

    @Test
    void onceTakesNoTimeIfItsReferencesHaveSettledOrAreMadeInItsBlock() {
        assertThat(millisFor(() -> {
                    client.once("known", () -> cy.setNext(bob));
                    client.once("inside", () -> find("cy").setNext(find("bob").next()));
                    client.once("own", () -> cy.echo(client.<Long>newPromise().promise()));
                }))
                .isZero();
    }

    @Test
    void otherThreadsCallsDoNotWaitAndMayDecideItsPromise() {
        Promise<Long> code = bob.pending();
        world.after(
                A_WHILE,
                () -> CompletableFuture.runAsync(() -> client.release(bob.decide(7)))
                        .join());

        assertThat(client.await(client.once("key", () -> bob.echo(code)))).isEqualTo(7);
    }

    @Test
    void aTimeoutSendsNothingAndLeavesTheKeyFree() {
        double millis = millisFor(() -> assertFails(() -> noteAtBoth(A_WHILE), UNKNOWN, "Timeout"));
        decision.resolver().resolve(annsDesk);
        client.awaitSaved();

        assertThat(millis).isEqualTo(2000);
        assertThat(client.await(cy.notes())).isEmpty();
        assertThat(client.await(slow.notes())).isEmpty();
        assertThat(client.await(noteAtBoth(A_WHILE))).isOne();
        client.close();
    }

    @Test
    void aPromiseThatOnlyItsOwnCallWouldDecideEndsItAfterFiveMinutes() {
        Promise<Long> code = bob.pending();
        Supplier<Promise<Long>> block = () -> {
            var _ = bob.decide(7);
            return bob.echo(code);
        };

        assertThat(millisFor(() -> assertFails(() -> client.once("key", block), UNKNOWN, "Timeout")))
                .isEqualTo(300_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"itself", "a call on it", "a promise that is forwarded to it"})
    void anUndecidedPromiseOfItsThreadIsRefusedAtOnce(String target) {
        Deferred<Desk> own = client.newPromise();
        Desk payee = switch (target) {
            case "itself" -> own.promise().as(Desk.class);
            case "a call on it" -> own.promise().as(Desk.class).another().another();
            default -> {
                Deferred<Desk> other = client.newPromise();
                other.resolver().forward(own.promise());
                yield other.promise().as(Desk.class);
            }
        };

        assertThatIllegalStateException()
                .isThrownBy(() -> client.once("key", () -> payee.note(1)))
                .withMessageContaining("this thread has made and not decided");
        client.awaitSaved();
        own.resolver().resolve(cy);
        assertThat(client.await(client.once("key", () -> payee.note(2)))).isOne();
    }

    @Test
    void aPromiseThatAnotherThreadMadeIsWaitedFor() {
        Deferred<Desk> theirs =
                CompletableFuture.supplyAsync(() -> client.<Desk>newPromise()).join();
        world.after(A_WHILE, () -> theirs.resolver().resolve(cy));

        assertThat(client.await(
                        client.once("key", () -> theirs.promise().as(Desk.class).note(1))))
                .isOne();
    }

    @Test
    void aCallbackOfAClientWithNoThreadsIsToldThatItCannotWait() {
        var attempt = client.future(bob.notes()).thenApply(_ -> client.once("key", () -> slow.note(1)));
        world.runUntil(attempt::isDone);

        assertThat(attempt.exceptionNow()).hasMessageContaining("inside the block");
    }

    @Test
    void onceStopsWaitingWhenItsClientEnds() {
        world.after(A_WHILE, client::abort);

        Promise<Integer> result = client.once("key", () -> slow.note(1));

        assertFails(result::get, UNKNOWN, "ClientClosed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConfirmedCallKeepsAnArgumentThatWasDecidedAfterIt(boolean isKeyed) {
        resolveLater();
        var _ = noteAtBoth(Duration.ofMinutes(1));
        Deferred<Desk> own = client.newPromise();
        own.resolver().resolve(cy);
        Supplier<Promise<Void>> call = () -> find("ann").setNext(own.promise().as(Desk.class));
        client.await(isKeyed ? client.once("other", call) : call.get());
        client = process.restart();

        assertThat(client.await(find("ann").next().note(2))).isEqualTo(2);
    }

    @Test
    void aRetryRunsThoughTheCrashBrokeTheTargetOfTheFirstAttempt() {
        Desk never = client.promise(new CompletableFuture<Desk>()).as(Desk.class);
        var _ = client.export(Desk.Listener.class, Promise::of).hear(1);
        dieDuring(process, () -> client.once("key", () -> never.note(1)));
        client = process.restart();

        Desk payee =
                client.promise(CompletableFuture.completedFuture(find("ann"))).as(Desk.class);
        assertThat(client.await(client.once("key", () -> payee.note(1)))).isOne();
    }

    @Test
    void aRetryGetsItsResultThoughItHasVeryManyPromises() {
        var counter = client.create(
                "counter", EarlyRequestsTest.Counter.class, Blueprint.of(EarlyRequestsTest.Counting.class));
        var desks = Set.of(upTo(1001).stream().map(_ -> slow.another()).toList());
        resolveLater();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(client.await(client.once("key", () -> counter.count(desks))))
                    .isOne();
        }
    }

    @Test
    void onceDoesNotWaitForTheDirectoryOnceItsVatHasBeenFound() {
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
                .map(desk -> client.once("key-" + desks.indexOf(desk), Duration.ZERO, () -> desk.note(1)))
                .toList();
        world.run(Duration.ofSeconds(20));

        assertThat(results).allMatch(Promise::isSettled);
    }

    @Test
    void laterCallsOnItsTargetsAndOnTheDirectoryFollowIt() {
        resolveLater();
        Desk promise = find("cy");
        var _ = client.once("key", () -> {
            promise.tell(1);
            return client.create("dee", Desk.class, Blueprint.of(Desk.Saved.class))
                    .setNext(slow);
        });
        Desk found = find("dee");

        assertThat(client.await(client.await(promise).note(2))).isEqualTo(2);
        assertThat(client.await(found.note(1))).isOne();
    }

    @Test
    void whatOnceUsesCanBeReleasedAsSoonAsItReturns() {
        resolveLater();
        Promise<Void> result = client.once("key", () -> slow.setNext(cy));
        List.of(cy, slow, result).forEach(client::release);
        client.close();
        world.settle();

        assertThat(operator.await(annsDesk.next())).isEqualTo(operator.await(operator.lookup("cy", Desk.class)));
    }

    @Test
    void aRequestIsSentThoughItsPromiseFails() {
        world.after(A_WHILE, () -> decision.resolver().reject(new Refusal("no")));
        Promise<Void> passing = client.once("passing", () -> cy.setNext(slow));
        Promise<Integer> calling = client.once("calling", () -> slow.note(1));

        client.await(passing);
        assertFails(() -> client.await(calling), NOT_RUN, "Refusal");
        assertFails(() -> client.await(client.once("passing", () -> cy.setNext(bob))), UNKNOWN, "KeyReused");
    }

    @Test
    void aPromiseThatTheBlockDecidesDoesNotHoldItUp() {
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
        assertThat(client.await(client.once(
                        "stage of a result",
                        () -> client.promise(CompletableFuture.completedFuture(find("cy")))
                                .as(Desk.class)
                                .note(3))))
                .isEqualTo(3);
    }

    @Test
    void stagesThatItsTargetNeedsMayCompleteInsideItsBlock() {
        var first = new CompletableFuture<Desk>();
        var second = new CompletableFuture<Desk>();
        Desk payee = client.promise(first).as(Desk.class).another();
        Desk between = client.promise(second).as(Desk.class);

        Promise<Integer> result = client.once("key", () -> {
            second.complete(cy);
            first.complete(between);
            return payee.note(1);
        });

        assertThat(client.await(result)).isOne();
    }

    @Test
    void aProgramWhoseTargetNeedsAnAnswerOfItsOwnCanBeRunAgain() {
        Supplier<Promise<Integer>> program = () -> {
            Desk ledger = client.await(find("ann"));
            Desk payee = pickedAfter(() -> ledger.tell(2));
            Promise<Integer> result = client.once("key", () -> {
                ledger.tell(1);
                return payee.note(1);
            });
            payee.tell(2);
            return result;
        };
        assertThat(client.await(program.get(), A_WHILE)).isOne();
        client = process.restart();
        assertThat(client.await(program.get(), A_WHILE)).isOne();
        world.run(A_WHILE);

        assertThat(operator.await(annsDesk.notes())).containsExactly(2L, 1L, 2L);
        assertThat(client.await(find("cy").notes())).containsExactly(1L, 2L, 2L);
    }

    @Test
    void aRepeatWhoseTargetNeedsAnAnswerGetsItsResultThoughThatIsCalledAtOnce() {
        client.await(client.once("key", cy::another));
        Desk payee = pickedAfter(() -> {});

        Desk repeat = client.once("key", payee::another);
        repeat.tell(1);

        assertThat(client.await(repeat.notes(), A_WHILE)).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetryRunsOnceThoughACrashFollowedTheDecisionOfItsTarget(boolean isOfStage) {
        Supplier<Promise<Integer>> attempt = () -> {
            Desk payee = decidedAs(client.await(find("ann")), isOfStage);
            return client.once("key", () -> payee.note(7));
        };
        var _ = attempt.get();
        client.await(client.export(Desk.Listener.class, Promise::of).hear(1));
        client = process.restart();

        assertThat(client.await(attempt.get())).isOne();
        assertThat(operator.await(annsDesk.notes())).containsExactly(7L);
    }

    private Desk decidedAs(Desk value, boolean isOfStage) {
        if (isOfStage) {
            return client.promise(CompletableFuture.completedFuture(value)).as(Desk.class);
        }
        Deferred<Desk> own = client.newPromise();
        own.resolver().resolve(value);
        return own.promise().as(Desk.class);
    }

    private Desk pickedAfter(Runnable task) {
        return client.export(Picker.class, () -> {
                    task.run();
                    return find("cy");
                })
                .pick();
    }

    private Promise<Integer> noteAtBoth(Duration timeout) {
        return client.once("key", timeout, () -> {
            cy.tell(1);
            return slow.note(1);
        });
    }

    private void resolveLater() {
        world.after(A_WHILE, () -> decision.resolver().resolve(annsDesk));
    }

    private Desk find(String name) {
        return client.lookup(name, Desk.class);
    }
}
