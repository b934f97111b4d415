package dev.vatline.platform.tls;

import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's certificate authority, kept in a folder. Whoever holds its key can add nodes, and no node needs that key.
 * Using this class needs {@code bcpkix} on the class path.
 */
public final class Authority {
    /** The three files that a node needs. Clients need only the first. */
    public record Issued(Path authority, Path certificate, Path key) {
        public Tls load() {
            return Tls.forNode(authority, certificate, key);
        }
    }

    public static final Duration NODE_LIFE = Duration.ofDays(3650);
    private static final Duration OWN_LIFE = NODE_LIFE.multipliedBy(3);
    private static final Duration CLOCK_ERROR = Duration.ofDays(1);
    private static final String CERTIFICATE_FILE = "authority.pem";
    private static final String KEY_FILE = "authority.key";
    private static final Pattern NODE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9*][A-Za-z0-9.-]{0,252}");
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path folder;
    private final X509Certificate certificate;
    private final PrivateKey key;

    private Authority(Path folder) {
        this.folder = folder;
        this.certificate = Pem.certificate(certificateFile());
        this.key = Pem.key(folder.resolve(KEY_FILE));
        Tls.requirePair(certificate, certificateFile(), key, folder.resolve(KEY_FILE));
    }

    /** Makes a new authority, and never replaces one. */
    public static Authority create(Path folder, Instant now) {
        if (Files.exists(folder.resolve(KEY_FILE)) || Files.exists(folder.resolve(CERTIFICATE_FILE))) {
            throw new IllegalArgumentException(folder + " already holds an authority");
        }
        KeyPair keys = newKeys();
        var name = new X500Principal(
                Tls.NAME_PREFIX + "Vatline cluster " + HexFormat.of().toHexDigits(RANDOM.nextLong()));
        try {
            var draft = draft(name, name, keys.getPublic(), now, OWN_LIFE)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            save(folder.resolve(CERTIFICATE_FILE), draft, keys.getPrivate(), folder.resolve(KEY_FILE), keys);
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot write an authority in " + folder + ": " + failure, failure);
        }
        return new Authority(folder);
    }

    public static Authority open(Path folder) {
        return new Authority(folder);
    }

    public Path certificateFile() {
        return folder.resolve(CERTIFICATE_FILE);
    }

    /**
     * Writes {@code NAME.pem} and {@code NAME.key}, and never replaces them.
     *
     * @param hosts names and addresses for browsers and other tools that check them; nodes and Java clients do not
     */
    public Issued issue(String nodeName, List<String> hosts, Path into, Instant now) {
        checkNodeName(nodeName);
        var issued = new Issued(certificateFile(), into.resolve(nodeName + ".pem"), into.resolve(nodeName + ".key"));
        if (Files.exists(issued.certificate()) || Files.exists(issued.key())) {
            throw new IllegalArgumentException(into + " already holds a certificate or key for " + nodeName);
        }
        KeyPair keys = newKeys();
        var subject = new X500Principal(Tls.NAME_PREFIX + nodeName);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            var draft = draft(certificate.getSubjectX500Principal(), subject, keys.getPublic(), now, NODE_LIFE)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
            if (!hosts.isEmpty()) {
                GeneralName[] names = hosts.stream().map(Authority::hostName).toArray(GeneralName[]::new);
                draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            }
            save(issued.certificate(), draft, key, issued.key(), keys);
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot write a certificate in " + into + ": " + failure, failure);
        }
        return issued;
    }

    public static void checkNodeName(String nodeName) {
        if (!NODE_NAME.matcher(nodeName).matches()) {
            throw new IllegalArgumentException("\"" + nodeName + "\" is not a node name:"
                    + " use up to 63 letters, digits, dots, dashes and underscores, starting with a letter or digit");
        }
    }

    private static GeneralName hostName(String host) {
        if (IPAddress.isValid(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!HOST_NAME.matcher(host).matches()) {
            throw new IllegalArgumentException("\"" + host + "\" is not a host name or an address");
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, PublicKey key, Instant now, Duration life) {
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(120, RANDOM),
                Date.from(now.minus(CLOCK_ERROR)),
                Date.from(now.plus(life)),
                subject,
                key);
    }

    private static void save(
            Path certificateFile, X509v3CertificateBuilder draft, PrivateKey signer, Path keyFile, KeyPair keys)
            throws IOException {
        byte[] signed;
        try {
            signed = draft.build(new JcaContentSignerBuilder(Tls.SIGNATURE).build(signer))
                    .getEncoded();
        } catch (OperatorCreationException impossible) {
            throw new AssertionError(impossible);
        }
        PrivateFiles.createFolder(keyFile.toAbsolutePath().resolveSibling(""));
        PrivateFiles.create(keyFile, Pem.text(Pem.KEY, keys.getPrivate().getEncoded()));
        Files.writeString(
                certificateFile,
                Pem.text(Pem.CERTIFICATE, signed),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.SYNC);
    }

    private static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException impossible) {
            throw new AssertionError(impossible);
        }
    }
}
