package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.time.LocalTime;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A keyed request holds a vat's promise of a time on a whole minute, and its retry asks the vat again after the raise. */
class TimesAcrossTheRaiseTest {
    interface Till extends Remote {
        Promise<LocalTime> opensAt();

        Promise<Integer> book(Promise<LocalTime> time);
    }

    static final class Counter extends Durable<Void> implements Till {
        private int bookings;

        @Override
        public Promise<LocalTime> opensAt() {
            return Promise.of(LocalTime.of(9, 30));
        }

        @Override
        public Promise<Integer> book(Promise<LocalTime> time) {
            return Promise.of(++bookings);
        }
    }

    private final World world =
            World.plan().regions("east").clusterVersion(Versions.V5).start();
    private final EarlySender old = new EarlySender(world, "payer");
    private final Client client = old.client;
    private final Till till = client.await(client.create("till", Till.class, Blueprint.of(Counter.class)));

    @Test
    void theRetryGetsTheFirstResult() {
        assertThat(client.await(book())).isOne();
        raise();

        assertThat(client.await(book())).isOne();
    }

    @Test
    void theRetryOfAnEarlyRequestIsNeverToldThatItDidNotRun() {
        bookEarly();
        assertThat(client.await(book())).isOne();
        raise();

        Promise<Integer> retry = book();
        world.run(Duration.ofSeconds(1));

        assertThat(retry.isSettled()).isTrue();
        assertThat(retry.failure().map(Failure::certainty).orElse(null)).isNotEqualTo(Failure.Certainty.NOT_RUN);
        old.process.crash();
        Client upgraded = world.clientProcess("new", "east", options -> options.named("payer"))
                .client();
        assertThat(upgraded.await(upgraded.resultOf("key", Integer.class))).isOne();
    }

    @Test
    @ExpectedToFail(value = "the session hashed the time's bytes without their note", withExceptions = Failure.class)
    void theRetryOfAnEarlyRequestGetsTheFirstResult() {
        bookEarly();
        raise();

        assertThat(client.await(book())).isOne();
    }

    private Promise<Integer> book() {
        Promise<LocalTime> time = till.opensAt();
        return client.once("key", () -> till.book(time));
    }

    private void bookEarly() {
        Promise<LocalTime> time = till.opensAt();
        client.await(old.send("key", 0, () -> till.book(time)));
    }

    private void raise() {
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V6))));
        world.run(Duration.ofSeconds(2));
    }
}
