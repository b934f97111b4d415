package dev.vatline.bench.chaos.load;

import dev.vatline.api.Directory;
import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Moves the workload's vats at random. Each stays in its region, so the chains' floors stay as they are. */
final class Shuffling implements AutoCloseable {
    private static final int MOST_VATS = 1000;

    private final Client client;
    private final List<Directory.Entry> vats;
    private final List<ClusterMap.ReplicaSet> seats;
    private final SplittableRandom random;
    private final List<CompletableFuture<Boolean>> moves = new ArrayList<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    Shuffling(ClientOptions options, String prefix, SplittableRandom random) {
        client = Client.connect(options);
        vats = new ArrayList<>(client.await(client.list(prefix, "", MOST_VATS)));
        seats = client.clusterMap().kernels();
        this.random = random;
    }

    void start(double movesPerSecond) {
        if (movesPerSecond > 0) {
            var _ = timer.scheduleAtFixedRate(this::moveOne, 0, (long) (1e9 / movesPerSecond), TimeUnit.NANOSECONDS);
        }
    }

    /** Starts no more, and returns how many have succeeded. Only a kernel's silence may make one fail. */
    long stop(Duration patience) {
        timer.close();
        CompletableFuture.allOf(moves.toArray(CompletableFuture[]::new))
                .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        client.close();
        return moves.stream().filter(CompletableFuture::join).count();
    }

    @Override
    public void close() {
        timer.close();
        client.abort();
    }

    private void moveOne() {
        int index = random.nextInt(vats.size());
        Directory.Entry vat = vats.get(index);
        List<ClusterMap.ReplicaSet> others = seats.stream()
                .filter(seat -> seat.region().equals(vat.region()) && seat.kernel() != vat.kernel())
                .toList();
        if (others.isEmpty()) {
            return;
        }
        int kernel = others.get(random.nextInt(others.size())).kernel();
        vats.set(index, new Directory.Entry(vat.name(), vat.program(), vat.className(), kernel, vat.region()));
        moves.add(client.future(client.frontDesk().move(Move.to(vat.name(), kernel, Move.Authority.FORCED)))
                .handle((_, error) -> {
                    if (error != null
                            && !(error instanceof Failure failure
                                    && failure.type().equals("MoveFailed"))) {
                        throw new IllegalStateException("a move of " + vat.name() + " failed: " + error, error);
                    }
                    return error == null;
                }));
    }
}
