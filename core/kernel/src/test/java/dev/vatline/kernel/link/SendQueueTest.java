package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Frame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A link with no room, on which each frame is a bundle of its own. */
class SendQueueTest {
    private static final int HEAVY_FLOWS = 10;
    private static final long LIGHT_FLOW = 99;

    private final SendQueue queue = new SendQueue(64 << 10);
    private final List<Long> flows = new ArrayList<>();
    private long flyingCost;

    @Test
    void heavyFlowsThatTakeTurnsFrameByFrameNeitherDelayALightOneNorOvertakeThemselves() {
        List<Long> interleaved = new ArrayList<>();
        for (long frame = 0; frame < 20_000; frame++) {
            interleaved.add(frame % HEAVY_FLOWS);
        }
        seal(interleaved);
        seal(List.of(LIGHT_FLOW));

        assertThat(queue.hasBacklog(0)).isTrue();
        assertThat(queue.isSharedLight()).isTrue();
        assertThat(take(SendQueue.SHARED, false)).isEqualTo(flows.size());
        long[] last = new long[HEAVY_FLOWS];
        for (int left = interleaved.size(); left > 0; left--) {
            long sequence = take(queue.next(), true);
            int flow = flows.get((int) sequence - 1).intValue();
            assertThat(sequence).isGreaterThan(last[flow]);
            last[flow] = sequence;
        }
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void aLongBacklogThatGoesAgainDelaysNoLightFlowAndIsNotOvertakenByAHeavyOne() {
        int backlog = 200_000;
        flows.addAll(Collections.nCopies(backlog, 0L));
        long cost = backlog * bundle(1).costFrom(0);
        queue.restart(1, backlog, cost, List.of(new HeavyRuns.Run(0, 1, backlog, cost)), HeavyRuns.Room.AMPLE);
        seal(Collections.nCopies(2000, 0L));
        seal(List.of(LIGHT_FLOW));

        assertThat(queue.isSharedLight()).isTrue();
        assertThat(take(SendQueue.SHARED, false)).isEqualTo(flows.size());
        LongStream.rangeClosed(1, 10).forEach(acknowledged -> queue.skip(0, bundle(acknowledged)));
        for (long sequence = 11; sequence < flows.size(); sequence++) {
            assertThat(take(queue.next(), true)).isEqualTo(sequence);
        }
        assertThat(queue.isEmpty()).isTrue();
        assertThat(queue.cost()).isZero();
    }

    @Test
    void aHostsFramePassesABacklogOfLightFlows() {
        seal(LongStream.range(100, 20_000)
                .map(flow -> Names.of(0, flow, Names.Kind.RECORD))
                .boxed()
                .toList());
        seal(List.of(Names.systemVat(0)));

        assertThat(LongStream.range(0, 2).map(_ -> take(queue.next(), true))).contains((long) flows.size());
    }

    @Test
    void aFlowsFirstSmallFrameDoesNotWaitForFlowsThatHaveBeenServed() {
        seal(LongStream.range(0, 500).mapToObj(frame -> frame / 250).toList());
        LongStream.range(0, 100).forEach(_ -> take(queue.next(), true));
        queue.add(LIGHT_FLOW, bundle(501));

        assertThat(LongStream.range(0, 10).map(_ -> take(queue.next(), true))).contains(501L);
    }

    @Test
    void aModestFlowThatHasToWaitOnceGetsItsShareBesideManyHeavyOnes() {
        seal(LongStream.range(0, 20_000).mapToObj(frame -> frame % HEAVY_FLOWS).toList());
        seal(Collections.nCopies(100, LIGHT_FLOW));

        int taken = 1;
        while (take(queue.next(), true) != flows.size()) {
            taken++;
        }

        assertThat(taken).isLessThan(5_000);
    }

    @Test
    void aSteadyFlowStaysLightWhileALinkWithALongBacklogStandsStill() {
        seal(Collections.nCopies(10_000, 0L));

        LongStream.range(0, 200).forEach(_ -> seal(List.of(LIGHT_FLOW)));

        LongStream.rangeClosed(10_001, 10_200)
                .forEach(sequence -> assertThat(take(SendQueue.SHARED, false)).isEqualTo(sequence));
    }

    @Test
    void flowsThatKeepTheirOwnQueuesDoNotCrowdOutTheMergedOnes() {
        seal(LongStream.range(0, 20_000).mapToObj(frame -> frame % HEAVY_FLOWS).toList());
        LongStream.range(0, 3_000).forEach(_ -> take(queue.next(), true));
        seal(LongStream.range(0, 3_000)
                .mapToObj(frame -> LIGHT_FLOW + frame / 300)
                .toList());

        long merged = LongStream.range(0, 2_000)
                .filter(_ -> take(queue.next(), true) <= 20_000)
                .count();

        assertThat(merged).isBetween(800L, 1_200L);
    }

    @Test
    void aFlowWhoseBacklogIsNearlyGoneDoesNotOvertakeTheRest() {
        seal(Collections.nCopies(1_000, 0L));
        LongStream.range(0, 990).forEach(_ -> take(queue.next(), true));

        seal(List.of(0L));

        assertThat(queue.hasShared()).isFalse();
        LongStream.rangeClosed(991, 1_001)
                .forEach(sequence -> assertThat(take(queue.next(), true)).isEqualTo(sequence));
    }

    @Test
    void flowsThatBorrowOnALinkThatStandsStillDoNotStayLight() {
        flyingCost = 1 << 20;
        for (int batch = 0; batch < 20; batch++) {
            seal(LongStream.range(0, 200).mapToObj(frame -> frame / 20).toList());
            while (queue.hasShared()) {
                take(SendQueue.SHARED, false);
            }
        }

        assertThat(queue.cost()).isGreaterThan(3_000 * bundle(1).costFrom(0));
    }

    @Test
    @ExpectedToFail(value = "a merged flow stays so while it has a frame there", withExceptions = AssertionError.class)
    void aSteadyFlowLeavesTheMergedQueueOnceItsLinkMovesAgain() {
        seal(LongStream.range(0, 5_000).mapToObj(frame -> frame % HEAVY_FLOWS).toList());
        LongStream.range(0, 1_000).forEach(_ -> seal(List.of(LIGHT_FLOW, 0L)));
        long longestWait = 0;

        for (int round = 0; round < 1_000; round++) {
            seal(LongStream.range(0, 101)
                    .mapToObj(frame -> frame == 0 ? LIGHT_FLOW : frame % HEAVY_FLOWS)
                    .toList());
            for (int frame = 0; frame < 101; frame++) {
                long sequence = take(queue.next(), true);
                boolean counts = round > 500 && flows.get((int) sequence - 1) == LIGHT_FLOW;
                longestWait = Math.max(longestWait, counts ? flows.size() - sequence : 0);
            }
        }

        assertThat(longestWait).isLessThan(2_000);
    }

    private void seal(List<Long> batch) {
        List<Envelope> envelopes = new ArrayList<>();
        for (long flow : batch) {
            envelopes.add(new Envelope(1, Position.of(0, 1L + flows.size() + envelopes.size()), Fence.NONE, flow));
            envelopes.getLast().fill(new Frame.Stranded(1));
        }
        queue.expect(envelopes, flyingCost, 0, 0);
        for (Envelope envelope : envelopes) {
            flows.add(envelope.flow());
            queue.add(queue.queueOf(envelope, HeavyRuns.Room.AMPLE), bundle(flows.size()));
        }
    }

    private long take(long id, boolean isInTurn) {
        return queue.take(id, isInTurn, (first, index) -> bundle(first).chunk(index))
                .firstSequence();
    }

    private static Bundle bundle(long sequence) {
        return new Bundle(sequence, 1, new byte[2], List.of());
    }
}
