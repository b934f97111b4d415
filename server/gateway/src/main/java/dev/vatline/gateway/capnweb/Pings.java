package dev.vatline.gateway.capnweb;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;

/**
 * Spaces the pings in what one socket is sent. Their pongs wait behind the caller's own calls, and the npm package {@code ws} ends
 * a socket that has 60 of them unsent. Pings are numbered, since a caller need only answer the latest.
 */
final class Pings {
    private static final int MOST_UNANSWERED = 48;

    private long sent;
    private long answered;
    private long bytesSincePing;

    /** The gap at which a message takes three quarters of the pings that are left. */
    int leastGapBytes(int messageBytes) {
        return (int) (messageBytes / Math.max(1, left() * 3 / 4));
    }

    boolean isDueAfter(int writtenBytes, int gapBytes) {
        bytesSincePing += writtenBytes;
        return bytesSincePing >= Math.max(gapBytes, thriftyGapBytes()) && left() > 0;
    }

    PingWebSocketFrame next() {
        bytesSincePing = 0;
        return new PingWebSocketFrame(Unpooled.copyLong(++sent));
    }

    void answered(PongWebSocketFrame pong) {
        if (pong.content().readableBytes() == Long.BYTES) {
            answered = Math.clamp(pong.content().readLong(), answered, sent);
        }
    }

    /** It grows as the pings are used up, so that they last through the buffers on the way, however small the messages are. */
    private int thriftyGapBytes() {
        if (left() > 32) {
            return 64 << 10;
        }
        return left() > 8 ? 256 << 10 : 1 << 20;
    }

    private long left() {
        return MOST_UNANSWERED - (sent - answered);
    }
}
