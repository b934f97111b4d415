package dev.vatline.log;

import dev.vatline.base.Rows;
import dev.vatline.platform.netty.NettyLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A replica on a real disk and thread. */
final class RealReplica implements Replica.Listener, AutoCloseable {
    final NettyLoop loop;
    final DataFolder folder;
    final Replica replica;
    private volatile Leadership leadership;

    RealReplica(Path path, int self, List<Integer> founders, Replica.Transport transport, LogTuning tuning) {
        this(path, self, founders, transport, tuning, UnaryOperator.identity());
    }

    RealReplica(
            Path path,
            int self,
            List<Integer> founders,
            Replica.Transport transport,
            LogTuning tuning,
            UnaryOperator<Storage> wrap) {
        loop = NettyLoop.start("replica-" + self);
        folder = DataFolder.open(path, "test", "node-" + self);
        Replica.Identity identity = new Replica.Identity(0, self, founders, new SplittableRandom().nextLong());
        replica = call(() -> Replica.open(identity, loop, wrap.apply(folder.storage()), transport, this, tuning));
    }

    static RealReplica alone(Path path, LogTuning tuning) {
        return new RealReplica(path, 0, List.of(0), (_, _) -> {}, tuning);
    }

    <T> T call(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop::execute)
                .orTimeout(60, TimeUnit.SECONDS)
                .join();
    }

    ReplicaStatus status() {
        return call(replica::status);
    }

    ReplicaStatus await(Predicate<ReplicaStatus> condition) {
        for (int tries = 0; tries < 60_000; tries++) {
            ReplicaStatus status = status();
            if (condition.test(status)) {
                return status;
            }
            java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
        }
        throw new AssertionError("gave up at " + status());
    }

    Leadership leadership() {
        if (leadership == null) {
            await(status -> status.role() == ReplicaStatus.Role.LEADER);
        }
        return leadership;
    }

    <T> T read(Function<Rows, T> reader) {
        Leadership current = leadership();
        return call(() -> reader.apply(current.rows()));
    }

    void commit(Consumer<Rows> writer) {
        Leadership current = leadership();
        CompletableFuture<Void> committed = new CompletableFuture<>();
        loop.execute(() -> {
            writer.accept(current.rows());
            current.commit(() -> committed.complete(null));
        });
        committed.orTimeout(60, TimeUnit.SECONDS).join();
    }

    @Override
    public void lead(Leadership started) {
        leadership = started;
    }

    @Override
    public void deposed() {
        leadership = null;
    }

    @Override
    public void leaderChanged(int leader, int term) {}

    @Override
    public void close() {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        loop.execute(() -> replica.close(() -> closed.complete(null)));
        closed.orTimeout(60, TimeUnit.SECONDS).join();
        folder.close();
        loop.close();
    }
}
