package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.Storage;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.Checkpoints;
import dev.vatline.platform.Loop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One of the leader's checkpoints is slow to finish, while its log's syncs are as quick as ever. */
class StalledCheckpointTest {
    private final Group group = new Group(1, 3, 3, LogTuning.TINY);
    private boolean isArmed;
    private int stalls;

    @Test
    void aShortStallStopsNoCommitForLong() {
        assertCommitsGoOn(Duration.ofSeconds(1));
    }

    @Test
    void aLongStallBesideTwoSoundReplicasStopsNoCommitForLong() {
        assertCommitsGoOn(Duration.ofSeconds(40));
    }

    private void assertCommitsGoOn(Duration stall) {
        for (Machine machine : group.machines) {
            boolean[] isStalled = {false};
            machine.wrapStorage = storage -> onEachCheckpoint(storage, () -> {
                if (isArmed && machine.leadership != null) {
                    isArmed = false;
                    isStalled[0] = true;
                }
            });
            machine.wrapLoop = loop -> stalling(loop, isStalled, stall);
            machine.start();
        }
        group.awaitHealth();
        isArmed = true;

        long longestMillis =
                IntStream.range(0, 300).mapToLong(_ -> group.commit(1)).max().orElseThrow();

        assertThat(stalls).isOne();
        assertThat(longestMillis).isLessThan(10_000);
    }

    private static Storage onEachCheckpoint(Storage storage, Runnable action) {
        return new Storage(storage.disk(), proxy(Checkpoints.class, (_, method, arguments) -> {
            Object result = method.invoke(storage.checkpoints(), arguments);
            return result instanceof Checkpoint checkpoint ? onEachWrite(checkpoint, action) : result;
        }));
    }

    private static Checkpoint onEachWrite(Checkpoint checkpoint, Runnable action) {
        return proxy(Checkpoint.class, (_, method, arguments) -> {
            if (method.getName().equals("write")) {
                action.run();
            }
            return method.invoke(checkpoint, arguments);
        });
    }

    /** Offloaded work that sets the flag ends late. */
    @SuppressWarnings("unchecked")
    private Loop stalling(Loop loop, boolean[] isStalled, Duration stall) {
        return proxy(Loop.class, (self, method, arguments) -> {
            if (!method.getName().equals("offload") || !(arguments[0] instanceof Runnable work)) {
                return method.isDefault()
                        ? InvocationHandler.invokeDefault(self, method, arguments)
                        : method.invoke(loop, arguments);
            }
            var then = (Consumer<RuntimeException>) arguments[1];
            long[] lateNanos = {0};
            loop.offload(
                    () -> {
                        work.run();
                        if (isStalled[0]) {
                            isStalled[0] = false;
                            stalls++;
                            lateNanos[0] = stall.toNanos();
                        }
                    },
                    failure -> loop.schedule(lateNanos[0], () -> then.accept(failure)));
            return null;
        });
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
