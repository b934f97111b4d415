package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A method's answer is saved after all the requests before it, and waits for none of their promises. */
class HeldAnswersTest extends ClientTestBase {
    enum Kind {
        WORKER,
        PUBLISHED
    }

    enum Link {
        FORWARDED,
        FORWARDED_LATER,
        THROUGH_A_VAT
    }

    interface Picker extends Remote {
        Desk pick();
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

    @Test
    void itFollowsOneFromTheThreadThatCompletesItsStage() {
        Promise<Long> answer = call(Kind.WORKER, _ -> process.promise(stage));
        onAnotherThread(() -> {
            book("key");
            stage.complete(7L);
        });

        assertFollowsTheBooking(answer);
    }

    @Test
    void itFollowsOneFromTheThreadThatResolvesItsPromise() {
        Deferred<Long> later = process.newPromise(Long.class);
        Promise<Long> answer = call(Kind.PUBLISHED, _ -> later.promise());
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
    void itFollowsOneFromTheThreadThatHasCompletedItsStage() {
        assertFollowsTheBooking(call(Kind.PUBLISHED, _ -> {
            onAnotherThread(() -> {
                book("key");
                stage.complete(7L);
            });
            return process.promise(stage);
        }));
    }

    @ParameterizedTest
    @EnumSource
    void itPassesOneThatNeedsItFromTheThreadThatCompletesItsStage(Kind kind) {
        Promise<Long> answer = call(kind, _ -> process.promise(stage));
        Promise<Long> code = theirBank.pending();
        Promise<Long> other = process.once("other", () -> theirBank.echo(code));
        world.run(A_WHILE);
        stage.complete(7L);

        operator.await(bank.decide(operator.await(answer, A_WHILE)));

        assertThat(process.await(other)).isEqualTo(7);
    }

    @ParameterizedTest
    @EnumSource
    void itPassesItsPlainCallBehindAnotherRequestThatNeedsIt(Kind kind) {
        Promise<Long> code = theirBank.pending();
        Promise<Long> other = process.once("other", () -> theirBank.echo(code));
        Promise<Long> answer = call(kind, number -> {
            theirBank.tell(1);
            return Promise.of(number);
        });

        operator.await(bank.decide(operator.await(answer, A_WHILE)));

        assertThat(process.await(other)).isEqualTo(7);
        assertThat(process.await(theirBank.notes())).containsExactly(1L);
    }

    @Test
    void itFollowsItsPlainCallBehindAnotherRequest() {
        Desk unresolved = theirBank.next();
        var _ = process.once("other", unresolved::notes);

        assertFollowsTheBooking(call(Kind.WORKER, number -> {
            unresolved.tell(500);
            return Promise.of(number);
        }));
    }

    @Test
    void itFollowsThePlainCallsBehindItsOwnRequest() {
        List<Long> heard = new ArrayList<>();
        Desk.Listener first = process.export(Desk.Listener.class, number -> hear(heard, number));
        Desk.Listener second = process.export(Desk.Listener.class, number -> hear(heard, number));
        Deferred<Long> later = process.newPromise(Long.class);
        Promise<Long> answer = call(Kind.PUBLISHED, _ -> later.promise());
        Desk unresolved = theirBank.next();
        var _ = process.once(calls.getFirst(), () -> {
            unresolved.tell(500);
            return first.hear(1);
        });
        var _ = first.hear(2);
        var _ = first.hear(3);
        var _ = process.once("last", () -> {
            later.resolver().resolve(7L);
            return second.hear(4);
        });
        account.resolver().resolve(ann);
        world.run(A_WHILE);

        assertThat(operator.await(answer)).isEqualTo(7);
        assertThat(heard).containsExactly(1L, 2L, 3L, 4L);
    }

    private static Promise<Long> hear(List<Long> heard, long number) {
        heard.add(number);
        return Promise.of(number);
    }

    @ParameterizedTest
    @EnumSource
    void itsRequestsMayWaitForThePromiseThatItReturns(Kind kind) {
        Deferred<Long> later = process.newPromise(Long.class);
        Promise<Long> code = theirBank.echo(later.promise());
        List<Promise<Long>> sent = new ArrayList<>();
        Promise<Long> answer = call(kind, _ -> {
            sent.add(process.once("key", () -> theirBank.echo(code)));
            return later.promise();
        });
        later.resolver().resolve(7L);

        assertThat(operator.await(answer, A_WHILE)).isEqualTo(7);
        assertThat(process.await(sent.getFirst())).isEqualTo(7);
    }

    @Test
    void requestsOnThePromiseThatItReturnsAreNoRing() {
        Deferred<Desk> later = process.newPromise();
        Desk payee = later.promise().as(Desk.class);
        Desk picked = process.export(Picker.class, () -> {
                    calls.add(process.callId().toString());
                    var _ = process.once("key", () -> payee.note(1));
                    return payee;
                })
                .pick();
        world.runUntil(() -> !calls.isEmpty());
        Promise<Integer> late = process.once(calls.getFirst(), () -> payee.note(2));
        later.resolver().resolve(theirBank);

        assertThat(process.await(picked, A_WHILE)).isEqualTo(theirBank);
        assertThat(process.await(late)).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void theDecisionOfItsPromiseFollowsOneThatWasSentAfterItReturned(Kind kind) {
        Deferred<Long> later = process.newPromise(Long.class);
        Promise<Long> answer = call(kind, _ -> later.promise());
        book("booking-" + calls.getFirst());
        later.resolver().resolve(7L);

        assertFollowsTheBooking(answer);
    }

    @Test
    void itFollowsOneOnItsPromiseThatWasSentAfterItReturned() {
        Deferred<Desk> later = process.newPromise();
        Desk payee = later.promise().as(Desk.class);
        Desk picked = process.export(Picker.class, () -> {
                    calls.add(process.callId().toString());
                    return payee;
                })
                .pick();
        world.runUntil(() -> !calls.isEmpty());
        Desk unresolved = theirBank.next();
        var _ = process.once(calls.getFirst(), () -> {
            unresolved.tell(500);
            return payee.setNext(unresolved);
        });
        later.resolver().resolve(theirBank);
        process.await(picked, A_WHILE);
        process.abort();
        account.resolver().resolve(ann);
        world.run(A_WHILE);

        assertThat(operator.await(ann.notes())).containsExactly(500L);
    }

    @ParameterizedTest
    @EnumSource
    void itFollowsOneHoweverItDependsOnALaterDecision(Link link) {
        Promise<Long> answer = call(Kind.PUBLISHED, _ -> {
            Promise<Long> work = process.promise(stage);
            Deferred<Long> own = process.newPromise(Long.class);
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
        book("key");
        stage.complete(7L);

        assertFollowsTheBooking(answer);
    }

    @Test
    void retriesMayWaitForStagesThatCompleteAfterTheirAnswers() {
        List<CompletableFuture<Desk>> payees = new ArrayList<>();
        Desk.Listener opener = process.export(Desk.Listener.class, number -> {
            payees.add(new CompletableFuture<>());
            Desk payee = process.promise(payees.getLast()).as(Desk.class);
            return process.once("key-" + number, payee::another).echo(Promise.of(number));
        });
        for (int attempt = 0; attempt < 2; attempt++) {
            List<Promise<Long>> answers = List.of(opener.hear(1), opener.hear(2));
            world.run(A_WHILE);
            payees.forEach(payee -> payee.complete(theirBank));

            assertThat(answers).map(answer -> process.await(answer, A_WHILE)).containsExactly(1L, 2L);
        }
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
        assertThat(operator.await(answer, A_WHILE)).isEqualTo(7);
        process.abort();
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
