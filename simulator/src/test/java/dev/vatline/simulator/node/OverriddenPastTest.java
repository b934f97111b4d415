package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What an override has given up is never held against its kernel again. */
class OverriddenPastTest {
    private static final int WESTERN = 3;
    private static final int LOST_CALLS = 40;
    private static final Duration A_WHILE = Duration.ofSeconds(15);
    private static final Duration LONG = Duration.ofSeconds(80);

    private World world;
    private int kernel;
    private String region;
    private String name;
    private int clients;

    @Test
    void otherNodesDoNotRemindTheOnlyKeeperOfIt() {
        start(1, 0, "east");
        Map<SimulatedNode, Image> old =
                Map.of(world.node("east-0"), world.node("east-0").saveDisk());
        makeCallsToLose();
        putBack(old);

        assertThat(override()).isEqualTo(new AdminReply.Done());
        assertThat(count(2)).isEqualTo(2);
        assertGoesOnServing();
    }

    @Test
    void norDoKeepersThatWereOutOfReachForLong() {
        start(3, WESTERN, "west");
        Map<SimulatedNode, Image> old = saveDisks();
        makeCallsToLose();
        putBack(old);
        Cut cut = world.isolate("west");

        assertThat(override()).isEqualTo(new AdminReply.Done());
        assertThat(count(2)).isEqualTo(2);
        world.run(LONG);
        cut.mend();
        assertGoesOnServing();
    }

    @Test
    void itOutlastsARestartAtOnce() {
        start(3, WESTERN, "west");
        Map<SimulatedNode, Image> old = saveDisks();
        makeCallsToLose();
        putBack(old);
        Cut cut = world.isolate("west");

        assertThat(override()).isEqualTo(new AdminReply.Done());
        assertThat(count(2)).isEqualTo(2);
        world.nodesIn("west").forEach(SimulatedNode::crash);
        cut.mend();
        world.heal();
        world.run(A_WHILE);
        assertGoesOnServing();
    }

    @Test
    void foldersFromBeforeItAreOldHoweverLongTheirLogs() {
        start(3, WESTERN, "west");
        Map<SimulatedNode, Image> old = saveDisks();
        makeCallsToLose();
        Map<SimulatedNode, Image> givenUp = saveDisks();
        putBack(old);
        override();
        count(2);
        world.run(A_WHILE);

        putBack(givenUp);
        assertThat(serves()).isFalse();
        assertThat(override()).isEqualTo(new AdminReply.Done());
        assertThat(count(LOST_CALLS + 2)).isEqualTo(LOST_CALLS + 2);
        assertGoesOnServing();
    }

    /** The vat's name is listed by its own kernel, which therefore has no link. */
    private void start(int replicas, int ofKernel, String inRegion) {
        world = World.plan().replicas(replicas).start();
        kernel = ofKernel;
        region = inRegion;
        name = kernel == WESTERN ? "escrow" : "fund";
        try (Client client = client()) {
            client.await(Traffic.create(client, name, kernel).count(1));
        }
        world.settle();
    }

    private void makeCallsToLose() {
        try (Client client = client()) {
            Tally tally = client.lookup(name, Tally.class);
            for (int call = 0; call < LOST_CALLS; call++) {
                client.await(tally.count(2 + call));
            }
        }
        world.run(Duration.ofSeconds(10));
    }

    private AdminReply override() {
        return new Operator(world, region).ask(new AdminRequest.OverrideGate(kernel));
    }

    private long count(long number) {
        try (Client client = client()) {
            return client.await(client.lookup(name, Tally.class).count(number));
        }
    }

    private Client client() {
        return world.clientProcess("caller-" + clients++, region, options -> options.onKernel(kernel))
                .client();
    }

    private void assertGoesOnServing() {
        world.run(LONG);
        assertThat(serves())
                .as(
                        "it serves, and the problems are %s",
                        new Operator(world, region).health().problems())
                .isTrue();
    }

    private boolean serves() {
        return world.nodes().stream().flatMap(node -> node.drivers().stream()).anyMatch(each -> each.id() == kernel);
    }

    private Map<SimulatedNode, Image> saveDisks() {
        Map<SimulatedNode, Image> disks = new LinkedHashMap<>();
        world.nodesIn(region).forEach(node -> disks.put(node, node.saveDisk()));
        return disks;
    }

    private void putBack(Map<SimulatedNode, Image> disks) {
        disks.forEach(SimulatedNode::restoreDisk);
        world.heal();
        world.run(A_WHILE);
    }
}
