package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** This JVM has 256 MiB, and exits if it runs out. Each turn keeps 24 MB, which is within its limit. */
@Isolated("it fills half of the heap")
class CrowdTest {
    private static final int THREADS = 12;

    private final CountDownLatch rowsCanBeRead = new CountDownLatch(1);
    private final AtomicInteger reading = new AtomicInteger();

    @Test
    void turnsThatWouldTogetherFillTheHeapAllSucceedOnce() throws Exception {
        LoadedProgram program = LoadedProgram.load(Jars.compile("""
                interface Job extends Remote { Promise<Integer> hoard(); }
                class App extends Durable<Void> implements Job {
                  Table<Long, Integer> rows = table();
                  int turns;
                  public Promise<Integer> hoard() {
                    List<byte[]> all = new ArrayList<>();
                    turns++;
                    while (all.size() < 240) all.add(new byte[100_000]);
                    return Promise.of(rows.containsKey(1L) ? 0 : all.size() + turns);
                  }
                }
                """));
        program.limitProcessorTime(Duration.ofMinutes(5));
        VatRuntime runtime = new VatRuntime(Topology.fixed(List.of("east")), program, (Executor) Runnable::run);
        List<FutureTask<Object>> calls = new ArrayList<>();
        for (int i = 0; i < THREADS; i++) {
            Programs kernel = runtime.programs(Settings.DEFAULT);
            Bench bench = new Bench(delivery -> kernel.run(withSlowRows(delivery)));
            long app = bench.create("app.App");
            calls.add(new FutureTask<>(() -> bench.ask(app, "hoard")));
        }

        List<Thread> threads = calls.stream().map(Thread.ofPlatform()::start).toList();
        while (!threads.stream().allMatch(thread -> !thread.isAlive() || thread.getState() == Thread.State.WAITING)) {
            Thread.sleep(10);
        }
        int atOnce = reading.get();
        rowsCanBeRead.countDown();

        for (FutureTask<Object> call : calls) {
            assertThat(call.get()).hasToString("241");
        }
        assertThat(atOnce).isLessThan(8);
    }

    private Delivery withSlowRows(Delivery delivery) {
        return (Delivery) Proxy.newProxyInstance(
                Delivery.class.getClassLoader(), new Class<?>[] {Delivery.class}, (_, method, arguments) -> {
                    if (method.getName().equals("row")) {
                        reading.incrementAndGet();
                        rowsCanBeRead.await();
                    }
                    return method.invoke(delivery, arguments);
                });
    }
}
