package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.simulator.World;
import dev.vatline.values.References;
import dev.vatline.values.directory.Move;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A call cannot check a promise that it is given, so a value of the wrong type must not stop its object. */
class WrongPromiseTest {
    interface Till extends Remote {
        Promise<Long> addLater(Promise<Long> amount);

        Promise<String> describeLater(Promise<List<Long>> amounts);

        Promise<Boolean> askLater(Promise<Long> amount);

        Promise<Long> addAfter(Promise<Long> amount, Promise<Till> other);
    }

    interface TillSteps {
        Promise<Long> add(Promise<Long> amount);

        Promise<String> describe(Promise<List<Long>> amounts);

        Promise<Boolean> ask(Promise<Long> amount);
    }

    static final class SavedTill extends Durable<TillSteps> implements Till, TillSteps {
        private long total;

        @Override
        public Promise<Long> addLater(Promise<Long> amount) {
            return after(amount).add(amount);
        }

        @Override
        public Promise<Long> addAfter(Promise<Long> amount, Promise<Till> other) {
            return after(amount, other).add(amount);
        }

        @Override
        public Promise<Long> add(Promise<Long> amount) {
            total += amount.get();
            return Promise.of(total);
        }

        @Override
        public Promise<Boolean> askLater(Promise<Long> amount) {
            return after(amount).ask(amount);
        }

        @Override
        public Promise<Boolean> ask(Promise<Long> amount) {
            return Promise.of(amount.succeeded());
        }

        @Override
        public Promise<String> describeLater(Promise<List<Long>> amounts) {
            return after(amounts).describe(amounts);
        }

        @Override
        public Promise<String> describe(Promise<List<Long>> amounts) {
            return Promise.of(
                    amounts.succeeded()
                            ? amounts.get().toString()
                            : amounts.failure().orElseThrow().type());
        }
    }

    interface Payer extends Remote {
        Promise<Long> pay(Promise<Till> till);
    }

    static final class SavedPayer extends Durable<Void> implements Payer {
        @Override
        public Promise<Long> pay(Promise<Till> till) {
            return till.as(Till.class).addLater(Promise.of(3L));
        }
    }

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final Till till = client.await(
            client.create("till", Till.class, Blueprint.of(SavedTill.class).onKernel(0)));

    @Test
    void aWrongValueHoldsUpOnlyItsOwnStepUntilAnOperatorFailsIt() {
        Till stranger = client.await(client.create(
                "stranger", Till.class, Blueprint.of(SavedTill.class).onKernel(0)));
        List<Promise<Long>> results = Stream.of(stranger, "ok", 1.5, List.of(1), true, BigInteger.TEN.pow(30))
                .map(wrong -> till.addLater(promiseOf(wrong)))
                .toList();
        world.run(Duration.ofSeconds(1));

        assertThat(client.await(till.addLater(promiseOf(2)))).isEqualTo(2);
        assertThat(results).noneMatch(Promise::isSettled);
        decideAll(Decide.Action.RETRY);
        assertThat(parked()).hasSize(6).allSatisfy(turn -> {
            assertThat(turn.failure().type()).isEqualTo("WrongType");
            assertThat(turn.object()).isEqualTo(References.handleOf(till).name());
            assertThat(turn.attempts()).isEqualTo(2);
        });

        decideAll(Decide.Action.FAIL);
        assertThat(results).map(result -> result.failure().orElseThrow().type()).containsOnly("FailedByOperator");
        assertThat(parked()).isEmpty();
    }

    @Test
    void aStepThatFirstAsksWhetherItSucceededIsParkedAlone() {
        Promise<String> result = till.describeLater(promiseOf(List.of(1, "two")));

        assertThat(client.await(till.describeLater(promiseOf(List.of(1, 2))))).isEqualTo("[1, 2]");
        assertThat(result.isSettled()).isFalse();
        assertThat(parked()).hasSize(1);
    }

    @Test
    void anObjectOfItsOwnVatForDataFailsTheStepSoThatCallsThroughThePromiseGoOn() {
        Deferred<Till> itself = client.newPromise();
        Promise<?> step = References.call(till, "addLater", List.of(itself.promise()));
        Promise<Long> through = itself.promise().as(Till.class).addLater(promiseOf(2));
        world.run(Duration.ofSeconds(1));

        itself.resolver().resolve(till);

        assertThat(client.await(through)).isEqualTo(2);
        assertThat(parked()).isEmpty();
        assertThat(catchThrowableOfType(Failure.class, () -> client.await(step)).type())
                .isEqualTo("WrongType");
    }

    @Test
    void aCallThroughAnotherOfItsPromisesFollowsTheParkedStepEvenAfterAMove() {
        Deferred<Till> other = client.newPromise();
        Promise<Long> step = till.addAfter(promiseOf("one"), other.promise());
        world.run(Duration.ofSeconds(1));
        other.resolver().resolve(till);
        world.run(Duration.ofSeconds(1));
        assertThat(client.await(till.addLater(promiseOf(2)))).isEqualTo(2);

        Promise<Long> through = other.promise().as(Till.class).addLater(promiseOf(3));
        Promise<Long> later = client.await(other.promise()).addLater(promiseOf(4));
        decideAll(Decide.Action.RETRY);
        for (int kernel : List.of(1, 0)) {
            client.await(client.frontDesk().move(Move.to("till", kernel, Move.Authority.FORCED)));
            world.run(Duration.ofSeconds(5));
        }
        assertThat(List.of(step, through, later)).noneMatch(Promise::isSettled);

        decideAll(Decide.Action.FAIL);
        assertThat(step.failure().orElseThrow().type()).isEqualTo("FailedByOperator");
        assertThat(client.await(through)).isEqualTo(5);
        assertThat(client.await(later)).isEqualTo(9);
    }

    @Test
    @ExpectedToFail("a vat cannot tell which later calls must follow the one that came through the promise")
    void anotherCallerDoesNotWaitForACallThatFollowsTheParkedStep() {
        Till same = world.client("east").lookup("till", Till.class);
        Deferred<Till> other = client.newPromise();
        var _ = till.addAfter(promiseOf("one"), other.promise());
        var _ = other.promise().as(Till.class).addLater(promiseOf(3));
        world.run(Duration.ofSeconds(1));
        other.resolver().resolve(till);
        world.run(Duration.ofSeconds(1));

        Promise<Long> unrelated = same.addLater(Promise.of(4L));
        world.run(Duration.ofSeconds(1));

        assertThat(unrelated.isSettled()).isTrue();
    }

    @Test
    void aCallThatReturnedHasSucceededWhateverItsValue() {
        assertThat(client.await(till.askLater(promiseOf("a newer version's receipt"))))
                .isTrue();
    }

    @Test
    void aStepStaysParkedAloneThroughARestartAndMovesAndEndsWithItsVat() {
        Promise<Long> wrong = till.addLater(promiseOf(BigInteger.TEN.pow(30)));
        world.run(Duration.ofSeconds(1));

        world.nodeOf("till").restart();
        assertThat(client.await(till.addLater(promiseOf(3)))).isEqualTo(3);
        for (int kernel : world.kernelIds()) {
            client.await(client.frontDesk().move(Move.to("till", kernel, Move.Authority.FORCED)));
            world.run(Duration.ofSeconds(5));
        }
        assertThat(client.await(till.addLater(promiseOf(4)))).isEqualTo(7);
        assertThat(wrong.isSettled()).isFalse();
        assertThat(world.census().parkedTurns()).isOne();

        client.await(client.end("till"));
        assertThat(catchThrowableOfType(Failure.class, () -> client.await(wrong)))
                .isNotNull();
        world.assertTablesEmpty();
    }

    @Test
    @ExpectedToFail(value = "the call has passed the gate by then", withExceptions = AssertionError.class)
    void anotherCallerDoesNotWaitIfThatCallCameBeforeTheStepWasMade() {
        Till same = world.client("east").lookup("till", Till.class);
        Promise<Long> wrong = promiseOf("one");
        Promise<Till> other = promiseOf(till);
        world.run(Duration.ofSeconds(1));
        var _ = client.together(
                () -> List.of(till.addAfter(wrong, other), other.as(Till.class).addLater(Promise.of(3L))));
        world.run(Duration.ofSeconds(1));

        Promise<Long> unrelated = same.addLater(Promise.of(4L));
        world.run(Duration.ofSeconds(1));

        assertThat(unrelated.isSettled()).isTrue();
    }

    @Test
    void aVatWhoseCallFollowsTheParkedStepMovesTwice() {
        Payer payer = client.await(client.create(
                "payer", Payer.class, Blueprint.of(SavedPayer.class).onKernel(1)));
        Deferred<Till> other = client.newPromise();
        var _ = till.addAfter(promiseOf("one"), other.promise());
        other.resolver().resolve(till);
        world.run(Duration.ofSeconds(1));
        Promise<Long> paid = payer.pay(other.promise());
        world.run(Duration.ofSeconds(1));

        for (int kernel : List.of(2, 1)) {
            client.await(
                    client.frontDesk().move(Move.to("payer", kernel, Move.Authority.FORCED)), Duration.ofMinutes(5));
        }

        decideAll(Decide.Action.FAIL);
        assertThat(client.await(paid)).isEqualTo(3);
    }

    @Test
    void theVatOfAParkedStepMovesTwiceAndEndsThoughACallFollowsThatStep() {
        Deferred<Till> other = client.newPromise();
        var _ = till.addAfter(promiseOf("one"), other.promise());
        var _ = other.promise().as(Till.class).addLater(promiseOf(3));
        world.run(Duration.ofSeconds(1));
        other.resolver().resolve(till);
        world.run(Duration.ofSeconds(1));
        for (int kernel : List.of(1, 2)) {
            client.await(client.frontDesk().move(Move.to("till", kernel, Move.Authority.FORCED)));
        }
        client.await(client.end("till"));
        world.assertTablesEmpty();
    }

    private List<ParkedTurn> parked() {
        return world.kernel(0).parkedTurns();
    }

    private void decideAll(Decide.Action action) {
        parked().forEach(turn -> world.await(world.operator("east").ask(Decide.of(0, action, turn.id()))));
        world.run(Duration.ofSeconds(1));
    }

    @SuppressWarnings("unchecked") // As a caller with no types would.
    private <T> Promise<T> promiseOf(Object value) {
        Deferred<Object> deferred = client.newPromise();
        deferred.resolver().resolve(value);
        return (Promise<T>) deferred.promise();
    }
}
