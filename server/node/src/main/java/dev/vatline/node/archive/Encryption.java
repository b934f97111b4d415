package dev.vatline.node.archive;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.node.backup.BackupException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;

/** Encrypts an archive's objects. Each is bound to its name, so that none can stand in for another. */
public final class Encryption {
    /** It needs only a public key. */
    public interface Sealer {
        byte[] seal(byte[] plain, byte[] name);
    }

    /** It throws unless the bytes are exactly what was sealed under that name. */
    public interface Opener {
        byte[] open(byte[] sealed, byte[] name) throws GeneralSecurityException;
    }

    private static final int FORMAT = 1;

    private Encryption() {}

    static byte[] seal(Sealer sealer, String name, byte[] plain) {
        return sealer.seal(new Encoder().tag(FORMAT).bytes(plain).finish(), name.getBytes(StandardCharsets.UTF_8));
    }

    static byte[] fetch(ArchiveStore store, String name) {
        return store.get(name).orElseThrow(() -> new BackupException(name + " is missing from " + store));
    }

    static Decoder open(Opener opener, String name, byte[] sealed) {
        try {
            Decoder in = new Decoder(opener.open(sealed, name.getBytes(StandardCharsets.UTF_8)));
            int format = in.tag();
            if (format != FORMAT) {
                throw new BackupException(
                        "%s is in format %d, and this release reads format %d".formatted(name, format, FORMAT));
            }
            return new Decoder(in.bytes());
        } catch (GeneralSecurityException _) {
            throw new BackupException(
                    name + " cannot be decrypted: it is damaged, was stored under another name, or is for another key");
        }
    }
}
