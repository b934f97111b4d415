package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.charter.Amendment;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A folder goes back in the middle of a merge. The retiring kernel loses commits that others have seen, and its heir loses none. */
class OldFoldersInAMergeTest {
    private static final int RETIRING = 6;
    private static final int HEIR = 7;

    private final Site site = Site.large();
    private final World world = site.world;

    @BeforeEach
    void loseHistory() {
        site.client.await(site.book("book", HEIR).write("first"));
        site.amend(new Amendment.Retire(List.of(RETIRING), ""));
        world.runUntil(() -> world.map().isAnyMerging());
        SimulatedNode node = world.leaderOf(HEIR);
        world.network().freeze(world.leaderOf(4).host(), node.host());
        Image old = node.saveDisk();
        world.run(Duration.ofSeconds(1));
        node.restoreDisk(old);
        world.heal();
        world.run(Duration.ofSeconds(30));
        Health health = new Health(
                (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status())));
        assertThat(health.problems())
                .filteredOn(problem -> problem.contains("has lost history"))
                .singleElement()
                .asString()
                .startsWith("kernel " + RETIRING);
    }

    @Test
    void bothCanBeAbandonedThoughTheirNodeRuns() {
        site.amend(new Amendment.Abandon(List.of(RETIRING, HEIR), ""));
        site.repair();

        site.create("book", 0);
        assertThat(site.writeFrom(1, "book", "anew")).containsExactly("anew");
    }

    @Test
    @ExpectedToFail("an heir cannot drop a part of a hand-over, so it is abandoned too")
    void theHeirsVatsOutliveIt() {
        site.amend(new Amendment.Abandon(List.of(RETIRING), ""));
        site.repair();

        assertThat(site.writeFrom(1, "book", "second")).containsExactly("first", "second");
    }
}
