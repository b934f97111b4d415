package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A method's answer follows the keyed requests that were sent for its call, and no others. */
class HeldAnswersTest extends ClientTestBase {
    enum Kind {
        WORKER,
        PUBLISHED
    }

    private static final Duration A_WHILE = Duration.ofSeconds(3);

    private final Client operator = world.client("south");
    private final Desk ann = desk(operator, "ann", WEST);
    private final Desk bank = desk(operator, "bank", WEST);
    private final Deferred<Desk> account = operator.newPromise();
    private final Client process = world.clientProcess("payer", "east", options -> options.named("payer"))
            .client();
    private final Desk theirBank = process.await(process.lookup("bank", Desk.class));
    private final CompletableFuture<Long> stage = new CompletableFuture<>();
    private final List<String> calls = new ArrayList<>();

    HeldAnswersTest() {
        operator.await(bank.setNext(account.promise().as(Desk.class)));
    }

    @ParameterizedTest
    @EnumSource
    void itFollowsOneFromItsMethod(Kind kind) {
        assertFollowsTheBooking(call(kind, number -> {
            book("key");
            return Promise.of(number);
        }));
    }

    @ParameterizedTest
    @EnumSource
    void itFollowsOneFromACallbackOfItsMethod(Kind kind) {
        Promise<Long> answer = call(kind, _ -> {
            var _ = process.future(theirBank.notes()).thenRun(() -> book("key"));
            return process.promise(stage);
        });
        world.run(Duration.ofSeconds(1));
        onAnotherThread(() -> stage.complete(7L));

        assertFollowsTheBooking(answer);
    }

    @ParameterizedTest
    @EnumSource
    void itFollowsOneFromTheThreadThatCompletesItsStage(Kind kind) {
        Promise<Long> answer = call(kind, _ -> process.promise(stage));
        onAnotherThread(() -> {
            book("key");
            stage.complete(7L);
        });

        assertFollowsTheBooking(answer);
    }

    @ParameterizedTest
    @EnumSource
    void itFollowsOneFromTheThreadThatResolvesItsPromise(Kind kind) {
        Deferred<Long> later = process.newPromise(Long.class);
        Promise<Long> answer = call(kind, _ -> later.promise());
        book("key");
        later.resolver().resolve(7L);

        assertFollowsTheBooking(answer);
    }

    @ParameterizedTest
    @EnumSource
    void itFollowsOneWhoseKeyHasItsCallsId(Kind kind) {
        Promise<Long> answer = call(kind, _ -> process.promise(stage));
        onAnotherThread(() -> book("booking-" + calls.getFirst()));
        stage.complete(7L);

        assertFollowsTheBooking(answer);
    }

    @Test
    @ExpectedToFail(value = "nothing ties that request to the call", withExceptions = AssertionError.class)
    void itFollowsOneThatAThirdThreadSendsUnderAKeyOfItsOwn() {
        Promise<Long> answer = call(Kind.WORKER, _ -> process.promise(stage));
        onAnotherThread(() -> book("key"));
        stage.complete(7L);

        assertFollowsTheBooking(answer);
    }

    @ParameterizedTest
    @EnumSource
    void itPassesOthersThatNeedIt(Kind kind) {
        Promise<Long> code = theirBank.pending();
        Promise<Long> earlier = process.once("earlier", () -> theirBank.echo(code));
        Promise<Long> answer = call(kind, _ -> process.promise(stage));
        onAnotherThread(() -> {
            var _ = process.once("meanwhile", () -> theirBank.echo(code));
        });
        stage.complete(7L);
        Promise<Long> later = process.once("later", () -> theirBank.echo(code));

        operator.await(bank.decide(operator.await(answer, A_WHILE)));

        assertThat(process.await(earlier)).isEqualTo(7);
        assertThat(process.await(later)).isEqualTo(7);
    }

    @Test
    @ExpectedToFail(value = "the client cannot see what decides a vat's promise", withExceptions = AssertionError.class)
    void itEndsThoughItsOwnRequestNeedsIt() {
        Promise<Long> code = theirBank.pending();
        Promise<Long> answer = call(Kind.WORKER, number -> {
            var _ = process.once("key", () -> theirBank.echo(code));
            return Promise.of(number);
        });
        var _ = operator.future(answer).thenApply(bank::decide);
        world.run(Duration.ofMinutes(2));

        assertThat(answer.isSettled()).isTrue();
    }

    @Test
    void itPassesThatOfAnotherCall() {
        Promise<Long> first = call(Kind.PUBLISHED, number -> {
            if (number == 7) {
                book("key");
            }
            return process.promise(CompletableFuture.completedFuture(number));
        });

        assertThat(operator.await(bank.announce(8), A_WHILE)).isEqualTo(8);
        assertFollowsTheBooking(first);
    }

    private Promise<Long> call(Kind kind, Desk.Listener method) {
        Desk.Listener noted = number -> {
            calls.add(process.callId().toString());
            return method.hear(number);
        };
        Promise<Long> answer;
        if (kind == Kind.WORKER) {
            world.createService("pay", ServicePolicy.DEFAULT);
            process.serve("pay", Desk.Listener.class, noted);
            answer = operator.lookup("pay", Desk.Listener.class).hear(7);
        } else {
            process.await(process.lookup("ann", Desk.class).listen(process.publish("pay", Desk.Listener.class, noted)));
            operator.await(bank.listen(operator.await(ann.listener())));
            answer = bank.announce(7);
        }
        world.runUntil(() -> !calls.isEmpty());
        return answer;
    }

    private void book(String key) {
        Desk unresolved = theirBank.next();
        var _ = process.once(key, () -> unresolved.note(500));
    }

    private void assertFollowsTheBooking(Promise<Long> answer) {
        world.run(A_WHILE);
        assertThat(answer.isSettled()).isFalse();

        account.resolver().resolve(ann);
        assertThat(operator.await(answer)).isEqualTo(7);
        process.abort();
        world.run(A_WHILE);

        assertThat(operator.await(ann.notes())).containsExactly(500L);
        assertThat(calls).doesNotHaveDuplicates();
    }

    /** The simulation stands still meanwhile. */
    private static void onAnotherThread(Runnable task) {
        CompletableFuture.runAsync(task, Thread.ofPlatform()::start).join();
    }
}
