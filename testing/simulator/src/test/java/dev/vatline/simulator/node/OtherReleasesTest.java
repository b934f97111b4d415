package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.Incarnation;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.platform.Peer;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What this release says to the hellos of later ones. {@code RollingUpgradeIT} runs it beside a real one. */
class OtherReleasesTest {
    private static final int OWN = Versions.OF_RELEASE.newest();
    private static final Versions NEXT = new Versions(OWN, OWN + 1);
    private static final Versions AFTER_NEXT = new Versions(OWN + 1, OWN + 2);

    private final World world = World.plan().regions("east").start();

    @Test
    void aNodeOfTheNextReleaseIsAdmitted() {
        Probe probe = node(NEXT, metadata().version());
        world.run(Duration.ofSeconds(1));

        assertThat(probe.isClosed()).isFalse();
    }

    @Test
    void aNodeTwoReleasesAheadIsRefused() {
        ClusterMetadata before = metadata();

        assertThat(PeerMessage.decode(node(AFTER_NEXT, 1).lastWords()))
                .isEqualTo(new PeerMessage.Refused(
                        "the cluster is at version %d, but east-1 is at version %d and its release has %s"
                                .formatted(OWN, OWN + 1, AFTER_NEXT)));
        assertThat(metadata()).isEqualTo(before);
    }

    @Test
    void metadataOfALaterVersionIsNotAdopted() {
        ClusterMetadata before = metadata();
        Probe probe = node(AFTER_NEXT, before.version() + 1).send(new byte[] {-1});
        world.run(Duration.ofMillis(100));
        probe.send(
                new PeerMessage.CharterCopy(before.withClusterVersion(OWN + 1).encode()).encode());

        assertThat(PeerMessage.decode(probe.lastWords())).isInstanceOf(PeerMessage.Fetch.class);
        assertThat(metadata()).isEqualTo(before);
    }

    @Test
    void metadataOfVersionFourIsNotTakenFromARunningNode() {
        ClusterMetadata before = metadata();
        ClusterMetadata offered = before.withVersion(before.version() + 1).withClusterVersion(Versions.V4);
        Probe probe = node(new Versions(Versions.V4, Versions.V5), offered.version());
        world.run(Duration.ofMillis(100));
        probe.send(new PeerMessage.CharterCopy(offered.encode()).encode());
        assertThat(PeerMessage.decode(probe.lastWords())).isInstanceOf(PeerMessage.Fetch.class);
        assertThat(metadata()).isEqualTo(before);
    }

    @Test
    void aClientOfReleaseFourIsRefused() {
        FromNode.Refused refusal =
                client(new Versions(Versions.V4, Versions.V4)).refusal();
        assertThat(refusal.cause()).isEqualTo(FromNode.Cause.VERSION);
        assertThat(refusal.message()).contains("only version 4, and the cluster is at version " + OWN);
    }

    @Test
    void aClientOfTheNextReleaseIsToldToSpeakTheClustersVersion() {
        Probe probe = client(NEXT);
        world.run(Duration.ofSeconds(1));

        assertThat(((FromNode.Welcome) probe.last()).version()).isEqualTo(OWN);
    }

    @Test
    void aClientTwoReleasesAheadIsRefused() {
        FromNode.Refused refusal = client(AFTER_NEXT).refusal();

        assertThat(refusal.cause()).isEqualTo(FromNode.Cause.VERSION);
        assertThat(refusal.message()).contains(AFTER_NEXT + ", and the cluster is at version " + OWN);
    }

    @Test
    void theVersionNeitherFallsNorPassesAnyNode() {
        Operator operator = new Operator(world, "east");

        assertThat(operator.ask(raise(OWN))).isEqualTo(new AdminReply.Done());
        assertThat(operator.ask(raise(OWN - 1))).asString().contains("never falls");
        assertThat(operator.ask(raise(OWN + 1))).asString().contains("without version " + (OWN + 1) + ": east-0");
        assertThat(metadata().clusterVersion()).isEqualTo(OWN);
    }

    private static AdminRequest raise(int version) {
        return new AdminRequest.Amend(new MetadataChange.Raise(version));
    }

    private ClusterMetadata metadata() {
        return world.node("east-0").metadata();
    }

    private Probe client(Versions versions) {
        return new Probe(world, "east-0", new Peer.Client())
                .send(new ToNode.Hello(ToNode.VERSION, "", World.TOKEN, 0, versions).encode());
    }

    private Probe node(Versions versions, long metadataVersion) {
        var process = new Incarnation(world.node("east-1").incarnation(), Incarnation.UNKNOWN, List.of());
        var hello = new PeerMessage.Hello(
                PeerMessage.VERSION,
                metadata().fingerprint(),
                metadata().map().cluster(),
                "east-0",
                metadataVersion,
                5,
                Lane.LINKS,
                process,
                Incarnation.UNKNOWN,
                versions,
                versions.oldest(),
                Optional.empty());
        return new Probe(world, "east-0", new Peer.Node("east-1")).send(hello.encode());
    }
}
