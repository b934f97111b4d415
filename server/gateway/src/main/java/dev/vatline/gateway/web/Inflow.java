package dev.vatline.gateway.web;

import dev.vatline.platform.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the messages that one loop is receiving, and of the bodies that it has not passed on. Past the limit
 * only the oldest is read on, so they take turns, and one whose sender has stalled is cut off. Small messages have a limit of
 * their own, and tiny ones never wait.
 */
public final class Inflow {
    private static final int TINY_BYTES = 4 << 10;
    private static final int SMALL_BYTES = 128 << 10;

    /** Other loops make room too, and tell nobody. */
    private static final long RETRY_NANOS = 20_000_000;

    /** A sender has stalled once the node has waited this long for its next {@link #PROGRESS_BYTES}. */
    private static final long STALL_NANOS = 5_000_000_000L;

    private static final int PROGRESS_BYTES = 16 << 10;

    /** A retry that takes longer shows that the node was paused, which is no fault of a sender's. */
    private static final long LONGEST_RETRY_NANOS = 1_000_000_000;

    private final Loop loop;
    private final long limitBytes;
    private final UnsavedMessages unsaved;
    private final Pool small = new Pool();
    private final Pool large = new Pool();
    private final Map<Meter, ChannelHandlerContext> delayed = new LinkedHashMap<>();
    private boolean willRetry;
    private long retryBegunNanos;
    private long pausedNanos;

    Inflow(Loop loop, long limitBytes, UnsavedMessages unsaved) {
        this.loop = loop;
        this.limitBytes = limitBytes;
        this.unsaved = unsaved;
    }

    private void retry() {
        for (Meter meter : List.copyOf(delayed.keySet())) {
            ChannelHandlerContext context = meter.mayRead() ? delayed.remove(meter) : null;
            if (context != null) {
                meter.ask(context);
            }
        }
    }

    private void retryLater() {
        if (!willRetry && !delayed.isEmpty()) {
            willRetry = true;
            retryBegunNanos = loop.steadyNanos();
            loop.schedule(RETRY_NANOS, () -> {
                pausedNanos += overdueNanos();
                willRetry = false;
                large.closeStalled();
                small.closeStalled();
                retry();
                retryLater();
            });
        }
    }

    private long overdueNanos() {
        return willRetry ? Math.max(0, loop.steadyNanos() - retryBegunNanos - LONGEST_RETRY_NANOS) : 0;
    }

    /** A clock that leaves out the node's pauses, while anybody waits for room. */
    private long awakeNanos() {
        return loop.steadyNanos() - pausedNanos - overdueNanos();
    }

    private final class Pool {
        private final SequencedMap<Meter, Long> members = new LinkedHashMap<>();
        private long totalBytes;

        void set(Meter meter, long bytes) {
            Long before = members.put(meter, bytes);
            totalBytes += bytes - (before == null ? 0 : before);
        }

        boolean remove(Meter meter) {
            Long before = members.remove(meter);
            totalBytes -= before == null ? 0 : before;
            return before != null;
        }

        void closeStalled() {
            if (totalBytes > limitBytes && delayed.keySet().stream().anyMatch(members::containsKey)) {
                members.keySet().stream().filter(Meter::hasStalled).toList().forEach(Meter::close);
            }
        }

        boolean admits(Meter meter) {
            return totalBytes <= limitBytes || meter.equals(members.firstEntry().getKey());
        }
    }

    /** Counts what one connection has read of its present message. */
    public final class Meter extends ChannelDuplexHandler {
        private final BooleanSupplier isStranger;
        private long bytes;
        private long allBytes;
        private boolean isCounted;
        private boolean hasWaited;
        private boolean isWhole;

        /** Present while the node has asked for bytes, and none have come. */
        private @Nullable ChannelHandlerContext asking;

        private long askedNanos;
        private long stalledNanos;

        /** A stranger can send little, and must not be able to make others wait. */
        Meter(BooleanSupplier isStranger) {
            this.isStranger = isStranger;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            int more = message instanceof ByteBuf buffer ? buffer.readableBytes() : 0;
            bytes += more;
            stalledNanos = (allBytes + more) / PROGRESS_BYTES > allBytes / PROGRESS_BYTES ? 0 : stallNanos();
            asking = null;
            allBytes += more;
            if (bytes > TINY_BYTES && !isStranger.getAsBoolean()) {
                isCounted = true;
                small.set(this, Math.min(bytes, SMALL_BYTES));
                if (bytes > SMALL_BYTES) {
                    large.set(this, bytes);
                }
            }
            context.fireChannelRead(message);
        }

        @Override
        public void read(ChannelHandlerContext context) {
            if (mayRead()) {
                delayed.remove(this);
                ask(context);
            } else {
                hasWaited = true;
                delayed.put(this, context);
                retryLater();
            }
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            delayed.remove(this);
            finishMessage();
        }

        /** All that the connection has read. */
        public long allBytes() {
            return allBytes;
        }

        /** Whether the node has stopped reading it, for want of memory. */
        public boolean isDelayed() {
            return delayed.containsKey(this);
        }

        /** Opens the count of what it has read and the cluster has not saved. */
        public UnsavedMessages.Account openAccount() {
            return unsaved.new Account();
        }

        /** Whether its present message has been delayed. */
        boolean hasWaited() {
            return hasWaited;
        }

        /** Whether its message takes room that another connection is waiting for. */
        boolean isInTheWay() {
            return isCounted && delayed.size() > (isDelayed() ? 1 : 0);
        }

        /** Its message has all come, and keeps its room until it is finished. */
        void noteWhole() {
            isWhole = true;
        }

        void finishMessage() {
            isWhole = false;
            stalledNanos = 0;
            bytes = 0;
            isCounted = false;
            hasWaited = false;
            large.remove(this);
            if (small.remove(this) && !delayed.isEmpty()) {
                retry();
            }
        }

        /** For the end of a WebSocket's pipeline of decoders. */
        ChannelHandler afterEachMessage() {
            return new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object frame) {
                    boolean isLast = frame instanceof TextWebSocketFrame || bytes <= SMALL_BYTES;
                    // Its account must have it before others are let in.
                    context.fireChannelRead(frame);
                    if (isLast) {
                        finishMessage();
                    }
                }
            };
        }

        private void ask(ChannelHandlerContext context) {
            if (asking == null) {
                asking = context;
                askedNanos = awakeNanos();
            }
            context.read();
        }

        /** The wait for a message's first bytes does not count. */
        private long stallNanos() {
            return stalledNanos + (asking == null || !isCounted ? 0 : awakeNanos() - askedNanos);
        }

        private boolean hasStalled() {
            return asking != null && !isWhole && stallNanos() > STALL_NANOS;
        }

        private void close() {
            if (asking != null) {
                var _ = asking.close();
            }
        }

        private boolean mayRead() {
            if (!isCounted) {
                return true;
            }
            return bytes > SMALL_BYTES
                    ? unsaved.hasRoomForLarge() && large.admits(this)
                    : unsaved.hasRoomForSmall() && small.admits(this);
        }
    }
}
