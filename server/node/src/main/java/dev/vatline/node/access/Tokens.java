package dev.vatline.node.access;

import dev.vatline.platform.wire.TokenKey;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/** Makes clients' secrets. A cluster keeps only their digests, so neither its disks nor its map can leak one. */
public final class Tokens {
    public static final String OLD_REFUSED =
            "the token is from before 0.4.0, and can only make its own replacement: see `vatline token replace --help`";

    private static final int SECRET_BYTES = 32;

    private Tokens() {}

    public static String generate(SecureRandom random) {
        byte[] secret = new byte[SECRET_BYTES];
        random.nextBytes(secret);
        return TokenKey.PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }

    /** SHA-256, in hexadecimal, of its {@link TokenKey}'s public half if it has one. A secret has 256 random bits, so it needs no salt and no slow hash. */
    public static String digest(String secret) {
        TokenKey key = TokenKey.of(secret);
        return key == null
                ? HexFormat.of().formatHex(sha256(secret.getBytes(StandardCharsets.UTF_8)))
                : digestOfKey(key.publicKey());
    }

    /** No text has the first byte that this hashes, so the public key cannot be sent as if it were a secret. */
    public static String digestOfKey(byte[] publicKey) {
        MessageDigest hash = newSha256();
        hash.update((byte) 0xFF);
        return HexFormat.of().formatHex(hash.digest(publicKey));
    }

    /** Whether a release before 0.4.0 made it. Its holder must send the secret itself, which any node that it meets then has. */
    public static boolean isOld(String secret) {
        return secret.startsWith("vat_");
    }

    public static boolean isDigest(String text) {
        return text.matches("[0-9a-f]{64}");
    }

    public static byte[] sha256(byte[] bytes) {
        return newSha256().digest(bytes);
    }

    public static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
