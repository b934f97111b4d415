package dev.vatline.node.ahead;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.PeerMessage.Notice;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A follower of kernel 0 holds a packet whose batch needs one of kernel 1's. */
class FollowerFinalityTest {
    private static final long TERM = 1;
    private static final byte[] PACKET = {7};

    private final ClusterMetadata metadata = Founding.metadata(
            "test",
            new Layout(3, Placement.REGION, 1),
            Tokens.digest("secret"),
            Stream.of("a", "b", "c")
                    .map(name -> new Founding.Founder(name, "east", new Address(name, 1)))
                    .toList());
    private final Self self = new Self("b", metadata);
    private final List<byte[]> released = new ArrayList<>();
    private final Fates fates = new Fates(0, self, (_, _, _, _, _) -> {});
    private final FollowerFinality follower = new FollowerFinality(fates, (_, packet) -> released.add(packet));

    /** The batch may have been undone by a later leader, which had nothing to tell this follower. */
    @Test
    void aFollowerLeavesTheFateOfAGoneKernelsBatchToItsLeader() {
        follower.take(
                0, new Briefing.Stored(TERM, 0, 1, List.of(new BatchId(1, TERM, 5)), Optional.empty(), List.of()));
        follower.take(0, new Briefing.Delegated(TERM, 0, 1, PACKET));

        removeKernel(1);
        follower.advance();
        assertThat(released).isEmpty();

        follower.take(0, new Briefing.Stored(TERM, 1, 0, List.of(), Optional.empty(), List.of()));
        assertThat(released).containsExactly(PACKET);
    }

    @Test
    void aPacketLeavesOnceEveryCauseIsStoredThoughNoNeedIsCalledFinal() {
        BatchId need = new BatchId(1, TERM, 5);
        BatchId indirect = new BatchId(2, TERM, 9);
        follower.take(0, stored(1, need, indirect));
        follower.take(0, new Briefing.Delegated(TERM, 0, 1, PACKET));

        hearStored(need, new BatchId(2, TERM, 8), new BatchId(2, TERM - 1, 9));
        assertThat(released).isEmpty();

        hearStored(indirect);
        assertThat(released).containsExactly(PACKET);
    }

    /** The batch that it missed may have had other causes. */
    @Test
    void afterALostBriefingStoredCausesReleaseNothing() {
        BatchId need = new BatchId(1, TERM, 5);
        follower.take(0, stored(2, need));
        follower.take(0, new Briefing.Delegated(TERM, 0, 2, PACKET));

        hearStored(need);

        assertThat(released).isEmpty();
    }

    /** The first cause is its need. */
    private static Briefing stored(long number, BatchId... causes) {
        return Briefing.decode(
                new Briefing.Stored(TERM, 0, number, List.of(causes[0]), Optional.of(List.of(causes)), List.of())
                        .encode());
    }

    private void hearStored(BatchId... batches) {
        fates.take(new Notice(0, 1, TERM, 0, Fates.OPEN, Causes.encode(List.of(batches))));
        follower.advance();
    }

    private void removeKernel(int kernel) {
        ClusterMap map = metadata.map();
        List<ReplicaSet> seats = new ArrayList<>(map.kernels());
        seats.set(kernel, new ReplicaSet(kernel, "east", List.of(), List.of()));
        self.adopt(new ClusterMetadata(
                metadata.fingerprint(),
                metadata.layout(),
                new ClusterMap(map.cluster(), map.version() + 1, 1, map.nodes(), seats),
                metadata.keepers(),
                metadata.firstMembers(),
                metadata.tokens(),
                metadata.restoredKernels()));
    }
}
