package dev.vatline.cli.archive;

import com.google.crypto.tink.HybridDecrypt;
import com.google.crypto.tink.HybridEncrypt;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeyTemplates;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.config.TinkConfig;
import com.google.crypto.tink.hybrid.HybridConfig;
import dev.vatline.node.archive.Encryption;
import dev.vatline.platform.Io;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;

/** An operator's pair of keys, as Tink's keysets in JSON. They seal the key of each of the {@link Envelopes}, by HPKE (RFC 9180). */
public final class ArchiveKeys {
    private static final String TEMPLATE = "DHKEM_X25519_HKDF_SHA256_HKDF_SHA256_AES_256_GCM";

    private ArchiveKeys() {}

    /** Neither file may exist. */
    public static void create(Path secret, Path open) throws IOException, GeneralSecurityException {
        for (Path file : List.of(secret, open)) {
            if (Files.exists(file)) {
                throw new IllegalStateException(file + " exists, and a key replaces nothing");
            }
        }
        HybridConfig.register();
        KeysetHandle pair =
                KeysetHandle.generateNew(KeyTemplates.get(TEMPLATE).toParameters(), RegistryConfiguration.get());
        PrivateFiles.create(
                secret,
                TinkJsonProtoKeysetFormat.serializeKeyset(
                        pair, RegistryConfiguration.get(), InsecureSecretKeyAccess.get()));
        PrivateFiles.create(
                open,
                TinkJsonProtoKeysetFormat.serializeKeysetWithoutSecret(
                        pair.getPublicKeysetHandle(), RegistryConfiguration.get()));
    }

    public static Encryption.Sealer sealer(Path file) {
        try {
            TinkConfig.register();
            HybridEncrypt key = TinkJsonProtoKeysetFormat.parseKeysetWithoutSecret(
                            read(file), RegistryConfiguration.get())
                    .getPrimitive(RegistryConfiguration.get(), HybridEncrypt.class);
            return (plain, name) -> {
                try {
                    return Envelopes.seal(key, plain, name);
                } catch (GeneralSecurityException | IOException e) {
                    throw new IllegalStateException("cannot encrypt to " + file + ": " + e.getMessage(), e);
                }
            };
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(file + " is not a public key from `vatline archive key`", e);
        }
    }

    public static Encryption.Opener opener(Path file) {
        try {
            TinkConfig.register();
            HybridDecrypt key = TinkJsonProtoKeysetFormat.parseKeyset(
                            read(file), RegistryConfiguration.get(), InsecureSecretKeyAccess.get())
                    .getPrimitive(RegistryConfiguration.get(), HybridDecrypt.class);
            return (object, name) -> Envelopes.open(key, object, name);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(file + " is not a private key from `vatline archive key`", e);
        }
    }

    private static String read(Path file) {
        return Io.call(file, "read", () -> Files.readString(file));
    }
}
