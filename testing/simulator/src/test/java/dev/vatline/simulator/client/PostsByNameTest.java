package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host in the east has met a name whose shard is in the south, and whose vat is in the west. */
class PostsByNameTest {
    private static final int WEST = 4;
    private static final int SOUTH = 7;

    interface Tenant extends Remote {
        Promise<String> label();
    }

    static final class Labelled extends Durable<Void> implements Tenant {
        private final String label;

        Labelled(String label) {
            this.label = label;
        }

        @Override
        public Promise<String> label() {
            return Promise.of(label);
        }
    }

    private final World world = World.plan().start();
    private final Client client =
            world.clientProcess("port", "east", options -> options.onKernel(0)).client();
    private final String name = nameInShard("vat-", SOUTH);

    @BeforeEach
    void meetTheName() {
        create("first", WEST);
        assertThat(post()).isEqualTo("first");
        world.settle();
    }

    @Test
    void aPostToAVatThatHasEndedFindsNone() {
        client.await(client.end(name));

        assertThat(post()).isEqualTo("NoSuchVat");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, WEST, SOUTH})
    void aPostReachesTheNextVatOfThatName(int kernel) {
        client.await(client.end(name));
        create("second", kernel);

        assertThat(post()).isEqualTo("second");
    }

    @Test
    void aPostReachesTheNextVatThoughTheFirstMovedBeforeItEnded() {
        move(1);
        assertThat(post()).isEqualTo("first");
        client.await(client.end(name));
        create("second", WEST);

        assertThat(post()).isEqualTo("second");
    }

    @Test
    void aPostDoesNotNeedTheKernelThatItsVatHasJustLeft() {
        move(1);
        world.settle();
        var _ = world.isolate("west");

        assertThat(post()).isEqualTo("first");
    }

    @Test
    void noPostReachesAnEndedVatThoughItsShardWasCutOffFromIt() {
        var cut = world.network().partition(hostsIn("west"), hostsIn("south"));
        Promise<Void> ended = client.end(name);
        Promise<Tenant> next = Promise.of(client.create(
                name, Tenant.class, Blueprint.of(Labelled.class, "second").onKernel(1)));
        for (int round = 0; round < 100; round++) {
            boolean hasEnded = ended.isSettled();
            boolean hasNext = next.isSettled();
            Object answer = post();
            assertThat(hasEnded && answer.equals("first")).isFalse();
            assertThat(!hasNext || answer.equals("second")).isTrue();
            if (round == 50) {
                cut.mend();
            }
        }
        client.await(next);

        assertThat(post()).isEqualTo("second");
    }

    @Test
    void aKeyedPostRunsThoughTheKernelThatItsVatHasJustLeftIsLostBeforeItsRetry() {
        move(1);
        world.run(Duration.ofSeconds(10));
        var _ = world.isolate("west");
        Posts port = new Posts(client, 0);
        var post = port.of(nameInShard("key-", 0), name, "label");
        var _ = port.send(post);
        world.run(Duration.ofSeconds(5));
        SimulatedSalvage tools = new SimulatedSalvage(world, "east");
        while (!(tools.abandon("west") instanceof AdminReply.Done)) {
            world.run(Duration.ofSeconds(1));
        }
        tools.start().run(false);

        assertThat(world.await(port.send(post))).isEqualTo("first");
    }

    private String nameInShard(String prefix, int shard) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> prefix + number)
                .filter(each -> Topology.hash(each) % world.kernelIds().size() == shard)
                .findFirst()
                .orElseThrow();
    }

    private List<Host> hostsIn(String region) {
        return world.nodesIn(region).stream().map(SimulatedNode::host).toList();
    }

    private void move(int kernel) {
        client.await(client.frontDesk().move(Move.to(name, kernel, Move.Authority.FORCED)));
    }

    private void create(String label, int kernel) {
        client.await(client.create(
                name, Tenant.class, Blueprint.of(Labelled.class, label).onKernel(kernel)));
    }

    private Object post() {
        return world.await(new Posts(client, 0).sendWithoutKey(name, "label"));
    }
}
