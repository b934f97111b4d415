package dev.vatline.platform.tls;

import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * A cluster's certificate authority, kept in a folder. Whoever holds its key can add nodes, and no node needs that key.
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
    private static final String CERTIFICATE_FILE = "authority.pem";
    private static final String KEY_FILE = "authority.key";
    /** Has a copy of each node's latest certificate, wherever that was written. */
    private static final String LATEST_FOLDER = "latest";

    private static final Pattern NODE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path folder;
    private final Certificates signer;

    private Authority(Path folder) {
        this.folder = folder;
        X509Certificate certificate = Pem.certificate(certificateFile());
        PrivateKey key =
                Credentials.read(certificateFile(), folder.resolve(KEY_FILE)).key();
        signer = new Certificates(
                certificate.getSubjectX500Principal(), new KeyPair(certificate.getPublicKey(), key), RANDOM);
    }

    /** Makes a new authority, and never replaces one. */
    public static Authority create(Path folder, Instant now) {
        if (Files.exists(folder.resolve(KEY_FILE)) || Files.exists(folder.resolve(CERTIFICATE_FILE))) {
            throw new IllegalArgumentException(folder + " already holds an authority");
        }
        KeyPair keys = newKeys();
        var name = new X500Principal("CN=Vatline cluster " + HexFormat.of().toHexDigits(RANDOM.nextLong()));
        try {
            byte[] signed = new Certificates(name, keys, RANDOM).forAuthority(now, OWN_LIFE);
            save(folder.resolve(CERTIFICATE_FILE), signed, folder.resolve(KEY_FILE), keys);
        } catch (IOException | GeneralSecurityException failure) {
            throw new IllegalStateException("cannot write an authority in " + folder + ": " + failure, failure);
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
        return issue(nodeName, hosts, into, now, NODE_LIFE);
    }

    /** The same, for a certificate that lasts as long as given. */
    public Issued issue(String nodeName, List<String> hosts, Path into, Instant now, Duration life) {
        checkNodeName(nodeName);
        var issued = new Issued(certificateFile(), into.resolve(nodeName + ".pem"), into.resolve(nodeName + ".key"));
        if (Files.exists(issued.certificate()) || Files.exists(issued.key())) {
            throw new IllegalArgumentException(into + " already holds a certificate or key for " + nodeName);
        }
        KeyPair keys = newKeys();
        var subject = new X500Principal("CN=" + nodeName);
        try {
            byte[] signed = signer.forNode(subject, keys.getPublic(), hosts, now, life);
            save(issued.certificate(), signed, issued.key(), keys);
            Files.createDirectories(folder.resolve(LATEST_FOLDER));
            Files.copy(issued.certificate(), latest(nodeName), StandardCopyOption.REPLACE_EXISTING);
        } catch (IOException | GeneralSecurityException failure) {
            throw new IllegalStateException("cannot write a certificate in " + into + ": " + failure, failure);
        }
        return issued;
    }

    /** The hosts in the last certificate that was issued for a node, if there was one. */
    public List<String> hostsOf(String nodeName) {
        checkNodeName(nodeName);
        Path file = Files.exists(latest(nodeName)) ? latest(nodeName) : folder.resolve(nodeName + ".pem");
        try {
            Collection<List<?>> names =
                    Files.exists(file) ? Pem.certificate(file).getSubjectAlternativeNames() : null;
            return names == null
                    ? List.of()
                    : names.stream().map(name -> name.get(1).toString()).toList();
        } catch (CertificateParsingException damaged) {
            throw new IllegalArgumentException(file + " holds a damaged certificate", damaged);
        }
    }

    private Path latest(String nodeName) {
        return folder.resolve(LATEST_FOLDER).resolve(nodeName + ".pem");
    }

    public static void checkNodeName(String nodeName) {
        if (!NODE_NAME.matcher(nodeName).matches()) {
            throw new IllegalArgumentException("\"" + nodeName + "\" is not a node name:"
                    + " use up to 63 letters, digits, dots, dashes and underscores, starting with a letter or digit");
        }
    }

    private static void save(Path certificateFile, byte[] signed, Path keyFile, KeyPair keys) throws IOException {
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
