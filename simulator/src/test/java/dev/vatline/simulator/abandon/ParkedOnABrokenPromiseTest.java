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
    private Promise<String> through;

    @BeforeEach
    void parkTheStepAndCallThroughItsPromise() {
        hasBug = true;
        heard = "nothing";
        Waiter ann = client.await(
                client.create("ann", Waiter.class, Blueprint.of(Ann.class).onKernel(2)));
        site.move("ann", 0);
        Deferred<Listener> later = client.newPromise();
        client.await(ann.await(later.promise()));
        site.move("ann", 1);
        Listener bob = client.await(ann.colleague());
        through = later.promise().as(Listener.class).heard();
        site.abandonTheSouth();
        world.settle();
        assertThat(world.census().parkedTurns()).isOne();

        later.resolver().resolve(bob);
        world.settle();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCallFollowsTheStep(boolean restarts) {
        if (restarts) {
            site.restart(1);
        }
        hasBug = false;
        decide(Decide.Action.RETRY);

        assertThat(client.await(through)).isEqualTo("Abandoned");
        world.settle();
        world.assertTablesEmpty();
    }

    @Test
    void theCallGoesOnOnceTheStepIsFailed() {
        assertThat(through.isSettled()).isFalse();

        decide(Decide.Action.FAIL);

        assertThat(client.await(through)).isEqualTo("nothing");
    }

    private void decide(Decide.Action action) {
        long turn = world.kernel(1).parkedTurns().getFirst().id();
        world.await(world.operator("east").ask(Decide.of(1, action, turn)));
    }
}
