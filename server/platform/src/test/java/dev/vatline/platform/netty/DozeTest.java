package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.vatline.platform.Connection;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class DozeTest extends TwoNodes {
    @Test
    void aDozingLoopWakesOnlyForTasksAndUrgentConnections() throws Exception {
        assumeTrue(Sockets.EPOLL);
        listen(collecting());
        Connection ordinary = dial(ann);
        Inbox ordinaryInbox = arrival().inbox();
        Connection urgent = dial(ann);
        Arrival urgentEnd = arrival();
        urgentEnd.connection().markUrgent();
        urgent.send(numbered(1, 4));
        urgentEnd.inbox().next();

        doze(TimeUnit.HOURS.toNanos(1));
        ordinary.send(numbered(2, 4));
        assertThat(ordinaryInbox.packets.poll(100, TimeUnit.MILLISECONDS)).isNull();

        urgent.send(numbered(3, 4));
        assertThat(numberOf(urgentEnd.inbox().next())).isEqualTo(3);
        doze(0);
        assertThat(numberOf(ordinaryInbox.next())).isEqualTo(2);
    }

    @Test
    void whatIsHandedOverWaitsForTheEndOfANapOrForSomethingUrgent() throws Exception {
        assumeTrue(Sockets.EPOLL);
        BlockingQueue<String> taken = new LinkedBlockingQueue<>();
        doze(TimeUnit.HOURS.toNanos(1));
        bobLoop.hand(() -> taken.add("call"), false);
        assertThat(taken.poll(100, TimeUnit.MILLISECONDS)).isNull();

        bobLoop.hand(() -> taken.add("entry"), true);
        assertThat(taken.poll(20, TimeUnit.SECONDS)).isEqualTo("call");
        assertThat(taken.poll(20, TimeUnit.SECONDS)).isEqualTo("entry");

        doze(TimeUnit.MILLISECONDS.toNanos(50));
        bobLoop.hand(() -> taken.add("late call"), false);
        assertThat(taken.poll(20, TimeUnit.SECONDS)).isEqualTo("late call");
    }

    @Test
    void aLoopThatDoesNotDozeWakesForEverythingThatIsHandedOver() throws Exception {
        doze(0);
        Semaphore taken = new Semaphore(0);
        // An idle loop also wakes once a second by itself, so all packets share one deadline.
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        for (int packet = 0; packet < 500; packet++) {
            bobLoop.hand(taken::release, false);
            assertThat(taken.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS))
                    .isTrue();
        }
    }

    @Test
    void whatWasHandedOverIsTakenBeforeATimerCanSealWithoutIt() throws Exception {
        BlockingQueue<String> done = new LinkedBlockingQueue<>();
        bobLoop.execute(() -> {
            bobLoop.schedule(0, () -> done.add("timer"));
            bobLoop.hand(() -> done.add("call"), false);
        });
        assertThat(done.poll(20, TimeUnit.SECONDS)).isEqualTo("call");
        assertThat(done.poll(20, TimeUnit.SECONDS)).isEqualTo("timer");
    }

    @Test
    void aLoopIsBusyWhileItRunsATaskAndNotWhileItWaits() throws Exception {
        record Clocks(long steadyNanos, long busyNanos) {}
        Supplier<Clocks> read = () -> new Clocks(bobLoop.steadyNanos(), bobLoop.busyNanos());
        long nanos = TimeUnit.MILLISECONDS.toNanos(200);
        Clocks before = CompletableFuture.supplyAsync(read, bobLoop::execute).get();
        CompletableFuture.runAsync(
                        () -> {
                            for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < nanos; ) {
                                LockSupport.parkNanos(nanos / 10);
                            }
                        },
                        bobLoop::execute)
                .get();
        Thread.sleep(500);
        Clocks after = CompletableFuture.supplyAsync(read, bobLoop::execute).get();
        assertThat(after.busyNanos - before.busyNanos)
                .isBetween(nanos, after.steadyNanos - before.steadyNanos - nanos / 100);
    }

    @Test
    void aTaskCanRunBeforeWhatATimerSentIsWritten() throws Exception {
        listen(collecting());
        Connection connection = dial(ann);
        connection.send(numbered(1, 4));
        arrival().inbox().next();
        CompletableFuture<Long> unwrittenBytes = new CompletableFuture<>();
        Runnable send = () -> {
            connection.send(numbered(2, 4));
            annLoop.beforeWriting(() -> unwrittenBytes.complete(connection.backlogBytes()));
        };
        annLoop.execute(() -> annLoop.schedule(0, send));
        assertThat(unwrittenBytes.get()).isPositive();
    }

    private void doze(long nanos) throws Exception {
        CompletableFuture<Void> done = new CompletableFuture<>();
        // By the time of this timer, the waking that brought its task has been used up.
        Runnable begin = () -> {
            bobLoop.doze(nanos, nanos);
            done.complete(null);
        };
        bobLoop.execute(() -> {
            bobLoop.doze(0, 0);
            bobLoop.schedule(TimeUnit.MILLISECONDS.toNanos(200), begin);
        });
        done.get(20, TimeUnit.SECONDS);
    }
}
