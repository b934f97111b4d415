package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A repair breaks a promise for Ann alone. Her calls still wait in it. */
class BrokenForOneHolderTest {
    private static final int CALLS = 5_000;

    interface Caller extends Remote {
        /** Sends the promise itself, and then numbers, and lets it go. */
        Promise<Void> callOn(Promise<Caller> promise);

        void take(Promise<Caller> promise);

        void count(int number);

        Promise<List<Integer>> numbers();
    }

    static final class Ann extends Durable<Void> implements Caller {
        private final List<Integer> numbers = new ArrayList<>();
        private int next;

        @Override
        public Promise<Void> callOn(Promise<Caller> promise) {
            promise.as(Caller.class).take(promise);
            for (int number = 0; number < CALLS; number++) {
                promise.as(Caller.class).count(number);
            }
            return Promise.done();
        }

        @Override
        public void take(Promise<Caller> promise) {
            promise.as(Caller.class).count(CALLS);
        }

        @Override
        public void count(int number) {
            if (number != next++ || number == CALLS - 1) {
                numbers.add(number);
            }
        }

        @Override
        public Promise<List<Integer>> numbers() {
            return Promise.of(numbers);
        }
    }

    private final Site site = Site.small();

    @Test
    void aNewCopyOfItDoesNotLetHerOvertakeThem() {
        Caller ann = breakForAnnAndThenResolve();

        assertThat(site.client.await(ann.numbers()))
                .as("the last of her first calls, and any that came out of turn")
                .containsExactly(CALLS - 1);
        assertThat(site.repair().keptEntries()).isZero();
        site.world.assertTablesEmpty();
    }

    @Test
    @ExpectedToFail("only a survey finds that none of her calls is left")
    void herEntryGoesOnceHerCallsHaveRun() {
        breakForAnnAndThenResolve();

        site.world.assertTablesEmpty();
    }

    private Caller breakForAnnAndThenResolve() {
        Caller ann = site.client.await(
                site.client.create("ann", Caller.class, Blueprint.of(Ann.class).onKernel(2)));
        site.move("ann", 0);
        Deferred<Caller> later = site.client.newPromise();
        site.client.await(ann.callOn(later.promise()));
        site.move("ann", 1);
        site.loseTheSouth();
        site.breakPromisesInTheWest();
        assertThat(site.repair().keptEntries()).isOne();

        later.resolver().resolve(ann);
        site.client.release(later.promise());
        site.world.settle();
        return ann;
    }
}
