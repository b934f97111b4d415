package dev.vatline.platform.netty;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;

/**
 * A second poller, with only the sockets that may wake a dozing loop. It reads nothing: the loop's own poller has them too.
 * It needs epoll.
 */
final class UrgentSockets {
    private record Socket(FileDescriptor fd) implements EpollIoHandle {
        @Override
        public void handle(IoRegistration registration, IoEvent event) {}

        @Override
        public void close() {}
    }

    private record Wait(long deadlineNanos, Rounds loop) implements IoHandlerContext {
        @Override
        public boolean canBlock() {
            return !loop.isInHurry();
        }

        @Override
        public long delayNanos(long ignoredSystemNanos) {
            return Math.max(0, deadlineNanos - loop.ticker().nanoTime());
        }
    }

    private final Rounds loop;
    private final IoHandler poller;

    UrgentSockets(Rounds loop) {
        this.loop = loop;
        poller = Sockets.poller().newHandler(loop);
    }

    /** Returns what takes it out again. */
    Runnable add(Channel channel) {
        try {
            IoRegistration registration = poller.register(new Socket(((UnixChannel) channel).fd()));
            registration.submit(EpollIoOps.EPOLLIN);
            return registration::cancel;
        } catch (Exception refused) {
            // Its packets then wait for the end of a doze, like any others.
            return () -> {};
        }
    }

    /** Waits until one of them has bytes, the loop is in a hurry, or its ticker shows this time. */
    void await(long deadlineNanos) {
        poller.run(new Wait(deadlineNanos, loop));
    }

    /** From any thread. */
    void wake() {
        poller.wakeup();
    }

    void close() {
        poller.destroy();
    }
}
