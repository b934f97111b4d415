package dev.vatline.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.Layout;
import dev.vatline.platform.Address;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFileTest {
    private static final String SAMPLE = """
            name = "eu-2"
            data = "data"

            [tls]
            authority = "some.pem"
            certificate = "some.pem"
            key = "some.pem"

            [cluster]
            name = "tidewater"
            replicas = 3
            admin_token_sha256 = "%s"
            nodes = [
              { name = "eu-1", region = "eu", address = "10.0.0.1:7400" },
              { name = "eu-2", region = "eu", address = "10.0.0.2:7400" },
              { name = "eu-3", region = "eu", address = "10.0.0.3:7400" },
            ]

            [tuning]
            dead_after = "5m"

            [limits]
            soft = "8MiB"

            [web]
            listen = "10.0.0.2:7443"
            """.formatted("ab".repeat(32));

    @TempDir
    Path folder;

    @BeforeEach
    void writeCertificate() throws IOException {
        Files.writeString(folder.resolve("some.pem"), "");
    }

    @Test
    void theWebPortKeepsAnIdleConnectionForLongerThanAMinuteOrAsItIsTold() throws IOException {
        assertThat(read(SAMPLE).web().idleMillis()).isGreaterThan(60_000);
        assertThat(read(SAMPLE + "idle_timeout = '11m'").web().idleMillis()).isEqualTo(660_000);
    }

    @Test
    void theSyncGapIsZeroUnlessItIsSet() throws IOException {
        assertThat(read(SAMPLE).tuning().peers().syncGapMillis()).isZero();
        assertThat(read(SAMPLE.replace("dead_after = \"5m\"", "sync_gap = '16ms'"))
                        .tuning()
                        .peers()
                        .syncGapMillis())
                .isEqualTo(16);
    }

    @Test
    void onlyANewSpreadClusterTakesTheSmallerNumberOfKernels() throws IOException {
        String nodes = IntStream.range(0, 30)
                .mapToObj(n ->
                        "{ name = 'eu-%d', region = 'r%d', address = '10.0.0.1:%d' },".formatted(n, n % 3, 7000 + n))
                .collect(Collectors.joining());
        String earlier = SAMPLE.replaceFirst("(?s)nodes = \\[.*?]", "placement = 'spread'\nnodes = [" + nodes + "]");
        int cores = Runtime.getRuntime().availableProcessors();
        long heapBytes = Runtime.getRuntime().maxMemory();

        assertThat(read(earlier).tuning().kernels()).isEqualTo(Layout.kernelsFor(cores, heapBytes, 30, false));
        assertThat(read(earlier.replaceFirst("admin_token.*", "")).tuning().kernels())
                .isEqualTo(Layout.kernelsFor(cores, heapBytes, 30, true));
    }

    @Test
    void fillsInDefaultsAndResolvesPathsBesideTheFile() throws IOException {
        NodeConfig config = read(SAMPLE);

        assertThat(config.listen()).isEqualTo(new Address("10.0.0.2", 7400));
        assertThat(config.tuning().kernel().caps().softBytes()).isEqualTo(8 << 20);
        assertThat(config.region()).isEqualTo("eu");
        assertThat(config.data()).isEqualTo(folder.resolve("data"));
        assertThat(config.tuning().deadAfterMillis()).isEqualTo(300_000);
        assertThat(config.founding().map().kernel(1).replicas()).containsExactly(1, 2, 0);
    }

    @Test
    void takesTextFromTheEnvironment() throws IOException {
        assertThat(read(SAMPLE.replace("data = \"data", "data = \"of${PATH}")).data())
                .isEqualTo(folder.resolve("of" + System.getenv("PATH")).normalize());
        assertThatThrownBy(() -> read(SAMPLE.replaceFirst("eu-2", "\\${NO_SUCH_NAME}")))
                .hasMessageContaining(":1: name needs the environment variable NO_SUCH_NAME");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "${VOLUME:-/srv/vatline}/data",
                "${PATH:?}",
                "$VOLUME/data",
                "/srv/$NODE/data",
                "/srv/$(POD_NAME)",
                "~/data",
                "%S/vatline",
                " /srv/data",
                "/srv/data\\r",
                "'/srv/data'",
                "file:///srv/data"
            })
    void aPathThatOnlyAShellUnderstandsIsRefused(String path) {
        assertThatThrownBy(() -> read(SAMPLE.replace("data = \"data", "data = \"" + path)))
                .hasMessageContaining(":2: data ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/mnt/my data", "/mnt/c$/data", "/srv/data~1", "/srv/o'brien/data"})
    void anUnusualPathIsTakenAsItIs(String path) throws IOException {
        assertThat(read(SAMPLE.replace("data = \"data", "data = \"" + path)).data())
                .hasToString(path);
    }

    @ParameterizedTest
    @ValueSource(strings = {"${POD_IP:-x}:7400", "https://10.0.0.1:7400"})
    void aFoundersAddressThatNobodyCouldDialIsRefused(String address) {
        assertThatThrownBy(
                        () -> read(SAMPLE.replace("10.0.0.1:7400", address).replaceFirst("admin_token_sha256.*", "")))
                .hasMessageContaining(":14: cluster.nodes.address ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.1", "0", "münchen-1"})
    void aClusterOfAnEarlierReleaseKeepsAFoundersUnusualHost(String host) throws IOException {
        assertThat(read(SAMPLE.replace("10.0.0.2:7400", host + ":7400"))
                        .listen()
                        .host())
                .isEqualTo(host);
    }

    @Test
    void onlyAClusterOfAnEarlierReleaseKeepsAWildcardAsAFoundersAddress() throws IOException {
        String earlier = SAMPLE.replace("10.0.0.2:7400", "0.0.0.0:7400");

        assertThat(read(earlier).listen().isWildcard()).isTrue();
        assertThatThrownBy(() -> read(earlier.replaceFirst("admin_token_sha256.*", "")))
                .hasMessageContaining(":15: cluster.nodes.address must be one that other machines can reach");
    }

    @Test
    void securesTheWebPortUnlessToldNotTo() throws IOException {
        assertThat(read(SAMPLE).web().identity().key()).isEqualTo(folder.resolve("some.pem"));
        assertThat(read(SAMPLE + "tls = false").web().identity()).isNull();
        assertThatThrownBy(() -> read(SAMPLE + "key = 'some.pem'"))
                .hasMessageContaining(":25: web.certificate is missing");
    }

    @Test
    void completesACollectorsAddress() throws IOException {
        String tracing = SAMPLE + "[tracing]\ncollector = ";
        assertThat(read(SAMPLE).tracing()).isEqualTo(new NodeConfig.Tracing(0, null, null));
        assertThat(read(tracing + "'http://otel:4318'").tracing().collector())
                .hasToString("http://otel:4318/v1/traces");
        assertThat(read(tracing + "'https://otel/in'").tracing().collector()).hasToString("https://otel/in");
        assertThatThrownBy(() -> read(tracing + "'otel:4318'")).hasMessageContaining("tracing.collector must be a URL");
    }

    @Test
    void readsAFileAsWindowsSavesIt() throws IOException {
        assertThat(read("\uFEFF" + SAMPLE.replace("\n", "\r\n"))).isEqualTo(read(SAMPLE));
    }

    @Test
    void givesEveryNodeOfAClusterTheSameFingerprint() throws IOException {
        long fingerprint = read(SAMPLE).founding().fingerprint();
        String joiner = SAMPLE.replaceFirst("name = \"eu-2\"", "name = \"eu-9\"\nregion = \"eu\"\nlisten = \"h:1\"");

        assertThat(read(joiner).founding().fingerprint()).isEqualTo(fingerprint);
        assertThat(read(SAMPLE.replace("abab", "cdcd")).founding().fingerprint())
                .isNotEqualTo(fingerprint);
    }

    @Test
    void aClusterOfSeveralRegionsMustNameItsPlacementAndKeepsItsIdentity() throws IOException {
        String unnamed = SAMPLE.replace("\"eu-3\", region = \"eu\"", "\"eu-3\", region = \"us\"")
                .replace("replicas = 3", "replicas = 1");

        assertThatThrownBy(() -> read(unnamed))
                .hasMessageContainingAll(
                        "cluster.placement must be given", "lost with its region", "a trip to another region");
        assertThat(read(SAMPLE.replace("replicas = 3", "placement = 'Region'"))
                        .founding()
                        .fingerprint())
                .isEqualTo(read(SAMPLE).founding().fingerprint());
    }

    @Test
    void onlyANewClusterWithOneReplicaNeedsDevelopment() throws IOException {
        String existing = SAMPLE.replace("replicas = 3", "replicas = 1");

        assertThat(read(existing).isDevelopment()).isFalse();
        assertThatThrownBy(() -> read(existing.replaceFirst("admin_token_sha256.*", "")))
                .hasMessageContainingAll("cluster.replicas is 1", "development = true");
        assertThat(read(existing.replaceFirst("admin_token_sha256.*", "development = true"))
                        .isDevelopment())
                .isTrue();
        assertThatThrownBy(() -> read(SAMPLE.replaceFirst("admin_token_sha256.*", "development = true")))
                .hasMessageContaining("cluster.development is only for");
    }

    @Test
    void aDigestOfAnEarlierReleaseKeepsItsClustersIdAndIsNoToken() throws IOException {
        NodeConfig config = read(SAMPLE);

        assertThat(config.id()).as("what 0.5.0 prints for this file").hasValue(0x4ab92688b3af028bL);
        assertThat(config.firstMetadata().tokens()).isEmpty();
    }

    @Test
    void anIdChangesTheFirstMetadataAndNotTheFoldersMark() throws IOException {
        NodeConfig fresh = read(SAMPLE.replaceFirst("admin_token_sha256.*", ""));
        long id = ClusterId.drawn(fresh.founding().fingerprint(), "digest");
        String founded = SAMPLE.replaceFirst("admin_token_sha256.*", ClusterId.setting(id));

        assertThat(fresh.id()).isEmpty();
        assertThat(read(founded).firstMetadata().fingerprint()).isEqualTo(id);
        assertThat(read(founded).founding().identity())
                .isEqualTo(fresh.founding().identity());
        assertThatThrownBy(() -> read(founded.replace("tidewater", "other")))
                .hasMessageContaining("cluster.id is of a cluster");
        assertThatThrownBy(() -> read(founded.replace("id = \"", "id = \"0")))
                .hasMessageContaining("cluster.id must be");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            replicas = 3       | replica = 3             | :11: cluster.replica is not a setting
            replicas = 3       | replicas = "3"          | :11: cluster.replicas must be a whole number
            replicas = 3       | replicas = 2            | :11: cluster.replicas must be 1, 3 or 6
            replicas = 3       | placement = "far"       | :11: cluster.placement must be "region" or "spread"
            replicas = 3       | placement = "spread"    | :13: cluster.nodes cannot hold this cluster
            replicas = 3       | replicas = = 3          | :11: this is not valid TOML
            10.0.0.3:7400      | 10.0.0.3                | :16: cluster.nodes.address must be "host:port"
            10.0.0.3:7400      | 10.0.0.1:7400           | :16: cluster.nodes.address is that of an earlier node
            "eu-3", region = "eu", | "eu-3",             | :16: cluster.nodes.region is missing
            { name = "eu-3"    | #                       | 3 replicas need 3 nodes in each region
            replicas = 3       | placement = "spreading" | :11: cluster.placement must be "region" or "spread"
            "5m"               | 300                     | :20: tuning.dead_after must be a time in quotes
            dead_after         | sync_gap                | :20: tuning.sync_gap must be from 0ms to 20ms
            key = "some.pem"   | key = "other.pem"       | :7: tls.key names
            key = "some.pem"   | ~~                      | :4: tls.key is missing
            data = "data"      | ~~                      | data is missing
            data = "data"      | Data = "data"           | :2: Data is not a setting
            "eu-2", region     | "eu-4", region          | :1: name is not among cluster.nodes
            "8MiB"             | "8MB"                   | :23: limits.soft must be a size
            "8MiB"             | "8GiB"                  | :23: limits.soft must not be above limits.hard
            10.0.0.2:7443      | 7443                    | :26: web.listen must be "host:port"
            10.0.0.2:7443      | 10.0.0.2:7400           | :26: web.listen is where this node listens for its peers
            listen =           | port =                  | :26: web.port is not a setting
            "tidewater"        | "tide water"            | :10: cluster.name must be 1 to 63 ASCII letters
            """)
    void namesTheKeyAndLineOfAMistake(String right, String wrong, String message) {
        assertThatThrownBy(() -> read(SAMPLE.replace(right, wrong)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("node.toml")
                .hasMessageContaining(message);
    }

    @Test
    void doesNotEchoASecretThatWasPastedInPlaceOfItsDigest() {
        assertThatThrownBy(() -> read(SAMPLE.replace("ab".repeat(32), "vat_secret")))
                .hasMessageContaining(":12: cluster.admin_token_sha256 must be")
                .hasMessageNotContaining("vat_secret");
    }

    @Test
    void aFileWithASecretMustBePrivate() throws IOException {
        Path file = Files.writeString(folder.resolve("node.toml"), SAMPLE + "[tracing]\nauthorization = 'Bearer x'\n");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> ConfigFile.read(file)).hasMessageContaining("chmod 600");

        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        assertThat(ConfigFile.read(file).tracing().authorization()).isEqualTo("Bearer x");
    }

    @Test
    void namesAnEncodingThatIsNotUtf8() throws IOException {
        Path file = Files.writeString(folder.resolve("node.toml"), SAMPLE, StandardCharsets.UTF_16);

        assertThatThrownBy(() -> ConfigFile.read(file)).hasMessageContaining("is not UTF-8");
    }

    @Test
    void refusesNestingWithoutEnd() {
        assertThatThrownBy(() -> read("name = " + "[".repeat(100_000))).isInstanceOf(ConfigException.class);
    }

    private NodeConfig read(String text) throws IOException {
        return ConfigFile.read(Files.writeString(folder.resolve("node.toml"), text));
    }
}
