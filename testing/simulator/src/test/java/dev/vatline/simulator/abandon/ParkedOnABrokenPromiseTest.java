package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.simulator.World;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair breaks a promise for Ann alone, and her step on it is parked. For others it then resolves to Bob, in her vat. */
class ParkedOnABrokenPromiseTest {
    private static boolean hasBug;
    private static String heard;

    interface Listener extends Remote {
        Promise<String> heard();
    }

    interface Waiter extends Remote {
        Promise<Void> await(Promise<Listener> promise);

        Listener colleague();
    }

    interface Steps {
        void hear(Promise<Listener> promise);
    }

    static final class Ann extends Durable<Steps> implements Waiter, Steps {
        @Override
        public Promise<Void> await(Promise<Listener> promise) {
            after(promise).hear(promise);
            return Promise.done();
        }

        @Override
        public void hear(Promise<Listener> promise) {
            if (hasBug) {
                throw new IllegalStateException("a bug");
            }
            heard = promise.failure().orElseThrow().type();
        }

        @Override
        public Listener colleague() {
            return new Bob();
        }
    }

    static final class Bob extends Durable<Void> implements Listener {
        @Override
        public Promise<String> heard() {
            return Promise.of(heard);
        }
    }

    private final Site site = Site.small();
    private final World world = site.world;
    private final Client client = site.client;
    private final Deferred<Listener> later = client.newPromise();
    private Listener bob;
    private Listener cy;

    @BeforeEach
    void parkTheStep() {
        hasBug = true;
        heard = "nothing";
        Waiter ann = client.await(
                client.create("ann", Waiter.class, Blueprint.of(Ann.class).onKernel(2)));
        site.move("ann", 0);
        client.await(ann.await(later.promise()));
        site.move("ann", 1);
        bob = client.await(ann.colleague());
        cy = client.await(ann.colleague());
        site.loseTheSouth();
        site.breakPromisesInTheWest();
        site.repair();
        world.settle();
        assertThat(world.census().parkedTurns()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallThroughItFollowsTheStep(boolean restarts) {
        Promise<String> through = later.promise().as(Listener.class).heard();
        resolve();
        if (restarts) {
            site.restart(1);
        }

        assertThatItFollowsTheStep(through);
    }

    @Test
    void aCallWhoseLongPathNoLongerNamesThePromiseFollowsTheStep() {
        Listener far = longPathTo(later.promise());
        Deferred<Listener> unrelated = client.newPromise();
        Listener farToo = longPathTo(unrelated.promise());
        unrelated.resolver().resolve(cy);
        resolve();
        Promise<String> through = far.heard();
        Promise<String> other = farToo.heard();
        world.settle();

        assertThatItFollowsTheStep(through);
        assertThat(other.succeeded()).isTrue();
    }

    @Test
    void theCallGoesOnOnceTheStepIsFailed() {
        Promise<String> through = later.promise().as(Listener.class).heard();
        resolve();
        assertThat(through.isSettled()).isFalse();

        decide(Decide.Action.FAIL);

        assertThat(client.await(through)).isEqualTo("nothing");
    }

    private Listener longPathTo(Promise<Listener> end) {
        Promise<Listener> start = end;
        for (int i = 0; i < 100; i++) {
            Deferred<Listener> earlier = client.newPromise();
            earlier.resolver().forward(start);
            start = earlier.promise();
        }
        return start.as(Listener.class);
    }

    private void resolve() {
        later.resolver().resolve(bob);
        world.settle();
    }

    private void assertThatItFollowsTheStep(Promise<String> through) {
        hasBug = false;
        decide(Decide.Action.RETRY);

        assertThat(client.await(through)).isEqualTo("Abandoned");
        world.settle();
        world.assertTablesEmpty();
    }

    private void decide(Decide.Action action) {
        long turn = world.kernel(1).parkedTurns().getFirst().id();
        world.await(world.operator("east").ask(Decide.of(1, action, turn)));
    }
}
