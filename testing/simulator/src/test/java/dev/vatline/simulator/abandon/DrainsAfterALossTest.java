package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which kernels a drain retires, after a region's loss and after an interruption. */
class DrainsAfterALossTest {
    private final Site site = new Site(World.plan().replicas(1).start());
    private final World world = site.world;

    @Test
    void aDrainRetiresAKernelThatHasAVatWhichALostKernelMade() {
        bringFromTheSouth("visitor", 4);
        site.abandonTheSouth();
        site.repair();

        List<Integer> surplus = surplusWithout("west-1");
        site.amend(new MetadataChange.Drain("west-1"));
        site.amend(new MetadataChange.Retire(surplus, ""));

        assertThat(surplus).containsExactly(4);
        world.runUntil(() -> world.map().hasRemoved("west-1") && world.map().isRetired(4));
        assertThat(site.writeFrom(1, "visitor", "first")).containsExactly("first");
    }

    @Test
    void aDrainThatWasInterruptedRetiresItsSurplusWhenItIsRepeated() {
        drainInTwoGoes();
    }

    private void drainInTwoGoes() {
        site.amend(new MetadataChange.Drain("west-1"));
        world.runUntil(() -> world.map().hasRemoved("west-1"));
        world.run(Duration.ofSeconds(5));

        assertThat(surplusWithout("west-1")).hasSize(1);
        site.amend(new MetadataChange.Retire(surplusWithout("west-1"), ""));
        world.run(Duration.ofSeconds(5));
        assertThat(surplusWithout("west-1")).isEmpty();
    }

    @Test
    void aDrainThatHadFinishedRetiresNoneThatALaterDrainKept() {
        drainInTwoGoes();
        site.amend(new MetadataChange.Drain("west-2"));
        world.runUntil(() -> world.map().hasRemoved("west-2"));

        assertThat(surplusWithout("west-1")).isEmpty();
        makeManyChanges();
        assertThat(surplusWithout("west-1")).isEmpty();
    }

    @Test
    void anInterruptedOneStillRetiresItsShareAfterAnotherHasFinished() {
        drain("west-1");
        List<Integer> second = surplusWithout("west-2");
        drain("west-2");
        site.amend(new MetadataChange.Retire(second, ""));
        world.run(Duration.ofSeconds(5));

        assertThat(surplusWithout("west-1")).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "the map lists only its latest changes", withExceptions = AssertionError.class)
    void anInterruptedDrainRetiresItsShareAfterManyOtherChanges() {
        drain("west-1");
        // The drain stays listed until a later entry has its second copy.
        makeManyChanges();
        makeManyChanges();

        assertThat(surplusWithout("west-1")).hasSize(1);
    }

    private void drain(String node) {
        site.amend(new MetadataChange.Drain(node));
        world.runUntil(() -> world.map().hasRemoved(node));
        world.run(Duration.ofSeconds(5));
    }

    private void makeManyChanges() {
        for (int pair = 0; pair < 16; pair++) {
            site.amend(new MetadataChange.Retire(List.of(8), "south"));
            site.amend(new MetadataChange.Keep(List.of(8)));
        }
        world.run(Duration.ofSeconds(5));
    }

    private void bringFromTheSouth(String name, int kernel) {
        site.create(name, kernel + 3);
        site.move(name, kernel);
    }

    private List<Integer> surplusWithout(String node) {
        return world.leaderOf(0).metadata().kernelsTooManyWithout(node, _ -> 0);
    }
}
