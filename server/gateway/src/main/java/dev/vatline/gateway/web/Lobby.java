package dev.vatline.gateway.web;

import dev.vatline.node.Node;
import dev.vatline.node.WebPort;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.WaitingRoom;
import dev.vatline.runtime.program.Meter;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connections, bounded in number. A connection is a stranger until it has shown a token.
 */
final class Lobby {
    private static final int MOST_STRANGERS = 1024;
    private static final int LINE_BYTES = 4 << 10;
    private static final int HEADER_BYTES = 16 << 10;
    private static final long FINISH_POLL_NANOS = 10_000_000;
    private static final long WATCH_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A stopping node then ends the sessions that still wait for answers, while it has time to tell the cluster. */
    private static final long LAST_ANSWER_NANOS = TimeUnit.SECONDS.toNanos(4);

    final Node node;
    final WebRoutes routes;
    final NettyLoop loop;
    final long idleNanos;

    private final Supplier<@Nullable SslContext> certificates;
    private final int mostAdmitted;
    private final WaitingRoom<Channel> strangers;
    private final Set<Channel> admitted = new HashSet<>();
    private final Inflow inflow;
    private final Map<Channel, CompletableFuture<Void>> endingSessions = new HashMap<>();
    private boolean isFinishing;
    private boolean wasAlone;

    Lobby(WebPort.Site site, WebRoutes routes, NettyLoop loop, UnsavedMessages unsaved) {
        this.node = site.node();
        this.routes = routes;
        idleNanos = TimeUnit.MILLISECONDS.toNanos(site.web().idleMillis());
        certificates = site.tls();
        this.loop = loop;
        inflow = new Inflow(
                loop, Runtime.getRuntime().maxMemory() / 16 / site.web().threads(), unsaved);
        strangers = new WaitingRoom<>(Math.ceilDiv(MOST_STRANGERS, site.web().threads()));
        mostAdmitted = Math.ceilDiv(site.web().maxConnections(), site.web().threads());
        loop.execute(this::watchNode);
    }

    void enter(Channel socket) {
        Channel oldest = strangers.add(socket, WaitingRoom.machineOf(socket));
        if (oldest != null) {
            var _ = oldest.close();
        }
        var _ = socket.closeFuture().addListener(_ -> strangers.remove(socket));
        socket.config().setAutoRead(false);
        SslContext tls = certificates.get();
        if (tls != null) {
            socket.pipeline().addLast(tls.newHandler(socket.alloc()));
        }
        var limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(LINE_BYTES)
                .setMaxHeaderSize(HEADER_BYTES)
                .setMaxChunkSize(1 << 20);
        Inflow.Meter meter = inflow.new Meter(() -> isStranger(socket));
        socket.pipeline().addLast(meter, new HttpServerCodec(limits), new Exchanges(this, socket, meter));
        var _ = loop.eventLoop().register(socket);
    }

    /** False if there is no room. */
    boolean admit(Channel socket) {
        if (strangers.all().contains(socket)) {
            if (isFull()) {
                return false;
            }
            strangers.remove(socket);
            admitted.add(socket);
            var _ = socket.closeFuture().addListener(_ -> admitted.remove(socket));
        }
        return true;
    }

    boolean isFull() {
        return admitted.size() == mostAdmitted;
    }

    boolean isStranger(Channel socket) {
        return strangers.all().contains(socket);
    }

    /**
     * Completes once no answer is owed, and the sockets' sessions have ended. From now on each answer ends its connection, so that
     * callers go to another node.
     */
    CompletableFuture<Void> finish() {
        var finished = new CompletableFuture<Void>();
        loop.execute(() -> finish(finished, loop.steadyNanos() + LAST_ANSWER_NANOS));
        return finished;
    }

    boolean isFinishing() {
        return isFinishing;
    }

    /** A node that starts to refuse new callers also lets go of those that wait, since it can give them no outcome. */
    private void watchNode() {
        loop.schedule(WATCH_NANOS - Math.floorMod(loop.steadyNanos(), WATCH_NANOS), this::watchNode);
        boolean isAlone = node.isAlone();
        if (isAlone && !wasAlone) {
            for (Channel socket : List.copyOf(admitted)) {
                if (socket.pipeline().last() instanceof Answering handler) {
                    var _ = handler.endSession(Self.ALONE);
                    if (handler.owesAnswer()) {
                        var _ = socket.close();
                    }
                }
            }
        }
        wasAlone = isAlone;
    }

    private void finish(CompletableFuture<Void> finished, long lastAnswerNanos) {
        isFinishing = true;
        for (Channel socket : List.copyOf(admitted)) {
            if (socket.pipeline().last() instanceof Answering handler
                    && (!handler.owesAnswer() || loop.steadyNanos() >= lastAnswerNanos)) {
                var _ = endingSessions.put(socket, handler.endSession("the node is stopping"));
            }
        }
        endingSessions.values().removeIf(CompletableFuture::isDone);
        if (!endingSessions.isEmpty()
                || Stream.concat(strangers.all().stream(), admitted.stream()).anyMatch(Lobby::isOwedAnswer)) {
            loop.schedule(FINISH_POLL_NANOS, () -> finish(finished, lastAnswerNanos));
        } else {
            finished.complete(null);
        }
    }

    private static boolean isOwedAnswer(Channel socket) {
        return socket.pipeline().last() instanceof Answering handler && handler.owesAnswer();
    }
}
