package dev.vatline.platform.tls;

import dev.vatline.platform.PrivateFiles;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** TLS for browsers and tools. It asks for no certificate of theirs, and its own may come from any authority. */
public final class WebTls {
    private WebTls() {}

    /** As {@link #context}, for a key that is private, and that a handshake shows to be the certificate's. */
    public static SslContext triedContext(Path certificateFile, Path keyFile) {
        SslContext context = context(certificateFile, keyFile);
        PrivateFiles.requirePrivate(keyFile);
        try {
            Tls.tryHandshake(
                    SslContextBuilder.forClient()
                            .trustManager(certificateFile.toFile())
                            .endpointIdentificationAlgorithm(null)
                            .build(),
                    context);
            return context;
        } catch (SSLException | DecoderException failure) {
            throw new IllegalArgumentException(
                    "%s is not the key of %s, or that cannot be used: %s"
                            .formatted(keyFile, certificateFile, failure.getMessage()),
                    failure);
        }
    }

    /** Gives a context with the node's own certificate, which is made when it is first needed after each change. */
    public static Supplier<SslContext> ofNode(Tls node) {
        record Made(Credentials from, SslContext context) {}
        var last = new AtomicReference<@Nullable Made>();
        return () -> {
            Credentials own = node.own();
            Made made = last.get();
            if (made == null || !made.from.equals(own)) {
                made = new Made(own, Tls.build(SslContextBuilder.forServer(own.key(), own.chain())));
                last.set(made);
            }
            return made.context;
        };
    }

    /** The certificate's file may hold a chain. */
    private static SslContext context(Path certificateFile, Path keyFile) {
        try {
            return Tls.build(SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()));
        } catch (IllegalArgumentException failure) {
            throw new IllegalArgumentException(
                    "%s and %s are not a PEM certificate and its PKCS #8 key: %s"
                            .formatted(certificateFile, keyFile, failure.getMessage()),
                    failure);
        }
    }
}
