package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.kernel.Caps;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import java.time.Duration;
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

        Promise<Integer> fired();
    }

    interface DeskSteps {
        void ask(Sink worker);

        void forward(Sink worker);

        void expire();
    }

    static final class Clerk extends Durable<DeskSteps> implements Desk, DeskSteps {
        private int fired;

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
    @ExpectedToFail(
            value = "any step holds its vat's timers, whatever started it",
            withExceptions = AssertionError.class)
    void timersThatFeedNoQueueKeepTheirTimes() {
        startJob(World.plan().nodesPerRegion(1).replicas(1));

        for (int request = 0; request < 200; request++) {
            desk.serve(worker);
            world.run(Duration.ofMillis(100));
            assertThat(works.client.await(desk.fired())).isGreaterThan(request - 20);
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
