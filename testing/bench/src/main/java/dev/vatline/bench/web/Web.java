package dev.vatline.bench.web;

import dev.vatline.bench.load.Results;
import dev.vatline.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A caller of a local cluster's web port. */
public final class Web {
    private Web() {}

    /** It trusts the cluster's authority alone. */
    static HttpClient client(LocalCluster cluster) {
        Path authority = authority(cluster);
        try (InputStream file = Files.newInputStream(authority)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            trusted.setCertificateEntry(
                    "cluster", CertificateFactory.getInstance("X.509").generateCertificate(file));
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(trusted);
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(null, trust.getTrustManagers(), null);
            return HttpClient.newBuilder()
                    .followRedirects(HttpClient.Redirect.NORMAL)
                    .version(HttpClient.Version.HTTP_1_1)
                    .sslContext(tls)
                    .build();
        } catch (IOException | GeneralSecurityException error) {
            throw new IllegalStateException("cannot trust " + authority + ": " + error, error);
        }
    }

    static Path authority(LocalCluster cluster) {
        return Objects.requireNonNull(cluster.operatorOptions().authority());
    }

    static String authorization(LocalCluster cluster) {
        return "Bearer " + cluster.operatorOptions().token();
    }

    public static <T> T await(CompletableFuture<T> future) {
        return future.orTimeout(Results.PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    }
}
