package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.turn.Delivery;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

/** A deployed turn cannot block by itself, so time in which its thread stands still is its machine's doing. */
class HeldUpTurnsTest {
    private final Object lock = new Object();
    private volatile boolean isHeld;

    @Test
    void aDeployedTurnThatIsHeldUpForSecondsIsNotUndone() throws InterruptedException {
        LoadedProgram jar = LoadedProgram.load(Jars.compile(Versions.source("", "", "(now() != null)")));
        Bench bench = new Bench(delivery -> new TurnRunner(new TurnScope(slow(delivery)), jar).run(_ -> null));
        long app = bench.create("app.A");
        assertThat(bench.ask(app, "run", "")).isEqualTo("true");
        CountDownLatch locked = new CountDownLatch(1);
        Thread.ofPlatform().start(() -> holdUp(locked));
        locked.await();
        isHeld = true;

        assertThat(bench.ask(app, "run", "")).isEqualTo("true");
    }

    private void holdUp(CountDownLatch locked) {
        synchronized (lock) {
            locked.countDown();
            try {
                Thread.sleep(Duration.ofMillis(2500));
            } catch (InterruptedException error) {
                throw new AssertionError(error);
            }
        }
    }

    /** A monitor stands in for a page fault on a stalled disk: the thread neither runs nor waits. */
    private Delivery slow(Delivery delivery) {
        return (Delivery) Proxy.newProxyInstance(
                Delivery.class.getClassLoader(), new Class<?>[] {Delivery.class}, (_, method, arguments) -> {
                    if (isHeld && method.getName().equals("timeMillis")) {
                        synchronized (lock) {
                            isHeld = false;
                        }
                    }
                    return method.invoke(delivery, arguments);
                });
    }
}
