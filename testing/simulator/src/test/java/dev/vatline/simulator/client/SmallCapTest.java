package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SmallCapTest {
    interface Sink extends Remote {
        Promise<Integer> take(byte[] bytes);
    }

    @Test
    void aClientIsNotCutForItsCallersMessages() {
        Caps caps = new Caps(1 << 20, 4 << 20, 16L << 30, 64 << 10, 1_000_000);
        World world = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .delays(Duration.ofMillis(20), Duration.ofMillis(20))
                .settings(Settings.DEFAULT.with(caps))
                .start();
        Client server = world.client("east");
        server.await(server.create("relay", Relay.class, Blueprint.of(Holder.class, server.export(Sink.class, (Sink)
                bytes -> Promise.of(bytes.length)))));
        List<Sink> sinks = Stream.generate(() -> world.client("east"))
                .limit(24)
                .map(caller -> caller.await(caller.lookup("relay", Relay.class).sink()))
                .toList();

        List<Promise<Integer>> results =
                sinks.stream().map(sink -> sink.take(new byte[300_000])).toList();
        for (int request = 0; request < 200; request++) {
            // Some of these cross calls that are on their way to it.
            var _ = server.list("", "", 1);
            world.run(Duration.ofMillis(5));
        }
        world.runUntil(() -> results.stream().allMatch(Promise::isSettled));

        assertThat(results)
                .flatMap(result -> result.failure().stream().toList())
                .isEmpty();
    }

    interface Relay extends Remote {
        Sink sink();
    }

    static final class Holder extends Durable<Void> implements Relay {
        private final Sink sink;

        Holder(Sink sink) {
            this.sink = sink;
        }

        @Override
        public Sink sink() {
            return sink;
        }
    }
}
