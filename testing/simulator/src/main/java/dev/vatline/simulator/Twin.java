package dev.vatline.simulator;

import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A second machine that runs under a node's name for a while, on an empty disk or a copy of the node's. It may get the node's
 * address, and each other node may be able to reach only one of the two.
 */
final class Twin {
    private final World world;
    private final SimulatedNode original;
    private final SimulatedNode copy;
    private final List<Cut> cuts = new ArrayList<>();

    Twin(World world, SimulatedNode original, RandomGenerator random) {
        this.world = world;
        this.original = original;
        SimulatedNetwork network = world.network();
        copy = world.startUnlistedTwin(original);
        world.trace().note(copy + " starts under the name " + original);
        if (random.nextInt(4) > 0) {
            copy.restoreDisk(original.saveDisk());
            copy.restart();
        }
        if (random.nextInt(4) > 0) {
            world.trace().note(copy + " gets the address of " + original);
            network.readdress(original.host(), copy.host());
        }
        for (SimulatedNode other : world.nodes()) {
            if (!other.equals(original) && random.nextBoolean()) {
                Host hidden = random.nextInt(3) == 0 ? copy.host() : original.host();
                world.trace().note(hidden + " is cut off from " + other);
                cuts.add(network.partition(List.of(hidden), List.of(other.host())));
            }
        }
    }

    /** Switches it off for good. What it alone has acknowledged is gone, so the original's disk may now be an old one. */
    void end() {
        // A process that exited would otherwise be started again by its supervisor.
        copy.restart();
        copy.losePower();
        world.network().readdress(original.host(), original.host());
        cuts.forEach(Cut::mend);
    }
}
