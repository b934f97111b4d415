package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
}
