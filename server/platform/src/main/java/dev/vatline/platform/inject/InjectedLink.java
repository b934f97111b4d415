package dev.vatline.platform.inject;

import dev.vatline.platform.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the conditions to both directions of a connection that this side dialled. It sits between TLS and the socket,
 * so handshakes and closes cross the distance too, and the accepting side needs to know nothing.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails is heard of through its reading side.
public final class InjectedLink extends ChannelDuplexHandler {
    /** Like a TCP window: with this much on its way, the sender is held back. */
    private static final long WINDOW_BYTES = 6 << 20;

    private static final long CUT_RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(Injection.STALE_MILLIS);

    /** Linux lets a timer ring this late. One that rings early releases nothing, and is set again. */
    private static final long EARLY_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    /** Bytes, or with none, the end of the stream. */
    private record Cargo(@Nullable ByteBuf bytes) {}

    private static final Cargo END = new Cargo(null);

    private final Injection injection;
    private final Address remote;
    private final long giveUpNanos;
    private final SplittableRandom random = new SplittableRandom();
    private final Wire<Cargo> outward = new Wire<>(random);
    private final Wire<Cargo> inward = new Wire<>(random);
    private final ArrayDeque<ChannelPromise> heldBack = new ArrayDeque<>(1);

    private @Nullable ConditionsFile applied;
    private PathConditions out = PathConditions.CLEAR;
    private PathConditions in = PathConditions.CLEAR;
    private @Nullable Future<?> timer;
    private long timerNanos;
    private long connectedNanos;
    private long socketBytes;
    private boolean inputEnded;
    private boolean outputEnded;

    /** A connection whose bytes a partition holds for {@code giveUpMillis} is closed, as it would be by TCP. */
    public InjectedLink(Injection injection, Address remote, long giveUpMillis) {
        this.injection = injection;
        this.remote = remote;
        this.giveUpNanos = TimeUnit.MILLISECONDS.toNanos(giveUpMillis);
    }

    @Override
    public void connect(ChannelHandlerContext context, SocketAddress to, SocketAddress from, ChannelPromise promise) {
        // The socket must stay open after the other side has gone, until its last bytes have arrived here.
        context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        context.channel().config().setAutoClose(false);
        long nowNanos = refresh();
        // TCP's own handshake would take a round trip.
        connectedNanos = nowNanos + roundTripNanos();
        ConditionsFile file = injection.current(nowNanos);
        Party other = file.nodes().get(remote);
        boolean far = file.realLoss()
                && other != null
                && !other.region().equals(injection.self().region());
        context.connect(far ? new InetSocketAddress(ConditionsFile.FAR_HOST, remote.port()) : to, from, promise);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ByteBuf bytes = (ByteBuf) message;
        long nowNanos = refresh();
        if (outputEnded || !context.channel().isOpen()) {
            bytes.release();
            promise.tryFailure(new ClosedChannelException());
        } else if (out.equals(PathConditions.CLEAR) && outward.isEmpty() && heldBack.isEmpty() && !inputEnded) {
            context.write(bytes, promise);
        } else {
            long sentNanos = nowNanos + Math.max(0, connectedNanos - nowNanos);
            outward.put(new Cargo(bytes), bytes.readableBytes(), sentNanos, out, roundTripNanos());
            heldBack.add(promise);
            letSenderOn();
            arm(context, nowNanos);
        }
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        long nowNanos = refresh();
        if (out.cut() || outward.isEmpty() || !context.channel().isActive()) {
            context.close(promise);
            return;
        }
        context.channel().closeFuture().addListener(_ -> promise.trySuccess());
        if (!outputEnded) {
            outputEnded = true;
            outward.put(END, 0, nowNanos, out, roundTripNanos());
        }
    }

    @Override
    public void read(ChannelHandlerContext context) {
        if (inward.heldBytes() < WINDOW_BYTES) {
            context.read();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        long nowNanos = refresh();
        if (in.equals(PathConditions.CLEAR) && inward.isEmpty()) {
            context.fireChannelRead(bytes);
            return;
        }
        inward.put(new Cargo(bytes), bytes.readableBytes(), nowNanos, in, roundTripNanos());
        if (inward.heldBytes() >= WINDOW_BYTES) {
            context.channel().config().setAutoRead(false);
        }
        arm(context, nowNanos);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            endInput(context);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        endInput(context);
    }

    /** Whether a partition is holding bytes, which the real socket knows nothing of. */
    public boolean isCut() {
        return (out.cut() && !outward.isEmpty()) || (in.cut() && !inward.isEmpty());
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        arm(context, System.nanoTime());
        context.fireChannelRegistered();
    }

    /** A channel that is still open is moving to another loop. */
    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
        if (!context.channel().isOpen()) {
            outward.takeAll().forEach(InjectedLink::drop);
            inward.takeAll().forEach(InjectedLink::drop);
            while (!heldBack.isEmpty()) {
                heldBack.remove().tryFailure(new ClosedChannelException());
            }
        }
        context.fireChannelUnregistered();
    }

    private void endInput(ChannelHandlerContext context) {
        if (!inputEnded) {
            inputEnded = true;
            long nowNanos = refresh();
            inward.put(END, 0, nowNanos, in, roundTripNanos());
            arm(context, nowNanos);
        }
    }

    private void release(ChannelHandlerContext context) {
        timer = null;
        long nowNanos = refresh();
        if (hasStalled(outward, out, nowNanos) || hasStalled(inward, in, nowNanos)) {
            context.fireExceptionCaught(new IOException("Connection timed out (an injected partition)"));
            context.close();
            return;
        }
        if (!out.cut()) {
            releaseOutward(context, nowNanos);
        }
        if (!in.cut()) {
            releaseInward(context, nowNanos);
        }
        arm(context, System.nanoTime());
    }

    private void releaseOutward(ChannelHandlerContext context, long nowNanos) {
        for (Cargo cargo = outward.take(nowNanos); cargo != null; cargo = outward.take(nowNanos)) {
            if (cargo.bytes() == null) {
                context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> context.close());
            } else {
                int bytes = cargo.bytes().readableBytes();
                socketBytes += bytes;
                context.write(cargo.bytes()).addListener(_ -> {
                    socketBytes -= bytes;
                    letSenderOn();
                });
            }
        }
        context.flush();
    }

    private void releaseInward(ChannelHandlerContext context, long nowNanos) {
        for (Cargo cargo = inward.take(nowNanos); cargo != null; cargo = inward.take(nowNanos)) {
            if (cargo.bytes() == null) {
                context.close();
            } else {
                context.fireChannelRead(cargo.bytes());
            }
        }
        context.fireChannelReadComplete();
        if (inward.heldBytes() < WINDOW_BYTES && !inputEnded) {
            context.channel().config().setAutoRead(true);
        }
    }

    /** Bytes count as written once they are on the wire, unless the window is full. */
    private void letSenderOn() {
        while (!heldBack.isEmpty() && outward.heldBytes() + socketBytes < WINDOW_BYTES) {
            heldBack.remove().trySuccess();
        }
    }

    private boolean hasStalled(Wire<Cargo> wire, PathConditions route, long nowNanos) {
        return route.cut() && !wire.isEmpty() && nowNanos - wire.nextDueNanos() > giveUpNanos;
    }

    private void arm(ChannelHandlerContext context, long nowNanos) {
        long waitNanos = Math.min(waitNanos(outward, out, nowNanos), waitNanos(inward, in, nowNanos));
        if (waitNanos == Long.MAX_VALUE || !context.channel().isOpen()) {
            return;
        }
        if (timer != null) {
            if (timerNanos - nowNanos <= waitNanos) {
                return;
            }
            timer.cancel(false);
        }
        timerNanos = nowNanos + waitNanos;
        timer = context.executor().schedule(() -> release(context), waitNanos - EARLY_NANOS, TimeUnit.NANOSECONDS);
    }

    private static long waitNanos(Wire<Cargo> wire, PathConditions route, long nowNanos) {
        if (wire.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return route.cut() ? CUT_RECHECK_NANOS : wire.nextDueNanos() - nowNanos;
    }

    /** Takes up a change of conditions, and returns the time. */
    private long refresh() {
        long nowNanos = System.nanoTime();
        ConditionsFile file = injection.current(nowNanos);
        if (isNew(file)) {
            applied = file;
            Party other = file.nodes().get(remote);
            out = other == null ? PathConditions.CLEAR : file.route(injection.self(), other);
            in = other == null ? PathConditions.CLEAR : file.route(other, injection.self());
        }
        return nowNanos;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing contents would cost a walk over every node, for each packet.
    private boolean isNew(ConditionsFile file) {
        return file != applied;
    }

    private long roundTripNanos() {
        return out.delayNanos() + in.delayNanos();
    }

    private static void drop(Cargo cargo) {
        if (cargo.bytes() != null) {
            cargo.bytes().release();
        }
    }
}
