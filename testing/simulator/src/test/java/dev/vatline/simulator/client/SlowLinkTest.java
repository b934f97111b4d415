package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bytes that are moving count as life, however long their packet takes. */
class SlowLinkTest {
    interface Scanner extends Remote {
        Promise<Integer> scan(byte[] page);
    }

    private static final long TICK_NANOS = 100_000_000;
    private static final int BYTES_A_TICK = 200;

    private final World world = World.plan().regions("east").start();
    private int dials;

    @Test
    void aResultThatTakesAMinuteToArriveComesOnItsFirstConnection() {
        SimulatedClient process = world.clientProcess("far", "east");
        Dialer slow = (address, loop, listener) -> {
            dials++;
            return process.host().dial(address, loop, new Trickle(loop, listener));
        };
        ClientOptions options = ClientOptions.of(List.of(Host.addressOf("east-0")), null, World.TOKEN);
        Client client = Client.open(options, process.loop(), slow, world.random(), world::runUntil);
        Desk desk = ClientTestBase.desk(client, "desk", 1);
        var load = client.<byte[]>newPromise();
        int dialsBefore = dials;

        load.resolver().resolve(new byte[120_000]);
        byte[] echoed = client.await(load.promise(), Duration.ofMinutes(2));

        assertThat(echoed).hasSize(120_000);
        assertThat(client.await(desk.note(1))).isOne();
        assertThat(dials).isEqualTo(dialsBefore);
    }

    /** A node that is short of room closes a client that has been silent for five seconds. */
    @Test
    void aClientThatDownloadsIsNeverSilentForLong() {
        SimulatedClient process = world.clientProcess("far", "east");
        Dialer slow = (address, loop, listener) -> process.host().dial(address, loop, new Trickle(loop, listener));
        ClientOptions options = ClientOptions.of(List.of(Host.addressOf("east-0")), null, World.TOKEN);
        Client client = Client.open(options, process.loop(), slow, world.random(), world::runUntil);
        var _ = ClientTestBase.desk(client, "desk", 1);
        List<Long> nanos = new ArrayList<>();
        world.network().tap((from, to, _) -> {
            if (from.equals(process.host()) && to.equals(world.node("east-0").host())) {
                nanos.add(world.nowNanos());
            }
        });
        var load = client.<byte[]>newPromise();

        load.resolver().resolve(new byte[120_000]);
        client.await(load.promise(), Duration.ofMinutes(2));
        nanos.add(world.nowNanos());

        assertThat(nanos.getLast() - nanos.getFirst()).isGreaterThan(500 * TICK_NANOS);
        assertThat(IntStream.range(1, nanos.size()).mapToLong(index -> nanos.get(index) - nanos.get(index - 1)))
                .allMatch(gapNanos -> gapNanos < 30 * TICK_NANOS);
    }

    @Test
    void aWorkerStaysAliveThoughItPassesAnOldCallbackDuringADownload() {
        SimulatedClient process = world.clientProcess("far", "east");
        Dialer slow = (address, loop, listener) -> process.host().dial(address, loop, new Trickle(loop, listener));
        ClientOptions options = ClientOptions.of(List.of(Host.addressOf("east-0")), null, World.TOKEN);
        Client worker = Client.open(options, process.loop(), slow, world.random(), world::runUntil);
        Desk desk = ClientTestBase.desk(worker, "desk", 1);
        Desk.Listener callback = Promise::of;
        Desk.Listener passed = worker.export(Desk.Listener.class, callback);
        worker.await(desk.listen(passed));
        worker.release(passed);
        world.run(Duration.ofSeconds(1));
        world.createService("scans", ServicePolicy.DEFAULT.withAttempts(1));
        worker.serve("scans", Scanner.class, page -> Promise.of(page.length));
        world.run(Duration.ofSeconds(1));

        Promise<Integer> answer =
                world.client("east").lookup("scans", Scanner.class).scan(new byte[20_000]);
        world.run(Duration.ofSeconds(1));
        var _ = desk.listen(worker.export(Desk.Listener.class, callback));
        world.runUntil(answer::isSettled);

        assertThat(answer.failure()).isEmpty();
    }

    /** Hands over what a connection receives at 2 kB a second. */
    private static final class Trickle implements Connection.Listener {
        private final Loop loop;
        private final Connection.Listener listener;
        private final Queue<byte[]> packets = new ArrayDeque<>();

        Trickle(Loop loop, Connection.Listener listener) {
            this.loop = loop;
            this.listener = listener;
        }

        @Override
        public void received(Connection connection, byte[] packet) {
            packets.add(packet);
            if (packets.size() == 1) {
                pass(connection, packet.length);
            }
        }

        @Override
        public void closed(Connection connection, String reason) {
            listener.closed(connection, reason);
        }

        private void pass(Connection connection, int missingBytes) {
            if (missingBytes > BYTES_A_TICK) {
                listener.receiving(connection);
                loop.schedule(TICK_NANOS, () -> pass(connection, missingBytes - BYTES_A_TICK));
                return;
            }
            listener.received(connection, packets.remove());
            if (!packets.isEmpty()) {
                pass(connection, packets.element().length);
            }
        }
    }
}
