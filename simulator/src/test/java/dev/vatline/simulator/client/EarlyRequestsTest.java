package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Amendment;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.wire.session.OpenSum;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An answer has a keyed request sent before its promises have settled. Its retries must not notice. */
class EarlyRequestsTest extends ClientTestBase {
    interface Counter extends Remote {
        Promise<Integer> count(Set<List<Desk>> pairs);
    }

    static final class Counting extends Durable<Void> implements Counter {
        private int calls;

        @Override
        public Promise<Integer> count(Set<List<Desk>> pairs) {
            return Promise.of(++calls);
        }
    }

    private static final Duration A_WHILE = Duration.ofSeconds(3);

    private final Client operator = world.client("south");
    private final Desk ann = desk(operator, "ann", WEST);
    private final Desk bob = desk(operator, "bob", SOUTH);
    private final SimulatedClient process = world.clientProcess("payer", "east", options -> options.named("payer"));
    private Client client = process.client();

    @Test
    void itsTargetIsCompared() {
        assertCompared(name -> {
            Desk desk = slowly(name);
            return client.once("key", () -> desk.note(1));
        });
    }

    @Test
    void soIsAValue() {
        assertCompared(name -> {
            Promise<Long> code = client.await(find("bob")).pending();
            world.after(A_WHILE, () -> {
                var _ = bob.decide(name.hashCode());
            });
            return client.once("key", () -> find("ann").echo(code));
        });
    }

    @Test
    void soIsAPromiseOfItsOwn() {
        assertCompared(false, name -> {
            Deferred<Desk> own = client.newPromise();
            world.after(A_WHILE, () -> own.resolver().resolve(find(name)));
            return client.once("key", () -> own.promise().as(Desk.class).note(1));
        });
    }

    @Test
    void soIsALaneBesideAVat() {
        for (String name : List.of("of-ann", "of-bob")) {
            world.createService(name, ServicePolicy.DEFAULT);
            operator.serve(name, Desk.Listener.class, Promise::of);
        }
        assertCompared(name -> {
            Desk.Listener lane = client.service("of-" + name, Desk.Listener.class, "lane");
            Desk desk = find("bob");
            return client.once("key", () -> {
                desk.tell(1);
                return lane.hear(1);
            });
        });
    }

    @Test
    void soIsAnItemOfASet() {
        operator.await(operator.create("counter", Counter.class, Blueprint.of(Counting.class)));
        assertCompared(name -> {
            var pairs = Set.of(List.of(slowly(name), find("ann")), List.of(find("bob"), find("bob")));
            return client.once(
                    "key", () -> client.lookup("counter", Counter.class).count(pairs));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 11, 14, 18, 25, 100})
    void itOutlastsItsSessionsLeader(int millis) {
        Desk desk = slowly("ann");
        var _ = client.once("key", () -> desk.note(1));
        desk.tell(2);
        world.after(Duration.ofMillis(millis), () -> world.nodesIn("east").forEach(node -> node.restart()));
        answerACall();
        client = process.restart();

        Desk again = slowly("ann");
        Promise<Integer> retry = client.once("key", () -> again.note(1));
        assertThat(client.await(retry)).isOne();
        assertThat(client.await(again.notes())).containsExactly(1L, 2L);
    }

    @Test
    void aClientThatWasConnectedBeforeTheVersionWasRaisedSendsItToo() {
        World raised = World.plan().regions("east").clusterVersion(4).start();
        client = raised.client("east");
        Desk desk = desk(client, "ann", 0);
        Promise<Long> code = desk.pending();
        var _ = client.once("key", () -> desk.echo(code));
        var saved = client.saved();
        answerACall();
        raised.await(raised.operator("east").ask(new AdminRequest.Amend(new Amendment.Raise(5))));
        assertThat(raised.runUntil(saved::isDone, A_WHILE)).isFalse();

        answerACall();
        assertThat(raised.runUntil(saved::isDone, Duration.ofMillis(1))).isTrue();
    }

    @Test
    void aProgramWhosePromiseNeedsAnAnswerCanBeRunAgain() {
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

        assertThat(operator.await(ann.notes())).containsExactly(1L, 2L, 2L);
        assertThat(operator.await(bob.notes())).containsExactly(1L, 2L, 2L);
    }

    @Test
    void aRepeatHoldsUpAnAnswerForAMinuteAtMost() {
        Desk retry = repeatWithACallOnItsResult();

        assertThat(client.await(retry.notes(), Duration.ofSeconds(65))).containsExactly(1L);
        answerACall();
    }

    @Test
    void severalRepeatsShareThatMinute() {
        Desk found = find("bob");
        upTo(3).forEach(number -> client.await(client.once("key-" + number, found::another)));
        Desk never = client.<Desk>newPromise().promise().as(Desk.class);
        Desk.Listener opener = client.export(Desk.Listener.class, number -> {
            client.once("key-" + number, never::another).tell(1);
            return Promise.of(number);
        });
        var answers = upTo(3).stream().map(opener::hear).toList();

        assertThat(world.runUntil(answers.getLast()::isSettled, Duration.ofSeconds(65)))
                .isTrue();
    }

    @Test
    void aRetryGetsItsResultThoughACallOnItHoldsUpTheAnswerThatItNeeds() {
        assertSucceeds(Promise.of(repeatWithACallOnItsResult()));
    }

    @Test
    void aRetryGetsItsResultThoughTheFirstStillWaits() {
        Desk desk = slowly("ann");
        var _ = client.once("key", () -> desk.note(1));
        answerACall();
        client = process.restart();

        Desk found = find("ann");
        assertSucceeds(client.once("key", () -> found.note(1)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callsAfterARetryFollowAFirstRequestThatStillWaits(boolean dies) {
        Desk desk = slowly("ann");
        var _ = client.once("key", () -> desk.note(1));
        answerACall();
        client = dies ? process.restart() : client;

        Desk found = client.await(find("ann"));
        assertThat(client.await(client.once("other", found::notes))).isEmpty();
        Promise<Integer> retry = client.once("key", () -> found.note(1));
        Promise<Integer> later = found.note(2);
        world.after(Duration.ofMillis(500), () -> world.nodesIn("east").forEach(node -> node.restart()));

        assertThat(client.await(later)).isEqualTo(2);
        assertThat(client.await(retry)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyAllRunInOrderThoughTheyHoldUpAnAnswer(boolean dies) {
        Desk desk = slowly("ann", Duration.ofMinutes(2));
        var _ = client.once("key", () -> desk.note(1));
        answerACall();
        client = dies ? process.restart() : client;

        Desk found = client.await(find("ann"));
        Promise<Integer> retry = client.once("key", () -> found.note(1));
        found.tell(2);
        Promise<Integer> fresh = client.once("fresh", () -> found.note(3));
        answerACall();

        assertThat(client.await(retry)).isOne();
        assertThat(client.await(fresh)).isEqualTo(3);
        assertThat(client.await(found.notes())).containsExactly(1L, 2L, 3L);
    }

    @Test
    void soDoesACallOnTheResultOfARetryWithTheSameHandles() {
        Desk desk = slowly("ann", Duration.ofMinutes(2));
        var _ = client.once("key", desk::another);
        answerACall();

        Promise<Integer> noted = client.once("key", desk::another).note(2);
        answerACall();

        assertSucceeds(noted);
    }

    @Test
    @ExpectedToFail(
            value = "after a minute the answer passes them, since they may need it",
            withExceptions = AssertionError.class)
    void aCrashAfterThatAnswerLosesNone() {
        targetOfARetryWhoseFirstWaits().tell(2);
        answerACall();
        client = process.restart();
        world.run(Duration.ofMinutes(2));

        assertThat(operator.await(ann.notes())).containsExactly(1L, 2L);
    }

    @Test
    void aRetryHoldsNothingBackOnTheHandlesThatTheFirstHasCalled() {
        Desk found = client.await(find("ann"));
        Deferred<Desk> own = client.newPromise();
        Supplier<Promise<Integer>> attempt = () -> client.once("key", () -> {
            found.tell(1);
            return own.promise().as(Desk.class).note(2);
        });
        var _ = attempt.get();
        answerACall();

        Promise<Integer> retry = attempt.get();
        own.promise().as(Desk.class).tell(3);
        client.await(client.export(Desk.Listener.class, Promise::of).hear(1), A_WHILE);
        own.resolver().resolve(found);

        assertThat(client.await(retry, A_WHILE)).isEqualTo(2);
        assertThat(client.await(found.notes())).containsExactly(1L, 2L, 3L);
    }

    @Test
    void anAnswerThatTheFirstNeedsGetsPastItsRetry() {
        Desk found = client.await(find("ann"));
        Deferred<HeldAnswersTest.Picker> picker = client.newPromise();
        Desk payee = picker.promise().as(HeldAnswersTest.Picker.class).pick().next();
        operator.await(bob.setNext(ann));
        var _ = client.once("key", () -> payee.note(1));
        answerACall();

        picker.resolver().resolve(client.export(HeldAnswersTest.Picker.class, () -> find("bob")));
        var _ = client.once("key", () -> found.note(1));

        assertThat(client.await(found.note(2), Duration.ofSeconds(65))).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(
            value = "the answer passes a reference, so it follows the calls on that",
            withExceptions = AssertionError.class)
    void soItDoesIfTheAnswerIsTheRetrysTarget() {
        Desk found = client.await(find("bob"));
        Deferred<HeldAnswersTest.Picker> picker = client.newPromise();
        Desk payee = picker.promise().as(HeldAnswersTest.Picker.class).pick();
        var _ = client.once("key", () -> payee.note(1));
        answerACall();

        picker.resolver().resolve(client.export(HeldAnswersTest.Picker.class, () -> find("bob")));
        var _ = client.once("key", () -> found.note(1));
        Promise<Integer> later = found.note(2);

        assertThat(world.runUntil(later::isSettled, Duration.ofMinutes(3))).isTrue();
    }

    @Test
    void theyFollowItThoughItsPromiseIsReleased() {
        Desk desk = slowly("ann");
        var _ = client.once("key", () -> desk.note(1));
        answerACall();
        client.release(desk);

        Desk found = client.await(find("ann"));
        Promise<Integer> retry = client.once("key", () -> found.note(1));
        Promise<Integer> later = found.note(2);
        world.after(Duration.ofMillis(500), () -> world.nodesIn("east").forEach(node -> node.restart()));

        assertThat(client.await(later)).isEqualTo(2);
        assertThat(client.await(retry)).isOne();
    }

    @Test
    void soDoesACallBehindAWaitForRoom() {
        Desk found = targetOfARetryWhoseFirstWaits();
        var room = client.room(found);
        found.tell(2);
        answerACall();

        assertThat(client.await(found.notes())).containsExactly(1L, 2L);
        assertSucceeds(room);
    }

    @Test
    void soDoesOneThatIsSentAfterAnAnswerHasWaitedForAMinute() {
        Desk found = targetOfARetryWhoseFirstWaits();
        found.tell(2);
        var _ = client.export(Desk.Listener.class, Promise::of).hear(1);
        world.run(Duration.ofSeconds(65));
        found.tell(3);

        assertThat(client.await(found.notes())).containsExactly(1L, 2L, 3L);
    }

    @Test
    void soDoCallsOnAPromiseWhoseDecisionIsBehindTheRetry() {
        Desk found = targetOfARetryWhoseFirstWaits();
        Deferred<Desk> own = client.newPromise();
        own.promise().as(Desk.class).tell(2);
        own.resolver().resolve(found);
        own.promise().as(Desk.class).tell(3);
        answerACall();
        world.run(Duration.ofMinutes(2));

        assertThat(client.await(found.notes())).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aWaitForRoomBehindARetryHoldsUpNoAnswer() {
        Desk found = targetOfARetryWhoseFirstWaits();
        var room = client.room(found);

        client.await(client.export(Desk.Listener.class, Promise::of).hear(1), A_WHILE);
        world.run(Duration.ofMinutes(1));
        assertSucceeds(room);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestIsNotSentEarlierThanTheDecisionOfItsTarget(boolean isOfStage) {
        Function<Boolean, Promise<Integer>> attempt = isHeld -> {
            Desk payee = decided(isOfStage, isHeld);
            return client.once("key", () -> payee.note(7));
        };
        var _ = attempt.apply(true);
        var _ = client.export(Desk.Listener.class, Promise::of).hear(1);
        world.run(A_WHILE);
        client = process.restart();

        assertSucceeds(attempt.apply(false));
        assertThat(operator.await(ann.notes())).containsExactly(7L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyedCallIsNotConfirmedBeforeTheDecisionOfItsArgumentIsSaved(boolean isOfStage) {
        assertKeepsItsArgument(isOfStage, call -> client.once("key", call));
    }

    @Test
    @ExpectedToFail(value = "what holds the decision up may need that call", withExceptions = AssertionError.class)
    void norIsAPlainCall() {
        assertKeepsItsArgument(false, Supplier::get);
    }

    private void assertKeepsItsArgument(boolean isOfStage, Function<Supplier<Promise<?>>, Promise<?>> send) {
        Desk holder = client.await(find("bob").another());
        Desk next = decided(isOfStage, true);
        Promise<?> kept = send.apply(() -> holder.setNext(next));
        client.await(kept, Duration.ofMinutes(1));
        client.await(find("bob").setNext(holder));
        client = process.restart();

        assertSucceeds(find("bob").next().next().note(7));
    }

    @Test
    @ExpectedToFail(value = "its key stands for a request that failed", withExceptions = AssertionError.class)
    void aRetryRunsThoughTheCrashBrokeTheTargetOfTheFirst() {
        Desk never = client.<Desk>newPromise().promise().as(Desk.class);
        var _ = client.once("key", () -> never.note(1));
        answerACall();
        client = process.restart();

        Desk payee = decided(false, false);
        assertSucceeds(client.once("key", () -> payee.note(1)));
    }

    @Test
    @ExpectedToFail(value = "the first request ran with a failure", withExceptions = AssertionError.class)
    void aRetryGetsItsResultThoughTheCrashBrokeAPromiseOfTheFirst() {
        Desk desk = client.await(find("ann"));
        Desk next = client.<Desk>newPromise().promise().as(Desk.class).next();
        var _ = client.once("key", () -> desk.setNext(next));
        answerACall();
        client = process.restart();

        Desk again = client.await(find("ann"));
        Desk found = slowly("bob");
        assertSucceeds(client.once("key", () -> again.setNext(found)));
    }

    @Test
    @ExpectedToFail(value = "a session finishes a sum in one step", withExceptions = AssertionError.class)
    void aRetryGetsItsResultThoughTheFirstHadVeryManyPromises() {
        Counter counter = client.await(client.create("counter", Counter.class, Blueprint.of(Counting.class)));
        Desk slow = slowly("ann");
        var desks = Set.of(
                upTo(OpenSum.MOST_TERMS + 1).stream().map(_ -> slow.another()).toList());
        Promise<Integer> first = client.once("key", () -> counter.count(desks));
        answerACall();
        client.await(first);

        assertSucceeds(client.once("key", () -> counter.count(desks)));
    }

    @Test
    @ExpectedToFail(value = "it cannot be told from a slow promise", withExceptions = AssertionError.class)
    void aRetryEndsThoughOnlyItsSkippedCallWouldDecideItsPromise() {
        Desk desk = client.await(find("bob"));
        Supplier<Promise<Long>> attempt = () -> {
            Promise<Long> code = desk.pending();
            return client.once("key", () -> {
                var _ = desk.decide(7);
                return desk.echo(code);
            });
        };
        client.await(attempt.get(), Duration.ofMinutes(2));

        Promise<Long> retry = attempt.get();
        assertThat(world.runUntil(retry::isSettled, Duration.ofMinutes(3))).isTrue();
    }

    private void assertSucceeds(Promise<?> retry) {
        assertThat(world.runUntil(retry::isSettled, Duration.ofMinutes(2))).isTrue();
        assertThat(retry.failure()).isEmpty();
    }

    /** A promise that the client has resolved to Ann. The decision can be held for half a minute, behind an unrelated retry. */
    private Desk decided(boolean isOfStage, boolean isHeld) {
        Desk found = client.await(find("ann"));
        if (isHeld) {
            Desk slow = slowly("ann", Duration.ofSeconds(30));
            var _ = client.once("other", slow::notes);
            answerACall();
            var _ = client.once("other", found::notes);
        }
        if (isOfStage) {
            return client.promise(CompletableFuture.completedFuture(found)).as(Desk.class);
        }
        Deferred<Desk> own = client.newPromise();
        own.resolver().resolve(found);
        return own.promise().as(Desk.class);
    }

    private Desk targetOfARetryWhoseFirstWaits() {
        Desk desk = slowly("ann", Duration.ofMinutes(2));
        var _ = client.once("key", () -> desk.note(1));
        answerACall();
        client = process.restart();
        Desk found = client.await(find("ann"));
        var _ = client.once("key", () -> found.note(1));
        return found;
    }

    private Desk repeatWithACallOnItsResult() {
        Desk found = find("bob");
        client.await(client.once("key", found::another));
        Desk payee = pickedAfter(() -> {});
        Desk retry = client.once("key", payee::another);
        retry.tell(1);
        return retry;
    }

    private Desk pickedAfter(Runnable task) {
        return client.export(HeldAnswersTest.Picker.class, () -> {
                    task.run();
                    return find("bob");
                })
                .pick();
    }

    /** The first process dies before the promises settle, unless it must decide one. */
    private void assertCompared(Function<String, Promise<?>> request) {
        assertCompared(true, request);
    }

    private void assertCompared(boolean dies, Function<String, Promise<?>> request) {
        Promise<?> first = request.apply("ann");
        var saved = client.saved();
        answerACall();
        assertThat(world.runUntil(saved::isDone, Duration.ofMillis(1))).isTrue();
        assertThat(first.isSettled()).isFalse();
        if (dies) {
            client = process.restart();
            world.run(A_WHILE.multipliedBy(2));
            first = request.apply("ann");
        }
        Object result = client.await(first);

        for (int round = 0; round < 2; round++) {
            assertFails(() -> client.await(request.apply("bob")), dies || round > 0 ? UNKNOWN : NOT_RUN, "KeyReused");
            Promise<?> retry = request.apply("ann");
            answerACall();
            assertThat((Object) client.await(retry)).isEqualTo(result);
            client = process.restart();
        }
    }

    private void answerACall() {
        client.await(client.export(Desk.Listener.class, Promise::of).hear(1));
    }

    private Desk slowly(String name) {
        return slowly(name, A_WHILE);
    }

    private Desk slowly(String name, Duration delay) {
        Deferred<Desk> late = operator.newPromise();
        operator.await(bob.setNext(late.promise().as(Desk.class)));
        world.after(delay, () -> late.resolver().resolve(operator.lookup(name, Desk.class)));
        return client.await(find("bob")).next();
    }

    private Desk find(String name) {
        return client.lookup(name, Desk.class);
    }
}
