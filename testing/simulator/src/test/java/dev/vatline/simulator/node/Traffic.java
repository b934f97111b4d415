package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/**
 * A steady load on every kernel: as a client's session, as the first hop of a call and as the second. Calls are
 * numbered, and one that is lost, repeated or out of order fails.
 */
public final class Traffic {
    public interface Tally extends Remote {
        Promise<Long> count(long number);

        Promise<Long> pass(Tally to, long number);
    }

    public static final class Counter extends Durable<Void> implements Tally {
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
    public Traffic(World world) {
        this(world, Traffic::placedStreams);
    }

    private Traffic(World world, Function<Traffic, List<Runnable>> streams) {
        this.world = world;
        streams.apply(this).forEach(Runnable::run);
        world.run(Duration.ofSeconds(1));
        takeWorst();
    }

    /** The same calls through pairs of vats that are free to move, and that start in the kernels given for their numbers. */
    public static Traffic movable(World world, int vats, IntUnaryOperator kernels) {
        return new Traffic(world, traffic -> traffic.movableStreams(vats, kernels));
    }

    private List<Runnable> movableStreams(int vats, IntUnaryOperator kernels) {
        List<Runnable> streams = new ArrayList<>();
        for (int vat = 0; vat < vats; vat += 2) {
            Client client = clientOn(vat / 2 % world.kernelIds().size(), "caller-" + vat);
            Tally first = createMovable(client, "movable-" + vat, kernels.applyAsInt(vat));
            Tally second = createMovable(client, "movable-" + (vat + 1), kernels.applyAsInt(vat + 1));
            streams.add(() -> send(client, first, second, 1));
        }
        return streams;
    }

    private static Tally createMovable(Client client, String name, int kernel) {
        Tally tally = client.create(name, Tally.class, Blueprint.of(Counter.class));
        client.await(client.frontDesk().move(Move.to(name, kernel, Move.Authority.OPERATOR)));
        return client.await(tally);
    }

    private Client clientOn(int kernel, String name) {
        String region = world.leaderOf(kernel).host().region();
        return world.clientProcess(name, region, options -> options.onKernel(kernel))
                .client();
    }

    private List<Runnable> placedStreams() {
        int kernels = world.kernelIds().size();
        List<Runnable> streams = new ArrayList<>();
        for (int kernel = 0; kernel < kernels; kernel++) {
            Client client = clientOn(kernel, "load-" + kernel);
            Tally first = client.await(create(client, "first-" + kernel, (kernel + kernels / 3 + 1) % kernels));
            Tally second = client.await(create(client, "second-" + kernel, (kernel + kernels - 1) % kernels));
            streams.add(() -> send(client, first, second, 1));
        }
        return streams;
    }

    public static Tally create(Client client, String name, int kernel) {
        return client.create(name, Tally.class, Blueprint.of(Counter.class).onKernel(kernel));
    }

    /** The longest that a call has taken since this was last asked. */
    public Duration takeWorst() {
        Duration worst = Duration.ofNanos(worstNanos);
        worstNanos = 0;
        return worst;
    }

    /** Stops sending, and checks that every call is answered rightly. */
    public void finish() {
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
