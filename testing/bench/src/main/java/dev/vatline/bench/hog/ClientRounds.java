package dev.vatline.bench.hog;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.bench.overload.Sink;
import dev.vatline.client.Client;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Tls;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Clients that take too much. Each method returns one round of work that checks itself. */
final class ClientRounds {
    private static final int KIB = 1 << 10;
    private static final Duration DEAFNESS = Duration.ofSeconds(5);

    private final Sty sty;

    ClientRounds(Sty sty) {
        this.sty = sty;
    }

    Runnable bulk() {
        return floods(1, 56 * KIB / 16, 16 * KIB);
    }

    Runnable crowd() {
        return floods(200, 64, 64 * KIB);
    }

    Runnable large() {
        List<Hog> hogs = sty.hogs(sty.kernels, number -> number);
        return () -> atOnce(32, number -> {
            try (Client client = Client.connect(sty.options.onKernel(number % hogs.size()))) {
                byte[] content = Sink.content(sty.seed, 0, number, sty.largestBytes);
                Hog hog = client.lookup("hog-" + (number + 1) % hogs.size(), Hog.class);
                check(content, client.await(hog.echo(content), Results.PATIENCE));
            }
        });
    }

    /** Each asks for results, stops reading its socket for a while, and must then get them all. */
    Runnable deaf() {
        var _ = sty.hogs(1, _ -> sty.farKernel);
        int sizeBytes = 256 * KIB;
        return () -> atOnce(64, _ -> {
            try (NettyLoop loop = NettyLoop.start("deaf");
                    Client client = Client.open(
                            sty.options,
                            loop,
                            new NettyNetwork(Tls.forClient(Objects.requireNonNull(sty.options.authority()))),
                            new SecureRandom(),
                            done -> Results.poll(done::getAsBoolean, isDone -> isDone, Results.PATIENCE))) {
                Hog hog = client.await(client.lookup("hog-0", Hog.class));
                List<Promise<byte[]>> results = client.together(() -> LongStream.range(0, 32)
                        .mapToObj(serial -> hog.make(serial, sizeBytes))
                        .toList());
                var _ = client.saved().thenRun(() -> OpenLoop.sleepUntil(System.nanoTime() + DEAFNESS.toNanos()));
                for (int serial = 0; serial < results.size(); serial++) {
                    check(Sink.content(sty.seed, 0, serial, sizeBytes), client.await(results.get(serial)));
                }
            }
        });
    }

    private Runnable floods(int clients, int each, int sizeBytes) {
        return () -> {
            int[] producers =
                    IntStream.generate(sty::newProducer).limit(clients).toArray();
            atOnce(clients, number -> {
                try (Client client = Client.connect(sty.options.withPatience(Results.PATIENCE))) {
                    Sink sink = client.await(client.lookup("sink", Sink.class));
                    for (int serial = 0; serial < each; serial++) {
                        int producer = producers[number];
                        sink.take(producer, serial, Sink.content(sty.seed, producer, serial, sizeBytes));
                    }
                }
            });
            sty.sent.addAndGet((long) clients * each);
            sty.awaitSink();
        };
    }

    private synchronized void check(byte[] expected, byte[] found) {
        sty.figures.check(Arrays.equals(expected, found), "a result was damaged");
    }

    private static void atOnce(int count, IntConsumer work) {
        IntStream.range(0, count)
                .mapToObj(number -> CompletableFuture.runAsync(
                        () -> work.accept(number), Thread.ofPlatform().daemon()::start))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
