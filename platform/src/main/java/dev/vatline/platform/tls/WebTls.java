package dev.vatline.platform.tls;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** TLS for browsers and tools. It asks for no certificate of theirs, and its own may come from any authority. */
public final class WebTls {
    private WebTls() {}

    /** The certificate's file may hold a chain. */
    public static SslContext context(Path certificateFile, Path keyFile) {
        try {
            return SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
                    .keyStoreType("JKS")
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException | IllegalArgumentException failure) {
            throw new IllegalArgumentException(
                    "%s and %s are not a PEM certificate and its PKCS #8 key: %s"
                            .formatted(certificateFile, keyFile, failure.getMessage()),
                    failure);
        }
    }
}
