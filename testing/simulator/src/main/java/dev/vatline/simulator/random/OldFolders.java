package dev.vatline.simulator.random;

import dev.vatline.simulator.FaultSchedule;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;

/** Starts all nodes but the map's on old folders, demands that none serves, and puts the latest folders back. */
record OldFolders(World world, FaultSchedule schedule) {
    private static final Duration A_WHILE = Duration.ofSeconds(12);

    void play() {
        world.run(A_WHILE);
        List<SimulatedNode> running =
                world.nodes().stream().filter(SimulatedNode::isUp).toList();
        List<String> keepers = running.stream()
                .flatMap(node -> node.metadata().keepers().holders().stream())
                .map(world.map()::nameOf)
                .toList();
        List<SimulatedNode> nodes =
                running.stream().filter(node -> !keepers.contains(node.name())).toList();
        var old = nodes.stream().map(SimulatedNode::saveDisk).toList().iterator();
        world.run(A_WHILE);
        world.losePower();
        var latest = nodes.stream().map(SimulatedNode::saveDisk).toList().iterator();
        schedule.onOtherFolders(() -> {
            nodes.forEach(node -> node.restoreDisk(old.next()));
            nodes.forEach(SimulatedNode::restart);
            if (world.runUntil(
                    () -> nodes.stream().anyMatch(node -> !node.drivers().isEmpty()), A_WHILE)) {
                throw world.failure("a kernel served from old folders while the map was silent");
            }
            nodes.forEach(node -> node.restoreDisk(latest.next()));
        });
        world.heal();
    }
}
