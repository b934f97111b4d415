package dev.vatline.platform.tls;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/** A certificate, those that lead from it toward an authority, and its key. */
record Credentials(List<X509Certificate> chain, PrivateKey key) {
    /** Refuses files that are damaged or do not belong together, and names the file. */
    static Credentials read(Path certificateFile, Path keyFile) {
        List<X509Certificate> chain = Pem.certificates(certificateFile);
        PublicKey shown = chain.getFirst().getPublicKey();
        String algorithm = switch (shown.getAlgorithm()) {
            case "EC" -> Certificates.SIGNATURE;
            case "RSA" -> "SHA256withRSA";
            default -> throw new IllegalArgumentException(certificateFile + " is for a key that is neither EC nor RSA");
        };
        String mismatch = keyFile + " is not the key of " + certificateFile;
        try {
            PrivateKey key = KeyFactory.getInstance(shown.getAlgorithm()).generatePrivate(Pem.key(keyFile));
            Signature signature = Signature.getInstance(algorithm);
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(shown);
            if (!signature.verify(signed)) {
                throw new IllegalArgumentException(mismatch);
            }
            return new Credentials(chain, key);
        } catch (GeneralSecurityException failure) {
            throw new IllegalArgumentException(mismatch + ", or is damaged", failure);
        }
    }

    /** The common name, or else the whole subject. */
    static String nameOf(X509Certificate certificate) {
        return partsOf(certificate).stream()
                .filter(Credentials::isName)
                .map(part -> part.getValue().toString())
                .findFirst()
                .orElse(certificate.getSubjectX500Principal().getName());
    }

    /** Whether two certificates have one issuer, and subjects that differ only in the name. */
    static boolean areAlike(X509Certificate one, X509Certificate other) {
        return one.getIssuerX500Principal().equals(other.getIssuerX500Principal())
                && ownerOf(one).equals(ownerOf(other));
    }

    /** When the first of them stops being valid. */
    static Instant expiryOf(List<X509Certificate> certificates) {
        return certificates.stream()
                .map(each -> each.getNotAfter().toInstant())
                .min(Instant::compareTo)
                .orElseThrow();
    }

    private static List<Rdn> ownerOf(X509Certificate certificate) {
        return partsOf(certificate).stream().filter(part -> !isName(part)).toList();
    }

    private static boolean isName(Rdn part) {
        return part.getType().equals("CN");
    }

    private static List<Rdn> partsOf(X509Certificate certificate) {
        try {
            return new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
        } catch (InvalidNameException impossible) {
            throw new AssertionError(impossible);
        }
    }
}
