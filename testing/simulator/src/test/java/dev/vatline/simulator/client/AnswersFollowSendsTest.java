package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A method's answer is saved after all the requests before it, on any thread, and waits for none of their promises. */
class AnswersFollowSendsTest extends ClientTestBase {
    enum Kind {
        WORKER,
        PUBLISHED
    }

    enum Link {
        FORWARDED,
        FORWARDED_LATER,
        THROUGH_A_VAT
    }

    private static final Duration A_WHILE = Duration.ofSeconds(3);

    private final Client operator = world.client("south");
    private final Desk ann = desk(operator, "ann", WEST);
    private final Desk bank = desk(operator, "bank", WEST);
    private final Deferred<Desk> account = operator.newPromise();
    private final SimulatedClient process = world.clientProcess("payer", "east", options -> options.named("payer"));
    private final Client client = process.client();
    private final Desk theirBank = client.await(client.lookup("bank", Desk.class));
    private final CompletableFuture<Long> stage = new CompletableFuture<>();
    private final List<UUID> calls = new ArrayList<>();

    AnswersFollowSendsTest() {
        operator.await(bank.setNext(account.promise().as(Desk.class)));
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerFollowsARequestFromItsMethod(Kind kind) {
        assertFollowsTheBooking(call(kind, number -> {
            book();
            return Promise.of(number);
        }));
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerFollowsARequestFromACallbackOfItsMethod(Kind kind) {
        Promise<Long> answer = call(kind, _ -> {
            var _ = client.future(theirBank.notes()).thenRun(this::book);
            return client.promise(stage);
        });
        world.run(Duration.ofSeconds(1));
        onAnotherThread(() -> stage.complete(7L));

        assertFollowsTheBooking(answer);
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerFollowsARequestFromAThreadThatItsMethodJoined(Kind kind) {
        assertFollowsTheBooking(call(kind, number -> {
            onAnotherThread(this::book);
            return Promise.of(number);
        }));
    }

    @ParameterizedTest
    @EnumSource
    void aStagesAnswerFollowsARequestFromAnyThread(Kind kind) {
        Promise<Long> answer = call(kind, _ -> client.promise(stage));
        onAnotherThread(this::book);
        stage.complete(7L);

        assertFollowsTheBooking(answer);
    }

    @ParameterizedTest
    @EnumSource
    void theDecisionOfAnAnswersPromiseFollowsARequestThatWasSentAfterItsMethodReturned(Kind kind) {
        Deferred<Long> later = client.newPromise(Long.class);
        Promise<Long> answer = call(kind, _ -> later.promise());
        book();
        later.resolver().resolve(7L);

        assertFollowsTheBooking(answer);
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerFollowsARequestHoweverItDependsOnALaterDecision(Link link) {
        Promise<Long> answer = call(Kind.PUBLISHED, _ -> {
            Promise<Long> work = client.promise(stage);
            Deferred<Long> own = client.newPromise(Long.class);
            switch (link) {
                case FORWARDED -> own.resolver().forward(work);
                case FORWARDED_LATER ->
                    world.after(Duration.ofSeconds(1), () -> own.resolver().forward(work));
                case THROUGH_A_VAT -> {
                    return theirBank.echo(work);
                }
            }
            return own.promise();
        });
        world.run(A_WHILE);
        book();
        stage.complete(7L);

        assertFollowsTheBooking(answer);
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerDoesNotWaitForAnotherThreadsOnceThatNeedsIt(Kind kind) {
        Promise<Long> code = theirBank.pending();
        Promise<Long> answer = call(kind, _ -> client.promise(stage));
        var _ = operator.future(answer).thenApply(bank::decide);
        world.after(A_WHILE, () -> onAnotherThread(() -> stage.complete(7L)));

        assertThat(client.await(client.once("key", () -> theirBank.echo(code)))).isEqualTo(7);
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerFollowsARequestThatWaitedForItsTarget(Kind kind) {
        Promise<Long> answer = call(kind, _ -> client.promise(stage));
        Desk unresolved = theirBank.next();
        world.after(A_WHILE, () -> account.resolver().resolve(ann));
        var _ = client.once("key", () -> unresolved.note(500));
        stage.complete(7L);

        assertFollowsTheBooking(answer);
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerFollowsAWaitingRequestWhoseBlockCompletesItsStage(Kind kind) {
        Promise<Long> answer = call(kind, _ -> client.promise(stage));
        Desk unresolved = theirBank.next();
        List<Boolean> wasAnswered = new ArrayList<>();
        world.after(A_WHILE, () -> {
            wasAnswered.add(answer.isSettled());
            account.resolver().resolve(ann);
        });
        var _ = client.once("key", () -> {
            Promise<Integer> booked = unresolved.note(500);
            stage.complete(7L);
            return booked;
        });

        assertThat(wasAnswered).containsExactly(false);
        assertFollowsTheBooking(answer);
    }

    @Test
    void aCrashAfterAnAnswerLosesNoCallThatFollowedARetry() {
        world.after(Duration.ofMinutes(2), () -> account.resolver().resolve(ann));
        Desk found = client.await(client.lookup("ann", Desk.class));
        client.await(client.once("key", () -> found.note(1)));
        Desk slow = theirBank.next();
        var _ = client.once("key", () -> slow.note(1));
        slow.tell(2);
        operator.await(call(Kind.PUBLISHED, Promise::of));
        process.crash();
        world.run(A_WHILE);

        assertThat(operator.await(ann.notes())).containsExactly(1L, 2L);
    }

    private Promise<Long> call(Kind kind, Desk.Listener method) {
        Desk.Listener noted = number -> {
            calls.add(client.callId());
            return method.hear(number);
        };
        Promise<Long> answer;
        if (kind == Kind.WORKER) {
            world.createService("pay", ServicePolicy.DEFAULT);
            client.serve("pay", Desk.Listener.class, noted);
            answer = operator.lookup("pay", Desk.Listener.class).hear(7);
        } else {
            client.await(client.lookup("ann", Desk.class).listen(client.publish("pay", Desk.Listener.class, noted)));
            operator.await(bank.listen(operator.await(ann.listener())));
            answer = bank.announce(7);
        }
        world.runUntil(() -> !calls.isEmpty());
        return answer;
    }

    /** The call waits in the cluster for the account. */
    private void book() {
        var _ = client.once("key", () -> theirBank.next().note(500));
    }

    private void assertFollowsTheBooking(Promise<Long> answer) {
        assertThat(operator.await(answer, A_WHILE)).isEqualTo(7);
        process.crash();
        account.resolver().resolve(ann);
        world.run(A_WHILE);

        assertThat(operator.await(ann.notes())).containsExactly(500L);
        assertThat(calls).doesNotHaveDuplicates();
    }

    /** The simulation stands still meanwhile. */
    private static void onAnotherThread(Runnable task) {
        CompletableFuture.runAsync(task, Thread.ofPlatform()::start).join();
    }
}
