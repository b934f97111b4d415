package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class NodeScaleTest {
    private static final int LARGE_REGION = Integer.getInteger("vatline.nodesPerRegion", 48);
    private static final int SECONDS = 6;

    private record Idle(long medianPackets, long mostPackets, int medianConnections) {}

    @Test
    void anIdleNodeDoesNoMoreInALargerCluster() {
        Idle small = idle(12);
        Idle large = idle(LARGE_REGION);

        assertThat(large.medianPackets).isLessThanOrEqualTo(small.medianPackets * 11 / 10);
        assertThat(large.medianConnections).isLessThanOrEqualTo(small.medianConnections + 1);
        assertThat(large.mostPackets - small.mostPackets)
                .as("the leading keeper answers one check-in from each node every three seconds")
                .isLessThanOrEqualTo(3L * LARGE_REGION * SECONDS / 3);
    }

    private static Idle idle(int nodesPerRegion) {
        World world = World.plan().nodesPerRegion(nodesPerRegion).start();
        world.run(Duration.ofSeconds(SECONDS));
        long[] packets = world.nodes().stream()
                .mapToLong(node -> -node.host().packetsSent())
                .toArray();
        world.run(Duration.ofSeconds(SECONDS));
        Arrays.setAll(packets, i -> packets[i] + world.nodes().get(i).host().packetsSent());
        Arrays.sort(packets);
        int[] connections = world.nodes().stream()
                .map(SimulatedNode::host)
                .mapToInt(host -> host.openConnections())
                .sorted()
                .toArray();
        return new Idle(packets[packets.length / 2], packets[packets.length - 1], connections[connections.length / 2]);
    }
}
