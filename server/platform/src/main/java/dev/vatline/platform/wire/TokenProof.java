package dev.vatline.platform.wire;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a client shows a node in place of its token: a public key, and its signature of that node's name. No other node accepts
 * it, and a name is never used twice, so a node that has been removed gains nothing by it. See {@link TokenKey}.
 */
public record TokenProof(byte[] publicKey, byte[] signature) {
    static final String ALGORITHM = "Ed25519";

    private static final Pattern TEXT = Pattern.compile("proof ([0-9a-f]{88}) ([0-9a-f]{128})");

    /** Null for any other text, which is then a token itself. */
    public static @Nullable TokenProof parse(String text) {
        Matcher parts = TEXT.matcher(text);
        return parts.matches()
                ? new TokenProof(
                        HexFormat.of().parseHex(parts.group(1)), HexFormat.of().parseHex(parts.group(2)))
                : null;
    }

    static TokenProof sign(KeyPair keys, String node) throws GeneralSecurityException {
        Signature signer = Signature.getInstance(ALGORITHM);
        signer.initSign(keys.getPrivate());
        signer.update(statement(node));
        return new TokenProof(keys.getPublic().getEncoded(), signer.sign());
    }

    /** It takes a millisecond or more. */
    public boolean isFor(String node) {
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(KeyFactory.getInstance(ALGORITHM).generatePublic(new X509EncodedKeySpec(publicKey)));
            verifier.update(statement(node));
            return verifier.verify(signature);
        } catch (GeneralSecurityException malformed) {
            return false;
        }
    }

    String text() {
        return "proof " + HexFormat.of().formatHex(publicKey) + " "
                + HexFormat.of().formatHex(signature);
    }

    private static byte[] statement(String node) {
        return ("a client of the Vatline node " + node).getBytes(StandardCharsets.UTF_8);
    }
}
