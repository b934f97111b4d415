package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A folder that a later build has written again no longer shows that a release's data opens. */
class SavedFoldersTest {
    @ParameterizedTest
    @CsvSource({
        "format-1, d54ec39a54116e2cdaf4f04a0dc6c5c4f982f0ae9f47437cc5b4faa5841b7a16",
        "format-1-replicated, a90204fe4b03249590742a9b153025199685304738f0396e43458498ef2dba03",
        "format-2-in-flight, 49dc3799e5452d0a1742e5a847f8725fdb9b20788c2524023441bf00cd18a12e",
        "format-2-keys, 43b2d976e7fab678fa82130ef57109199106271f229957b45228dfa2e6a784c1",
        "format-3-waiting-keys, 8e26a65f3065c90ce92229770289c86dbc5ff0a7dad5f7f9f8e350e8bd6130e2",
        "format-2-replicated, c42d04a13e94d83fdf2ac9ac37e37f979a9bdec9335ae84cd1b972c8f31afac5"
    })
    void areAsTheirReleaseWroteThem(String name, String digest) throws IOException, NoSuchAlgorithmException {
        MessageDigest all = MessageDigest.getInstance("SHA-256");
        try (Stream<Path> paths = Files.walk(SavedFolders.HOME.resolve(name))) {
            for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                all.update(Files.readAllBytes(file));
            }
        }
        assertThat(HexFormat.of().formatHex(all.digest())).isEqualTo(digest);
    }
}
