package dev.vatline.simulator.random;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Remote;
import java.time.Duration;

/** A vat of {@link BystanderRun}. */
interface Bystander extends Remote {
    interface Outside extends Remote {
        Promise<Void> knock();
    }

    Promise<String> name();

    /** Looks another up after a moment, and answers with its answer. */
    Promise<String> ask(String other);

    Promise<Void> callService(String service);

    Promise<Void> announce(String topic, String news);

    @Recorded(key = Recorded.FIRST_ARGUMENT)
    Promise<Void> record(String story);

    interface Steps {
        Promise<String> askNow(String other);
    }

    final class Vat extends Durable<Steps> implements Bystander, Steps {
        @Override
        public Promise<String> name() {
            return Promise.of(vatName());
        }

        @Override
        public Promise<String> ask(String other) {
            return after(Duration.ofMillis(10)).askNow(other);
        }

        @Override
        public Promise<String> askNow(String other) {
            return directory().lookup(other, Bystander.class).name();
        }

        @Override
        public Promise<Void> callService(String service) {
            return directory().service(service, Outside.class, vatName()).knock();
        }

        @Override
        public Promise<Void> announce(String topic, String news) {
            emit(topic, news);
            return Promise.done();
        }

        @Override
        public Promise<Void> record(String story) {
            return Promise.done();
        }
    }
}
