package dev.vatline.simulator.random;

import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A region that has all replicas of its kernels. */
record DoomedRegion(World world, String name, SplittableRandom dice, boolean mayFailInward) implements Loss {
    /** Its paths fail one after another, so that others hear of frames that never arrive. */
    @Override
    public void strike() {
        List<Host> outside = new ArrayList<>(world.hosts());
        outside.removeAll(hostsIn(name));
        while (!outside.isEmpty() && dice.nextInt(20) > 0) {
            List<Host> some = hostsIn(outside.get(dice.nextInt(outside.size())).region());
            outside.removeAll(some);
            boolean isInward = mayFailInward && dice.nextBoolean();
            for (Host doomed : hostsIn(name)) {
                some.forEach(other -> world.network().freeze(isInward ? other : doomed, isInward ? doomed : other));
            }
            world.run(Duration.ofMillis(dice.nextInt(100, dice.nextBoolean() ? 400 : 2000)));
        }
        world.heal();
        isolate();
    }

    @Override
    public void isolate() {
        world.isolate(name);
    }

    @Override
    public MetadataChange.Abandon abandonment(Health health) {
        return new MetadataChange.Abandon(health.kernelsLostWith(name), name);
    }

    private List<Host> hostsIn(String region) {
        return world.hosts().stream()
                .filter(host -> host.region().equals(region))
                .toList();
    }
}
