package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.SimulatedNode;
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
class HintsTest {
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
    private final String name = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "vat-" + number)
            .filter(each -> Topology.hash(each) % world.kernelIds().size() == SOUTH)
            .findFirst()
            .orElseThrow();

    @BeforeEach
    void meetTheName() {
        create("first", WEST);
        assertThat(post()).isEqualTo("first");
        world.settle();
    }

    @Test
    void aPostNeedsNoShard() {
        var _ = world.isolate("south");

        assertThat(post()).isEqualTo("first");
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
    void aMinuteAfterAMoveAPostDoesNotNeedTheOldKernel() {
        move(1);
        world.run(Duration.ofMinutes(1));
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
    void aPostThatWentToTheOldKernelWaitsUntilThatIsBack() {
        move(1);
        world.run(Duration.ofSeconds(10));
        var cut = world.isolate("west");
        var answer = new Posts(client, 0).sendWithoutKey(name, "label");
        world.run(Duration.ofMinutes(2));
        assertThat(answer).isNotDone();
        assertThat(post()).isEqualTo("first");
        cut.mend();

        assertThat(world.await(answer)).isEqualTo("first");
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
