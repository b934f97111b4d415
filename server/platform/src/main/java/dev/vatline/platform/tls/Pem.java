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
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Certificate and key files. Line ends, a byte-order mark and text around the blocks do not matter. */
final class Pem {
    static final String CERTIFICATE = "CERTIFICATE";
    static final String KEY = "PRIVATE KEY";
    private static final int FILE_BYTES = 1 << 20;
    private static final Pattern OTHER_KEY = Pattern.compile("BEGIN (RSA|EC|ENCRYPTED) " + KEY);

    private Pem() {}

    static X509Certificate certificate(Path file) {
        return certificates(file).getFirst();
    }

    /** There is at least one. */
    static List<X509Certificate> certificates(Path file) {
        List<X509Certificate> all = new ArrayList<>();
        try {
            for (byte[] block : read(file, CERTIFICATE)) {
                all.add((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
            }
        } catch (GeneralSecurityException damaged) {
            throw new IllegalArgumentException(file + " holds a damaged certificate", damaged);
        }
        return List.copyOf(all);
    }

    /** The key's PKCS #8 form. */
    static PKCS8EncodedKeySpec key(Path file) {
        if (OTHER_KEY.matcher(textOf(file)).find()) {
            throw new IllegalArgumentException(file
                    + " is encrypted, or not in PKCS #8 form. Convert it with: openssl pkey -in " + file + " -out NEW");
        }
        byte[] encoded = read(file, KEY).getFirst();
        PrivateFiles.requirePrivate(file);
        return new PKCS8EncodedKeySpec(encoded);
    }

    static String text(String label, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(encoded);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }

    static String textOf(Path file) {
        try (var input = Files.newInputStream(file)) {
            return new String(input.readNBytes(FILE_BYTES), ISO_8859_1);
        } catch (NoSuchFileException missing) {
            throw new UncheckedIOException(file + " does not exist", missing);
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot read " + file + ": " + failure, failure);
        }
    }

    private static List<byte[]> read(Path file, String label) {
        String text = textOf(file);
        String begin = "-----BEGIN " + label + "-----";
        List<byte[]> blocks = new ArrayList<>();
        int from = text.indexOf(begin);
        do {
            int to = text.indexOf("-----END " + label + "-----", from);
            if (from < 0 || to < from + begin.length()) {
                throw new IllegalArgumentException(
                        file + " has no whole \"" + begin + "\" block" + (blocks.isEmpty() ? "" : " at its end"));
            }
            try {
                blocks.add(Base64.getMimeDecoder().decode(text.substring(from + begin.length(), to)));
            } catch (IllegalArgumentException damaged) {
                throw new IllegalArgumentException(file + " has a damaged \"" + begin + "\" block", damaged);
            }
            from = text.indexOf(begin, to);
        } while (from >= 0);
        return blocks;
    }
}
