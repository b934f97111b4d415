package dev.vatline.gateway.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the large messages that one loop is receiving. Past the limit only the oldest is read on, so they
 * take turns and none is refused. Small messages never wait.
 */
final class Inflow {
    private static final int SMALL_BYTES = 128 << 10;

    private final long limitBytes;
    private final SequencedSet<Meter> large = new LinkedHashSet<>();
    private long largeBytes;

    Inflow(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Counts what one connection has read of its present message. */
    final class Meter extends ChannelDuplexHandler {
        private long bytes;
        private @Nullable ChannelHandlerContext delayed;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            int more = message instanceof ByteBuf buffer ? buffer.readableBytes() : 0;
            bytes += more;
            if (bytes > SMALL_BYTES) {
                largeBytes += large.add(this) ? bytes : more;
            }
            context.fireChannelRead(message);
        }

        @Override
        public void read(ChannelHandlerContext context) {
            if (bytes <= SMALL_BYTES || largeBytes <= limitBytes || equals(large.getFirst())) {
                context.read();
            } else {
                delayed = context;
            }
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            delayed = null;
            finishMessage();
        }

        void finishMessage() {
            long freed = bytes;
            bytes = 0;
            if (large.remove(this)) {
                largeBytes -= freed;
                retry();
                List.copyOf(large).forEach(Meter::retry);
            }
        }

        /** For the end of a WebSocket's pipeline of decoders. */
        ChannelHandler afterEachMessage() {
            return new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object frame) {
                    if (frame instanceof TextWebSocketFrame || bytes <= SMALL_BYTES) {
                        finishMessage();
                    }
                    context.fireChannelRead(frame);
                }
            };
        }

        private void retry() {
            ChannelHandlerContext context = delayed;
            delayed = null;
            if (context != null) {
                read(context);
            }
        }
    }
}
