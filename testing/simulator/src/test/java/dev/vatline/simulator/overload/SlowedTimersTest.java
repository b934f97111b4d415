package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Timer;
import dev.vatline.kernel.Caps;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A desk's timers wait for a worker with a long job, but for no longer than they have cause to. */
class SlowedTimersTest {
    interface Desk extends Remote {
        /** Calls the worker three times in each second, from a timer. */
        void watch(Sink worker);

        void flood(Sink worker, int calls);

        /** Calls the worker from a step, and sets a timer that sends nothing. */
        void serve(Sink worker);

        /** As {@link #watch}, but each timer leaves its calls to a step of a new object. */
        void watchThroughErrands(Sink worker);

        /** As {@link #watch}, but each timer leaves its calls to a short timer of a new object. */
        void watchThroughDelays(Sink worker);

        /** Sets a timer that sends nothing, and counts only if it is the next in order. */
        void remind(Instant time, int number);

        Promise<Integer> reminded();

        /** Sets a timer that would spoil the count of reminders. */
        void setTrap();

        void cancelTrap();

        /** Makes another desk in this vat. */
        Promise<Desk> colleague();

        Promise<Integer> fired();
    }

    interface DeskSteps {
        void ask(Sink worker);

        void forward(Sink worker);

        void expire();

        void sendErrand(Sink worker);

        void sendDelay(Sink worker);

        void note(int number);
    }

    static final class Clerk extends Durable<DeskSteps> implements Desk, DeskSteps {
        private int fired;
        private int reminded;
        private @Nullable Timer trap;

        @Override
        public void watch(Sink worker) {
            after(Duration.ofSeconds(1)).ask(worker);
        }

        @Override
        public void ask(Sink worker) {
            fired++;
            flood(worker, 3);
            watch(worker);
        }

        @Override
        public void flood(Sink worker, int calls) {
            for (int call = 0; call < calls; call++) {
                var _ = worker.taken();
            }
        }

        @Override
        public void serve(Sink worker) {
            later().forward(worker);
            after(Duration.ofMillis(500)).expire();
        }

        @Override
        public void forward(Sink worker) {
            flood(worker, 1);
        }

        @Override
        public void expire() {
            fired++;
        }

        @Override
        public void watchThroughErrands(Sink worker) {
            after(Duration.ofSeconds(1)).sendErrand(worker);
        }

        @Override
        public void sendErrand(Sink worker) {
            fired++;
            new Clerk().serve(worker);
            watchThroughErrands(worker);
        }

        @Override
        public void watchThroughDelays(Sink worker) {
            after(Duration.ofSeconds(1)).sendDelay(worker);
        }

        @Override
        public void sendDelay(Sink worker) {
            fired++;
            new Clerk().forwardSoon(worker);
            watchThroughDelays(worker);
        }

        private void forwardSoon(Sink worker) {
            after(Duration.ofMillis(10)).forward(worker);
        }

        @Override
        public void remind(Instant time, int number) {
            at(time).note(number);
        }

        @Override
        public void note(int number) {
            reminded += number == reminded ? 1 : 0;
        }

        @Override
        public void setTrap() {
            trap = schedule(Duration.ofMillis(100), steps -> steps.note(0));
        }

        @Override
        public void cancelTrap() {
            Objects.requireNonNull(trap).cancel();
        }

        @Override
        public Promise<Integer> reminded() {
            return Promise.of(reminded);
        }

        @Override
        public Promise<Desk> colleague() {
            return Promise.of(new Clerk());
        }

        @Override
        public Promise<Integer> fired() {
            return Promise.of(fired);
        }
    }

    private Duration workerTurn = Duration.ofMillis(20);
    private Waterworks works;
    private World world;
    private Sink worker;
    private Desk desk;

    @Test
    void timersGoOnWhenTheBusyKernelIsCutOff() {
        startJob(World.plan().nodesPerRegion(1).replicas(1));
        awaitHold();

        world.isolate(world.leaderOf(1).host().region());
        world.run(Duration.ofSeconds(4));

        assertThat(firedIn(Duration.ofSeconds(10))).isGreaterThanOrEqualTo(9);
    }

    @Test
    void timersGoOnWhenANewLeaderHasFinishedTheJob() {
        startJob(World.plan().regions("east").nodesPerRegion(3).replicas(3));
        awaitHold();

        world.leaderOf(1).crash();
        workerTurn = Duration.ofNanos(10_000);
        world.run(Duration.ofSeconds(6));

        assertThat(firedIn(Duration.ofSeconds(10))).isGreaterThanOrEqualTo(9);
    }

    @Test
    void timersThatFeedNoQueueKeepTheirTimes() {
        startJob(World.plan().nodesPerRegion(1).replicas(1));

        for (int request = 0; request < 200; request++) {
            desk.serve(worker);
            world.run(Duration.ofMillis(100));
            assertThat(works.client.await(desk.fired())).isGreaterThan(request - 20);
        }
    }

    @Test
    void anotherObjectOfASlowedVatKeepsItsTimes() {
        startJob(World.plan().nodesPerRegion(1).replicas(1));
        Desk colleague = works.client.await(desk.colleague());
        awaitHold();

        remind(colleague, 0, 100);

        assertThat(firedIn(Duration.ofSeconds(2))).isZero();
        assertThat(works.client.await(colleague.reminded())).isEqualTo(100);
    }

    @Test
    void aTimerIsSlowedForTheStepsThatItLeadsTo() {
        startJob(World.plan().nodesPerRegion(1).replicas(1));

        desk.watchThroughErrands(worker);
        world.run(Duration.ofSeconds(8));

        assertThat(firedIn(Duration.ofSeconds(20))).isBetween(1, 6);
    }

    @Test
    @ExpectedToFail(
            value = "only the new object's timers are held, and it sets no more",
            withExceptions = AssertionError.class)
    void aTimerIsSlowedForTheTimersThatItLeadsTo() {
        startJob(World.plan().nodesPerRegion(1).replicas(1));

        desk.watchThroughDelays(worker);
        world.run(Duration.ofSeconds(8));

        assertThat(firedIn(Duration.ofSeconds(20))).isBetween(1, 6);
    }

    @Test
    void theTimersThatOneWaitHasHeldAllFireBeforeTheNext() {
        startJob(World.plan().nodesPerRegion(1).replicas(1));
        awaitHold();

        remind(desk, 0, 400);
        world.run(Duration.ofSeconds(1));
        assertThat(works.client.await(desk.reminded())).isZero();

        assertThat(firedIn(Duration.ofSeconds(30))).isBetween(1, 3);
        assertThat(works.client.await(desk.reminded())).isEqualTo(400);
    }

    @Test
    void heldTimersKeepTheirOrderUnderANewLeaderAndThroughAMove() {
        startJob(World.plan().regions("east").nodesPerRegion(3).replicas(3));
        awaitHold();
        remind(desk, 0, 100);
        world.run(Duration.ofSeconds(1));

        world.leaderOf(0).crash();
        remind(desk, 100, 200);
        world.run(Duration.ofSeconds(8));
        remind(desk, 200, 300);
        world.run(Duration.ofSeconds(1));
        assertThat(works.client.await(desk.reminded())).isEqualTo(200);
        var _ = works.client.frontDesk().move(Move.to("desk", 2, Move.Authority.FORCED));
        world.run(Duration.ofSeconds(5));

        assertThat(works.client.await(desk.reminded())).isEqualTo(300);
    }

    @Test
    void aHeldTimerCanBeCancelled() {
        startJob(World.plan().nodesPerRegion(1).replicas(1));
        awaitHold();
        desk.setTrap();
        world.run(Duration.ofSeconds(1));

        desk.cancelTrap();

        assertThat(firedIn(Duration.ofSeconds(30))).isPositive();
        assertThat(works.client.await(desk.reminded())).isZero();
    }

    @Test
    void aVatThatEndsWithHeldTimersLeavesNoRows() {
        startJob(World.plan().nodesPerRegion(1).replicas(1));
        awaitHold();
        remind(desk, 0, 100);
        world.run(Duration.ofSeconds(1));

        works.client.await(works.client.end("desk"));
        workerTurn = Duration.ofNanos(10_000);

        works.assertDrained();
    }

    private void remind(Desk target, int from, int to) {
        Instant time = world.now().plusMillis(200);
        for (int number = from; number < to; number++) {
            target.remind(time.plusMillis((number - from) / 3), number);
        }
    }

    private void startJob(Plan plan) {
        works = new Waterworks(
                plan.instantDisks()
                        .turnTimes(turn -> turn.vatName().equals("vat 0") ? workerTurn : Duration.ofNanos(10_000)),
                Caps.DEFAULT);
        world = works.world;
        worker = works.sinkOn(1);
        desk = deskOn(0, "desk");
        Desk job = deskOn(1, "job");
        for (int part = 0; part < 10; part++) {
            job.flood(worker, 1_000);
        }
    }

    private void awaitHold() {
        desk.watch(worker);
        world.run(Duration.ofSeconds(8));
        assertThat(firedIn(Duration.ofSeconds(3))).isZero();
    }

    private int firedIn(Duration time) {
        int before = works.client.await(desk.fired());
        world.run(time);
        return works.client.await(desk.fired()) - before;
    }

    private Desk deskOn(int kernel, String name) {
        return works.client.await(
                works.client.create(name, Desk.class, Blueprint.of(Clerk.class).onKernel(kernel)));
    }
}
