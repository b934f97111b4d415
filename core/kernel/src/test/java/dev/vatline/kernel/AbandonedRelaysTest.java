package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.order.Survey;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bob's first call to Cy takes a detour through a kernel that is then abandoned, and is held up beyond it. */
class AbandonedRelaysTest {
    private static final long HELD_MILLIS = 30_000;
    private static final int BOBS = 1;
    private static final int LOST = 2;
    private static final int RELAY = 3;
    private static final int CYS = 4;
    private static final int SPARE = 5;
    private static final int EARLIER = 6;

    private final Script script = new Script(Settings.DEFAULT, 7);
    private final Caller client = script.client;
    private final long bob = script.vat("bob", BOBS);
    private final Set<Integer> lost = new TreeSet<>(Set.of(LOST));

    AbandonedRelaysTest() {
        script.on("use", play -> play.tell(play.argument(0), "m " + play.number()));
    }

    @Test
    void anEntryStaysPastTheFirstRepairs() {
        long cy = cy(RELAY, LOST);
        callByTheOldWay(cy, cy, LOST, RELAY);
        abandonAndRepair(false);

        assertNothingOvertakes(cy);
    }

    @Test
    void theEntryOfACallerWhoHasMovedStays() {
        long cy = cy(RELAY, LOST);
        callByTheOldWay(cy, cy, LOST, RELAY);
        client.await(script.move(bob, BOBS, SPARE));
        abandonAndRepair(false);

        assertNothingOvertakes(cy);
    }

    @Test
    void theEntryOfAMovedCallerStaysThoughOnlyItsOldKernelHearsOfTheLoss() {
        long cy = cy(RELAY, LOST);
        // The way to it leads from its earlier home through its maker, which is lost, and Cy's birth kernel.
        long made = makeIn(cy);
        move(cy, LOST, EARLIER);
        find(made);
        script.rig.network.freeze(0, BOBS, 4_000);
        client.tell(bob, "use 0", made);
        move(cy, EARLIER, CYS);
        holdUpBeyond(LOST, RELAY);
        client.await(script.move(bob, BOBS, SPARE));
        abandonAndRepair(false);

        assertNothingOvertakes(made);
    }

    @Test
    void aVatThatRenewsItsOwnObjectDoesNotOvertakeACallThatItMustFollow() {
        keepAfterUse(false);
        script.on(
                "pass",
                play -> play.tell(
                        play.argument(0), "hello", play.delivery.state().references()));
        script.on("again", play -> {
            play.act(new Act.Renew(play.self()));
            play.tell(play.self(), "m " + play.number());
        });
        long cy = cy(RELAY, LOST);
        script.rig.network.freeze(0, BOBS, 4_000);
        client.tell(bob, "use 0", cy);
        move(cy, LOST, CYS);
        client.tell(bob, "pass", makeIn(cy));
        // The close that would follow the call is lost.
        script.rig.network.freeze(CYS, LOST, HELD_MILLIS);
        holdUpBeyond(LOST, RELAY);
        abandonAndRepair(false);
        client.ask(cy, "again 1");
        script.rig.clock.runFor(HELD_MILLIS);
        assertThat(repair(false)).isTrue();
        client.ask(cy, "again 2");
        pause();

        assertThat(script.seen).containsExactly("m 0", "m 1", "m 2");
    }

    @Test
    void theEntryOfThePromiseWhichWasCalledStays() {
        script.on("pass", play -> play.tell(play.argument(0), "use 1", play.argument(1)));
        long cy = cy(RELAY, LOST);
        long dan = script.vat("dan", SPARE);
        Act.MakePromise made = client.makePromise();
        // Dan's copy is still unresolved when it comes to Bob, after the first repairs.
        script.rig.network.freeze(SPARE, BOBS, HELD_MILLIS / 2);
        script.rig.network.freeze(SPARE, 0, HELD_MILLIS);
        client.tell(dan, "pass", bob, made.promise());
        pause();
        client.resolve(made, cy);
        client.await(made.promise());
        callByTheOldWay(cy, made.promise(), LOST, RELAY);
        abandonAndRepair(false);
        script.rig.clock.runFor(HELD_MILLIS / 2);

        assertNothingOvertakes(cy);
    }

    @Test
    void aRenewalWorksFromTheFirstRepairIfNoRelayedCallIsLeft() {
        keepAfterUse(true);
        long cy = cy(RELAY, LOST);
        callByTheOldWay(cy, cy, LOST, RELAY);
        abandon();
        script.rig.clock.runFor(HELD_MILLIS);
        client.ask(bob, "use 1", cy);
        pause();

        assertThat(repairOnce(false)).as("whether it was the last").isFalse();
        assertThat(script.seen).containsExactly("m 0", "m 1");
    }

    @Test
    void aRenewalOfAllWaitsForTheCall() {
        keepAfterUse(false);
        long cy = cy(RELAY, LOST);
        callByTheOldWay(cy, cy, LOST, RELAY);
        abandonAndRepair(true);
        client.ask(bob, "use 1", cy);
        script.rig.clock.runFor(HELD_MILLIS);
        assertThat(repair(true)).isTrue();
        client.ask(bob, "use 2", cy);
        pause();

        assertThat(script.seen).containsExactly("m 0", "m 2");
    }

    @Test
    void aSurvivorOnTheWayStrandsNothingBeforeTheCallerKnowsOfTheLoss() {
        long cy = cy(LOST, RELAY);
        callByTheOldWay(cy, cy, RELAY, LOST);
        script.rig.machines.get(RELAY).use(kernel -> kernel.abandon(LOST, false));
        pause();
        client.ask(bob, "use 1", cy);
        script.rig.clock.runFor(HELD_MILLIS);
        abandon();

        assertNothingOvertakes(cy);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRenewalMendsItsReferenceWhileTheCallIsUnderWay(boolean restarts) {
        keepAfterUse(true);
        long cy = cy(RELAY, LOST);
        callByTheOldWay(cy, cy, LOST, RELAY);
        abandonAndRepair(false);

        client.ask(bob, "use 1", cy);
        script.rig.clock.runFor(HELD_MILLIS);
        if (restarts) {
            script.rig.machines.get(CYS).crash(10);
            pause();
        }
        assertThat(repair(false)).isTrue();
        pause();

        assertThat(script.seen).containsExactly("m 0", "m 1");
        assertThat(survey(false).repairs()).as("what another run would free").isEmpty();
    }

    @Test
    void theRenewalsOfSeveralVatsWaitTogether() {
        keepAfterUse(true);
        long cy = cy(RELAY, LOST);
        long dan = script.vat("dan", BOBS);
        script.rig.network.freeze(0, BOBS, 4_000);
        client.tell(dan, "use 0", cy);
        callByTheOldWay(cy, cy, LOST, RELAY);
        abandonAndRepair(false);

        client.ask(bob, "use 1", cy);
        client.ask(dan, "use 1", cy);
        script.rig.clock.runFor(HELD_MILLIS);

        assertThat(repair(false)).isTrue();
        assertThat(script.seen).containsExactly("m 0", "m 0", "m 1", "m 1");
    }

    @Test
    void anotherLossEndsTheWaitOfARenewalAndNothingOvertakes() {
        long cy = loseAnotherWhileARenewalWaits();
        client.ask(bob, "use 2", cy);
        script.rig.clock.runFor(HELD_MILLIS);
        assertThat(repair(false)).isTrue();

        assertThat(script.seen).startsWith("m 0").endsWith("m 2").isSorted();
    }

    @Test
    @ExpectedToFail(value = "the second kernel may have relayed what follows it", withExceptions = AssertionError.class)
    void aRenewalOutlastsAnotherLoss() {
        loseAnotherWhileARenewalWaits();
        script.rig.clock.runFor(HELD_MILLIS);
        repair(false);

        assertThat(script.seen).containsExactly("m 0", "m 1");
    }

    private long loseAnotherWhileARenewalWaits() {
        keepAfterUse(true);
        long cy = cy(RELAY, LOST);
        callByTheOldWay(cy, cy, LOST, RELAY);
        abandonAndRepair(false);
        client.ask(bob, "use 1", cy);
        pause();
        lost.add(SPARE);
        abandonAndRepair(false);
        assertThat(script.seen).isEmpty();
        return cy;
    }

    private Stream<Machine> survivors() {
        return script.rig.machines.stream().filter(machine -> !lost.contains(machine.id));
    }

    private void tellOfLosses(boolean isRepaired) {
        survivors().forEach(machine -> lost.forEach(id -> machine.use(kernel -> kernel.abandon(id, isRepaired))));
    }

    private void keepAfterUse(boolean renewsFirst) {
        script.on("use", play -> {
            if (renewsFirst) {
                play.act(new Act.Renew(play.argument(0)));
            }
            play.tell(play.argument(0), "m " + play.number());
            play.act(new Act.Save(play.self(), play.delivery.message()));
        });
    }

    private long cy(int birth, int home) {
        long cy = script.vat("cy", birth);
        move(cy, birth, home);
        return cy;
    }

    /** The client then goes straight to the new home. */
    private void move(long cy, int from, int to) {
        client.await(script.move(cy, from, to));
        find(cy);
    }

    private long makeIn(long vat) {
        script.on("make", play -> play.returns(play.makeObject()));
        return client.ask(vat, "make").references()[0];
    }

    private void find(long object) {
        script.on("hello", _ -> {});
        client.ask(object, "hello");
        pause();
        client.ask(object, "hello");
        pause();
    }

    /** Bob is given the target only once Cy has left its home. The call is held up as it leaves Cy's birth kernel. */
    private void callByTheOldWay(long cy, long target, int home, int birth) {
        script.rig.network.freeze(0, BOBS, 4_000);
        client.tell(bob, "use 0", target);
        move(cy, home, CYS);
        holdUpBeyond(home, birth);
    }

    private void holdUpBeyond(int home, int birth) {
        script.rig.network.freeze(birth, CYS, HELD_MILLIS);
        // A new leader has no hints.
        script.rig.machines.get(home).crash(10);
        script.rig.clock.runFor(3_000);
        assertThat(script.seen).isEmpty();
    }

    private void abandon() {
        tellOfLosses(false);
        pause();
    }

    private void abandonAndRepair(boolean renews) {
        abandon();
        repair(renews);
    }

    private void assertNothingOvertakes(long cy) {
        client.ask(bob, "use 1", cy);
        script.rig.clock.runFor(HELD_MILLIS);
        assertThat(script.seen).containsExactly("m 0");

        assertThat(repair(false)).isTrue();
        assertThat(survey(false).repairs()).as("what another run would free").isEmpty();
        client.ask(bob, "use 2", cy);
        pause();
        assertThat(script.seen).containsExactly("m 0", "m 2");
    }

    /** Makes a few rounds of repairs, and returns whether one was the last. */
    private boolean repair(boolean renews) {
        for (int round = 0; round < 4; round++) {
            if (repairOnce(renews)) {
                return true;
            }
        }
        return false;
    }

    private boolean repairOnce(boolean renews) {
        Survey.Findings findings = survey(renews);
        findings.repairs().forEach((id, repairs) -> {
            long last = findings.lastBatches().get(id);
            script.rig.machines.get(id).use(kernel -> kernel.repair(new Repair.Batch(last, last + 1, repairs, false)));
        });
        tellOfLosses(findings.isLast());
        pause();
        return findings.isLast();
    }

    private Survey.Findings survey(boolean renews) {
        Surveyor surveyor = new Surveyor(lost);
        survivors()
                .forEach(machine ->
                        assertThat(surveyor.read(machine.id, machine.rows)).isTrue());
        return surveyor.finish(renews);
    }

    private void pause() {
        script.rig.clock.runFor(1000);
    }
}
