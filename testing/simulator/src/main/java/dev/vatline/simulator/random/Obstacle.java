package dev.vatline.simulator.random;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.util.List;
import java.util.SplittableRandom;

/** What holds up a part of a {@link BystanderRun}'s cluster. None touches the east. */
enum Obstacle {
    /** The last node, which has its kernel's only replica, is cut off. */
    LONE_NODE,
    /** The south is cut off, with all the replicas of its kernels. */
    REGION,
    /** The south is cut off, and every kernel has most of its replicas elsewhere. */
    SPREAD_REGION,
    /** The vats whose names have a prefix are paused. */
    PAUSE;

    static final String PAUSED = "held/";

    Plan plan(SplittableRandom dice) {
        Plan plan = World.plan().programs(Bystander.class.getClassLoader());
        if (this == SPREAD_REGION) {
            return plan.spreadReplicas().nodesPerRegion(2).replicas(dice.nextBoolean() ? 3 : 6);
        }
        return this != LONE_NODE && dice.nextInt(4) == 0
                ? plan.nodesPerRegion(3).replicas(3)
                : plan.nodesPerRegion(dice.nextInt(1, 3)).replicas(1);
    }

    /** The kernels that it stops. */
    List<Integer> kernels(World world) {
        return switch (this) {
            case LONE_NODE -> List.of(world.kernelIds().getLast());
            case REGION ->
                world.map().liveKernels().stream()
                        .filter(seat -> seat.region().equals("south"))
                        .map(ReplicaSet::kernel)
                        .toList();
            case SPREAD_REGION, PAUSE -> List.of();
        };
    }

    void raise(World world) {
        switch (this) {
            case LONE_NODE -> {
                Host lone = world.nodes().getLast().host();
                var _ = world.network()
                        .partition(
                                List.of(lone),
                                world.hosts().stream()
                                        .filter(host -> !host.equals(lone))
                                        .toList());
            }
            case REGION, SPREAD_REGION -> world.isolate("south");
            case PAUSE -> setPaused(world, true);
        }
    }

    void remove(World world) {
        world.heal();
        if (this == PAUSE) {
            setPaused(world, false);
        }
    }

    private static void setPaused(World world, boolean isPaused) {
        AdminClient operator = world.operator("east");
        world.await(operator.ask(new AdminRequest.Amend(new MetadataChange.Pause(PAUSED + "*", isPaused))))
                .expect(AdminReply.Done.class);
        var _ = world.await(operator.awaitMap(AdminClient.ELECTION_PATIENCE));
    }
}
