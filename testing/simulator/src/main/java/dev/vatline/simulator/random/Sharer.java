package dev.vatline.simulator.random;

import dev.vatline.api.Deadline;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.ArrayList;
import java.util.List;

/** A vat of {@link SharingTraffic}. It calls a service, each time in a new lane, and answers with how that ended. */
interface Sharer extends Remote {
    String SERVICE = "shared";
    String DONE = "done";

    interface Outside extends Remote {
        Promise<Void> apply(int number);
    }

    Promise<String> call(int number);

    Promise<String> callWithin(int number, long millis);

    /** The numbers of its calls, in the order in which it was given them. */
    Promise<List<Integer>> orders();

    interface Steps {
        Promise<String> describe(Promise<Void> answer);
    }

    final class Vat extends Durable<Steps> implements Sharer, Steps {
        private final List<Integer> orders = new ArrayList<>();

        @Override
        public Promise<String> call(int number) {
            orders.add(number);
            Promise<Void> answer = directory()
                    .service(SERVICE, Outside.class, "lane-" + number)
                    .apply(number);
            return after(answer).describe(answer);
        }

        @Override
        public Promise<String> callWithin(int number, long millis) {
            return Deadline.at(now().plusMillis(millis), () -> call(number));
        }

        @Override
        public Promise<List<Integer>> orders() {
            return Promise.of(List.copyOf(orders));
        }

        @Override
        public Promise<String> describe(Promise<Void> answer) {
            return Promise.of(answer.failure()
                    .map(failure -> failure.certainty() + " " + failure.type())
                    .orElse(DONE));
        }
    }
}
