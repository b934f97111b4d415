package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that use a refused request's result, and are sent before the client has heard of the refusal. */
class BehindRefusalsTest extends ClientTestBase {
    private final Client client = world.client("east");
    private final Desk desk = desk(client, "desk", WEST);

    @Test
    void theyFailWithTheFirstCause() {
        Desk refused = refusedResult();
        Desk further = refused.another();
        Promise<Integer> last = further.note(1);

        assertFails(() -> client.await(further), NOT_RUN, "KeyReused");
        assertFails(() -> client.await(last), NOT_RUN, "KeyReused");
    }

    @Test
    @ExpectedToFail("the kernel never made that result, so it refuses the request")
    void oneThatOnlyPassesTheResultIsDelivered() {
        Promise<Void> passing = desk.setNext(refusedResult());
        client.await(desk.notes());

        assertThat(passing.succeeded()).isTrue();
    }

    private Desk refusedResult() {
        client.await(client.once("key", () -> desk.note(1)));
        return client.once("key", desk::another);
    }
}
