package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.values.topic.Story.Ending;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The same failures are listed whether or not a payment is recorded. A branch pays through a hub in the south, to a paused bank. */
class RecordedFailuresTest {
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    /**
     * @param isNested whether the bank's failure is that of a promise inside its result
     * @param isShared whether each result is also given to a vat that drops it, so that the hub makes no tail call
     */
    record Payment(Office bank, Office ledger, boolean isNested, boolean isShared) {}

    record Receipt(Promise<Receipt> booking) {}

    interface Office extends Remote {
        void order(Office hub, Payment payment, boolean isRecorded);

        @Recorded(key = Recorded.FIRST_ARGUMENT)
        Promise<Receipt> payInAStory(String key, Payment payment);

        Promise<Receipt> pay(Payment payment);

        Promise<Receipt> credit(Office ledger);

        Promise<Receipt> refuse();

        void drop(Promise<Receipt> result);

        void forget();
    }

    static final class Clerk extends Durable<Void> implements Office {
        private final List<Promise<Receipt>> kept = new ArrayList<>();

        @Override
        public void order(Office hub, Payment payment, boolean isRecorded) {
            Promise<Receipt> result = isRecorded ? hub.payInAStory("p1", payment) : hub.pay(payment);
            if (payment.isShared()) {
                kept.add(share(result, payment));
            }
        }

        @Override
        public void forget() {
            kept.clear();
        }

        @Override
        public Promise<Receipt> payInAStory(String key, Payment payment) {
            return pay(payment);
        }

        @Override
        public Promise<Receipt> pay(Payment payment) {
            Office bank = payment.bank();
            return share(payment.isNested() ? bank.credit(payment.ledger()) : bank.refuse(), payment);
        }

        @Override
        public Promise<Receipt> credit(Office ledger) {
            return Promise.of(new Receipt(ledger.refuse()));
        }

        @Override
        public Promise<Receipt> refuse() {
            throw new Refusal("closed");
        }

        @Override
        public void drop(Promise<Receipt> result) {}

        private static Promise<Receipt> share(Promise<Receipt> result, Payment payment) {
            if (payment.isShared()) {
                payment.ledger().drop(result);
            }
            return result;
        }
    }

    private final Site site = Site.small();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailureInsideAResultThatNobodyWantsIsListed(boolean isRecorded) {
        order(isRecorded, true, false);
        pause("hub", true);
        pause("bank", false);
        pause("hub", false);

        assertOneFailureToRetry();
        assertLaterEnding(isRecorded, Ending.RETURNED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFailureOfAResultThatAllItsHoldersHaveDroppedIsListed(boolean isRecorded) {
        order(isRecorded, false, true);
        pause("bank", false);

        assertOneFailureToRetry();
        assertLaterEnding(isRecorded, Ending.FAILED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailureIsListedOnceThoughTheHubIsAbandoned(boolean isRecorded) {
        order(isRecorded, false, false);
        var _ = site.world.isolate("south");
        pause("bank", false);
        site.abandonTheSouth();
        site.world.run(A_WHILE);

        assertOneFailureToRetry();
    }

    private void order(boolean isRecorded, boolean isNested, boolean isShared) {
        Office branch = office("branch", 0);
        Office hub = office("hub", 2);
        var payment = new Payment(office("bank", 1), office("ledger", 0), isNested, isShared);
        pause("bank", true);
        branch.order(hub, payment, isRecorded);
        site.world.run(A_WHILE);
        branch.forget();
        site.world.run(A_WHILE);
    }

    private Office office(String name, int kernel) {
        return site.client.await(
                site.client.create(name, Office.class, Blueprint.of(Clerk.class).onKernel(kernel)));
    }

    private void pause(String vat, boolean isPaused) {
        site.amend(new MetadataChange.Pause(vat, isPaused));
        site.world.run(A_WHILE);
    }

    private void assertOneFailureToRetry() {
        var probe = new Probe(site.world.operator("east"), site.world::await, (_, _) -> {});
        assertThat(new Incidents(probe, Space.FAILURES, null, null).list(10).oldest())
                .extracting(Incident::message, Incident::canRetry)
                .containsExactly(tuple("closed", true));
    }

    private void assertLaterEnding(boolean isRecorded, Ending ending) {
        if (isRecorded) {
            var story = site.client.await(site.client.frontDesk().history("p1", Optional.empty()));
            assertThat(story.turns().getFirst().laterEnding()).isEqualTo(ending);
        }
    }
}
