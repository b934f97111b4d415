package dev.vatline.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.archive.Encryption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveKeysTest {
    private static final byte[] NAME = {'a'};

    private static Encryption.Sealer sealer;
    private static Encryption.Opener opener;

    @BeforeAll
    static void makeKeys(@TempDir Path folder) throws Exception {
        ArchiveKeys.create(folder.resolve("key"), folder.resolve("pub"));
        sealer = ArchiveKeys.sealer(folder.resolve("pub"));
        opener = ArchiveKeys.opener(folder.resolve("key"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4040, 4096, 8120, 1 << 20})
    void anObjectOfAnySizeOpensWholeAndOnlyUnderItsName(int size) throws Exception {
        byte[] plain = new byte[size];
        new SplittableRandom(size).nextBytes(plain);
        byte[] sealed = sealer.seal(plain, NAME);

        assertThat(opener.open(sealed, NAME)).isEqualTo(plain);
        assertThatThrownBy(() -> opener.open(sealed, new byte[] {'b'})).isInstanceOf(GeneralSecurityException.class);
    }

    @Test
    void anObjectThatIsCutShortExtendedOrChangedAnywhereIsRefused() {
        byte[] sealed = sealer.seal(new byte[8120], NAME);
        for (int at = 0; at < sealed.length; at++) {
            // Only the ends of the pieces are of interest between the key and the last piece.
            int inPiece = (sealed.length - at) % 4096;
            if (at < 300 || inPiece < 40 || inPiece > 4056) {
                assertRefused(Arrays.copyOf(sealed, at));
                byte[] changed = sealed.clone();
                changed[at] ^= 1;
                assertRefused(changed);
            }
        }
        assertRefused(Arrays.copyOf(sealed, sealed.length + 1));
    }

    private static void assertRefused(byte[] sealed) {
        assertThatThrownBy(() -> opener.open(sealed, NAME)).isInstanceOf(GeneralSecurityException.class);
    }
}
