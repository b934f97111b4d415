package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Limits;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two vats hand a job to and fro through steps, for so long that its result's watcher travels with it. Then something happens. */
class DeepStepsTest {
    private static final int ROUNDS = 900;

    interface Player extends Remote {
        Book bounce(Player other, Player self, Book prize, int left);

        Promise<Integer> turns();
    }

    interface PlayerSteps {
        Book pass(Player other, Player self, Book prize, int left);
    }

    static final class Bouncer extends Durable<PlayerSteps> implements Player, PlayerSteps {
        private int turns;

        @Override
        public Book bounce(Player other, Player self, Book prize, int left) {
            turns++;
            return left == 0 ? prize : after(Duration.ofMillis(10)).pass(other, self, prize, left);
        }

        @Override
        public Book pass(Player other, Player self, Book prize, int left) {
            return other.bounce(/* other= */ self, /* self= */ other, prize, left - 1);
        }

        @Override
        public Promise<Integer> turns() {
            return Promise.of(turns);
        }
    }

    enum Event {
        MOVES,
        RETIREMENT,
        RESTARTS,
        LOSS
    }

    private final Site site =
            new Site(World.plan().regions("east").nodesPerRegion(4).replicas(1).start());
    private final World world = site.world;
    private final Client client = site.clientOn(0);

    @Test
    void aLoopThatEndsInAReferenceRunsInConstantSpace() {
        Player ann = player("ann", 1);
        Book result = ann.bounce(player("bob", 3), ann, book(), Limits.PATH_PROMISES + 200);
        Promise<List<String>> written = result.write("first");
        List<Long> places = new ArrayList<>();
        while (!written.isSettled()) {
            places.add(world.census().places());
            world.run(Duration.ofMillis(100));
        }

        assertThat(client.await(written)).containsExactly("first");
        assertThat(places.getLast()).isLessThan(places.get(places.size() / 2) + 4);
    }

    @Test
    void aLoopWhoseVatsMoveTimeAndAgainRunsInConstantSpace() {
        Player ann = player("ann", 1);
        Player bob = player("bob", 3);
        Promise<List<String>> written =
                ann.bounce(bob, ann, book(), 2 * Limits.PATH_PROMISES).write("first");
        for (int move = 0; !written.isSettled(); move++) {
            world.run(Duration.ofSeconds(4));
            site.client.await(site.startMove("ann", 2 - move % 2));
        }

        assertThat(client.await(written)).containsExactly("first");
    }

    @ParameterizedTest
    @EnumSource
    void callsOnItsResultRunInOrderOrFail(Event event) {
        Player ann = player("ann", 1);
        Player bob = player("bob", 3);
        Book result = ann.bounce(bob, ann, book(), ROUNDS);
        Promise<List<String>> first = result.write("first");
        while (client.await(ann.turns()) < ROUNDS / 5) {
            world.run(Duration.ofMillis(5));
        }
        Promise<List<String>> second = result.write("second");
        assertThat(first.isSettled()).isFalse();

        switch (event) {
            case MOVES -> {
                for (int move = 0; move < 4; move++) {
                    site.client.await(site.startMove(move % 2 == 0 ? "ann" : "bob", (move + 2) % 4));
                }
            }
            case RETIREMENT -> {
                site.amend(new MetadataChange.Retire(List.of(1, 3), ""));
                world.runUntil(() -> world.map().isRetired(1) && world.map().isRetired(3));
            }
            case RESTARTS -> List.of(1, 3).forEach(site::restart);
            case LOSS -> site.abandon(3);
        }

        if (event == Event.LOSS) {
            assertThat(List.of(first, second))
                    .allMatch(call -> !site.failureOf(call).isEmpty());
        } else {
            assertThat(client.await(result.write("third"))).containsExactly("first", "second", "third");
            assertThat(client.await(ann.turns()) + client.await(bob.turns())).isEqualTo(ROUNDS + 1);
        }
        client.close();
        world.assertTablesEmpty();
    }

    private Book book() {
        return client.await(client.create(
                "book", Book.class, Blueprint.of(Site.Ledger.class).onKernel(2)));
    }

    private Player player(String name, int kernel) {
        return client.await(
                client.create(name, Player.class, Blueprint.of(Bouncer.class).onKernel(kernel)));
    }
}
