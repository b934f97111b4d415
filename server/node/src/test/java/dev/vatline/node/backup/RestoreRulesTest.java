package dev.vatline.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Versions;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Origin;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The configurations that a backup may be restored with. */
class RestoreRulesTest {
    private final Manifest manifest = new Manifest(5, Instant.EPOCH, metadata(Placement.SPREAD, null), List.of());
    private final Origin origin = manifest.origin().inAttempt(7);

    @Test
    void theLastReleasesCommandCanBackUpARaisedCluster() {
        byte[] whole = new Manifest(5, Instant.EPOCH, manifest.metadata(), List.of(), Versions.V5, List.of()).encode();
        // It writes no audit log, which is the last byte before the digest.
        byte[] body = Arrays.copyOf(whole, whole.length - 33);
        byte[] old = ByteBuffer.allocate(whole.length - 1)
                .put(body)
                .put(Tokens.sha256(body))
                .array();

        assertThat(Manifest.decode(Path.of("manifest"), old).encode()).isEqualTo(whole);
    }

    @Test
    void aSpreadPlacementIsGivenUpOnlyOnRequest() {
        assertThatThrownBy(() -> check(Placement.REGION, origin, false))
                .hasMessageContaining("--allow-region-placement");

        check(Placement.REGION, origin, true);
    }

    @Test
    void replicasAreGivenUpOnlyOnRequest() {
        Manifest ofSix = new Manifest(5, Instant.EPOCH, metadata(6, Placement.SPREAD, "", null), List.of());
        Origin from = ofSix.origin().inAttempt(7);
        ClusterMetadata withThree = metadata(Placement.SPREAD, from);

        assertThatThrownBy(() -> new RestoreRules(ofSix, false, false).check("n0", withThree, from))
                .hasMessageContaining("Set replicas = 6");

        new RestoreRules(ofSix, false, true).check("n0", withThree, from);
        new RestoreRules(manifest, false, false).check("n0", metadata(6, Placement.SPREAD, "", origin), origin);
    }

    @Test
    void aBackupOfAClusterWithZonesNeedsZones() {
        RestoreRules rules = new RestoreRules(
                new Manifest(5, Instant.EPOCH, metadata(3, Placement.SPREAD, "z", null), List.of()), false, false);

        assertThatThrownBy(() -> rules.check("n0", metadata(Placement.SPREAD, origin), origin))
                .hasMessageContaining("a cluster with zones");

        rules.check("n0", metadata(3, Placement.SPREAD, "other", origin), origin);
    }

    @Test
    void eachAttemptFoundsAnotherCluster() {
        Origin second = origin.inAttempt(-2);

        assertThat(Origin.parse(second.text())).isEqualTo(second);
        assertThat(metadata(Placement.SPREAD, second).identity())
                .isNotEqualTo(metadata(Placement.SPREAD, origin).identity());
    }

    @Test
    void theLineOfAnEarlierReleaseKeepsItsClusterButRestoresNoOther() {
        Origin old = Origin.parse("0000000000000005 9 a*3 b*3 c*3");

        assertThat(old).isEqualTo(originAt(Versions.V5));
        assertThatThrownBy(() -> check(Placement.SPREAD, old, false)).hasMessageContaining("is not for this backup");
    }

    @Test
    void aLineThatIsUsedTwiceFoundsTwoClusters() {
        Origin line = Origin.parse(originAt(Versions.V7).inAttempt(7).text());
        long settings = metadata(Placement.SPREAD, line).fingerprint();

        assertThat(ClusterId.agree(ClusterId.drawn(settings, "one"), ClusterId.drawn(settings, "other")))
                .isFalse();
    }

    @Test
    void theLineForABackupOfVersionSixIsAsTheLastReleaseReadsIt() {
        Origin line = originAt(Versions.V6).inAttempt(7);

        assertThat(line.text()).isEqualTo("0000000000000005-0000000000000007 9 a*3 b*3 c*3");
        assertThat(ClusterId.isWhole(metadata(Placement.SPREAD, line).fingerprint()))
                .isTrue();
    }

    private Origin originAt(int version) {
        return new Manifest(5, Instant.EPOCH, manifest.metadata(), List.of(), version, List.of()).origin();
    }

    private void check(Placement placement, Origin from, boolean allowsRegion) {
        new RestoreRules(manifest, allowsRegion, false).check("n0", metadata(placement, from), from);
    }

    private static ClusterMetadata metadata(Placement placement, Origin from) {
        return metadata(3, placement, "", from);
    }

    private static ClusterMetadata metadata(int replicas, Placement placement, String zone, Origin from) {
        List<Founding.Founder> founders = IntStream.range(0, 9)
                .mapToObj(i ->
                        new Founding.Founder("n" + i, List.of("a", "b", "c").get(i / 3), zone, new Address("n" + i, 1)))
                .toList();
        return Founding.withoutToken("test", new Layout(replicas, placement, 1), null, founders, from);
    }
}
