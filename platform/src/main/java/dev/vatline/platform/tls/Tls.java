package dev.vatline.platform.tls;

import dev.vatline.platform.Peer;
import dev.vatline.platform.Precedence;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * One side's TLS 1.3 settings. Both sides trust the cluster's authority and nothing else. A certificate names a node,
 * not a host, so nodes can move. Netty uses BoringSSL when it is on the class path, and the JDK's TLS otherwise.
 */
public final class Tls {
    static final String SIGNATURE = "SHA256withECDSA";
    static final String NAME_PREFIX = "CN=";
    private static final long HANDSHAKE_MILLIS = 10_000;

    private final SslContext dialling;
    private final @Nullable SslContext accepting;
    private final @Nullable String nodeName;

    private Tls(
            X509Certificate authority,
            SslContextBuilder dialling,
            @Nullable SslContextBuilder accepting,
            @Nullable String nodeName) {

        this.dialling = build(dialling.endpointIdentificationAlgorithm(null), authority);
        this.accepting = accepting == null ? null : build(accepting.clientAuth(ClientAuth.OPTIONAL), authority);
        this.nodeName = nodeName;
    }

    /** When the first certificate in a file stops being valid. */
    public static Instant expiryOf(Path certificateFile) {
        return Pem.certificate(certificateFile).getNotAfter().toInstant();
    }

    /** Refuses a certificate that has expired or is not valid yet. */
    public static void requireCurrent(Path certificateFile) {
        X509Certificate certificate = Pem.certificate(certificateFile);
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

    /** Refuses files that are damaged, out of date or do not belong together, and names the file. */
    public static Tls forNode(Path authorityFile, Path certificateFile, Path keyFile) {
        X509Certificate authority = Pem.certificate(authorityFile);
        X509Certificate certificate = Pem.certificate(certificateFile);
        PrivateKey key = Pem.key(keyFile);
        requireCurrent(certificateFile);
        try {
            certificate.verify(authority.getPublicKey());
        } catch (GeneralSecurityException foreign) {
            throw new IllegalArgumentException(
                    certificateFile + " was not issued by the authority in " + authorityFile, foreign);
        }
        requirePair(certificate, certificateFile, key, keyFile);
        return new Tls(
                authority,
                SslContextBuilder.forClient().keyManager(key, certificate),
                SslContextBuilder.forServer(key, certificate),
                nameOf(certificate));
    }

    public static Tls forClient(Path authorityFile) {
        return new Tls(Pem.certificate(authorityFile), SslContextBuilder.forClient(), null, null);
    }

    /** The name in this node's certificate. */
    public String nodeName() {
        if (nodeName == null) {
            throw new IllegalStateException("a client has no certificate");
        }
        return nodeName;
    }

    public SslHandler dialling(ByteBufAllocator allocator, Precedence precedence) {
        SslHandler handler = handler(dialling, allocator);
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
        if (accepting == null) {
            throw new IllegalStateException("a client has no certificate, so it cannot accept connections");
        }
        return handler(accepting, allocator);
    }

    /** Who a finished handshake was with. */
    public static Peer peerOf(SSLSession session) {
        try {
            return new Peer.Node(nameOf((X509Certificate) session.getPeerCertificates()[0]));
        } catch (SSLPeerUnverifiedException noCertificate) {
            return new Peer.Client();
        }
    }

    static void requirePair(X509Certificate certificate, Path certificateFile, PrivateKey key, Path keyFile) {
        String mismatch = keyFile + " is not the key of " + certificateFile;
        try {
            Signature signature = Signature.getInstance(SIGNATURE);
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            if (!signature.verify(signed)) {
                throw new IllegalArgumentException(mismatch);
            }
        } catch (GeneralSecurityException failure) {
            throw new IllegalArgumentException(mismatch, failure);
        }
    }

    private static String nameOf(X509Certificate certificate) {
        String subject = certificate.getSubjectX500Principal().getName();
        return subject.startsWith(NAME_PREFIX) ? subject.substring(NAME_PREFIX.length()) : subject;
    }

    private static SslHandler handler(SslContext context, ByteBufAllocator allocator) {
        SslHandler handler = context.newHandler(allocator);
        handler.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
        handler.setCloseNotifyFlushTimeoutMillis(500);
        return handler;
    }

    private static SslContext build(SslContextBuilder builder, X509Certificate authority) {
        try {
            // The default kind of key store would encrypt the key in memory, slowly, only to decrypt it again.
            return builder.keyStoreType("JKS")
                    .trustManager(authority)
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
