package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.CallerMemory;
import dev.vatline.gateway.web.Answering;
import dev.vatline.gateway.web.Inflow;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.UnsavedMessages;
import dev.vatline.platform.Loop;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.wire.Trace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A conversation on a WebSocket, one message to a frame. It has a client session to itself. */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the socket.
final class SocketTransport extends SimpleChannelInboundHandler<WebSocketFrame> implements Transport, Answering {
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int PING_SECONDS = 20;
    private static final int SILENT_SECONDS = 60;

    /** So much of a large message, read or written, is a sign of life. */
    private static final int LIFE_BYTES = 64 << 10;

    /** After the socket has closed, the calls that came get this long to be sent. A caller gets as long to hang up. */
    private static final int LINGER_SECONDS = 30;

    private static final WriteBufferWaterMark UNSENT = new WriteBufferWaterMark(256 << 10, 1 << 20);

    private final Channel socket;
    private final NettyLoop loop;
    private final Supplier<Relay> opener;
    private final CallerMemory budget;
    private final Inflow.Meter meter;
    private final UnsavedMessages.Account account;
    private final @Nullable Trace trace;
    private final Queue<byte[]> unread = new ArrayDeque<>();
    private final Pings pings = new Pings();
    private final CompletableFuture<Void> sessionEnded = new CompletableFuture<>();
    private WebSocketCloseStatus endStatus = WebSocketCloseStatus.POLICY_VIOLATION;
    private @Nullable Relay relay;
    private @Nullable Conversation conversation;
    private long unreadBytes;
    private long readBytesAtLife;
    private long unwrittenBytesAtLife;
    private int quietSeconds;
    private boolean awaitsSave;
    private boolean willFlush;
    private boolean holdsBack;
    private boolean isLeaving;
    private boolean isOver;

    SocketTransport(Request request, Supplier<Relay> opener, CallerMemory budget) {
        this.socket = request.socket();
        this.loop = request.loop();
        this.opener = opener;
        this.budget = budget;
        meter = request.meter();
        account = meter.openAccount();
        trace = Relay.trace(request.header("traceparent"));
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        socket.config().setWriteBufferWaterMark(UNSENT);
        relay = opener.get();
        conversation = new Conversation(relay, loop, this, budget.share(), trace);
        relay.whenEnded(reason -> {
            conversation().abort(reason);
            account.set(0);
            sessionEnded.complete(null);
        });
        scheduleTick();
        socket.read();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        quietSeconds = 0;
        switch (frame) {
            case TextWebSocketFrame _ -> keep(ByteBufUtil.getBytes(frame.content()));
            case PingWebSocketFrame _
            when socket.isWritable() ->
                write(new PongWebSocketFrame(frame.content().retain()));
            case PingWebSocketFrame _ -> {}
            case PongWebSocketFrame pong -> pings.answered(pong);
            case CloseWebSocketFrame _ ->
                hangUp(WebSocketCloseStatus.NORMAL_CLOSURE, "").addListener(ChannelFutureListener.CLOSE);
            default -> conversation().abort(Problems.unknown("BadMessage", "a message must be text, and not binary"));
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        conversation().work();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        quietSeconds = 0;
        loop.execute(conversation()::work);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        quietSeconds = 0;
        conversation().mute();
        conversation().work();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (failure instanceof IOException) {
            socket.close();
        } else if (failure instanceof DecoderException) {
            conversation().abort(Problems.unknown("BadMessage", String.valueOf(failure.getMessage())));
        } else {
            LoggerFactory.getLogger(SocketTransport.class).error("A JavaScript session met an error", failure);
            conversation().abort(Problems.unknown("InternalError", "the node's log has the cause"));
        }
    }

    @Override
    public byte @Nullable [] receive(Predicate<byte[]> isWanted) {
        byte[] message = unread.peek();
        if (message == null || relay().unsavedBytes() > account.allowedBytes() || !isWanted.test(message)) {
            return null;
        }
        unreadBytes -= message.length;
        return unread.remove();
    }

    /** Buffers on the way can hide that a caller is still reading. So pings go in between, and it answers each as it gets there. */
    @Override
    public void send(byte[] message) {
        int gapBytes = pings.leastGapBytes(message.length);
        for (int start = 0; start < message.length; start += LIFE_BYTES) {
            int length = Math.min(LIFE_BYTES, message.length - start);
            ByteBuf part = Unpooled.wrappedBuffer(message, start, length);
            boolean isLast = start + length == message.length;
            write(
                    start == 0
                            ? new TextWebSocketFrame(isLast, 0, part)
                            : new ContinuationWebSocketFrame(isLast, 0, part));
            if (pings.isDueAfter(length, gapBytes)) {
                write(pings.next());
            }
        }
    }

    @Override
    public boolean isWritable() {
        return socket.isWritable();
    }

    @Override
    public boolean isTwoWay() {
        return true;
    }

    @Override
    public void idle() {
        if (holdsBack != conversation().isBackedUp()) {
            holdsBack = !holdsBack;
            relay().holdBack(holdsBack);
        }
        countUnsaved();
        if (unread.isEmpty() && socket.isActive()) {
            socket.read();
        } else if (unread.isEmpty() && !isLeaving) {
            isLeaving = true;
            conversation().whenSent(() -> loop.execute(this::finish));
        }
    }

    @Override
    public void end(Failure reason) {
        hangUp(endStatus, reason.type()).addListener(written -> {
            if (written.isSuccess()) {
                discardTheRest();
            }
        });
        finish();
    }

    @Override
    public boolean owesAnswer() {
        return !isOver && (!unread.isEmpty() || !conversation().isAnswered() || willFlush);
    }

    @Override
    public CompletableFuture<Void> endSession(String why) {
        endStatus = WebSocketCloseStatus.ENDPOINT_UNAVAILABLE;
        conversation().abort(Problems.unknown("Unavailable", why));
        return sessionEnded;
    }

    private void keep(byte[] message) {
        if (!isOver) {
            unread.add(message);
            unreadBytes += message.length;
            account.set(unreadBytes + relay().unsavedBytes());
        }
    }

    private void countUnsaved() {
        long unsavedBytes = relay().unsavedBytes();
        account.set(unreadBytes + unsavedBytes);
        if (!awaitsSave && unsavedBytes > Math.min(LIFE_BYTES, account.allowedBytes())) {
            awaitsSave = true;
            relay().whenSaved(end -> {
                awaitsSave = end != null;
                conversation().work();
            });
        }
    }

    /** Whether a large message is on its way, in either direction. */
    private boolean hasMoved() {
        long unwrittenBytes = socket.bytesBeforeWritable();
        boolean hasMoved = socket.isActive()
                && (meter.allBytes() - readBytesAtLife >= LIFE_BYTES
                        || unwrittenBytesAtLife - unwrittenBytes >= LIFE_BYTES);
        readBytesAtLife = hasMoved ? meter.allBytes() : readBytesAtLife;
        unwrittenBytesAtLife = hasMoved ? unwrittenBytes : Math.max(unwrittenBytes, unwrittenBytesAtLife);
        return hasMoved;
    }

    private ChannelFuture hangUp(WebSocketCloseStatus status, String reason) {
        conversation().mute();
        Loop.Timer deadline = loop.schedule(LINGER_SECONDS * TICK_NANOS, socket::close);
        socket.closeFuture().addListener(_ -> deadline.cancel());
        return socket.writeAndFlush(new CloseWebSocketFrame(status, reason));
    }

    /** Closing with input unread would reset the connection, and a caller who is still sending would lose the reason. */
    private void discardTheRest() {
        socket.pipeline().addFirst(new SimpleChannelInboundHandler<Object>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, Object dropped) {}

            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                context.read();
            }
        });
        socket.pipeline().firstContext().read();
        ((DuplexChannel) socket).shutdownOutput();
    }

    private void finish() {
        isOver = true;
        unread.clear();
        conversation().close();
        relay().close();
    }

    /** On the whole second, so that one wake-up serves every socket. */
    private void scheduleTick() {
        loop.schedule(TICK_NANOS - Math.floorMod(loop.steadyNanos(), TICK_NANOS), this::tick);
    }

    private void tick() {
        if (isOver) {
            return;
        }
        scheduleTick();
        // While it is the cluster that holds up reading, the other side's silence says nothing.
        boolean isHeldUp = socket.isActive() && socket.isWritable() && (!unread.isEmpty() || meter.isDelayed());
        quietSeconds = hasMoved() || isHeldUp ? 0 : quietSeconds + 1;
        if (!socket.isActive() && quietSeconds >= LINGER_SECONDS) {
            finish();
        } else if (quietSeconds >= SILENT_SECONDS) {
            socket.close();
        } else if (quietSeconds > 0 && quietSeconds % PING_SECONDS == 0) {
            write(pings.next());
        }
        conversation().tick();
    }

    private void write(WebSocketFrame frame) {
        socket.write(frame);
        if (!willFlush) {
            willFlush = true;
            loop.atEndOfRound(() -> {
                willFlush = false;
                socket.flush();
            });
        }
    }

    private Relay relay() {
        return Objects.requireNonNull(relay);
    }

    private Conversation conversation() {
        return Objects.requireNonNull(conversation);
    }
}
