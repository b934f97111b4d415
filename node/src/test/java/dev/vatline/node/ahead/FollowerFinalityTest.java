package dev.vatline.node.ahead;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Tokens;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Founding;
import dev.vatline.node.charter.Layout;
import dev.vatline.node.charter.Placement;
import dev.vatline.node.charter.Self;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A follower of kernel 0 holds a packet whose batch needs one of kernel 1's. */
class FollowerFinalityTest {
    private static final long TERM = 1;
    private static final byte[] PACKET = {7};

    private final Charter charter = Founding.charter(
            "test",
            new Layout(3, Placement.REGION, 1),
            Tokens.digest("secret"),
            Stream.of("a", "b", "c")
                    .map(name -> new Founding.Founder(name, "east", new Address(name, 1)))
                    .toList());
    private final Self self = new Self("b", charter);
    private final List<byte[]> released = new ArrayList<>();
    private final FollowerFinality follower =
            new FollowerFinality(new Fates(0, self, (_, _, _, _) -> {}), (_, packet) -> released.add(packet));

    /** The batch may have been undone by a later leader, which had nothing to tell this follower. */
    @Test
    void itLeavesTheFateOfAGoneKernelsBatchToItsLeader() {
        follower.take(0, new Briefing.Stored(TERM, 0, 1, List.of(new BatchId(1, TERM, 5)), List.of()));
        follower.take(0, new Briefing.Delegated(TERM, 0, 1, PACKET));

        removeKernel(1);
        follower.advance();
        assertThat(released).isEmpty();

        follower.take(0, new Briefing.Stored(TERM, 1, 0, List.of(), List.of()));
        assertThat(released).containsExactly(PACKET);
    }

    private void removeKernel(int kernel) {
        ClusterMap map = charter.map();
        List<Seat> seats = new ArrayList<>(map.kernels());
        seats.set(kernel, new Seat(kernel, "east", List.of(), List.of()));
        self.adopt(new Charter(
                charter.fingerprint(),
                charter.layout(),
                new ClusterMap(map.cluster(), map.version() + 1, 1, map.nodes(), seats),
                charter.keepers(),
                charter.firstMembers(),
                charter.tokens(),
                charter.restoredKernels()));
    }
}
