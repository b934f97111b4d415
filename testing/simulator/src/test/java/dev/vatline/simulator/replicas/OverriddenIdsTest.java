package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The world outside may know the ids of commits that an override gives up. */
class OverriddenIdsTest {
    interface Mint extends Remote {
        Promise<List<Long>> ids();
    }

    static final class Press extends Durable<Void> implements Mint {
        @Override
        public Promise<List<Long>> ids() {
            return Promise.of(
                    LongStream.range(0, 1000).map(_ -> uniqueId()).boxed().toList());
        }
    }

    private static final int KERNEL = 3;
    private static final Duration A_WHILE = Duration.ofSeconds(15);

    /** It is listed by that same kernel, so no other can contradict it. */
    private static final String NAME = "escrow";

    private final List<Long> given = new ArrayList<>();
    private World world;
    private int clients;

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void noneComesAgainFromOldFoldersHoweverOftenTheyArePutBack(int replicas) {
        start(replicas);
        List<SimulatedNode> west = world.nodesIn("west");
        List<Image> old = west.stream().map(SimulatedNode::saveDisk).toList();
        for (int overrides = 0; overrides < 3; overrides++) {
            takeIds();
            for (int i = 0; i < west.size(); i++) {
                west.get(i).restoreDisk(old.get(i));
            }
            override();
        }
        takeIds();

        assertThat(given).doesNotHaveDuplicates();
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void noneComesAgainFromEmptyFolders(int replicas) {
        start(replicas);
        for (int overrides = 0; overrides < 2; overrides++) {
            takeIds();
            world.nodesIn("west").forEach(SimulatedNode::destroy);
            override();
            create();
        }
        takeIds();

        assertThat(given).doesNotHaveDuplicates();
    }

    private void start(int replicas) {
        world = World.plan().replicas(replicas).start();
        create();
    }

    private void create() {
        try (Client client = client()) {
            client.await(
                    client.create(NAME, Mint.class, Blueprint.of(Press.class).onKernel(KERNEL)));
        }
        world.run(A_WHILE);
    }

    private void takeIds() {
        try (Client client = client()) {
            given.addAll(client.await(client.lookup(NAME, Mint.class).ids()));
        }
        world.run(A_WHILE);
    }

    private void override() {
        world.heal();
        world.run(A_WHILE);
        assertThat(new Operator(world, "east").ask(new AdminRequest.OverrideGate(KERNEL, OverrideConsent.TO_LOSS)))
                .isEqualTo(new AdminReply.Done());
        world.run(A_WHILE);
    }

    private Client client() {
        return world.clientProcess("caller-" + clients++, "west", options -> options.onKernel(KERNEL))
                .client();
    }
}
