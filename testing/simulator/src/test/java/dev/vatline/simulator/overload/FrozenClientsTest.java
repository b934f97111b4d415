package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.Caps;
import dev.vatline.platform.Connection;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FrozenClientsTest {
    private static final int RESULT_BYTES = 100 << 10;

    @Test
    void frozenClientsGiveTheirRoomToASoundOneAndLoseNoResult() {
        Waterworks works = new Waterworks(Caps.DEFAULT.forHeap(64 << 20, 8));
        World world = works.world;
        String name = works.nextName();
        Sink sink = works.sinkOn(1);
        Host node = world.leaderOf(works.client.kernel()).host();
        List<Promise<byte[]>> results = new ArrayList<>();
        List<Cut> cuts = new ArrayList<>();
        for (int number = 0; number < 8; number++) {
            SimulatedClient frozen =
                    world.clientProcess("frozen-" + number, "east", options -> options.onKernel(works.client.kernel()));
            Client client = frozen.client();
            Sink own = client.await(client.lookup(name, Sink.class));
            cuts.add(world.network().freeze(node, frozen.host()));
            results.add(own.give(RESULT_BYTES));
            results.add(own.give(RESULT_BYTES));
            world.run(Duration.ofMillis(50));
            cuts.add(world.network().freeze(frozen.host(), node));
        }

        Promise<byte[]> sound = sink.give(RESULT_BYTES);
        // The room holds two of them at a time, and each pair has about six seconds.
        world.run(Duration.ofSeconds(30));
        assertThat(sound.isSettled()).isTrue();

        cuts.forEach(Cut::mend);
        world.runUntil(() -> results.stream().allMatch(Promise::isSettled));
        assertThat(results).allMatch(Promise::succeeded);
    }

    /** The node cannot tell them from ones that are reading slowly. */
    @Test
    void silentClientsOfTheLastReleaseKeepTheirConnections() {
        Waterworks works = new Waterworks(
                World.plan().regions("east").nodesPerRegion(1).replicas(1).clusterVersion(Versions.V6),
                Caps.DEFAULT.forHeap(64 << 20, 8));
        World world = works.world;
        String name = works.nextName();
        Sink sink = works.sinkOn(0);
        Host node = world.leaderOf(0).host();
        List<Host> hosts = new ArrayList<>();
        for (int number = 0; number < 8; number++) {
            SimulatedClient process = world.clientProcess("old-" + number, "east");
            Client client = Client.open(
                    ClientOptions.of(List.of(Host.addressOf("east-0")), null, World.TOKEN)
                            .onKernel(0),
                    process.loop(),
                    (address, loop, listener) -> {
                        var connection = new OfLastRelease(listener);
                        connection.inner = process.host().dial(address, loop, connection);
                        return connection;
                    },
                    world.random(),
                    world::runUntil);
            Sink own = client.await(client.lookup(name, Sink.class));
            var _ = world.network().freeze(node, process.host());
            var _ = own.give(RESULT_BYTES);
            var _ = own.give(RESULT_BYTES);
            world.run(Duration.ofMillis(100));
            var _ = world.network().freeze(process.host(), node);
            hosts.add(process.host());
        }
        List<FromNode> told = new ArrayList<>();
        world.network().tap((_, to, packet) -> {
            if (hosts.contains(to)) {
                told.add(FromNode.decode(packet));
            }
        });

        var _ = sink.give(RESULT_BYTES);
        world.run(Duration.ofSeconds(15));

        assertThat(told).noneMatch(FromNode.Refused.class::isInstance);
    }

    /** Says in its hello that it speaks no version past 6. */
    private static final class OfLastRelease implements Connection, Connection.Listener {
        private final Listener listener;
        private Connection inner;

        OfLastRelease(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void greet(Function<@Nullable String, byte[]> hello) {
            inner.greet(node -> {
                var said = (ToNode.Hello) ToNode.decode(hello.apply(node));
                var versions = new Versions(Versions.V5, Versions.V6);
                return new ToNode.Hello(said.version(), said.cluster(), said.token(), said.mapVersion(), versions)
                        .encode();
            });
        }

        @Override
        public void received(Connection from, byte[] packet) {
            listener.received(this, packet);
        }

        @Override
        public void closed(Connection from, String reason) {
            listener.closed(this, reason);
        }

        @Override
        public void send(byte[] packet) {
            inner.send(packet);
        }

        @Override
        public long backlogBytes() {
            return inner.backlogBytes();
        }

        @Override
        public void close() {
            inner.close();
        }
    }
}
