package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that use a refused request's result, and are sent before the client has heard of the refusal. */
class BehindRefusalsTest extends ClientTestBase {
    private final Client client = world.client("east");
    private final Desk desk = desk(client, "desk", WEST);

    @Test
    void requestsBehindARefusalFailWithTheFirstCause() {
        Desk refused = refusedResult();
        Desk further = refused.another();
        Promise<Integer> last = further.note(1);

        assertFails(() -> client.await(further), NOT_RUN, "KeyReused");
        assertFails(() -> client.await(last), NOT_RUN, "KeyReused");
    }

    @Test
    void aCallThatOnlyPassesARefusedResultIsDelivered() {
        Promise<Void> passing = desk.setNext(refusedResult());
        client.await(desk.notes());

        assertThat(passing.succeeded()).isTrue();
        assertFails(() -> client.await(desk.next().note(1)), NOT_RUN, "KeyReused");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusalIsListedOnlyIfNobodyLookedAndLeavesNothingElse(boolean looks) {
        Desk refused = refusedResult();
        if (looks) {
            assertFails(() -> client.await(refused), NOT_RUN, "KeyReused");
        }
        client.release(refused);
        world.skip(Duration.ofDays(2));

        assertThat(world.census().failures()).isEqualTo(looks ? 0 : 1);
        assertThat(world.census().promiseEntries()).isZero();
    }

    private Desk refusedResult() {
        client.await(client.once("key", () -> desk.note(1)));
        return client.once("key", desk::another);
    }
}
