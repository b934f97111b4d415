package dev.vatline.platform.netty;

import dev.vatline.platform.Loop;
import dev.vatline.platform.LowPriority;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A loop that also polls its own sockets, so a packet reaches its owner with no hand-off. It works in rounds: read the
 * sockets and run the timers that are due, write what they sent, run the tasks that were waiting, and write again.
 *
 * <p>What a task throws goes to the thread's uncaught-exception handler, and the loop goes on.
 */
public final class NettyLoop implements Loop, AutoCloseable {
    private static final ExecutorService BLOCKING =
            Executors.newCachedThreadPool(new DefaultThreadFactory("vatline-blocking", true));
    private static final ExecutorService CHORES = Executors.newCachedThreadPool(
            body -> Thread.ofPlatform().name("vatline-chore").daemon().unstarted(() -> {
                LowPriority.forThisThread();
                body.run();
            }));

    /** For large packets from clients, for very large ones from clients, and for very large ones from nodes. */
    final LargePacketQueue largeIntake = new LargePacketQueue(this);

    final LargePacketQueue hugeIntake = new LargePacketQueue(this);
    final LargePacketQueue nodeIntake = new LargePacketQueue(this);

    private final SyncTimeEstimate brevity = new SyncTimeEstimate(System::nanoTime);
    private final Rounds rounds;

    private NettyLoop(Rounds rounds) {
        this.rounds = rounds;
    }

    /** The thread is a daemon. */
    public static NettyLoop start(String threadName) {
        return new NettyLoop(new Rounds(body -> {
            Thread thread = new FastThreadLocalThread(body, threadName);
            thread.setDaemon(true);
            return thread;
        }));
    }

    /** A task that is given to a closed loop is dropped. */
    @Override
    public void execute(Runnable task) {
        try {
            rounds.execute(task);
        } catch (RejectedExecutionException closed) {
            // Other loops and blocking work may still answer a loop that has closed.
        }
    }

    @Override
    public void hand(Runnable task, boolean isUrgent) {
        rounds.hand(task, isUrgent);
    }

    @Override
    public void beforeWriting(Runnable task) {
        rounds.writes.addFirst(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        if (rounds.isShuttingDown()) {
            return () -> {};
        }
        Future<?> scheduled = rounds.schedule(() -> runReporting(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    public void offload(Runnable work, Consumer<@Nullable RuntimeException> then) {
        BLOCKING.execute(() -> runBlocking(work, then));
    }

    @Override
    public void offloadUnlessIdle(Runnable work, Consumer<@Nullable RuntimeException> then) {
        Runnable timed = () -> brevity.time(work);
        atEndOfRound(() -> {
            if (rounds.hasTasks() || !brevity.isLikely()) {
                offload(timed, then);
            } else {
                runBlocking(timed, then);
            }
        });
    }

    @Override
    public void offloadChore(Runnable work, Consumer<@Nullable RuntimeException> then) {
        CHORES.execute(() -> runBlocking(work, then));
    }

    private void runBlocking(Runnable work, Consumer<@Nullable RuntimeException> then) {
        try {
            work.run();
            execute(() -> then.accept(null));
        } catch (RuntimeException failure) {
            execute(() -> then.accept(failure));
        }
    }

    @Override
    public void doze(long nanos, long napNanos) {
        rounds.doze(nanos, napNanos);
    }

    @Override
    public long busyNanos() {
        return steadyNanos() - rounds.idleNanos();
    }

    /** As {@link Rounds#wakeFor}. */
    Runnable wakeFor(Channel channel) {
        return rounds.wakeFor(channel);
    }

    @Override
    public long steadyNanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long wallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    public boolean isCurrentThread() {
        return rounds.inEventLoop();
    }

    /** For other Netty protocols that want to share this thread. */
    public EventLoop eventLoop() {
        return rounds;
    }

    /** Closes this loop's connections at once. From another thread, it waits a few seconds for the loop to end. */
    @Override
    public void close() {
        Future<?> ended = rounds.shutdownGracefully(0, 2, TimeUnit.SECONDS);
        if (!(Thread.currentThread() instanceof FastThreadLocalThread)) {
            ended.awaitUninterruptibly(5, TimeUnit.SECONDS);
        }
    }

    /** Runs a write after this round's reading or after its tasks, so that one system call carries all that they sent. */
    public void atEndOfRound(Runnable write) {
        if (rounds.inEventLoop()) {
            rounds.writes.add(write);
        } else {
            execute(() -> rounds.writes.add(write));
        }
    }

    static NettyLoop of(Loop loop) {
        if (loop instanceof NettyLoop netty) {
            return netty;
        }
        throw new IllegalArgumentException("real connections need a NettyLoop, not " + loop.getClass());
    }

    static void runReporting(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            report(failure);
        }
    }

    static void report(Throwable failure) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
}
