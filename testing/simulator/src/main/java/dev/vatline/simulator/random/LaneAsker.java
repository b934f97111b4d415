package dev.vatline.simulator.random;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.simulator.random.LaneHolder.Narrow;
import dev.vatline.simulator.random.LaneHolder.Refused;
import dev.vatline.simulator.random.LaneLedger.Call;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A vat that asks for its lane anew for most calls, and waits for none of the answers. One of its objects makes all the calls. */
interface LaneAsker extends Remote {
    String SERVICE = "asked";
    String LANE = "ann";

    /** How the calling object comes by the lane. */
    enum Way {
        ASKS,
        ARGUMENT,
        INSIDE_A_RESULT,
        /** A result that is the lane. That is another promise, so it awaits both that and a result of {@code service}. */
        RESULT,
        STEP,
        /** The one that another vat gave it at the last renewal, if it has not dropped that. */
        GIVEN,
        GIVEN_AND_DROPPED
    }

    /** Ignored while a renewal is due. */
    void call(List<Way> ways);

    /** Begins a round with {@code renewService}, once its calls have their answers. */
    void renew(LaneAsker giver);

    /** A new reference. Only a vat that makes no calls is asked for one. */
    Narrow give();

    /** Fails while a call has no answer. */
    Promise<List<Refused>> refusals();

    record Slip(Narrow lane) {}

    interface Desk extends Remote {
        Narrow lane();

        Promise<Slip> slip();
    }

    final class Clerk extends Durable<Void> implements Desk {
        @Override
        public Narrow lane() {
            return directory().service(SERVICE, Narrow.class, LANE);
        }

        @Override
        public Promise<Slip> slip() {
            return Promise.of(new Slip(lane()));
        }
    }

    interface Counter extends Remote {
        /** The result has the call if that was refused. */
        Promise<List<Refused>> call(int round, Way way, @Nullable Narrow lane);
    }

    interface TellerSteps {
        Promise<List<Refused>> callOn(int round, Narrow lane);

        Promise<List<Refused>> callBy(int round, Promise<Slip> slip);

        Promise<List<Refused>> ended(Call call, Promise<Void> answer);
    }

    final class Teller extends Durable<TellerSteps> implements Counter, TellerSteps {
        private final Desk clerk = new Clerk();
        private int lastRound;
        private int calls;

        @Override
        public Promise<List<Refused>> call(int round, Way way, @Nullable Narrow given) {
            if (given != null) {
                return callOn(round, given);
            }
            return switch (way) {
                case INSIDE_A_RESULT -> {
                    Promise<Slip> slip = clerk.slip();
                    yield after(slip).callBy(round, slip);
                }
                case RESULT -> {
                    Narrow lane = clerk.lane();
                    yield after(List.of(lane, directory().service(SERVICE, Narrow.class, LANE)))
                            .callOn(round, lane);
                }
                case STEP -> after(clerk.slip()).callOn(round, directory().service(SERVICE, Narrow.class, LANE));
                default -> callOn(round, directory().service(SERVICE, Narrow.class, LANE));
            };
        }

        @Override
        public Promise<List<Refused>> callBy(int round, Promise<Slip> slip) {
            return callOn(round, slip.get().lane());
        }

        @Override
        public Promise<List<Refused>> callOn(int round, Narrow lane) {
            calls = round == lastRound ? calls : 0;
            lastRound = round;
            Call call = new Call(vatName(), round, calls++, true);
            Promise<Void> answer = lane.run(call, call.number() % 3 == 0 ? this : null);
            return after(answer).ended(call, answer);
        }

        @Override
        public Promise<List<Refused>> ended(Call call, Promise<Void> answer) {
            return Promise.of(answer.failure().stream()
                    .map(failure -> new Refused(call, LaneLedger.describe(failure)))
                    .toList());
        }
    }

    interface Steps {
        void ended(Promise<List<Refused>> refused);

        void renewed(Narrow own, Narrow other);
    }

    final class Vat extends Durable<Steps> implements LaneAsker, Steps {
        private final Counter teller = new Teller();
        private final List<Refused> refusals = new ArrayList<>();
        private @Nullable LaneAsker nextGiver;
        private @Nullable Narrow given;
        private int round;
        private int unanswered;

        @Override
        public void call(List<Way> ways) {
            for (Way way : nextGiver == null ? ways : List.<Way>of()) {
                Narrow lane = switch (way) {
                    case ARGUMENT -> directory().service(SERVICE, Narrow.class, LANE);
                    case GIVEN, GIVEN_AND_DROPPED -> given;
                    default -> null;
                };
                given = way == Way.GIVEN_AND_DROPPED ? null : given;
                Promise<List<Refused>> refused = teller.call(round, way, lane);
                unanswered++;
                after(refused).ended(refused);
            }
        }

        @Override
        public void ended(Promise<List<Refused>> refused) {
            unanswered--;
            refusals.addAll(refused.get());
            renewIfDue();
        }

        @Override
        public void renew(LaneAsker giver) {
            nextGiver = giver;
            renewIfDue();
        }

        private void renewIfDue() {
            if (nextGiver != null && unanswered == 0) {
                Narrow own = directory().renewService(SERVICE, Narrow.class, LANE);
                Narrow other = nextGiver.give();
                unanswered++;
                after(List.of(own, other)).renewed(own, other);
            }
        }

        @Override
        public void renewed(Narrow own, Narrow other) {
            unanswered--;
            round++;
            nextGiver = null;
            given = Promise.of(other).failure().isEmpty() ? other : null;
        }

        @Override
        public Narrow give() {
            return directory().renewService(SERVICE, Narrow.class, LANE);
        }

        @Override
        public Promise<List<Refused>> refusals() {
            return unanswered == 0 ? Promise.of(refusals) : Promise.failed(new Refusal("not yet"));
        }
    }
}
