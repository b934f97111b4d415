package dev.vatline.simulator.random;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.simulator.random.LaneLedger.Call;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A vat that holds several references to one lane, and calls on any of them. */
interface LaneHolder extends Remote {
    String SERVICE = "narrow";

    interface Narrow extends Remote {
        /** A call with a witness reaches the queue by a slower way. */
        Promise<Void> run(Call call, @Nullable Remote witness);
    }

    /** How a caller comes by a reference. */
    enum Source {
        LOOKUP,
        RENEWAL,
        HAND_OVER,
        /** The next of those that it holds. */
        KEPT
    }

    /** One call, and which reference takes it, in a list of any length. */
    record Order(int reference, boolean hasWitness, boolean dropsReference) {}

    record Refused(Call call, String why) {}

    /** Drops its references, and begins a round once it has new ones. Orders that come meanwhile are ignored. */
    Promise<Void> beginRound(List<Source> sources, LaneHolder giver);

    Narrow lookUp();

    void call(List<Order> orders);

    /** The same, before the raise is over. */
    void callEarly(List<Order> orders);

    /** Fails while a call has no answer. */
    Promise<List<Refused>> refusals();

    interface Steps {
        Promise<Void> begin(int asked, List<Narrow> lanes, boolean wasIdle);

        void ended(Call call, Promise<Void> answer);
    }

    final class Vat extends Durable<Steps> implements LaneHolder, Steps {
        private final List<Narrow> held = new ArrayList<>();
        private final List<Refused> refusals = new ArrayList<>();
        private int round;
        private int calls;
        private int unanswered;
        private boolean beganIdle;

        @Override
        public Promise<Void> beginRound(List<Source> sources, LaneHolder giver) {
            Iterator<Narrow> kept = List.copyOf(held).iterator();
            held.clear();
            List<Narrow> lanes = sources.stream()
                    .map(source -> switch (source) {
                        case LOOKUP -> lookUp();
                        case RENEWAL -> directory().renewService(SERVICE, Narrow.class, "");
                        case HAND_OVER -> giver.lookUp();
                        case KEPT -> kept.next();
                    })
                    .toList();
            return after(lanes).begin(++round, lanes, unanswered == 0);
        }

        @Override
        public Promise<Void> begin(int asked, List<Narrow> lanes, boolean wasIdle) {
            if (asked == round) {
                lanes.forEach(lane -> held.add(Promise.of(lane).get()));
                calls = 0;
                beganIdle = wasIdle;
            }
            return Promise.done();
        }

        @Override
        public Narrow lookUp() {
            return directory().lookup(SERVICE, Narrow.class);
        }

        @Override
        public void call(List<Order> orders) {
            call(orders, round);
        }

        @Override
        public void callEarly(List<Order> orders) {
            call(orders, LaneLedger.EARLY);
        }

        private void call(List<Order> orders, int inRound) {
            for (Order order : orders) {
                if (held.isEmpty()) {
                    return;
                }
                int index = order.reference() % held.size();
                Narrow lane = order.dropsReference() ? held.remove(index) : held.get(index);
                Call call = new Call(vatName(), inRound, calls++, beganIdle);
                Promise<Void> answer = lane.run(call, order.hasWitness() ? this : null);
                unanswered++;
                after(answer).ended(call, answer);
            }
        }

        @Override
        public void ended(Call call, Promise<Void> answer) {
            unanswered--;
            answer.failure().ifPresent(failure -> refusals.add(new Refused(call, LaneLedger.describe(failure))));
        }

        @Override
        public Promise<List<Refused>> refusals() {
            return unanswered == 0 ? Promise.of(refusals) : Promise.failed(new Refusal("not yet"));
        }
    }
}
