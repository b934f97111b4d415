package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A steady load on every kernel: as a client's session, as the first hop of a call and as the second. Calls are
 * numbered, and one that is lost, repeated or out of order fails.
 */
final class Traffic {
    interface Tally extends Remote {
        Promise<Long> count(long number);

        Promise<Long> pass(Tally to, long number);
    }

    static final class Counter extends Durable<Void> implements Tally {
        private long last;

        @Override
        public Promise<Long> count(long number) {
            if (number != last + 1) {
                throw new Refusal("call " + number + " came after call " + last);
            }
            last = number;
            return Promise.of(number);
        }

        @Override
        public Promise<Long> pass(Tally to, long number) {
            return to.count(number);
        }
    }

    private static final Duration GAP = Duration.ofMillis(50);

    private final World world;
    private final List<Throwable> failures = new ArrayList<>();
    private long sent;
    private long answered;
    private long worstNanos;
    private boolean isStopped;

    /** Returns after a second of load, with the times so far forgotten. */
    Traffic(World world) {
        this.world = world;
        int kernels = world.kernelIds().size();
        List<Runnable> streams = new ArrayList<>();
        for (int kernel = 0; kernel < kernels; kernel++) {
            int home = kernel;
            String region = world.leaderOf(kernel).host().region();
            Client client = world.clientProcess("load-" + kernel, region, options -> options.onKernel(home))
                    .client();
            Tally first = client.await(create(client, "first-" + kernel, (kernel + kernels / 3 + 1) % kernels));
            Tally second = client.await(create(client, "second-" + kernel, (kernel + kernels - 1) % kernels));
            streams.add(() -> send(client, first, second, 1));
        }
        streams.forEach(Runnable::run);
        world.run(Duration.ofSeconds(1));
        takeWorst();
    }

    static Tally create(Client client, String name, int kernel) {
        return client.create(name, Tally.class, Blueprint.of(Counter.class).onKernel(kernel));
    }

    /** The longest that a call has taken since this was last asked. */
    Duration takeWorst() {
        Duration worst = Duration.ofNanos(worstNanos);
        worstNanos = 0;
        return worst;
    }

    /** Stops sending, and checks that every call is answered rightly. */
    void finish() {
        isStopped = true;
        world.runUntil(() -> answered == sent);
        assertThat(failures).isEmpty();
    }

    private void send(Client client, Tally first, Tally second, long number) {
        if (isStopped) {
            return;
        }
        sent++;
        long startNanos = world.nowNanos();
        Promise<Long> result = first.pass(second, number);
        var _ = client.future(result).whenComplete((count, failure) -> {
            answered++;
            worstNanos = Math.max(worstNanos, world.nowNanos() - startNanos);
            if (failure != null || count != number) {
                failures.add(new AssertionError("call " + number + " got " + count, failure));
            }
        });
        world.after(GAP, () -> send(client, first, second, number + 1));
    }
}
