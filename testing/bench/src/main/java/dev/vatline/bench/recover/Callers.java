package dev.vatline.bench.recover;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.calls.Counter;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Tls;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Many clients with their sessions in one kernel. Each has its own connection, and calls a counter every three seconds. */
final class Callers implements AutoCloseable {
    private static final double CALLS_PER_CLIENT_SECOND = 1.0 / 3;
    private static final int CLIENTS_PER_LOOP = 500;
    private static final int CONNECTING_AT_ONCE = 100;
    private static final Duration STALL = Duration.ofMinutes(2);

    private record Member(Client client, Counter counter) {}

    private final List<NettyLoop> loops = new ArrayList<>();
    private final List<Member> members = new ArrayList<>();
    private final Latencies times = new Latencies();
    private final AtomicLong open = new AtomicLong();
    private final CompletableFuture<Void> calling;

    /** Each count must be some call's answer, and only one's. */
    private final BitSet answers = new BitSet();

    private volatile boolean isStopped;
    private long sent;

    Callers(ClientOptions options, int kernel, int count) {
        var network = new NettyNetwork(Tls.forClient(Objects.requireNonNull(options.authority())));
        for (int number = 0; number < count; number++) {
            if (number % CLIENTS_PER_LOOP == 0) {
                loops.add(NettyLoop.start("callers"));
            }
            if (number >= CONNECTING_AT_ONCE) {
                awaitJoined(members.get(number - CONNECTING_AT_ONCE));
            }
            members.add(join(options.onKernel(kernel).withPatience(Results.PATIENCE), kernel, network));
        }
        members.forEach(Callers::awaitJoined);
        calling = CompletableFuture.runAsync(
                () -> OpenLoop.run(
                        count * CALLS_PER_CLIENT_SECOND, count == 0 ? 0 : Long.MAX_VALUE, () -> isStopped, this::call),
                Thread.ofPlatform().daemon()::start);
    }

    /** Stops calling, and checks the answers. */
    void finish(Figures figures) {
        isStopped = true;
        calling.join();
        Results.poll(open::get, left -> left == 0, STALL);
        synchronized (answers) {
            figures.checkEqual(sent, answers.get(1, (int) sent + 1).cardinality(), "clients' calls that ran once");
        }
        if (sent > 0) {
            figures.put("client_worst_ms", times.millisAt(100));
        }
        members.parallelStream().forEach(member -> member.client.close());
    }

    @Override
    public void close() {
        isStopped = true;
        members.forEach(member -> member.client.abort());
        loops.forEach(NettyLoop::close);
    }

    private Member join(ClientOptions options, int kernel, NettyNetwork network) {
        Client client = Client.open(
                options,
                loops.getLast(),
                network,
                new SecureRandom(),
                done -> Results.poll(done::getAsBoolean, isDone -> isDone, Results.PATIENCE));
        return new Member(
                client,
                client.getOrCreate(
                        "callers",
                        Counter.class,
                        BENCH.blueprint(Counter.Saved.class).onKernel(kernel)));
    }

    private static void awaitJoined(Member member) {
        var _ = member.client.await(member.counter, Results.PATIENCE);
    }

    private void call(long number, long scheduledNanos) {
        Member member = members.get((int) (number % members.size()));
        sent++;
        open.incrementAndGet();
        var _ = member.client
                .future(member.counter.increment(new byte[Counter.PAYLOAD_BYTES]))
                .whenComplete((answer, failure) -> {
                    if (failure == null) {
                        times.record(System.nanoTime() - scheduledNanos);
                        synchronized (answers) {
                            answers.set(Math.toIntExact(answer));
                        }
                    }
                    open.decrementAndGet();
                });
    }
}
