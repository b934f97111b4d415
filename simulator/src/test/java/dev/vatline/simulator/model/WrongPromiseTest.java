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
import dev.vatline.simulator.World;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A call cannot check a promise that it is given, so a value of the wrong type must not stop its object. */
class WrongPromiseTest {
    interface Till extends Remote {
        Promise<Long> addLater(Promise<Long> amount);

        Promise<String> describeLater(Promise<List<Long>> amounts);

        Promise<Boolean> askLater(Promise<Long> amount);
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

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final Till till = client.await(client.create("till", Till.class, Blueprint.of(SavedTill.class)));

    @Test
    void aValueOfAnotherKindFailsOnlyItsOwnCall() {
        for (Object wrong : List.of(till, "ok", 1.5, List.of(1), true)) {
            Promise<Long> result = till.addLater(promiseOf(wrong));

            Failure failure = catchThrowableOfType(Failure.class, () -> client.await(result, Duration.ofSeconds(5)));
            assertThat(failure.type()).as(wrong.toString()).isEqualTo("WrongType");
            assertThat(failure.certainty()).isEqualTo(Failure.Certainty.UNKNOWN);
        }
        assertThat(client.await(till.addLater(promiseOf(2)))).isEqualTo(2);
        assertThat(world.census().parkedTurns()).isZero();
    }

    @Test
    void soDoesItIfTheStepFirstAsksWhetherItSucceeded() {
        Promise<String> result = till.describeLater(promiseOf(List.of(1, "two")));

        Failure failure = catchThrowableOfType(Failure.class, () -> client.await(result, Duration.ofSeconds(5)));
        assertThat(failure.type()).isEqualTo("WrongType");
        assertThat(failure.certainty()).isEqualTo(Failure.Certainty.UNKNOWN);
        assertThat(client.await(till.describeLater(promiseOf(List.of(1, 2))))).isEqualTo("[1, 2]");
        assertThat(world.census().parkedTurns()).isZero();
    }

    @Test
    void aCallThatReturnedHasSucceededWhateverItsValue() {
        assertThat(client.await(till.askLater(promiseOf("a newer version's receipt"))))
                .isTrue();
    }

    @Test
    @ExpectedToFail("on the class path another version may have meant it, so the step is parked")
    void aNumberThatIsTooLargeFailsOnlyItsOwnCall() {
        var _ = till.addLater(promiseOf(BigInteger.TEN.pow(30)));
        world.run(Duration.ofSeconds(1));

        assertThat(world.census().parkedTurns()).isZero();
    }

    @SuppressWarnings("unchecked") // As a caller with no types would.
    private <T> Promise<T> promiseOf(Object value) {
        Deferred<Object> deferred = client.newPromise();
        deferred.resolver().resolve(value);
        return (Promise<T>) deferred.promise();
    }
}
