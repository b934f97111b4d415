package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import org.junit.jupiter.api.Test;

/** A new session has a short lease of names. */
class ManyNamesTest {
    interface Turnstile extends Remote {
        Promise<Long> pass();
    }

    static final class Counting extends Durable<Void> implements Turnstile {
        private long passed;

        @Override
        public Promise<Long> pass() {
            return Promise.of(++passed);
        }
    }

    @Test
    void aRequestThatNeedsMoreThanTheFirstLeaseGetsThem() {
        int calls = 49_000;
        Client client = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .instantDisks()
                .start()
                .client("east");
        Turnstile turnstile = client.await(client.create("turnstile", Turnstile.class, Blueprint.of(Counting.class)));

        // This leaves more than half of the lease, so the kernel lends no more by itself.
        int earlier = 20_000;
        client.await(pass(client, turnstile, earlier));
        Promise<Long> last = pass(client, turnstile, calls);

        assertThat(client.await(last)).isEqualTo(earlier + calls);
    }

    private static Promise<Long> pass(Client client, Turnstile turnstile, int calls) {
        return client.together(() -> {
            for (int call = 1; call < calls; call++) {
                var _ = turnstile.pass();
            }
            return turnstile.pass();
        });
    }
}
