package dev.vatline.platform.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.NetUtil;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** Signs the two kinds of X.509 certificate that a cluster has, in the name of its authority. */
record Certificates(X500Principal issuer, KeyPair issuerKeys, SecureRandom random) {
    static final String SIGNATURE = "SHA256withECDSA";

    private static final Duration CLOCK_ERROR = Duration.ofDays(1);
    private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9*][A-Za-z0-9.-]{0,252}");

    private static final byte[] VERSION_3 = Der.explicit(0, Der.integer(BigInteger.TWO));
    private static final byte[] ECDSA_WITH_SHA256 = Der.sequence(Der.identifier("2a8648ce3d040302"));
    private static final byte[] SUBJECT_KEY = Der.identifier("551d0e");
    private static final byte[] KEY_USAGE = Der.identifier("551d0f");
    private static final byte[] OTHER_NAMES = Der.identifier("551d11");
    private static final byte[] BASIC_CONSTRAINTS = Der.identifier("551d13");
    private static final byte[] AUTHORITY_KEY = Der.identifier("551d23");
    private static final byte[] PURPOSES = Der.identifier("551d25");
    private static final byte[] SERVER_AND_CLIENT =
            Der.sequence(Der.identifier("2b06010505070301"), Der.identifier("2b06010505070302"));
    private static final byte[] SIGNS_CERTIFICATES = Der.bits(2, new byte[] {0x04});
    private static final byte[] SIGNS_HANDSHAKES = Der.bits(7, new byte[] {(byte) 0x80});

    /** The authority's own. It may sign nodes' certificates, and no further authorities. */
    byte[] forAuthority(Instant now, Duration life) throws GeneralSecurityException {
        List<byte[]> extensions = List.of(
                critical(BASIC_CONSTRAINTS, Der.sequence(Der.truth(), Der.integer(BigInteger.ZERO))),
                critical(KEY_USAGE, SIGNS_CERTIFICATES),
                advisory(SUBJECT_KEY, Der.octets(issuerKeyId())));
        return sign(issuer, issuerKeys.getPublic(), now, life, extensions);
    }

    byte[] forNode(X500Principal name, PublicKey key, List<String> hosts, Instant now, Duration life)
            throws GeneralSecurityException {
        List<byte[]> extensions = new ArrayList<>(List.of(
                critical(BASIC_CONSTRAINTS, Der.sequence()),
                critical(KEY_USAGE, SIGNS_HANDSHAKES),
                advisory(PURPOSES, SERVER_AND_CLIENT),
                advisory(AUTHORITY_KEY, Der.sequence(Der.implicit(0, issuerKeyId())))));
        if (!hosts.isEmpty()) {
            extensions.add(advisory(
                    OTHER_NAMES,
                    Der.sequence(hosts.stream().map(Certificates::host).toArray(byte[][]::new))));
        }
        return sign(name, key, now, life, extensions);
    }

    private byte[] sign(X500Principal subject, PublicKey key, Instant now, Duration life, List<byte[]> extensions)
            throws GeneralSecurityException {
        byte[] body = Der.sequence(
                VERSION_3,
                Der.integer(new BigInteger(120, random).add(BigInteger.ONE)),
                ECDSA_WITH_SHA256,
                issuer.getEncoded(),
                Der.sequence(Der.time(now.minus(CLOCK_ERROR)), Der.time(now.plus(life))),
                subject.getEncoded(),
                key.getEncoded(),
                Der.explicit(3, Der.sequence(extensions.toArray(byte[][]::new))));
        Signature signature = Signature.getInstance(SIGNATURE);
        signature.initSign(issuerKeys.getPrivate(), random);
        signature.update(body);
        return Der.sequence(body, ECDSA_WITH_SHA256, Der.bits(0, signature.sign()));
    }

    private byte[] issuerKeyId() throws GeneralSecurityException {
        return Arrays.copyOf(
                MessageDigest.getInstance("SHA-256")
                        .digest(issuerKeys.getPublic().getEncoded()),
                20);
    }

    private static byte[] host(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        if (address == null && !HOST_NAME.matcher(host).matches()) {
            throw new IllegalArgumentException("\"" + host + "\" is not a host name or an address");
        }
        return address == null ? Der.implicit(2, host.getBytes(US_ASCII)) : Der.implicit(7, address);
    }

    private static byte[] critical(byte[] identifier, byte[] value) {
        return Der.sequence(identifier, Der.truth(), Der.octets(value));
    }

    private static byte[] advisory(byte[] identifier, byte[] value) {
        return Der.sequence(identifier, Der.octets(value));
    }
}
