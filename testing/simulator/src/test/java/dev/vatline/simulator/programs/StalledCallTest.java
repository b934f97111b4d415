package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.Comparator;
import org.junit.jupiter.api.Test;

/** A call that waits behind a stalled step must go on once that step has run. Each region has one kernel. */
class StalledCallTest {
    /** Stands for a version with a bug, and then for the upgrade that mends it. */
    private static boolean hasBug;

    private static final Comparator<ParkedTurn> BOB_FIRST = Comparator.comparingLong(ParkedTurn::timeMillis);

    interface Party extends Remote {
        Party child();

        Promise<Long> ping();

        /** Runs a step that has the bug. */
        void trip();

        /** A promise that waits for {@link #open}. */
        Party dam();

        void open(Party target);

        void keepDamOf(Party owner);

        void pingKept();

        void giveKept(Party to);

        /** Waits for a promise for a second, in a step that has the bug. */
        void await(Party promise);
    }

    interface Steps {
        void buggy();
    }

    static final class Person extends Durable<Steps> implements Party, Steps {
        private Deferred<Party> dam;
        private Party kept;

        @Override
        public Party child() {
            return new Person();
        }

        @Override
        public Promise<Long> ping() {
            return Promise.of(1L);
        }

        @Override
        public void trip() {
            later().buggy();
        }

        @Override
        public Party dam() {
            dam = newPromise();
            return dam.promise().as(Party.class);
        }

        @Override
        public void open(Party target) {
            dam.resolver().resolve(target);
        }

        @Override
        public void keepDamOf(Party owner) {
            kept = owner.dam();
        }

        @Override
        public void pingKept() {
            kept.ping();
        }

        @Override
        public void giveKept(Party to) {
            to.await(kept);
        }

        @Override
        public void await(Party promise) {
            within(Duration.ofSeconds(1), promise).buggy();
        }

        @Override
        public void buggy() {
            if (hasBug) {
                throw new IllegalStateException("a bug");
            }
        }
    }

    private final World world = World.plan().nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");

    @Test
    void anObjectGoesOnAfterAllParkedTurnsHaveRun() {
        hasBug = true;
        Party ann = make("office", 0);
        Party bob = client.await(ann.child());
        Party owner = make("owner", 1);
        Party caller = make("caller", 2);
        bob.trip();
        caller.keepDamOf(owner);
        caller.pingKept();
        world.settle();

        // The ping goes on to Bob and waits behind his parked step. The west is lost to the others before the caller
        // hears.
        world.network().freeze(world.leaderOf(1).host(), world.leaderOf(2).host());
        owner.open(bob);
        world.run(Duration.ofMillis(200));
        world.isolate("west");
        // So Ann is given the promise unresolved. Her wait for it runs out, and that step is parked too.
        caller.giveKept(ann);
        world.run(Duration.ofSeconds(5));
        assertThat(world.kernel(0).parkedTurns()).hasSize(2);

        hasBug = false;
        for (ParkedTurn turn :
                world.kernel(0).parkedTurns().stream().sorted(BOB_FIRST).toList()) {
            world.await(world.operator("east").ask(Decide.of(0, Decide.Action.RETRY, turn.id())));
        }
        world.run(Duration.ofSeconds(1));
        world.heal();
        world.settle();

        assertThat(world.census().parkedTurns()).isZero();
        boolean hasAnswered = world.runUntil(client.future(bob.ping())::isDone, Duration.ofMinutes(5));
        assertThat(hasAnswered).as("Bob answers, with %s", world.census()).isTrue();
    }

    private Party make(String name, int kernel) {
        return client.await(
                client.create(name, Party.class, Blueprint.of(Person.class).onKernel(kernel)));
    }
}
