package dev.vatline.platform.tls;

import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.platform.Precedence;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import java.nio.file.Path;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * One side's TLS 1.3 settings. Both sides trust the cluster's authorities and nothing else. A certificate names a node,
 * not a host, so nodes can move. Netty uses BoringSSL when it is on the class path, and the JDK's TLS otherwise.
 */
public final class Tls {
    /** What closes a node's channel, from any thread, once the other side's authority is no longer trusted. */
    public static final AttributeKey<Runnable> WHEN_DISTRUSTED = AttributeKey.valueOf(Tls.class, "distrusted");

    /**
     * What a node is using, for an operator.
     *
     * @param vouching those of the trusted authorities that its own certificate leads to
     */
    public record Summary(List<String> trusted, List<String> vouching, Instant authorityExpiry, Instant nodeExpiry) {}

    private record OfNode(Credentials own, SslContext accepting, SslContext diallingAsClient, Summary summary) {}

    private record Contexts(
            TrustedAuthorities authorities,
            SslContext dialling,
            @Nullable OfNode node) {}

    private final Reloaded<Contexts> contexts;

    /** A node's open connections to other nodes, with the chain that each showed. */
    private final Map<Channel, List<X509Certificate>> peers = new ConcurrentHashMap<>();

    private final boolean hidesCertificate;

    private Tls(List<Path> files, Supplier<Contexts> loader) {
        this(new Reloaded<>(files, loader), false);
    }

    private Tls(Reloaded<Contexts> contexts, boolean hidesCertificate) {
        this.contexts = contexts;
        this.hidesCertificate = hidesCertificate;
    }

    /** When the first of a file's certificates stops being valid. */
    public static Instant expiryOf(Path certificateFile) {
        return Credentials.expiryOf(Pem.certificates(certificateFile));
    }

    /** Refuses a file with a certificate that has expired or is not valid yet. */
    public static void requireCurrent(Path certificateFile) {
        for (X509Certificate certificate : Pem.certificates(certificateFile)) {
            try {
                certificate.checkValidity();
            } catch (CertificateExpiredException | CertificateNotYetValidException outOfDate) {
                throw new IllegalArgumentException(
                        certificateFile + " is valid only from "
                                + certificate.getNotBefore().toInstant() + " to "
                                + certificate.getNotAfter().toInstant(),
                        outOfDate);
            }
        }
    }

    /** Refuses files that are damaged, out of date or do not belong together, and names the file. */
    public static Tls forNode(Path authorityFile, Path certificateFile, Path keyFile) {
        String name = Credentials.nameOf(Pem.certificate(certificateFile));
        return new Tls(
                List.of(authorityFile, certificateFile, keyFile),
                () -> loadNode(name, authorityFile, certificateFile, keyFile));
    }

    /** It reads the file again before each connection. */
    public static Tls forClient(Path authorityFile) {
        return new Tls(List.of(authorityFile), () -> {
            var authorities = new TrustedAuthorities(Pem.certificates(authorityFile));
            return new Contexts(authorities, build(SslContextBuilder.forClient(), authorities), null);
        });
    }

    private static Contexts loadNode(String name, Path authorityFile, Path certificateFile, Path keyFile) {
        var authorities = new TrustedAuthorities(Pem.certificates(authorityFile));
        Credentials own = Credentials.read(certificateFile, keyFile);
        requireCurrent(certificateFile);
        TrustedAuthorities vouching = authorities.behind(own.chain());
        if (vouching.all().isEmpty()) {
            throw new IllegalArgumentException(
                    "%s was not issued by an authority in %s, lacks an intermediate certificate, or is not for both servers and clients: %s"
                            .formatted(
                                    certificateFile,
                                    authorityFile,
                                    authorities.objection(own.chain()).orElse("")));
        }
        if (!Credentials.nameOf(own.chain().getFirst()).equals(name)) {
            throw new IllegalArgumentException(certificateFile + " was not issued for " + name);
        }
        var summary = new Summary(
                authorities.names(),
                vouching.names(),
                Credentials.expiryOf(authorities.all()),
                Credentials.expiryOf(own.chain()));
        SslContext accepting =
                build(SslContextBuilder.forServer(own.key(), own.chain()).clientAuth(ClientAuth.OPTIONAL), authorities);
        SslContext dialling = build(SslContextBuilder.forClient().keyManager(own.key(), own.chain()), authorities);
        try {
            tryHandshake(dialling, accepting);
        } catch (DecoderException failure) {
            throw new IllegalArgumentException(
                    "%s fails a handshake. Its key must be RSA, or EC on P-256 or P-384: %s"
                            .formatted(certificateFile, failure.getMessage()),
                    failure);
        }
        return new Contexts(
                authorities,
                dialling,
                new OfNode(own, accepting, build(SslContextBuilder.forClient(), authorities), summary));
    }

    /** Shakes hands in memory. The JDK takes keys that the library which does that cannot use. */
    static void tryHandshake(SslContext dialling, SslContext accepting) throws DecoderException {
        var server = new EmbeddedChannel(accepting.newHandler(ByteBufAllocator.DEFAULT));
        var client = new EmbeddedChannel(dialling.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()) {
                server.writeInbound(client.<ByteBuf>readOutbound());
                while (!server.outboundMessages().isEmpty()) {
                    client.writeInbound(server.<ByteBuf>readOutbound());
                }
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    /** For the clients in a node's own process. They trust what the node does at the time, and show no certificate. */
    public Tls asClient() {
        return new Tls(contexts, true);
    }

    /** Takes up files that have changed, for new connections. Those that rest on an authority which has gone are closed. Blocks. */
    public void refresh() {
        TrustedAuthorities before = contexts.get().authorities;
        contexts.refresh();
        if (!contexts.get().authorities.all().containsAll(before.all())) {
            peers.forEach(this::closeUnlessTrusted);
        }
    }

    /** Why the files could not be used at the last {@link #refresh}, or empty. */
    public String problem() {
        return contexts.problem();
    }

    public Summary summary() {
        return ofNode(contexts.get()).summary;
    }

    /** The name in this node's certificate. */
    public String nodeName() {
        return Credentials.nameOf(own().chain().getFirst());
    }

    /** Whether a finished handshake showed a certificate that differs from this node's only in its name and key. */
    public boolean isLikeOwn(SSLSession session) {
        List<X509Certificate> chain = chainOf(session);
        return !chain.isEmpty()
                && Credentials.areAlike(chain.getFirst(), own().chain().getFirst());
    }

    Credentials own() {
        return ofNode(contexts.get()).own;
    }

    public SslHandler dialling(ByteBufAllocator allocator, Precedence precedence) {
        if (contexts.get().node == null) {
            contexts.refresh();
        }
        SslHandler handler =
                handler(loaded -> hidesCertificate ? ofNode(loaded).diallingAsClient : loaded.dialling, allocator);
        if (precedence != Precedence.CLIENT) {
            SSLParameters parameters = handler.engine().getSSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(serverName(precedence))));
            handler.engine().setSSLParameters(parameters);
        }
        return handler;
    }

    /** What a dialler claims by the server's name in its first message, which can be read before any work is done. */
    public static Precedence precedenceOf(@Nullable String serverName) {
        return Stream.of(Precedence.values())
                .filter(precedence -> serverName(precedence).equals(serverName))
                .findFirst()
                .orElse(Precedence.CLIENT);
    }

    private static String serverName(Precedence precedence) {
        return precedence.name().toLowerCase(Locale.ROOT) + ".vatline.invalid";
    }

    public SslHandler accepting(ByteBufAllocator allocator) {
        return handler(loaded -> ofNode(loaded).accepting, allocator);
    }

    /** Who a finished handshake was with. */
    public static Peer peerOf(SSLSession session) {
        List<X509Certificate> chain = chainOf(session);
        return chain.isEmpty() ? new Peer.Client() : new Peer.Node(Credentials.nameOf(chain.getFirst()));
    }

    private static List<X509Certificate> chainOf(SSLSession session) {
        try {
            return Stream.of(session.getPeerCertificates())
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (SSLPeerUnverifiedException noCertificate) {
            return List.of();
        }
    }

    private static OfNode ofNode(Contexts loaded) {
        if (loaded.node == null) {
            throw new IllegalStateException("a client has no certificate");
        }
        return loaded.node;
    }

    private void track(Channel channel, List<X509Certificate> chain, Contexts used) {
        if (!chain.isEmpty() && used.node != null && !hidesCertificate) {
            peers.put(channel, chain);
            channel.closeFuture().addListener(_ -> peers.remove(channel));
            if (!used.equals(contexts.get())) {
                closeUnlessTrusted(channel, chain);
            }
        }
    }

    private void closeUnlessTrusted(Channel channel, List<X509Certificate> chain) {
        if (contexts.get().authorities.objection(chain).isPresent()) {
            channel.attr(WHEN_DISTRUSTED).get().run();
        }
    }

    private SslHandler handler(Function<Contexts, SslContext> side, ByteBufAllocator allocator) {
        Contexts used = contexts.get();
        SslHandler handler = side.apply(used).newHandler(allocator);
        Future<Channel> shaken = handler.handshakeFuture();
        shaken.addListener(_ -> {
            if (shaken.isSuccess()) {
                track(shaken.getNow(), chainOf(handler.engine().getSession()), used);
            }
        });
        handler.setHandshakeTimeoutMillis(Connection.USUAL_HANDSHAKE_MILLIS);
        handler.setCloseNotifyFlushTimeoutMillis(500);
        return handler;
    }

    private static SslContext build(SslContextBuilder builder, TrustedAuthorities authorities) {
        return build(builder.trustManager(authorities.managers()).endpointIdentificationAlgorithm(null));
    }

    static SslContext build(SslContextBuilder builder) {
        try {
            // The default kind of key store would encrypt the key in memory, slowly, only to decrypt it again.
            return builder.keyStoreType("JKS")
                    .protocols("TLSv1.3")
                    // Netty would deflate one small certificate again for every handshake.
                    .option(
                            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                            OpenSslCertificateCompressionConfig.newBuilder().build())
                    .build();
        } catch (SSLException failure) {
            throw new IllegalArgumentException("cannot set up TLS: " + failure.getMessage(), failure);
        }
    }
}
