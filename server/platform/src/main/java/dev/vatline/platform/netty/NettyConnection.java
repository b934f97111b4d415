package dev.vatline.platform.netty;

import dev.vatline.base.MalformedException;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.platform.inject.InjectedLink;
import dev.vatline.platform.tls.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packets over one TLS channel. Other threads touch only the writer's queue and the volatile fields. All else belongs
 * to {@link #loop}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A channel that fails is closed, and its close is heard.
sealed class NettyConnection implements Connection permits AcceptedConnection {
    /** More than a link or a log puts in one packet, unless one message is so large. */
    static final int HUGE_PACKET_BYTES = 2 << 20;

    private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final int WRITING_BYTES = 2 * PacketWriter.CHUNK_BYTES;

    final PacketReader reader = new PacketReader();
    private final PacketWriter writer = new PacketWriter();
    private final WriteRhythm rhythm = new WriteRhythm(System.nanoTime(), this::setPatient);
    private final AtomicBoolean writeDue = new AtomicBoolean();
    private final Runnable write = this::write;

    /** The name of the node that was dialled, once it is trusted. */
    private final CompletableFuture<String> certified = new CompletableFuture<>();

    boolean held;

    /** When bytes last came of a packet that an intake has admitted. */
    long readNanos;

    /** Where the listener first hears of it. Its handshake may be on another loop. */
    private final NettyLoop home;

    private volatile NettyLoop loop;
    private volatile boolean closing;
    private volatile boolean ended;

    private volatile boolean urgent;
    private @Nullable Runnable stopWaking;
    private @Nullable Channel channel;
    private @Nullable Listener listener;
    private @Nullable String reason;
    private @Nullable Runnable afterWrites;
    private @Nullable LargePacketQueue intake;
    private boolean waitsForIntake;
    private boolean secured;
    private boolean untrusted;
    private boolean suspended;
    private boolean delivering;
    private boolean readingPaused;
    private boolean inactive;
    private int writingBytes;

    NettyConnection(NettyLoop handshakes, NettyLoop home, @Nullable Listener listener) {
        loop = handshakes;
        this.home = home;
        this.listener = listener;
    }

    @Override
    public final void send(byte[] packet) {
        if (!closing) {
            writer.add(packet);
            requestWrite();
        }
    }

    @Override
    public final void greet(Function<@Nullable String, byte[]> hello) {
        certified.thenAccept(node -> send(hello.apply(node)));
    }

    @Override
    public final long backlogBytes() {
        return ended ? 0 : writer.backlogBytes();
    }

    @Override
    public final void markUrgent() {
        urgent = true;
    }

    @Override
    public final boolean mayBeUnreachable() {
        if (!loop.isCurrentThread() || suspended || channel == null) {
            // It is still being made, and that has deadlines of its own.
            return false;
        }
        InjectedLink injected = channel.pipeline().get(InjectedLink.class);
        return (injected != null && injected.isCut()) || Sockets.mayBeUnreachable(channel);
    }

    @Override
    public final boolean wasUntrusted() {
        return untrusted;
    }

    @Override
    public final void close() {
        if (!closing) {
            closing = true;
            requestWrite();
            onLoop(() -> {
                if (writer.backlogBytes() > 0) {
                    loop.schedule(LINGER_NANOS, () -> onLoop(() -> abort("closed by this side")));
                } else if (!secured) {
                    abort("closed by this side");
                }
            });
        }
    }

    /** The TLS handshake is over. Returns what gives the listener, on the home loop. */
    Supplier<Listener> secured(Channel channel) {
        reader.admit();
        Listener dialler = Objects.requireNonNull(listener);
        return () -> dialler;
    }

    /** The channel is gone, and the listener is about to hear of it. */
    void ending() {}

    final ChannelHandler attach(Channel attached) {
        channel = attached;
        attached.attr(Tls.WHEN_DISTRUSTED)
                .set(() -> onLoop(() -> abort("the other side's authority is no longer trusted")));
        return new Events();
    }

    final String reason() {
        return reason == null ? "closed by the other side" : reason;
    }

    final boolean hasEnded() {
        return ended;
    }

    /** Closes without waiting for what was sent. */
    final void abort(String why) {
        closing = true;
        if (reason == null) {
            reason = why;
        }
        if (channel != null && channel.isActive()) {
            channel.close();
        } else {
            if (channel != null && channel.isRegistered()) {
                channel.close();
            }
            inactive = true;
            deliver();
        }
    }

    /** Gives the connection to a loop, which then asks for its listener. Call it on the present loop. */
    final void move(NettyLoop next, Supplier<Listener> newListener) {
        if (ended) {
            listener = null;
            next.execute(() -> newListener.get().closed(this, reason()));
        } else if (next.isCurrentThread()) {
            listener = newListener.get();
        } else {
            Channel moving = Objects.requireNonNull(channel);
            suspended = true;
            stopWaking();
            afterWrites = () -> {
                // A loop that is stopping closes its channels, and takes no more tasks.
                if (!moving.eventLoop().isShuttingDown()) {
                    moving.deregister().addListener(_ -> leave(moving, next, newListener));
                }
            };
            pauseReading(true);
            runAfterWrites();
        }
    }

    /** Netty tells of a close in a task, which must run on the old loop before the new one takes over. */
    private void leave(Channel moving, NettyLoop next, Supplier<Listener> newListener) {
        moving.eventLoop().execute(() -> {
            loop = next;
            next.execute(() -> arrive(moving, newListener));
        });
    }

    private void arrive(Channel moving, Supplier<Listener> newListener) {
        if (moving.isOpen()) {
            loop.eventLoop().register(moving).addListener(done -> resume(newListener, !done.isSuccess()));
        } else {
            resume(newListener, true);
        }
    }

    private void resume(Supplier<Listener> newListener, boolean channelIsGone) {
        listener = newListener.get();
        inactive |= channelIsGone;
        suspended = false;
        writeDue.set(false);
        requestWrite();
        deliver();
    }

    /** Gives the listener every whole packet, and then the close if it has come. */
    final void deliver() {
        if (delivering || suspended || ended) {
            return;
        }
        delivering = true;
        try {
            while (!suspended && !held && !closing && listener != null) {
                byte[] packet = isWaitingForIntake() ? null : reader.next();
                if (packet == null) {
                    break;
                }
                leaveIntake();
                listener.received(this, packet);
            }
        } catch (TooLongFrameException | MalformedException refused) {
            abort(Reasons.of(refused));
        } catch (RuntimeException | Error bug) {
            abort(Reasons.of(bug));
            NettyLoop.report(bug);
        } finally {
            delivering = false;
        }
        if (suspended) {
            return;
        }
        if (closing) {
            reader.discard();
            leaveIntake();
        }
        if (inactive) {
            end();
        } else {
            pauseReading(!closing && (held || waitsForIntake || reader.needsAdmission()));
        }
    }

    /** Where a packet of this size waits for memory, or null if it need not. */
    @Nullable
    LargePacketQueue intakeFor(NettyLoop owner, int packetBytes) {
        return packetBytes > HUGE_PACKET_BYTES ? owner.nodeIntake : null;
    }

    final boolean isListenerReady() {
        return !closing && listener != null && listener.isReadyFor(reader.length());
    }

    private boolean isWaitingForIntake() {
        if (intake == null && reader.isAtPacket()) {
            intake = intakeFor(loop, reader.length());
        }
        waitsForIntake = intake != null && !intake.admits(this);
        return waitsForIntake;
    }

    private void leaveIntake() {
        if (intake != null) {
            intake.release(this);
            intake = null;
        }
    }

    private void stopWaking() {
        if (stopWaking != null) {
            stopWaking.run();
            stopWaking = null;
        }
    }

    private void end() {
        stopWaking();
        leaveIntake();
        ended = true;
        closing = true;
        reader.discard();
        writer.discard();
        ending();
        // Never from inside a call that the listener's owner is making.
        (secured ? loop : home).execute(() -> {
            if (listener != null) {
                listener.closed(this, reason());
            }
        });
    }

    private void pauseReading(boolean paused) {
        if (channel != null && !inactive && paused != readingPaused) {
            readingPaused = paused;
            channel.config().setAutoRead(!paused);
        }
    }

    /** Runs a task on whichever loop owns the connection by then. */
    final void onLoop(Runnable task) {
        NettyLoop owner = loop;
        owner.execute(() -> {
            if (loop.isCurrentThread() && !suspended) {
                task.run();
            } else {
                owner.schedule(TimeUnit.MILLISECONDS.toNanos(1), () -> onLoop(task));
            }
        });
    }

    private void requestWrite() {
        if (!writeDue.get() && writeDue.compareAndSet(false, true)) {
            loop.atEndOfRound(write);
        }
    }

    private void write() {
        // During a move the request stays marked as due, and the new loop renews it.
        if (!loop.isCurrentThread() || suspended) {
            return;
        }
        writeDue.set(false);
        if (channel == null || !secured || inactive) {
            return;
        }
        boolean last = closing;
        for (int chunks = 0; chunks < 4 && writingBytes < WRITING_BYTES && !writer.isEmpty(); chunks++) {
            ByteBuf chunk = writer.takeChunk(channel.alloc());
            int bytes = chunk.readableBytes();
            writingBytes += bytes;
            rhythm.wrote(bytes, System.nanoTime());
            channel.writeAndFlush(chunk).addListener(done -> wrote(bytes, done.cause()));
        }
        if (last && writer.backlogBytes() == 0) {
            abort("closed by this side");
        }
    }

    /** A commit must not wait longer for a lost packet. */
    private void setPatient(boolean isPatient) {
        Sockets.setPatient(Objects.requireNonNull(channel), isPatient && !urgent);
    }

    private void wrote(int bytes, @Nullable Throwable failure) {
        writingBytes -= bytes;
        writer.left(bytes);
        if (failure != null) {
            failed(failure);
        } else if (closing || !writer.isEmpty()) {
            requestWrite();
        }
        runAfterWrites();
    }

    private void runAfterWrites() {
        if (afterWrites != null && writingBytes == 0) {
            loop.execute(afterWrites);
            afterWrites = null;
        }
    }

    /** Unlike {@link #abort}, this still delivers the packets that arrived whole. */
    private void failed(Throwable failure) {
        if (reason == null) {
            reason = Reasons.of(failure);
            untrusted = Reasons.isBadCertificate(failure);
        }
        if (channel != null) {
            channel.close();
        }
    }

    /** Only a connection that this side dialled has a listener so early. */
    private boolean checkName(Channel shaken) {
        if (listener != null
                && Tls.peerOf(shaken.pipeline().get(SslHandler.class).engine().getSession())
                        instanceof Peer.Node(String name)) {
            if (!listener.trusts(name)) {
                return false;
            }
            certified.complete(name);
        }
        return true;
    }

    private final class Events extends ChannelInboundHandlerAdapter {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake) {
                if (handshake.isSuccess() && !checkName(context.channel())) {
                    abort("the other side's certificate is of a node that has been removed");
                } else if (handshake.isSuccess()) {
                    secured = true;
                    requestWrite();
                    move(home, secured(context.channel()));
                } else {
                    failed(handshake.cause());
                }
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            reader.add((ByteBuf) bytes);
            readNanos = intake == null ? readNanos : loop.steadyNanos();
            if (ended) {
                reader.discard();
            } else if (urgent && stopWaking == null && !suspended) {
                stopWaking = loop.wakeFor(context.channel());
            }
            deliver();
            if (!suspended && !closing && listener != null && reader.isInPacket()) {
                listener.receiving(NettyConnection.this);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            inactive = true;
            deliver();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            failed(failure);
        }
    }
}
