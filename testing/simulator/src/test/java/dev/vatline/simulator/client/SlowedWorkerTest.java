package dev.vatline.simulator.client;

import static dev.vatline.simulator.client.ClientTestBase.desk;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.client.Worker;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A process serves a service, and also floods a promise that another client holds back. */
class SlowedWorkerTest {
    private static final Duration PAUSE = Duration.ofMillis(1);
    private static final int LOAD_BYTES = 5_000;

    private final World world = World.plan()
            .regions("east")
            .settings(Settings.DEFAULT.with(new Caps(64 << 10, 16 << 20, 64 << 20, 16 << 10, 10_000)))
            .start();
    private final Client caller = world.client("east");
    private final Desk sink = desk(caller, "sink", 1);
    private final Deferred<Desk> gate = caller.newPromise();
    private final Client server = world.client("east");
    private final Desk held;
    private final Desk.Listener service;

    SlowedWorkerTest() {
        caller.await(desk(caller, "front", 1).setNext(gate.promise().as(Desk.class)));
        held = server.await(server.lookup("front", Desk.class)).next();
        world.createService("mail", ServicePolicy.DEFAULT.withAttempts(1));
        service = caller.await(caller.lookup("mail", Desk.Listener.class));
    }

    @Test
    void anAnswerDoesNotWaitForAnotherThreadsFlood() {
        server.serve("mail", Desk.Listener.class, Promise::of);
        List<Long> millis = new ArrayList<>();
        for (int second = 1; second <= 20; second++) {
            world.after(Duration.ofSeconds(second), () -> {
                long startNanos = world.nowNanos();
                var _ = caller.future(service.hear(1))
                        .thenRun(() -> millis.add((world.nowNanos() - startNanos) / 1_000_000));
            });
        }

        flood(300);
        world.run(Duration.ofMinutes(2));

        assertThat(millis).hasSize(20).allMatch(each -> each < 100);
    }

    @Test
    void aFloodedTargetMayWaitForAnAnswerWhoseMethodCallsItToo() {
        server.serve("mail", Desk.Listener.class, number -> {
            held.tell(number);
            return Promise.of(number);
        });
        world.after(Duration.ofSeconds(10), () -> {
            var _ = caller.future(service.hear(7)).thenRun(() -> gate.resolver().resolve(sink));
        });

        flood(300);

        assertThat(server.await(held.notes())).containsExactly(7L);
        assertThat(world.nowNanos()).isLessThan(Duration.ofSeconds(20).toNanos());
    }

    @Test
    void aBlockThatIsLargerThanTheWindowIsSent() {
        server.serve("mail", Desk.Listener.class, Promise::of);
        flood(50);

        Promise<Integer> large =
                server.once("key", () -> server.lookup("sink", Desk.class).weigh(new byte[1 << 20]));

        assertThat(server.await(large)).isEqualTo(1 << 20);
    }

    @Test
    void aClientBuffersItsCallsAgainOnceItsWorkerHasStopped() {
        Worker worker = server.serve("mail", Desk.Listener.class, Promise::of);
        flood(50);
        world.await(worker.stop());
        long startNanos = world.nowNanos();

        flood(300);

        assertThat(world.nowNanos()).isEqualTo(startNanos + 300 * PAUSE.toNanos());
    }

    private void flood(int calls) {
        for (int call = 0; call < calls; call++) {
            var _ = held.weigh(new byte[LOAD_BYTES]);
            world.run(PAUSE);
        }
    }
}
