package dev.vatline.simulator.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deadline;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Story.Ending;
import dev.vatline.values.topic.Story.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A story has the turns that its programs wrote, in the order in which they ran. */
class TrueStoriesTest {
    interface Screening extends Remote {
        Promise<Boolean> clear(String account);
    }

    interface Hub extends Remote {
        @Recorded(key = Recorded.FIRST_ARGUMENT)
        void submit(String reference, Hub ledger);

        @Recorded(key = Recorded.FIRST_ARGUMENT)
        void book(String reference, long number);

        @Recorded(key = Recorded.FIRST_ARGUMENT)
        void amend(Optional<String> reference);

        @Recorded(key = Recorded.FIRST_ARGUMENT)
        Promise<Boolean> screen(String reference, String service);

        @Recorded(key = Recorded.FIRST_ARGUMENT)
        Promise<Long> pay(String reference, Hub payee);

        Promise<Long> credit();

        @Recorded(key = Recorded.FIRST_ARGUMENT)
        Promise<Boolean> hold(String reference);

        void release();

        void forget();

        @Recorded(key = Recorded.FIRST_ARGUMENT)
        Promise<Boolean> passOn(String reference, Hub next, int rounds, boolean renames);
    }

    interface HubSteps {
        void screened(String reference, Hub ledger);
    }

    static final class Office extends Durable<HubSteps> implements Hub, HubSteps {
        private @Nullable Deferred<Boolean> held;

        @Override
        public void submit(String reference, Hub ledger) {
            later().screened(reference, ledger);
        }

        @Override
        public void screened(String reference, Hub ledger) {
            LongStream.range(0, 20).forEach(number -> ledger.book(reference, number));
        }

        @Override
        public void book(String reference, long number) {}

        @Override
        public void amend(Optional<String> reference) {}

        @Override
        public Promise<Boolean> screen(String reference, String service) {
            return Deadline.at(
                    now().plusSeconds(60),
                    () -> directory().service(service, Screening.class, "lane").clear("GB82"));
        }

        @Override
        public Promise<Long> pay(String reference, Hub payee) {
            return payee.credit();
        }

        @Override
        public Promise<Long> credit() {
            throw new Refusal("the account is closed");
        }

        @Override
        public Promise<Boolean> hold(String reference) {
            held = newPromise();
            return held.promise();
        }

        @Override
        public void forget() {
            held = null;
        }

        @Override
        public Promise<Boolean> passOn(String reference, Hub next, int rounds, boolean renames) {
            String key = renames ? "p" + rounds : reference;
            return rounds == 0 ? next.hold(reference) : next.passOn(key, this, rounds - 1, renames);
        }

        @Override
        public void release() {
            Objects.requireNonNull(held).resolver().resolve(true);
        }
    }

    /** The kernel that has filed a test's one story waits to sweep it. */
    private static final int STEPS_OF_THE_INDEX = 1;

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final Hub hub =
            client.create("hub", Hub.class, Blueprint.of(Office.class).onKernel(1));

    TrueStoriesTest() {
        world.carryCallers();
        world.createService("sanctions", ServicePolicy.DEFAULT);
        var _ = client.serve("sanctions", Screening.class, _ -> Promise.of(true));
    }

    @Test
    void turnsOfOneMillisecondComeAsTheyRan() {
        hub.submit(
                "p1",
                client.await(client.create(
                        "ledger", Hub.class, Blueprint.of(Office.class).onKernel(1))));

        List<Turn> turns = story("p1");

        assertThat(turns).extracting(Turn::method).startsWith("submit", "screened");
        assertThat(turns.stream().skip(2).<Object>map(turn -> turn.arguments().getLast()))
                .containsExactlyElementsOf(LongStream.range(0, 20).boxed().toList());
    }

    @Test
    void aCallWithADeadlineIsShownAsItWasWritten() {
        client.await(hub.screen("p1", "sanctions"));

        assertThat(story("p1"))
                .extracting(Turn::vat, Turn::method, Turn::arguments)
                .containsExactly(
                        tuple("hub", "screen", List.of("p1", "sanctions")),
                        tuple("sanctions", "clear", List.of("GB82")));
    }

    @Test
    void anOptionalKeyIsItsContent() {
        hub.book("p1", 0);
        hub.amend(Optional.of("p1"));

        assertThat(story("p1")).extracting(Turn::method).containsExactly("book", "amend");
    }

    @Test
    void aStoryHasAFailureThatNoTurnGave() {
        Promise<Boolean> result = hub.screen("p1", "nobody");
        world.runUntil(result::isSettled);

        assertThat(story("p1").getLast().result())
                .asString()
                .contains(result.failure().orElseThrow().type());
    }

    @Test
    void aStoryHasAServicesAnswer() {
        client.await(hub.screen("p1", "sanctions"));

        assertThat(story("p1").getLast().result()).isEqualTo(true);
    }

    @Test
    void aStoryHasWhatAResolverOutsideItDecided() {
        Promise<Boolean> result = hub.hold("p1");
        hub.release();
        client.await(result);

        assertThat(story("p1").getLast().result()).isEqualTo(true);
    }

    @Test
    void aStoryHasTheFailureOfAResolverThatIsDroppedThoughNobodyWantsTheResult() {
        client.release(hub.hold("p1"));
        world.settle();
        hub.forget();

        assertThat(story("p1").getLast().result()).asString().contains("ResolverDropped");
        assertThat(world.census().continuations()).isEqualTo(STEPS_OF_THE_INDEX);
    }

    @Test
    void aStoryHasItsOutcomeThoughItsVatHasMovedMeanwhile() {
        Hub payee = office("payee", 0);
        Promise<Boolean> result = hub.passOn("p1", payee, 0, false);
        world.settle();
        client.await(client.frontDesk().move(Move.to("hub", 0, Move.Authority.FORCED)));
        payee.release();
        client.await(result);

        assertThat(story("p1").getFirst())
                .extracting(Turn::laterEnding, Turn::result)
                .containsExactly(Ending.RETURNED, true);
    }

    @Test
    void aPausedVatRecordsTheOutcomeOnceItIsResumed() {
        Hub payee = office("payee", 0);
        Promise<Boolean> result = hub.passOn("p1", payee, 0, false);
        world.settle();
        pauseHub(true);
        payee.release();
        assertThat(client.await(result)).isTrue();
        pauseHub(false);

        assertThat(story("p1"))
                .extracting(Turn::method, Turn::laterEnding)
                .contains(tuple("passOn", Ending.RETURNED))
                .hasSize(2);
    }

    @Test
    void aVatThatEndsWhileItsStoryWaitsLeavesNothing() {
        Hub payee = office("payee", 0);
        Promise<Boolean> result = hub.passOn("p1", payee, 0, false);
        world.settle();
        client.await(client.end("hub"));
        payee.release();

        assertThat(client.await(result)).isTrue();
        world.settle();
        assertThat(world.census().continuations()).isEqualTo(STEPS_OF_THE_INDEX);
        assertThat(world.census().failures()).isZero();
    }

    @Test
    @ExpectedToFail(value = "the step that records an outcome ends with its vat", withExceptions = AssertionError.class)
    void aStoryHasTheFailureThatTheEndOfItsVatCaused() {
        Promise<Boolean> result = hub.hold("p1");
        world.settle();
        client.await(client.end("hub"));
        world.runUntil(result::isSettled);

        assertThat(story("p1").getLast().laterEnding()).isEqualTo(Ending.FAILED);
    }

    @Test
    void aLoopOfTailCallsInOneStoryWaitsOnce() {
        var _ = hub.passOn("p1", office("payee", 0), 100, false);
        world.settle();

        assertThat(world.census().continuations()).isEqualTo(STEPS_OF_THE_INDEX + 1);
    }

    @Test
    void eachOfManyStoriesThatTailCallsPassThroughHasTheOutcome() {
        Hub payee = office("payee", 0);
        Promise<Boolean> result = hub.passOn("p41", payee, 40, true);
        world.settle();
        payee.release();
        client.await(result);

        for (int number = 1; number <= 41; number++) {
            assertThat(story("p" + number))
                    .filteredOn(turn -> turn.method().equals("passOn"))
                    .extracting(Turn::result)
                    .containsExactly(true);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordedCallsIgnoredTailCallCanBeRetried(boolean isReleasedAfterItFails) {
        Hub payee = client.await(
                client.create("payee", Hub.class, Blueprint.of(Office.class).onKernel(0)));
        Promise<Long> result = hub.pay("p1", payee);
        if (isReleasedAfterItFails) {
            world.settle();
        }
        client.release(result);
        world.settle();

        var failures = new Incidents(
                new Probe(world.operator("east"), world::await, (_, _) -> {}), Space.FAILURES, null, null);
        assertThat(failures.list(10).oldest())
                .extracting(Incident::message, Incident::canRetry)
                .containsExactly(tuple("the account is closed", true));
        assertThat(story("p1").getFirst().laterEnding()).isEqualTo(Ending.FAILED);
    }

    private void pauseHub(boolean isPaused) {
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Pause("hub", isPaused))))
                .expect(AdminReply.Done.class);
        world.run(Duration.ofSeconds(5));
    }

    private Hub office(String name, int kernel) {
        return client.await(
                client.create(name, Hub.class, Blueprint.of(Office.class).onKernel(kernel)));
    }

    private List<Turn> story(String key) {
        world.settle();
        return client.await(client.frontDesk().history(key, Optional.empty())).turns();
    }
}
