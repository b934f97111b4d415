package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.kernel.Settings;
import dev.vatline.node.Tuning;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A survivor answers a lost vat's call with that call's own result, which it holds behind a lost frame. */
class StrandedCyclesTest {
    interface Knot extends Remote {
        /** A promise that waits for {@link #open}. */
        Knot gate();

        Promise<Void> open(Knot behind);

        /** Sends {@link #kept} to wait in another's gate, and keeps the result. */
        Promise<Void> askThrough(Knot other);

        /** Calls what it has kept, and has another keep it too. */
        Promise<Void> pass(Knot keeper);

        Promise<Void> keep(Knot knot);

        Knot kept();

        Promise<Void> letGo();
    }

    static final class Rope extends Durable<Void> implements Knot {
        private final List<Deferred<Knot>> gates = new ArrayList<>();
        private final List<Knot> kept = new ArrayList<>();

        @Override
        public Knot gate() {
            gates.add(newPromise());
            return gates.getLast().promise().as(Knot.class);
        }

        @Override
        public Promise<Void> open(Knot behind) {
            gates.removeFirst().resolver().resolve(behind);
            return Promise.done();
        }

        @Override
        public Promise<Void> askThrough(Knot other) {
            return keep(other.gate().kept());
        }

        @Override
        public Promise<Void> pass(Knot keeper) {
            var _ = kept().letGo();
            return keeper.keep(kept());
        }

        @Override
        public Promise<Void> keep(Knot knot) {
            kept.add(knot);
            return Promise.done();
        }

        @Override
        public Knot kept() {
            return kept.getFirst();
        }

        @Override
        public Promise<Void> letGo() {
            kept.clear();
            return Promise.done();
        }
    }

    private static final Duration A_WHILE = Duration.ofSeconds(2);

    /** With escrow, the frame would not be lost. */
    private final Site site = new Site(World.plan()
            .nodesPerRegion(1)
            .replicas(1)
            .tuning(new Tuning(Settings.DEFAULT, 3_000, 60_000, 32, false, 10_000))
            .start());

    @ParameterizedTest(name = "after the map gave the kernel up: {0}")
    @ValueSource(booleans = {false, true})
    void theCycleIsBrokenAndLeavesNoPlace(boolean isAnsweredLate) {
        Knot keeper = knot("keeper", 0);
        Knot gateman = knot("gateman", 1);
        Knot caller = knot("caller", 2);
        site.client.await(caller.askThrough(gateman));
        site.world.run(A_WHILE);
        site.freeze("south", "west");
        site.client.await(caller.pass(keeper));
        site.world.isolate("south");
        if (isAnsweredLate) {
            site.loseTheSouth();
        }
        site.client.await(gateman.open(keeper));
        site.world.run(A_WHILE);
        assertThat(site.world.kernel(0).census().places()).isPositive();

        if (!isAnsweredLate) {
            site.loseTheSouth();
        }
        site.repair();
        site.world.settle();
        site.client.await(keeper.letGo());
        site.client.close();

        site.world.assertTablesEmpty();
    }

    private Knot knot(String name, int kernel) {
        return site.client.await(
                site.client.create(name, Knot.class, Blueprint.of(Rope.class).onKernel(kernel)));
    }
}
