package dev.vatline.platform.netty;

import dev.vatline.platform.Accepted;
import dev.vatline.platform.Acceptor;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Peer;
import dev.vatline.platform.tls.Tls;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** A connection that a port took. It is one of the port's strangers until it is admitted. */
final class AcceptedConnection extends NettyConnection implements Accepted {
    private final Tls tls;
    private final Acceptor acceptor;
    private final Strangers strangers;
    private final AtomicBoolean stranger = new AtomicBoolean(true);
    private volatile Peer peer = new Peer.Client();
    private volatile boolean hasLikeCertificate;

    AcceptedConnection(Tls tls, NettyLoop handshakes, NettyLoop home, Acceptor acceptor, Strangers strangers) {
        super(handshakes, home, null);
        this.tls = tls;
        this.acceptor = acceptor;
        this.strangers = strangers;
    }

    @Override
    public Peer peer() {
        return peer;
    }

    @Override
    public boolean hasLikeCertificate() {
        return hasLikeCertificate;
    }

    @Override
    public void admit() {
        reader.admit();
        leaveStrangers();
        if (!hasEnded()) {
            onLoop(this::deliver);
        }
    }

    @Override
    public void holdBack(boolean isHeld) {
        held = isHeld;
        if (!hasEnded()) {
            onLoop(this::deliver);
        }
    }

    @Override
    public void moveTo(Loop loop, Listener listener) {
        move(NettyLoop.of(loop), () -> listener);
    }

    @Override
    Supplier<Listener> secured(Channel secured) {
        SSLSession session = secured.pipeline().get(SslHandler.class).engine().getSession();
        peer = Tls.peerOf(session);
        hasLikeCertificate = tls.isLikeOwn(session);
        if (peer instanceof Peer.Node) {
            admit();
        }
        return () -> acceptor.accepted(this);
    }

    @Override
    @Nullable
    LargePacketQueue intakeFor(NettyLoop owner, int packetBytes) {
        if (peer instanceof Peer.Node || packetBytes <= UNADMITTED_PACKET_BYTES) {
            return super.intakeFor(owner, packetBytes);
        }
        return packetBytes > HUGE_PACKET_BYTES ? owner.hugeIntake : owner.largeIntake;
    }

    @Override
    void ending() {
        leaveStrangers();
    }

    /** From the port's loop, which may no longer be this connection's. */
    void turnAway(String reason) {
        onLoop(() -> {
            if (stranger.get()) {
                abort(reason);
            }
        });
    }

    private void leaveStrangers() {
        if (stranger.getAndSet(false)) {
            strangers.remove(this);
        }
    }
}
