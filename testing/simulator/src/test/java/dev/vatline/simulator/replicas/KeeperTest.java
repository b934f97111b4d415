package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.HeapRows;
import dev.vatline.base.Rows;
import dev.vatline.log.Leadership;
import dev.vatline.log.Replica;
import dev.vatline.log.TentativeBatches;
import dev.vatline.log.store.View;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.map.MapLeader;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.machine.Timeline;
import dev.vatline.simulator.network.Host;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two nodes trade kernels, so a move that has ended may be asked for again in just the same words. */
public final class KeeperTest implements MapLeader.Outlet {
    private static final ReplicaSet MOVING = new ReplicaSet(0, "east", List.of(1), List.of(0));
    private static final ReplicaSet OTHER = new ReplicaSet(1, "east", List.of(0), List.of());

    /** A log in which everything commits at once. */
    public record Unopposed(Rows rows) implements Leadership {
        @Override
        public TentativeBatches tentative() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void commit(Runnable then) {
            then.run();
        }

        @Override
        public void confirm(Runnable then) {
            then.run();
        }

        @Override
        public void confirmMembers(List<Integer> voters, Runnable then) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isSpread() {
            return false;
        }

        @Override
        public int releaserFor(int destination) {
            return Replica.NOBODY;
        }

        @Override
        public void delegate(int releaser, byte[] packet, Runnable fallback) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long syncLagMillis() {
            return 0;
        }

        @Override
        public boolean isBacklogged() {
            return false;
        }

        @Override
        public boolean isStrained() {
            return false;
        }

        @Override
        public View view() {
            throw new UnsupportedOperationException();
        }
    }

    private final Timeline timeline = new Timeline();
    private final Self self = new Self("a", movingAt(2));
    private final MapLeader keeper = new MapLeader(
            new Unopposed(new HeapRows(List.of())),
            new SimulatedProcess(timeline, 0).newLoop(),
            self,
            3_000,
            60_000,
            /* widensMap= */ true,
            this);

    @Test
    void aLateReportDoesNotEndAMoveThatLooksTheSame() {
        report(2);
        assertThat(self.map().kernel(0).leaving()).isEmpty();
        self.adopt(movingAt(6));
        plan();

        report(2);
        assertThat(self.map().kernel(0)).isEqualTo(MOVING);
        report(6);
        assertThat(self.map().kernel(0).leaving()).isEmpty();
    }

    @Override
    public void publish(ClusterMetadata committed) {
        self.adopt(committed);
    }

    @Override
    public void order(int node, ShedOrder order) {}

    @Override
    public void summon(int node) {}

    @Override
    public void askVersion(int node) {
        keeper.heardVersion(node, self.metadata().version(), true);
    }

    private void report(long version) {
        keeper.settled(MOVING, version);
        plan();
    }

    private void plan() {
        keeper.checkedIn(1);
        timeline.runUntil(timeline.nowNanos() + TimeUnit.SECONDS.toNanos(1));
    }

    private static ClusterMetadata movingAt(long version) {
        ClusterMetadata first = Founding.metadata(
                "test",
                new Layout(1, Placement.REGION, 1),
                Tokens.digest("secret"),
                Stream.of("a", "b")
                        .map(name -> new Founding.Founder(name, "east", Host.addressOf(name)))
                        .toList());
        ClusterMap map = new ClusterMap("test", version, 2, first.map().nodes(), List.of(MOVING, OTHER));
        return new ClusterMetadata(
                first.fingerprint(), first.layout(), map, first.keepers(), first.firstMembers(), first.tokens(), 0);
    }
}
