package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.HeapRows;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.map.MapLeader;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Self;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.machine.Timeline;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.replicas.KeeperTest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keeper of an earlier release's cluster has the first map, and cannot tell by itself whether that is the latest. */
class OldFirstTokenTest implements MapLeader.Outlet {
    private static final Token FIRST = Founding.firstToken(Tokens.digest("first"));
    private static final Token REPLACED = Founding.firstToken(Tokens.digest("second"));

    /** So far ahead that the leader suspects its log, as it does after any full stop. */
    private static final int OVERRIDE_TERM = 1 << 30;

    private final Timeline timeline = new Timeline();
    private final Self self = new Self("a", withTokens(List.of()));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeeperOnAnOldFolderDoesNotBringBackARevokedFirstToken(boolean hasToken) {
        MapLeader old = keeperOfFirstMap(hasToken);
        old.checkedIn(1);
        old.heardVersion(1, 3, true);
        run(1);
        assertThat(self.metadata().version()).isEqualTo(1);

        self.adopt(withTokens(List.of(REPLACED)).withVersion(3));
        run(1);
        assertThat(self.metadata().tokens()).containsExactly(REPLACED);
    }

    @Test
    void aFirstMapThatHasItsTokenDoesNotOutrankAnAbsentNodes() {
        MapLeader old = keeperOfFirstMap(true);
        run(30);
        assertThat(self.metadata().version()).isEqualTo(1);

        old.checkedIn(1);
        old.heardVersion(1, 1, true);
        run(1);
        assertThat(self.metadata().version()).isGreaterThan(1);
    }

    @Test
    void aFirstTokenThatIsStoredNowhereIsKeptWhileANodeIsAbsent() {
        var _ = keeperOfFirstMap(false);
        run(30);

        assertThat(self.metadata().tokens()).containsExactly(FIRST);
    }

    @Override
    public void publish(ClusterMetadata committed) {
        if (committed.version() > self.metadata().version()) {
            self.adopt(committed);
        }
    }

    @Override
    public void order(int node, ShedOrder order) {}

    @Override
    public void summon(int node) {}

    @Override
    public void askVersion(int node) {}

    private MapLeader keeperOfFirstMap(boolean hasToken) {
        self.adopt(withTokens(hasToken ? List.of(FIRST) : List.of()));
        self.setOldDigest(FIRST.digest());
        var keeper = new MapLeader(
                new KeeperTest.Unopposed(new HeapRows(List.of())),
                new SimulatedProcess(timeline, 0).newLoop(),
                self,
                3_000,
                60_000,
                /* widensMap= */ true,
                this);
        keeper.elected(OVERRIDE_TERM, true);
        return keeper;
    }

    private void run(int seconds) {
        timeline.runUntil(timeline.nowNanos() + TimeUnit.SECONDS.toNanos(seconds));
    }

    private static ClusterMetadata withTokens(List<Token> tokens) {
        ClusterMetadata first = Founding.metadata(
                "test",
                new Layout(1, Placement.REGION, 1),
                FIRST.digest(),
                Stream.of("a", "b")
                        .map(name -> new Founding.Founder(name, "east", Host.addressOf(name)))
                        .toList());
        return new ClusterMetadata(
                first.fingerprint(), first.layout(), first.map(), first.keepers(), first.firstMembers(), tokens, 0);
    }
}
