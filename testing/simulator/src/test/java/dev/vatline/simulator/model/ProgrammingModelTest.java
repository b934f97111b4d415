package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.simulator.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each part of the programming model, across regions, and across a crash where it has something to remember. */
class ProgrammingModelTest extends Offices {
    @Test
    void aJoinWaitsForEveryAnswerAndSeesFailuresToo() {
        Promise<String> failed = client.lookup("nowhere", Desk.class).question("c");
        Promise<List<String>> all = east.all(List.of(west.question("a"), south.question("b"), failed));
        south.decide("b", "second");
        blackout();
        assertThat(all.isSettled()).isFalse();

        west.decide("a", "first");

        assertThat(client.await(all)).containsExactly("first", "second", "NoSuchVat");
    }

    @Test
    void firstOfGoesOnWithTheEarlierAnswer() {
        Promise<String> first = east.first(west.question("a"), south.question("b"));
        blackout();

        south.decide("b", "from the south");

        assertThat(client.await(first)).isEqualTo("from the south");
        west.decide("a", "from the west");
    }

    @Test
    void aTimeoutCancelsNoCallAndTheLateAnswerIsSeen() {
        Promise<String> waited = east.waitFor(west.question("a"), Duration.ofHours(1));
        blackout();
        world.skip(Duration.ofMinutes(59));
        assertThat(waited.isSettled()).isFalse();
        assertThat(client.await(waited)).isEqualTo("timed out");

        west.decide("a", "yes");
        world.settle();

        assertThat(client.await(east.notes())).containsExactly("late: yes");
    }

    @Test
    void anAnswerInTimeLeavesNoTimerBehind() {
        Promise<String> waited = east.waitFor(west.question("a"), Duration.ofDays(1));
        west.decide("a", "yes");

        assertThat(client.await(waited)).isEqualTo("yes");
        assertThat(world.census().continuations()).isZero();
    }

    @Test
    void timersRingOnTimeAndInOrderUnlessCancelled() {
        east.remind("third", Duration.ofDays(300));
        east.remind("never", Duration.ofDays(20));
        east.remind("first", Duration.ofDays(1));
        Instant set = client.await(east.time());
        blackout();
        world.skip(Duration.ofDays(10));
        east.cancel("never");
        east.cancel("first");
        world.skip(Duration.ofDays(400));

        assertThat(client.await(east.notes()))
                .containsExactly(
                        "first at " + set.plus(Duration.ofDays(1)), "third at " + set.plus(Duration.ofDays(300)));
    }

    @Test
    void timeNeverGoesBackAndIdsNeverRepeatWhenALeaderWithAFastClockDies() {
        SimulatedNode leader = world.nodeOf("west");
        leader.setClockError(Duration.ofMinutes(5));
        Instant before = client.await(west.time());
        List<Long> ids = new ArrayList<>(List.of(client.await(west.id()), client.await(east.id())));

        leader.destroy();

        assertThat(client.await(west.time())).isAfterOrEqualTo(before);
        ids.add(client.await(west.id()));
        assertThat(ids).doesNotHaveDuplicates();
    }

    @Test
    void referencesAreEqualAndAreKeysWhicheverWayTheyCame() {
        Desk visitor = client.await(south.newDesk());
        Desk lookedUp = client.await(client.lookup("south", Desk.class));
        assertThat(lookedUp).isEqualTo(south).isNotEqualTo(visitor);
        west.count(visitor);
        west.count(south);
        blackout();

        assertThat(client.await(west.count(lookedUp))).isEqualTo(2);
        assertThat(client.await(west.count(visitor))).isEqualTo(2);
        assertThat(client.await(west.count(east))).isEqualTo(1);
    }

    @Test
    void aResolverWorksFromAnotherRegion() {
        Promise<String> answer = west.question("a");
        west.delegate("a", south);
        blackout();

        south.decide("a", "by the deputy");

        assertThat(client.await(answer)).isEqualTo("by the deputy");
    }

    @Test
    void aSavedCursorGoesOnAfterAFailover() {
        west.fill(-500, 1_001);
        SimulatedNode leader = world.nodeOf("west");
        Promise<Long> sum = west.sum();
        world.run(Duration.ofMillis(700));
        assertThat(sum.isSettled()).isFalse();

        leader.destroy();

        assertThat(client.await(sum)).isEqualTo(1_000 * 1_001 / 2 - 500 * 501 / 2);
    }

    @Test
    void aVatIsMadeInItsRegionOrBesideAnother() {
        Desk hired = west.hire("west assistant");

        assertThat(client.await(hired.notes())).containsExactly("hired by west");
        List<Directory.Entry> entries = client.await(client.list("west", "", 10));
        assertThat(entries).extracting(Directory.Entry::region).containsExactly("west", "west");
        assertThat(entries.getLast().kernel()).isEqualTo(entries.getFirst().kernel());
        assertThat(failureOf(Promise.of(client.create("west", Desk.class, Blueprint.of(Clerk.class))))
                        .type())
                .isEqualTo("VatExists");
    }

    /** Whichever region holds the name, a call goes there, on to the vat, and straight back. */
    @Test
    void aCallOnALookupTakesNoRoundTripOfItsOwn() {
        for (int i = 0; i < 12; i++) {
            String name = "office " + i;
            client.create(name, Desk.class, Blueprint.of(Clerk.class).inRegion("west"));
            world.settle();

            long startNanos = world.nowNanos();
            client.await(east.noteAt(name, "from a vat"));
            long vatNanos = world.nowNanos() - startNanos;
            client.await(client.lookup(name, Desk.class).note("from a client"));
            long clientNanos = world.nowNanos() - startNanos - vatNanos;

            assertThat(List.of(vatNanos, clientNanos)).isSubsetOf(80_000_000L, 120_000_000L);
        }
    }

    @Test
    void aTurnThatThrowsChangesNothingAndSaysWhatAndWhere() {
        Failure failure = failureOf(west.noteThenThrow("this", south));
        world.skip(Duration.ofMinutes(1));

        assertThat(failure.certainty()).isEqualTo(Failure.Certainty.THREW);
        assertThat(failure.type()).isEqualTo("IllegalStateException");
        assertThat(failure.message()).isEqualTo("never mind this");
        assertThat(failure.origin()).contains("west", "noteThenThrow");
        assertThat(client.await(west.notes())).isEmpty();
        assertThat(client.await(west.sum())).isZero();
        assertThat(client.await(south.notes())).isEmpty();
    }

    @Test
    void aFailureThatNobodyObservesIsKeptForTheOperator() {
        west.decide("nobody asked", "yes");
        blackout();

        List<Unobserved> failures = world.kernelIds().stream()
                .flatMap(id -> world.kernel(id).failures().stream())
                .toList();
        assertThat(failures).singleElement().satisfies(failure -> {
            assertThat(failure.vatName()).isEqualTo("west");
            assertThat(failure.failure().type()).isEqualTo("NullPointerException");
        });
    }
}
