package dev.vatline.simulator.diagnosis;

import static dev.vatline.simulator.diagnosis.Office.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.Breaker;
import dev.vatline.node.diagnosis.Wait;
import dev.vatline.node.diagnosis.Words;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** All holders of a broken promise see one outcome, and nobody is told that a call which may run did not. */
class BreakTest {
    private final Office office = new Office();

    @Test
    void aResolversPromiseBreaksForEveryoneAndItsQueueNeverRuns() {
        Desk dam = office.bob.dam();
        Promise<Long> queued = dam.ping();
        long inner =
                Words.name(Office.first(office.why(dam), Wait.Kind.UNDECIDED).subject(), Names.Kind.PROMISE);
        assertThatThrownBy(() -> breakNow(dam))
                .isInstanceOf(Breaker.Declined.class)
                .hasMessageContaining(Names.show(inner));

        assertThat(breakNow(inner).call()).isNull();
        office.bob.open(office.carol);
        assertBroken(Promise.of(dam), Failure.Certainty.UNKNOWN);
        assertBroken(queued, Failure.Certainty.NOT_RUN);
        assertThat(office.client.await(office.carol.ping())).isEqualTo(1);
        assertSound();
    }

    @Test
    void aQueuedCallStillRunsInItsTurnAndItsAnswerGoesToNobody() {
        Desk dam = office.bob.dam();
        Promise<Long> result = dam.ping();
        Promise<Long> next = dam.ping();
        Promise<Long> others = office.carol.echo(result);
        assertThat(breakNow(result).call()).contains(".ping()");

        office.bob.open(office.carol);
        assertThat(office.client.await(next)).isEqualTo(2);
        assertBroken(result, Failure.Certainty.UNKNOWN);
        assertBroken(others, Failure.Certainty.UNKNOWN);
        assertSound();
    }

    @Test
    void aResultWithNoPlace() {
        Promise<Long> outer = office.ann.chain(office.carol.dam());
        breakNow(Words.name(Office.first(office.why(outer), Wait.Kind.RESULT).subject(), Names.Kind.PROMISE));
        office.carol.open(office.bob);
        assertThatThrownBy(() -> office.client.await(outer)).hasMessageContaining("enough");
        office.pause();
        assertThat(office.client.await(office.bob.ping())).isEqualTo(2);
        assertSound();
    }

    @Test
    void theLastOfManyTailCalls() {
        Promise<Long> result = office.bob.bounce(office.ann, 300, office.carol.dam());
        breakNow(result);
        office.carol.open(office.ann);
        assertBroken(result, Failure.Certainty.UNKNOWN);
        assertSound();
    }

    @Test
    void aClientsLateAnswerIsDiscarded() {
        CompletableFuture<Long> answer = new CompletableFuture<>();
        Promise<Long> result = office.bob.poke(office.slowDesk(office.client, answer));
        Promise<Long> others = office.carol.echo(result);
        breakNow(result);
        answer.complete(7L);
        assertBroken(result, Failure.Certainty.UNKNOWN);
        assertBroken(others, Failure.Certainty.UNKNOWN);
        assertSound();
    }

    @Test
    void aClientThatResolvesItsOwnPromiseTooLateSeesTheFailureToo() {
        Deferred<Long> own = office.client.newPromise();
        Promise<Long> others = office.carol.echo(own.promise());
        office.pause();
        var cut = office.world
                .network()
                .freeze(office.world.leaderOf(0).host(), office.world.network().host("teller"));
        breakNow(own.promise());
        own.resolver().resolve(7L);
        cut.mend();
        assertBroken(own.promise(), Failure.Certainty.UNKNOWN);
        assertBroken(others, Failure.Certainty.UNKNOWN);
    }

    @Test
    void aPacedCall() {
        Office paced = new Office(new Caps(16 << 10, 1 << 20, 1 << 30, 1, 1000));
        paced.bob.flood(paced.carol.dam(), 20);
        Promise<Long> result = paced.bob.ping();
        paced.pause();
        Breaker.breakPromise(paced.probe(), name(result), "enough");
        paced.carol.open(paced.ann);
        assertThat(paced.client.await(paced.bob.ping())).isEqualTo(2);
        assertThat(result.failure().orElseThrow().certainty()).isEqualTo(Failure.Certainty.UNKNOWN);
        paced.world.assertTablesEmpty();
    }

    @Test
    void aCallOnALinkOrASettledPromiseIsLeftAlone() {
        var cut = office.part(0, 2);
        Promise<Long> result = office.carol.ping();
        assertThatThrownBy(() -> breakNow(result)).isInstanceOf(Breaker.Declined.class);
        cut.mend();
        assertThat(office.client.await(result)).isEqualTo(1);
        assertThatThrownBy(() -> breakNow(result)).hasMessageContaining("settled");
    }

    @Test
    void theKernelRefusesToBreakAResultAtItsPlace() {
        Promise<Long> result = office.bob.dam().ping();
        Wait wait = Office.first(office.why(result), Wait.Kind.RESULT);
        long place = Words.name(wait.subject(), Names.Kind.PROMISE);
        assertThat(office.ask(new AdminRequest.Break(wait.kernel(), new Breakage(Space.PLACES, place, 0, place, ""))))
                .isInstanceOf(AdminReply.Refused.class);
        office.bob.open(office.carol);
        assertThat(office.client.await(result)).isEqualTo(1);
    }

    @Test
    void anOrderThatIsRepeatedBecauseItsAnswerWasLostIsStillDone() {
        Deferred<Long> own = office.client.newPromise();
        Promise<Long> others = office.carol.echo(own.promise());
        office.pause();
        long place = name(own.promise());
        AdminRequest order = new AdminRequest.Break(0, new Breakage(Space.PLACES, place, 0, place, "enough"));
        assertThat(office.ask(order)).isEqualTo(new AdminReply.Done());
        office.world.losePower();
        office.world.heal();

        assertThat(office.ask(order)).isEqualTo(new AdminReply.Done());
        assertBroken(others, Failure.Certainty.UNKNOWN);
        assertThat(office.ask(new AdminRequest.Break(0, new Breakage(Space.PLACES, place, 0, place, "another"))))
                .isInstanceOf(AdminReply.Refused.class);
    }

    /** The answer comes at every moment of the operator's work, and the deciding kernel sometimes restarts. */
    @Test
    void aRaceWithTheAnswerHasOneWinner() {
        Set<Boolean> outcomes = new HashSet<>();
        for (int delayMillis = 0; delayMillis < 4000; delayMillis += 70) {
            Desk dam = office.bob.dam();
            Promise<Long> result = dam.ping();
            List<Promise<Long>> copies = List.of(office.ann.echo(result), office.carol.echo(result));
            office.pause();
            office.world.after(Duration.ofMillis(delayMillis), () -> office.bob.open(office.carol));
            boolean isBroken = true;
            try {
                Breaker.breakPromise(office.probe(), name(result), "enough");
            } catch (Breaker.Declined | NoSuchElementException | IllegalStateException _) {
                isBroken = false;
            }
            if (delayMillis % 3 == 0) {
                office.world.node("west-0").losePower();
                office.world.heal();
            }
            office.pause();
            office.world.settle();
            assertThat(result.succeeded()).isEqualTo(!isBroken);
            assertThat(copies).allSatisfy(copy -> assertThat(copy.succeeded()).isEqualTo(result.succeeded()));
            outcomes.add(isBroken);
        }
        assertThat(outcomes).hasSize(2);
        assertSound();
    }

    private Breaker.Broken breakNow(Remote promise) {
        office.pause();
        return breakNow(name(promise));
    }

    private Breaker.Broken breakNow(long promise) {
        office.pause();
        return Breaker.breakPromise(office.probe(), promise, "enough");
    }

    private void assertBroken(Promise<?> promise, Failure.Certainty certainty) {
        office.pause();
        Failure failure = promise.failure().orElseThrow();
        assertThat(List.of(failure.type(), failure.message(), failure.certainty()))
                .containsExactly("BrokenByOperator", "enough", certainty);
    }

    private void assertSound() {
        office.world.assertTablesEmpty();
    }
}
