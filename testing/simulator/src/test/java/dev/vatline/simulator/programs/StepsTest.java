package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.Timer;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Joins, races, timeouts, timers and resolvers, on the real kernel. */
class StepsTest {
    interface Waiter extends Remote {
        Promise<String> all(Promise<String> one, Promise<String> other);

        Promise<String> first(Promise<String> one, Promise<String> other);

        Promise<String> patiently(Promise<String> slow);

        Promise<String> ask(Waiter other);

        void answer(Resolver<String> resolver, boolean drop);

        void remind(String note, Duration delay);

        void cancel(String note);

        Promise<List<String>> notes();

        Promise<Integer> loop(int times);

        Promise<String> failAfterRunning();
    }

    interface WaiterSteps {
        Promise<String> show(List<Promise<String>> promises);

        Promise<String> check(Promise<String> slow);

        void note(String note);

        Promise<Integer> turn(int done, int times);
    }

    static final class Desk extends Durable<WaiterSteps> implements Waiter, WaiterSteps {
        private final List<String> notes = new ArrayList<>();
        private final Map<String, Timer> timers = new HashMap<>();

        @Override
        public Promise<String> all(Promise<String> one, Promise<String> other) {
            return after(one, other).show(List.of(one, other));
        }

        @Override
        public Promise<String> first(Promise<String> one, Promise<String> other) {
            return afterAny(one, other).show(List.of(one, other));
        }

        @Override
        public Promise<String> show(List<Promise<String>> promises) {
            return Promise.of(promises.stream()
                    .map(promise -> promise.succeeded()
                            ? promise.get()
                            : promise.failure().map(Failure::message).orElse("..."))
                    .collect(Collectors.joining(" ")));
        }

        @Override
        public Promise<String> patiently(Promise<String> slow) {
            return within(Duration.ofHours(1), slow).check(slow);
        }

        @Override
        public Promise<String> check(Promise<String> slow) {
            if (slow.isSettled()) {
                return slow;
            }
            notes.add("timed out");
            return after(slow).check(slow);
        }

        @Override
        public Promise<String> ask(Waiter other) {
            Deferred<String> reply = newPromise();
            other.answer(reply.resolver(), false);
            return reply.promise();
        }

        @Override
        public void answer(Resolver<String> resolver, boolean drop) {
            if (!drop) {
                resolver.resolve("from " + vatName());
                resolver.resolve("too late");
            }
        }

        @Override
        public void remind(String note, Duration delay) {
            timers.put(note, schedule(delay, steps -> steps.note(note)));
        }

        @Override
        public void cancel(String note) {
            timers.getOrDefault(note, new Timer(-1)).cancel();
        }

        @Override
        public void note(String note) {
            notes.add(note);
        }

        @Override
        public Promise<List<String>> notes() {
            return Promise.of(notes);
        }

        @Override
        public Promise<Integer> loop(int times) {
            return turn(0, times);
        }

        @Override
        public Promise<Integer> turn(int done, int times) {
            return done == times ? Promise.of(done) : later().turn(done + 1, times);
        }

        @Override
        public Promise<String> failAfterRunning() {
            notes.add("ran");
            Promise<String> unsent = directory().lookup("nobody", Waiter.class).failAfterRunning();
            return after(unsent).check(unsent);
        }
    }

    private final World world = World.plan().nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");
    private final Waiter desk =
            client.create("desk", Waiter.class, Blueprint.of(Desk.class).inRegion("west"));
    private final Deferred<String> one = client.newPromise();
    private final Deferred<String> other = client.newPromise();

    @AfterEach
    void nothingLeaks() {
        client.close();
        world.settle();
        world.assertTablesEmpty();
        assertThat(world.census().continuations()).isZero();
        assertThat(world.census().failures()).isZero();
    }

    @Test
    void aJoinWaitsForAllAndARaceForTheFirst() {
        Promise<String> all = desk.all(one.promise(), other.promise());
        Promise<String> first = desk.first(one.promise(), other.promise());
        other.resolver().reject(new Refusal("no"));
        assertThat(client.await(first)).isEqualTo("... no");
        restart();
        assertThat(all.isSettled()).isFalse();
        one.resolver().resolve("yes");
        assertThat(client.await(all)).isEqualTo("yes no");
    }

    @Test
    void aJoinCanNameOnePromiseTwice() {
        Promise<String> all = desk.all(one.promise(), one.promise());
        client.await(desk.notes());
        one.resolver().resolve("twice");
        assertThat(client.await(all)).isEqualTo("twice twice");
    }

    @Test
    void aTimeoutCancelsNothingAndTheLateAnswerIsSeen() {
        Promise<String> answer = desk.patiently(one.promise());
        client.await(desk.notes());
        world.skip(Duration.ofMinutes(61));
        assertThat(client.await(desk.notes())).containsExactly("timed out");
        one.resolver().resolve("late");
        assertThat(client.await(answer)).isEqualTo("late");
    }

    @Test
    void timersSurviveARestartAndCanBeCancelled() {
        desk.remind("third", Duration.ofDays(3));
        desk.remind("first", Duration.ofDays(1));
        desk.remind("second", Duration.ofDays(2));
        client.await(desk.notes());
        restart();
        desk.cancel("second");
        assertThat(client.await(desk.notes())).isEmpty();
        world.skip(Duration.ofDays(4));
        desk.cancel("first");
        desk.cancel("never set");
        assertThat(client.await(desk.notes())).containsExactly("first", "third");
    }

    @Test
    void aResolverCanBePassedAndBreaksItsPromiseIfDropped() {
        Waiter far = client.create("far", Waiter.class, Blueprint.of(Desk.class).inRegion("south"));
        assertThat(client.await(desk.ask(far))).isEqualTo("from far");
        far.answer(one.resolver(), true);
        client.release(one.resolver());
        assertThatThrownBy(() -> client.await(one.promise()))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("resolver");
    }

    @Test
    void aLongLoopOfStepsAnswersItsCaller() {
        assertThat(client.await(desk.loop(20_000))).isEqualTo(20_000);
    }

    @Test
    void aCallThatRanNeverReportsThatItDidNot() {
        assertThatThrownBy(() -> client.await(desk.failAfterRunning()))
                .isInstanceOfSatisfying(Failure.class, failure -> {
                    assertThat(failure.type()).isEqualTo("NoSuchVat");
                    assertThat(failure.certainty()).isEqualTo(Failure.Certainty.THREW);
                });
        assertThat(client.await(desk.notes())).containsExactly("ran");
    }

    private void restart() {
        world.settle();
        world.losePower();
        world.heal();
        world.run(Duration.ofSeconds(10));
    }
}
