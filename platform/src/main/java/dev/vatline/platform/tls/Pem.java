package dev.vatline.platform.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.vatline.platform.PrivateFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** Certificate and key files. Line ends, a byte-order mark and text around the block do not matter. */
final class Pem {
    static final String CERTIFICATE = "CERTIFICATE";
    static final String KEY = "PRIVATE KEY";
    private static final int FILE_BYTES = 1 << 20;

    private Pem() {}

    static X509Certificate certificate(Path file) {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(read(file, CERTIFICATE)));
        } catch (GeneralSecurityException damaged) {
            throw new IllegalArgumentException(file + " holds a damaged certificate", damaged);
        }
    }

    static PrivateKey key(Path file) {
        byte[] encoded = read(file, KEY);
        PrivateFiles.requirePrivate(file);
        try {
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
        } catch (GeneralSecurityException damaged) {
            throw new IllegalArgumentException(file + " holds a damaged key, or one that is not an EC key", damaged);
        }
    }

    static String text(String label, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(encoded);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }

    private static byte[] read(Path file, String label) {
        String text;
        try (var input = Files.newInputStream(file)) {
            text = new String(input.readNBytes(FILE_BYTES), ISO_8859_1);
        } catch (NoSuchFileException missing) {
            throw new UncheckedIOException(file + " does not exist", missing);
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot read " + file + ": " + failure, failure);
        }
        String begin = "-----BEGIN " + label + "-----";
        int from = text.indexOf(begin);
        int to = text.indexOf("-----END " + label + "-----", from);
        if (from < 0 || to < from + begin.length()) {
            throw new IllegalArgumentException(file + " has no whole \"" + begin + "\" block");
        }
        try {
            return Base64.getMimeDecoder().decode(text.substring(from + begin.length(), to));
        } catch (IllegalArgumentException damaged) {
            throw new IllegalArgumentException(file + " has a damaged \"" + begin + "\" block", damaged);
        }
    }
}
