package dev.vatline.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.Checkpoints;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB may crash if it is closed under a live iterator, so one thread must close both, in order. */
final class SnapshotCursorTest {
    private record Closing(Class<?> type, Thread thread) {}

    /** More than one window, so that the sender is repeating itself and reads nothing. */
    private final CountDownLatch partsSent = new CountDownLatch(10);

    private final Queue<Closing> closings = new ConcurrentLinkedQueue<>();
    private final AtomicReference<RealReplica> newcomer = new AtomicReference<>();

    @Test
    void aLeaderThatClosesDuringASnapshotClosesItsCursorFirst(@TempDir Path path) throws InterruptedException {
        RealReplica leader = new RealReplica(
                path.resolve("leader"),
                0,
                List.of(0),
                (_, packet) -> send(packet),
                LogTuning.TINY,
                storage -> new Storage(storage.disk(), watch(Checkpoints.class, storage.checkpoints())));
        for (int batch = 0; batch < 40; batch++) {
            byte[] key = {1, (byte) batch};
            leader.commit(rows -> rows.put(key, new byte[3000]));
        }
        leader.await(status -> status.checkpointIndex() > 1 && status.logBytes() < 60_000);
        Replica.Transport toLeader = (_, packet) -> leader.loop.execute(() -> leader.replica.receive(1, packet));
        newcomer.set(new RealReplica(path.resolve("newcomer"), 1, List.of(0), toLeader, LogTuning.TINY));
        leader.loop.execute(() -> leader.replica.wishes().setMembers(List.of(0, 1)));
        assertThat(partsSent.await(2, TimeUnit.MINUTES)).isTrue();
        newcomer.getAndSet(null).close();
        // A write that is under way holds back the closing thread, so a loop that closed the cursor would be the first.
        Leadership leadership = leader.leadership();
        leader.loop.execute(() -> {
            leadership.confirm(() -> {});
            leader.replica.close(() -> {});
        });
        leader.close();

        List<Closing> last = List.copyOf(closings).reversed();
        assertThat(last.get(0).type).isEqualTo(Checkpoint.class);
        assertThat(last.get(1).type).isEqualTo(Checkpoint.Cursor.class);
        assertThat(last.get(1).thread).isSameAs(last.get(0).thread);
    }

    private void send(byte[] packet) {
        RealReplica receiver = newcomer.get();
        if (Packets.decode(packet) instanceof Message.SnapshotPart) {
            partsSent.countDown();
        } else if (receiver != null && partsSent.getCount() > 0) {
            receiver.loop.execute(() -> receiver.replica.receive(0, packet));
        }
    }

    private <T> T watch(Class<T> type, T real) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    if (method.getName().equals("equals")) {
                        return System.identityHashCode(proxy) == System.identityHashCode(arguments[0]);
                    }
                    if (method.getName().equals("close")) {
                        closings.add(new Closing(type, Thread.currentThread()));
                    }
                    return switch (method.invoke(real, arguments)) {
                        case Checkpoint.Cursor cursor -> watch(Checkpoint.Cursor.class, cursor);
                        case Checkpoint checkpoint -> watch(Checkpoint.class, checkpoint);
                        case null -> null;
                        case Object other -> other;
                    };
                }));
    }
}
