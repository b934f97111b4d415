package dev.vatline.runtime.fatal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.wire.Outcome;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's turn is accused, and another node leads next. */
class CulpritsTest {
    private static final long OBJECT = 401;
    private static final long ELECTION_MILLIS = 1_000;

    private static final class Leader implements RunningTurns.Slate {
        final RunningTurns running = new RunningTurns(this);
        final Culprits culprits = new Culprits(running);
        final List<Charge> slate = new ArrayList<>();
        int turns;
        Runnable onCommit;
        Bench kernel = open();

        Bench open() {
            Programs programs = culprits.around(_ -> {
                turns++;
                return new Turn(List.of(), Outcome.Data.NOTHING);
            });
            return new Bench(programs::run);
        }

        /** Fails in a turn, and tells another node. */
        void fail(Leader next, Charge known) {
            kernel.call(OBJECT, "open", 1);
            RunningTurn turn = running.all().getFirst();
            culprits.accuse(turn, known == null ? turn.chargeOnFailure() : known);
            for (Culprit culprit : culprits.tick(100)) {
                Encoder out = new Encoder();
                culprit.write(out);
                next.culprits.hear(Decoder.whole(out.finish(), Culprit::read));
            }
        }

        /** The turn takes effect in a later step, after another turn. Whatever counts as running then is accused. */
        void failInHeldTurn(Leader next, String text) {
            List<Runnable> effects = new ArrayList<>();
            Programs programs = culprits.around(_ -> new Turn(List.of(), Outcome.Data.NOTHING));
            InvocationHandler holding =
                    (_, method, arguments) -> method.getName().equals("whenSaved")
                            ? effects.add((Runnable) arguments[0])
                            : method.invoke(kernel, arguments);
            Delivery held = (Delivery)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Delivery.class}, holding);
            kernel = new Bench(_ -> programs.run(held));
            kernel.call(OBJECT, "open", text);
            var _ = culprits.stepEnded();
            open().call(OBJECT + 4, "open", 1);

            effects.forEach(Runnable::run);
            running.all().forEach(turn -> culprits.accuse(turn, turn.chargeOnFailure()));
            culprits.tick(100).forEach(next.culprits::hear);
        }

        boolean parks(long object, int argument) {
            Turn turn = kernel.call(object, "open", argument);
            onCommit = culprits.stepEnded();
            return turn.isParked();
        }

        /** Commits its last turn, and tells other nodes. */
        void commit(Leader... peers) {
            onCommit.run();
            List.of(peers).forEach(peer -> culprits.dismissals().forEach(peer.culprits::hearDismissal));
        }

        @Override
        public void write(int line, Culprit culprit) {
            slate.add(culprit.charge());
        }

        @Override
        public void wipe(int line) {
            slate.clear();
        }
    }

    private final Leader first = new Leader();
    private final Leader second = new Leader();
    private final Leader third = new Leader();

    @Test
    void onlyTheStuckTurnIsParkedAndARetryRunsIt() {
        first.fail(second, Charge.STUCK);

        assertThat(second.parks(OBJECT, 2)).isFalse();
        assertThat(second.parks(OBJECT + 4, 1)).isFalse();
        assertThat(second.parks(OBJECT, 1)).isTrue();
        assertThat(second.turns).isEqualTo(2);
        assertThat(second.parks(OBJECT, 1)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void aHeldTurnThatEndsTwoNodesAsItTakesEffectIsParked(int characters) {
        String text = "x".repeat(characters);
        first.failInHeldTurn(second, text);
        second.failInHeldTurn(third, text);

        assertThat(third.kernel.call(OBJECT, "open", text + "y").isParked()).isFalse();
        assertThat(third.kernel.call(OBJECT, "open", text).isParked()).isTrue();
    }

    @Test
    void aCulpritIsParkedAgainIfTheLeadershipThatParkedItWasLost() {
        first.fail(second, Charge.STUCK);
        assertThat(second.parks(OBJECT, 1)).isTrue();
        second.kernel = second.open();
        assertThat(second.parks(OBJECT, 1)).isTrue();
    }

    @Test
    void anOrdinaryCrashParksNothingEvenIfTheSameCallIsOftenRunning() {
        first.fail(second, null);
        assertThat(second.parks(OBJECT, 1)).isFalse();
        assertThat(second.slate).isEmpty();

        second.fail(third, null);
        assertThat(third.parks(OBJECT, 1)).isFalse();
    }

    @Test
    void aSuspectThatFailsItsNextTryIsParked() {
        first.fail(second, null);
        assertThat(first.slate).containsOnly(Charge.SUSPECTED);
        second.fail(third, null);

        assertThat(second.slate).containsOnly(Charge.REPEATED);
        assertThat(third.parks(OBJECT, 1)).isTrue();
    }

    @Test
    void aSuspectWhoseTryHasCommittedIsNotTriedAgainByALaterLeader() {
        first.fail(second, null);
        assertThat(second.parks(OBJECT, 1)).isFalse();
        second.commit(first);

        first.kernel = first.open();
        first.fail(third, null);
        assertThat(first.slate).containsOnly(Charge.SUSPECTED);
        assertThat(third.parks(OBJECT, 1)).isFalse();
    }

    @Test
    void aRetryRunsUnderAnyLeaderOnceTheParkingHasCommitted() {
        first.fail(second, Charge.STUCK);
        first.culprits.tick(100).forEach(third.culprits::hear);
        assertThat(second.parks(OBJECT, 1)).isTrue();
        second.commit(first, third);

        for (Leader leader : List.of(first, second, third)) {
            leader.kernel = leader.open();
            assertThat(leader.parks(OBJECT, 1)).isFalse();
        }
    }

    @Test
    void anAccuserThatMissedTheDismissalIsAnsweredAndANewAccusationCounts() {
        first.fail(second, Charge.STUCK);
        assertThat(second.parks(OBJECT, 1)).isTrue();
        second.commit();
        second.culprits.tick(61_000);

        assertThat(second.culprits.dismissals()).isEmpty();
        assertThat(second.culprits.hear(first.culprits.tick(100).getFirst())).isFalse();
        third.fail(second, Charge.STUCK);
        assertThat(second.parks(OBJECT, 1)).isTrue();
    }

    @Test
    void aRetryRunsThoughAnotherNodeThatTheTurnEndedComesBackLate() {
        first.fail(third, Charge.STUCK);
        second.fail(new Leader(), Charge.STUCK);
        third.kernel.pass(ELECTION_MILLIS);
        assertThat(third.parks(OBJECT, 1)).isTrue();
        third.commit(first);
        second.culprits.tick(100).forEach(third.culprits::hear);

        assertThat(third.parks(OBJECT, 1)).isFalse();
    }

    @Test
    void aRetryRunsUnderAnotherLeaderThoughAnEndedNodeWasDownForHours() {
        Leader late = new Leader();
        first.fail(third, Charge.STUCK);
        late.fail(new Leader(), Charge.STUCK);
        third.kernel.pass(ELECTION_MILLIS);
        assertThat(third.parks(OBJECT, 1)).isTrue();
        third.commit(first);
        third.culprits.tick(10 * 3_600_000);

        late.culprits.tick(100).forEach(second.culprits::hear);
        assertThat(third.culprits.hear(late.culprits.tick(100).getFirst())).isFalse();
        third.culprits.dismissals().forEach(second.culprits::hearDismissal);

        assertThat(second.parks(OBJECT, 1)).isFalse();
    }

    /** Only the parked turn's row knows of the parking. A retry that stops a node still counts. */
    @Test
    void aRetryRunsThoughTheNodeThatParkedItHasRestarted() {
        first.fail(second, Charge.STUCK);
        second.kernel.pass(ELECTION_MILLIS);
        second.kernel.pardonedMillis = second.kernel.timeMillis();
        assertThat(second.parks(OBJECT, 1)).isFalse();

        second.fail(third, Charge.STUCK);
        third.kernel.pass(2 * ELECTION_MILLIS);
        third.kernel.pardonedMillis = second.kernel.pardonedMillis;
        assertThat(third.parks(OBJECT, 1)).isTrue();
    }

    @Test
    void aRetryThatStopsANodeIsParkedAgain() {
        first.fail(second, Charge.STUCK);
        second.kernel.pass(ELECTION_MILLIS);
        assertThat(second.parks(OBJECT, 1)).isTrue();
        second.commit(first, third);

        third.kernel.pass(ELECTION_MILLIS);
        third.fail(second, Charge.STUCK);

        assertThat(second.parks(OBJECT, 1)).isTrue();
    }

    @Test
    void anAccusationIsForgotten() {
        first.fail(second, Charge.STUCK);
        assertThat(second.culprits.tick(61_000)).isEmpty();
        assertThat(second.parks(OBJECT, 1)).isFalse();
    }
}
