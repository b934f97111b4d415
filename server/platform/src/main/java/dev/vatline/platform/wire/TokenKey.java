package dev.vatline.platform.wire;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A client's token. One that starts with {@link #PREFIX} is the seed of a key, and only {@linkplain TokenProof proofs} of it are sent. */
public final class TokenKey {
    public static final String PREFIX = "vatk_";

    private static final int MOST_REMEMBERED = 10_000;

    /** Making a key or a proof takes about a millisecond, and a web port needs the key for each request. */
    private static final Map<String, TokenKey> RECENT = new ConcurrentHashMap<>();

    private final KeyPair keys;
    private final Map<String, String> proofs = new ConcurrentHashMap<>();

    private TokenKey(byte[] seed) throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(TokenProof.ALGORITHM);
        // The JDK has no other way to the public half of a given key.
        generator.initialize(NamedParameterSpec.ED25519, new SecureRandom() {
            @Override
            public void nextBytes(byte[] bytes) {
                System.arraycopy(seed, 0, bytes, 0, bytes.length);
            }
        });
        keys = generator.generateKeyPair();
    }

    /** Null for a token from before 0.4.0. A cluster has only the hash of that, so it must be sent itself. */
    public static @Nullable TokenKey of(String secret) {
        if (!secret.startsWith(PREFIX)) {
            return null;
        }
        try {
            byte[] seed = MessageDigest.getInstance("SHA-512/256").digest(secret.getBytes(StandardCharsets.UTF_8));
            String id = HexFormat.of().formatHex(seed);
            TokenKey key = RECENT.get(id);
            if (key == null) {
                if (RECENT.size() >= MOST_REMEMBERED) {
                    RECENT.clear();
                }
                key = new TokenKey(seed);
                RECENT.put(id, key);
            }
            return key;
        } catch (GeneralSecurityException impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** What a hello has for a token. The node is null if it is this very process. */
    public static String show(String secret, @Nullable String node) {
        TokenKey key = of(secret);
        return key == null || node == null ? secret : key.proofs.computeIfAbsent(node, key::prove);
    }

    public byte[] publicKey() {
        return keys.getPublic().getEncoded();
    }

    private String prove(String node) {
        try {
            return TokenProof.sign(keys, node).text();
        } catch (GeneralSecurityException impossible) {
            throw new AssertionError(impossible);
        }
    }
}
