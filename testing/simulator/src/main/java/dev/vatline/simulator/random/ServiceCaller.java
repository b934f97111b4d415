package dev.vatline.simulator.random;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.simulator.random.ServiceLedger.Call;
import java.util.List;
import java.util.UUID;

/** A vat that calls a service in every way, and keeps how each call ended. */
interface ServiceCaller extends Remote {
    String SERVICE = "outside";
    String ONE_WAY = "one-way";
    String UNANSWERED = "unanswered";

    interface Outside extends Remote {
        Promise<UUID> apply(Call call);

        /** A call with a reference reaches the queue by a slower way. */
        void note(Call call, Remote witness);
    }

    /** How a caller comes by its reference, and what it does with it afterwards. */
    enum Habit {
        ASKS_AND_DROPS,
        ASKS_AND_KEEPS,
        USES_THE_KEPT,
        USES_THE_KEPT_AND_DROPS
    }

    record Ending(Call call, String outcome) {}

    /** Makes some calls with no result, and then one with a result. */
    void call(String lane, Habit habit, int oneWay);

    Promise<List<Ending>> endings();

    static String describe(Promise<UUID> settled) {
        return settled.failure()
                .map(failure -> failure.certainty() + " " + failure.type())
                .orElseGet(() -> settled.get().toString());
    }

    interface Steps {
        void ended(Call call, Promise<UUID> answer);
    }

    final class Vat extends Durable<Steps> implements ServiceCaller, Steps {
        private final Table<String, Outside> kept = table();
        private final Table<Integer, Ending> endings = table();
        private int calls;

        @Override
        public void call(String lane, Habit habit, int oneWay) {
            boolean asks = habit == Habit.ASKS_AND_DROPS || habit == Habit.ASKS_AND_KEEPS;
            Outside held = asks ? null : kept.get(lane);
            Outside outside = held == null ? directory().service(SERVICE, Outside.class, lane) : held;
            for (int count = 0; count < oneWay; count++) {
                outside.note(next(lane, ONE_WAY), this);
            }
            Call call = next(lane, UNANSWERED);
            Promise<UUID> answer = outside.apply(call);
            after(answer).ended(call, answer);
            if (habit == Habit.ASKS_AND_KEEPS) {
                // Once the promise has settled, only its object is kept.
                kept.put(
                        lane,
                        Promise.of(outside).succeeded() ? Promise.of(outside).get() : outside);
            } else if (habit == Habit.USES_THE_KEPT_AND_DROPS) {
                kept.remove(lane);
            }
        }

        @Override
        public void ended(Call call, Promise<UUID> answer) {
            endings.put(call.number(), new Ending(call, describe(answer)));
        }

        @Override
        public Promise<List<Ending>> endings() {
            return Promise.of(endings.read(endings.all(), calls + 1).rows().stream()
                    .map(Table.Row::value)
                    .toList());
        }

        private Call next(String lane, String outcome) {
            Call call = new Call(vatName(), lane, ++calls);
            endings.put(calls, new Ending(call, outcome));
            return call;
        }
    }
}
