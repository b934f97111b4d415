package dev.vatline.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallbackThreadTest {
    private static final int CALLBACKS = 200;

    private final CallbackThread callbacks = new CallbackThread();

    @Test
    void laterCallbacksStayInOrderAfterOneHasWaitedForAFuture() throws InterruptedException {
        var answer = new CompletableFuture<Void>();
        List<Integer> steps = new CopyOnWriteArrayList<>();
        var done = new CountDownLatch(CALLBACKS);
        callbacks.execute(answer::join);
        for (int index = 0; index < CALLBACKS; index++) {
            int number = index;
            callbacks.execute(() -> {
                steps.add(2 * number);
                answer.complete(null);
                LockSupport.parkNanos(100_000);
                steps.add(2 * number + 1);
                done.countDown();
            });
        }
        done.await();

        assertThat(steps).isEqualTo(IntStream.range(0, 2 * CALLBACKS).boxed().toList());
    }

    @Test
    void aCallbackThatWaitsForRoomInAQueueKeepsItsPlace() throws InterruptedException {
        var queue = new ArrayBlockingQueue<Integer>(1);
        List<Integer> steps = new CopyOnWriteArrayList<>();
        for (int index = 0; index < CALLBACKS; index++) {
            int number = index;
            callbacks.execute(new FutureTask<>(() -> {
                steps.add(2 * number);
                queue.put(number);
                return steps.add(2 * number + 1);
            }));
        }
        for (int number = 0; number < CALLBACKS; number++) {
            LockSupport.parkNanos(1_000_000);
            assertThat(queue.take()).isEqualTo(number);
        }

        // The last callback may not have ended yet.
        assertThat(List.copyOf(steps))
                .startsWith(IntStream.range(0, 2 * CALLBACKS - 1).boxed().toArray(Integer[]::new));
    }

    @Test
    void aWaitForAFutureThatHasALimitAlsoLetsLaterCallbacksGoAhead() throws Exception {
        var answer = new CompletableFuture<Integer>();
        var first = new FutureTask<>(() -> answer.get(1, TimeUnit.DAYS));
        callbacks.execute(first);
        callbacks.execute(() -> answer.complete(7));

        assertThat(first.get()).isEqualTo(7);
    }

    @Test
    void eachCallbackCanWaitForTheNext() {
        List<CompletableFuture<Void>> done = IntStream.range(0, 20)
                .mapToObj(_ -> new CompletableFuture<Void>())
                .toList();
        for (int index = 0; index < done.size(); index++) {
            int number = index;
            callbacks.execute(() -> {
                done.stream().skip(number + 1L).findFirst().ifPresent(CompletableFuture::join);
                done.get(number).complete(null);
            });
        }
        done.getFirst().join();

        assertThat(done).allMatch(CompletableFuture::isDone);
    }
}
