package dev.vatline.platform.netty;

import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The thread of a {@link NettyLoop}. */
final class Rounds extends SingleThreadIoEventLoop {
    final ArrayDeque<Runnable> writes = new ArrayDeque<>();

    /** Packets that other threads have read. They count as this loop's own reading, and so come before its timers. */
    private final Queue<Runnable> arrivals = new ConcurrentLinkedQueue<>();

    private final AtomicInteger arrivalCount = new AtomicInteger();
    private volatile boolean hasUrgentArrival;
    private final AtomicInteger addingThreads = new AtomicInteger();
    private volatile @Nullable UrgentSockets urgent;
    private long napNanos;
    private long idleNanos;
    private long dozeEndNanos = ticker().nanoTime();

    Rounds(ThreadFactory threads) {
        super(null, threads, Sockets.poller());
        // Below 100, Netty reports the time that it spends on sockets. The ratio itself is not used.
        setIoRatio(50);
    }

    /** How long it has waited for something to do, before this round. */
    long idleNanos() {
        return idleNanos;
    }

    void doze(long nanos, long napNanos) {
        this.napNanos = napNanos;
        dozeEndNanos = ticker().nanoTime() + nanos;
    }

    /** From any thread, once a task has started this one. */
    void hand(Runnable arrival, boolean isUrgent) {
        if (isShuttingDown()) {
            return;
        }
        arrivals.add(arrival);
        arrivalCount.incrementAndGet();
        if (isUrgent) {
            hasUrgentArrival = true;
            endNap();
        }
        wakeup(inEventLoop());
    }

    /** Whether there is work that may not wait for the end of a nap. */
    boolean isInHurry() {
        return super.hasTasks() || !writes.isEmpty() || hasUrgentArrival;
    }

    /** Lets a channel end any doze, until the result is run. */
    Runnable wakeFor(Channel channel) {
        return Sockets.EPOLL ? urgent().add(channel) : () -> {};
    }

    @Override
    protected int runIo() {
        long nowNanos = ticker().nanoTime();
        long nanos = Math.min(dozeEndNanos - nowNanos, napNanos);
        if (nanos > 0 && Sockets.EPOLL && !isInHurry()) {
            urgent().await(nowNanos + nanos);
        }
        int handled = super.runIo();
        idleNanos += ticker().nanoTime() - nowNanos;
        return handled;
    }

    @Override
    protected void reportActiveIoTime(long nanos) {
        idleNanos -= nanos;
    }

    @Override
    protected void addTask(Runnable task) {
        addingThreads.incrementAndGet();
        try {
            super.addTask(task);
            endNap();
        } finally {
            addingThreads.decrementAndGet();
        }
    }

    /** A thread that found the loop open can add its task after the last round. Netty would warn of that task. */
    @Override
    protected boolean confirmShutdown() {
        while (isShutdown() && addingThreads.get() > 0) {
            Thread.onSpinWait();
        }
        return super.confirmShutdown();
    }

    @Override
    protected boolean hasTasks() {
        return super.hasTasks() || !writes.isEmpty() || arrivalCount.get() > 0;
    }

    /** Netty would run tasks for up to a second, so one that kept adding itself would starve the sockets. */
    @Override
    protected boolean runAllTasks(long ignoredTimeoutNanos) {
        hasUrgentArrival = false;
        for (int left = arrivalCount.getAndSet(0); left > 0; left--) {
            NettyLoop.runReporting(arrivals.remove());
        }
        long nowNanos = ticker().nanoTime();
        for (Runnable timer = pollScheduledTask(nowNanos); timer != null; timer = pollScheduledTask(nowNanos)) {
            timer.run();
        }
        // Packets whose commit was just heard of would otherwise wait for the next batch's turns and its seal.
        write();
        for (int left = pendingTasks(); left > 0; left--) {
            Runnable task = pollTask();
            if (task == null) {
                break;
            }
            NettyLoop.runReporting(task);
        }
        write();
        afterRunningAllTasks();
        return true;
    }

    private void endNap() {
        UrgentSockets dozing = urgent;
        if (dozing != null) {
            dozing.wake();
        }
    }

    private UrgentSockets urgent() {
        UrgentSockets known = urgent;
        if (known != null) {
            return known;
        }
        UrgentSockets made = new UrgentSockets(this);
        terminationFuture().addListener(_ -> made.close());
        urgent = made;
        return made;
    }

    private void write() {
        for (int left = writes.size(); left > 0; left--) {
            NettyLoop.runReporting(writes.remove());
        }
    }
}
