package dev.vatline.platform.tls;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Every certificate in an authority's file. */
record TrustedAuthorities(List<X509Certificate> all) {
    TrustManagerFactory managers() {
        try {
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            for (X509Certificate authority : all) {
                store.setCertificateEntry(String.valueOf(store.size()), authority);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(store);
            return factory;
        } catch (GeneralSecurityException | IOException impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** Why a node with this chain would be refused, when it dials or when it accepts. */
    Optional<String> objection(List<X509Certificate> chain) {
        X509TrustManager manager = (X509TrustManager) managers().getTrustManagers()[0];
        try {
            // That is what TLS 1.3 calls its key exchange.
            manager.checkClientTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
            manager.checkServerTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
            return Optional.empty();
        } catch (CertificateException refused) {
            return Optional.of(String.valueOf(
                    Objects.requireNonNullElse(refused.getCause(), refused).getMessage()));
        }
    }

    /** Those that would each accept a chain. */
    TrustedAuthorities behind(List<X509Certificate> chain) {
        return new TrustedAuthorities(all.stream()
                .filter(each ->
                        new TrustedAuthorities(List.of(each)).objection(chain).isEmpty())
                .toList());
    }

    /** For an operator. A successor often has the same name, so each has a mark of its key. */
    List<String> names() {
        return all.stream()
                .map(each -> "%s (%08x)"
                        .formatted(
                                Credentials.nameOf(each),
                                Arrays.hashCode(each.getPublicKey().getEncoded())))
                .distinct()
                .sorted()
                .toList();
    }
}
