package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.platform.Loop;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class SyncLagTest {
    private static final long DELAY_NANOS = 60_000_000;

    private final Group group = Group.started(1, 3, LogTuning.DEFAULT);
    private final Machine follower = group.followers().getFirst();

    @Test
    void aSlowDiskLags() {
        follower.disk.delaySyncs(DELAY_NANOS);

        assertThat(lagMillis()).isGreaterThan(50);
    }

    @Test
    void aLoopThatIsLateToNoticeItsSyncsDoesNotLag() {
        follower.kill();
        follower.wrapLoop = SyncLagTest::late;
        follower.start();
        group.awaitHealth();

        assertThat(lagMillis()).isLessThan(10);
    }

    private long lagMillis() {
        for (int batch = 0; batch < 5; batch++) {
            group.commit(1);
            group.run(200);
        }
        return group.leader().leadership.syncLagMillis();
    }

    @SuppressWarnings("unchecked")
    private static Loop late(Loop loop) {
        return (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (_, method, arguments) -> {
                    if (method.getName().startsWith("offload")) {
                        var then = (Consumer<RuntimeException>) arguments[1];
                        arguments[1] = (Consumer<RuntimeException>)
                                failure -> loop.schedule(DELAY_NANOS, () -> then.accept(failure));
                    }
                    return method.invoke(loop, arguments);
                });
    }
}
