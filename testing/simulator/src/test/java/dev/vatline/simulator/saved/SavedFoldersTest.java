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
        "format-2-backlog, 1c08f48b70adfcc0f3629507b25e26b3a3bca5e23ed638b798b4b61a414545f9",
        "format-2-creations, f0b73e383c364b8d4d9759a6763ed2183c1f486d6f75891ffd1e95def198c388",
        "format-3-backup, 24f9b1ed7fe11203e3b94780c8ad2390f63f954a8c69905fb903e1155a433ffb",
        "format-3-in-flight, 3af9239ccf5a6794218503f5bffcad198e4e6041aa10d0cbbfbde8889ca7ca37",
        "format-3-replicated, 261497db294aca247df314e4a3af50c1d3c8732c886950e58e7521310ca7fa4c",
        "format-3-spread, 7cba1a6723f0a0afe88fa06803c164c40d40df2c676853d754da05f2b45ed700",
        "format-2-in-flight, 49dc3799e5452d0a1742e5a847f8725fdb9b20788c2524023441bf00cd18a12e",
        "format-3-ids, 6e0dcb1718c7c913d5e259d06f20c06f6fac2b7d2c50fef1cdb9f085a1e6bce9",
        "format-2-keys, 43b2d976e7fab678fa82130ef57109199106271f229957b45228dfa2e6a784c1",
        "format-2-wide-references, dcf2fb9afeda50c0548ed8a41873a0e3966cb7ddfc951ba6a50307b94a8c3d3e",
        "format-3-programs, 219ac3251e7468742444d2fa9d5e145d5311b89ca9bd35e59464c3e835caccdd",
        "format-3-tokens, b8455ccb756299d934defc09af0f7a2cfb866b69b6686063cb760158da13cf81",
        "format-3-waiting-keys, 8e26a65f3065c90ce92229770289c86dbc5ff0a7dad5f7f9f8e350e8bd6130e2",
        "format-3-emptying, fb96f00f7d6ddf62808930d6db92ef4c845ce00de8c86b67822be189eaefe542",
        "format-3-merged, 552e88aaff1978fd2c94e1f3e1d914890ca72cf7fba78f7a81682751cfc42e80",
        "format-3-merged-backup, e7474fb9e085a1e97a3f1ddc439a45e91d91e675eeaa053b36882fdb222a8c21",
        "format-3-merging, b6205bab73d5a328ae21e584edcc4c690b8a9ae1c69ed3dadee43b07d75f1d32",
        "format-3-miscounted, 3468e3defb824855a5e871eaad71ef8b45d34469ac521e32611b1ddd50a7bf92",
        "format-3-class-path, c037cdb0e31a651e3dda9d37b78b2b0ab03378ad07adc9262cace7d99016e49c",
        "format-4-backup, 8de5bffdf7221da49986ffe0a77b3ba15c32aa10941a4279282fda3d91b78e02",
        "format-4-services, 8f3c03c18108ecaaab6df75e5d35e2248a989839b2f60b5300e5252974431969",
        "format-4-went-back, 91661151ee46c67c05d3843b371e5b36ae6c05636d663bdffd83e5bc2a91c33d",
        "format-5-backup, f8c5962bfa42139be150e38f84161585603e1b80f7de87b150a9d02bdd1cb63f",
        "format-5-early-requests, 8ce5942c990c51fedb5a29a7e7770f78d7960df5f0ecdaca34b05b526852a5e0",
        "format-5-rolled-back, 2e741234b7228dd899d5bbfb9fae948f70128a13c1eeedaeec3e2bc2830a3887",
        "format-5-rolled-back-component, f2c48b389aae9b8580af836954e60a9989559d9808ef43e0fd37317ef1e12772",
        "format-5-services, a706d92c58ed40b3deb5b0fe57ef9fe261d8c86949f6c6d7e8a3bad9fe3d21ac",
        "format-5-spread, 9d1cbe7688f3ed6e1be61742df2a040eb7968e088c47ca032b027a8cf50aa55b",
        "format-5-spread-backup, 154fc8f0cbb281ec8ac643e62597a3ad30f8238876bdaa44dffdd03d79661c2c",
        "format-6-archive, 8d9f31c2da48cbd47d9598391bc2be4f6da4ce61a875094ba970682fcc9b7e81",
        "format-6-backup, ffbb3489dae5c09ac076687131a27aea9a19c97a52bd646eccc5bbf937a67e81",
        "format-6-topics, be568e4d084dc1538116ea4f46ebd1a941163a9ad103424f4173c529f100c207",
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
