package dev.vatline.cli.archive;

import com.google.crypto.tink.HybridDecrypt;
import com.google.crypto.tink.HybridEncrypt;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.TinkProtoKeysetFormat;
import com.google.crypto.tink.streamingaead.PredefinedStreamingAeadParameters;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.GeneralSecurityException;

/**
 * An encrypted object: a key of its own, sealed to the operator's, and then its bytes as Tink's stream of 4 KiB pieces. The JVM uses
 * the processor's AES instructions only in code that is called often, so one call for a whole object is many times slower.
 */
final class Envelopes {
    private Envelopes() {}

    static byte[] seal(HybridEncrypt operator, byte[] plain, byte[] name) throws GeneralSecurityException, IOException {
        KeysetHandle key = KeysetHandle.generateNew(
                PredefinedStreamingAeadParameters.AES256_GCM_HKDF_4KB, RegistryConfiguration.get());
        byte[] sealedKey = operator.encrypt(
                TinkProtoKeysetFormat.serializeKeyset(key, InsecureSecretKeyAccess.get(), RegistryConfiguration.get()),
                name);
        var sealed = new ByteArrayOutputStream(plain.length + plain.length / 128 + 1024);
        new DataOutputStream(sealed).writeShort(sealedKey.length);
        sealed.write(sealedKey);
        try (OutputStream out = cipherOf(key).newEncryptingStream(sealed, name)) {
            out.write(plain);
        }
        return sealed.toByteArray();
    }

    static byte[] open(HybridDecrypt operator, byte[] sealed, byte[] name) throws GeneralSecurityException {
        try {
            var in = new DataInputStream(new ByteArrayInputStream(sealed));
            byte[] keyset = operator.decrypt(in.readNBytes(in.readUnsignedShort()), name);
            KeysetHandle key = TinkProtoKeysetFormat.parseKeyset(
                    keyset, InsecureSecretKeyAccess.get(), RegistryConfiguration.get());
            return cipherOf(key).newDecryptingStream(in, name).readAllBytes();
        } catch (IOException damaged) {
            throw new GeneralSecurityException(damaged);
        }
    }

    private static StreamingAead cipherOf(KeysetHandle key) throws GeneralSecurityException {
        return key.getPrimitive(RegistryConfiguration.get(), StreamingAead.class);
    }
}
