package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.overload.Flooder.Score;
import java.time.Duration;
import java.util.List;

/** A world in which to make pumps and sinks, and to check on them. */
final class Waterworks {
    final World world;
    final Client client;
    private int vats;

    Waterworks(Plan plan, Caps caps) {
        world = plan.settings(Settings.DEFAULT.with(caps)).start();
        client = world.client(world.nodes().getFirst().host().region());
    }

    /** Kernels 0, 1 and 2, in a region each, with disks that cost nothing. */
    Waterworks(Caps caps) {
        this(
                World.plan()
                        .nodesPerRegion(1)
                        .replicas(1)
                        .delays(Duration.ZERO, Duration.ofMillis(40))
                        .instantDisks(),
                caps);
    }

    Flooder pumpOn(int kernel) {
        return make(Flooder.class, Pump.class, kernel);
    }

    Sink sinkOn(int kernel) {
        return make(Sink.class, Counter.class, kernel);
    }

    String nextName() {
        return "vat " + vats;
    }

    List<Backlog> backlogs(int kernel) {
        return world.kernel(kernel).backlogs(1_000);
    }

    /** Each message either ran or was refused, and those that ran were the first, in order. Returns how many. */
    int assertAccountedFor(Flooder pump, Sink sink, int count) {
        Score score = client.await(pump.score());
        int taken = client.await(sink.taken());
        if (!score.equals(new Score(count, taken, count - taken, ""))) {
            throw world.failure("of " + count + " messages " + taken + " were taken, and the sender has " + score);
        }
        return taken;
    }

    void assertDrained() {
        world.assertTablesEmpty();
        assertThat(world.kernelIds()).flatMap(this::backlogs).isEmpty();
    }

    private <T extends Remote> T make(Class<T> type, Class<? extends Durable<?>> program, int kernel) {
        String name = nextName();
        vats++;
        return client.await(client.create(name, type, Blueprint.of(program).onKernel(kernel)));
    }
}
