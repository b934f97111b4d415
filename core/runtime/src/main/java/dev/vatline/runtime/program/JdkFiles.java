package dev.vatline.runtime.program;

import java.security.GeneralSecurityException;
import java.time.ZoneId;
import java.util.TimeZone;
import java.util.zip.Inflater;
import javax.crypto.Cipher;

/**
 * Has the JDK read the files that it otherwise reads when a program first needs them. A class that cannot open its file,
 * as while sockets have taken every handle, stays broken until the process ends.
 */
public final class JdkFiles {
    private JdkFiles() {}

    /** The time zones, which two classes read, the cryptography policy and the native code of compression. */
    public static void read() {
        var _ = TimeZone.getTimeZone(ZoneId.of("Etc/UTC"));
        new Inflater().close();
        try {
            var _ = Cipher.getMaxAllowedKeyLength("AES");
        } catch (GeneralSecurityException impossible) {
            throw new AssertionError(impossible);
        }
    }
}
