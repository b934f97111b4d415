package dev.vatline.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.function.IntFunction;

/** What the examples' tests share: a small cluster, and a crash that they can put at any write. */
public final class Crashes {
    /** The kernels that west-0 and south-0 lead. Clients are in east. */
    public static final int WEST = 3;

    public static final int SOUTH = 6;

    private boolean happened;

    private Crashes() {}

    /** The kernel's leader loses power just before its {@code write}th write or sync, and is back a second later. */
    public static Crashes atWrite(World world, int kernel, int write) {
        Crashes crash = new Crashes();
        SimulatedNode node = world.leaderOf(kernel);
        node.losePowerAtWrite(write, () -> {
            crash.happened = true;
            world.after(Duration.ofSeconds(1), node::restart);
        });
        return crash;
    }

    /**
     * Runs a story once for each write that it causes on a node, with the crash there and a seed of its own.
     *
     * @return how many crashes that was
     */
    public static int atEveryWrite(IntFunction<Crashes> story) {
        int write = 1;
        while (story.apply(write).happened) {
            write++;
            assertThat(write).as("writes in one story").isLessThan(500);
        }
        return write - 1;
    }

    public boolean happened() {
        return happened;
    }

    /** Fails unless, with every node back, nothing waits and no failure went unseen. */
    public static void assertAtRest(World world) {
        // Healing calls off a crash that is still to come, so the last writes are made first.
        world.settle();
        world.heal();
        world.assertTablesEmpty();
        assertThat(world.census().continuations()).as("steps that wait").isZero();
        assertThat(world.census().failures()).as("failures that nobody saw").isZero();
    }
}
