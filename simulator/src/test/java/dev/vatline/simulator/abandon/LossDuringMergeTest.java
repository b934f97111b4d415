package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.kernel.Settings;
import dev.vatline.node.Tuning;
import dev.vatline.node.charter.Amendment;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Kernel 4 is being merged into a neighbour. No copy or diversion saves the frame that it is to lose. With three replicas
 * the two keep their own leading nodes, so that a path to one can be cut.
 */
class LossDuringMergeTest {
    private static final int RETIRING = 4;

    private final Site site = new Site(World.plan()
            .replicas(3)
            .tuning(new Tuning(Settings.DEFAULT, 3_000, 60_000, 32, false, 10_000).withoutDiversions())
            .start());
    private final World world = site.world;

    /** Kernel 2's answer is held up, which keeps the merge from starting until the heir's frame is stuck. */
    @Test
    void theRepairsAndTheMergeBothEndThoughAFrameFromTheHeirFollowsALostOne() {
        Book book = site.book("book", RETIRING);
        Book giver = site.book("giver", 6);
        Book keeper = site.book("keeper", 3);
        site.client.await(giver.keep(book));
        site.move("book", 0);
        site.restart(6);
        Cut late = world.network().freeze(hostOf(2), hostOf(RETIRING));
        site.amend(new Amendment.Retire(List.of(RETIRING), ""));
        world.runUntil(() -> world.map().isAnyMerging());
        assertThat(world.map().destinationOf(RETIRING)).isEqualTo(3);
        world.run(Duration.ofSeconds(2));
        world.network().freeze(hostOf(6), hostOf(RETIRING));
        site.client.await(giver.passKept(keeper));
        Promise<List<String>> stuck = keeper.writeKept("second");
        world.run(Duration.ofMillis(200));
        world.nodesIn("south").forEach(SimulatedNode::destroy);
        late.mend();

        site.abandonTheSouth();

        assertThat(site.failureOf(stuck)).isEqualTo("Stranded");
        world.runUntil(() -> world.map().isRetired(RETIRING));
        assertThat(site.failureOf(keeper.writeKept("third"))).isEqualTo("Stranded");
        assertThat(site.writeFrom(1, "book", "last")).containsExactly("last");
    }

    private Host hostOf(int kernel) {
        return world.leaderOf(kernel).host();
    }
}
