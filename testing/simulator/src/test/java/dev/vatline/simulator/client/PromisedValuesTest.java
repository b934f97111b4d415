package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A keyed request passes a vat's promise, whose value has other bytes on each attempt. */
class PromisedValuesTest extends ClientTestBase {
    /** These two differ only in the note after the value, where a service's reply has its date. */
    record Fee(long cents) {}

    record RenamedFee(long cents) {}

    interface Till extends Remote {
        Promise<Object> echo(Object value);

        Promise<Integer> pay(Promise<Object> fee);
    }

    interface Steps {
        Promise<Object> give(Object value);
    }

    static final class Counting extends Durable<Steps> implements Till, Steps {
        private int payments;

        @Override
        public Promise<Object> echo(Object value) {
            return after(Duration.ofSeconds(1)).give(value);
        }

        @Override
        public Promise<Object> give(Object value) {
            return Promise.of(value);
        }

        @Override
        public Promise<Integer> pay(Promise<Object> fee) {
            return Promise.of(++payments);
        }
    }

    private final SimulatedClient process = world.clientProcess("payer", "east", options -> options.named("payer"));
    private Client client = process.client();

    PromisedValuesTest() {
        client.await(client.create("till", Till.class, Blueprint.of(Counting.class)));
    }

    @Test
    void theNotesAfterAValueDoNotCount() {
        client.await(pay(new Fee(2)));
        assertThat(client.await(pay(new RenamedFee(2)))).isOne();
        client = process.restart();
        assertThat(client.await(pay(new RenamedFee(2)))).isOne();
        assertFails(() -> client.await(pay(new Fee(3))), UNKNOWN, "KeyReused");
    }

    @Test
    void theNotesDoNotCountThoughTheFirstProcessDiedBeforeItsResult() {
        var _ = pay(new Fee(2));
        client.awaitSaved();
        client = process.restart();
        assertThat(client.await(pay(new RenamedFee(2)))).isOne();
    }

    @Test
    void aMapInAnotherOrderIsNotCalledAnotherRequest() {
        var fees = new TreeMap<>(Map.of("ann", 1L, "bob", 2L));
        client.await(pay(new LinkedHashMap<>(fees)));
        assertFails(() -> client.await(pay(new LinkedHashMap<>(fees.reversed()))), UNKNOWN, "KeyReused");
    }

    private Promise<Integer> pay(Object value) {
        Till till = client.await(client.lookup("till", Till.class));
        Promise<Object> fee = till.echo(value);
        return client.once("key", () -> till.pay(fee));
    }
}
