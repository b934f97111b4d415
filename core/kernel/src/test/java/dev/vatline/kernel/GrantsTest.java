package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.flow.Grants;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four peers have endless backlogs of small frames, and use all that they are granted after a round trip. */
class GrantsTest {
    private static final int PEERS = 4;
    private static final long FRAME_BYTES = 256;
    private static final long BACKLOG_BYTES = 1 << 30;

    private record Grant(int peer, long frames, long usedMillis) {}

    private final Queue<Grant> grantsUnderWay = new ArrayDeque<>();
    private final long[] underWay = new long[PEERS];
    private final long[] parked = new long[PEERS];
    private final long[] sent = new long[PEERS];
    private int roundTripMillis = 80;
    private long waiting;
    private long mostWaiting;
    private long nowMillis;

    private final Grants grants = new Grants(Costs.CHUNK_BYTES, Long.MAX_VALUE, () -> waiting);
    private final List<Grants.Share> shares = IntStream.range(0, PEERS)
            .mapToObj(peer -> grants.open(peer, () -> parked[peer]))
            .toList();

    @ParameterizedTest
    @CsvSource({"20000, 80", "80000, 80", "20000, 600"})
    void aKernelIsKeptBusyWithLittleWorkWaiting(long workPerSecond, int tripMillis) {
        roundTripMillis = tripMillis;
        run(workPerSecond, 3);
        mostWaiting = 0;
        long before = LongStream.of(sent).sum() - waiting;

        run(workPerSecond, 10);

        assertThat(mostWaiting).isLessThan(Math.min(12_000, workPerSecond / 2));
        assertThat(LongStream.of(sent).sum() - waiting - before).isEqualTo(10 * workPerSecond);
    }

    @Test
    void aLinkWhoseFramesWaitAtTheGateGetsLessThanTheOthersButIsNotStopped() {
        run(20_000, 1);
        parked[0] = 10_000;
        long[] before = sent.clone();

        run(20_000, 10);

        long others = sent[1] - before[1];
        assertThat(sent[0] - before[0]).isBetween(others / 32, others / 8);
    }

    @Test
    void aKernelThatGetsNothingDoneStillGrantsEveryLinkALittle() {
        run(0, 1);
        long[] before = sent.clone();

        run(0, 1);

        IntStream.range(0, PEERS)
                .forEach(peer -> assertThat(sent[peer] - before[peer]).isBetween(500L, 1_500L));
    }

    @Test
    void whatMemoryAllowsIsGrantedInOneGo() {
        Grants tight = new Grants(Costs.CHUNK_BYTES, 2 << 20, () -> 0);
        Grants.Share share = tight.open(0, () -> 0);
        // With a link in line and no work, the budget stretches, and memory becomes the limit.
        for (; nowMillis < 3_000; nowMillis += 100) {
            long bytes = tight.offer(share, nowMillis);
            tight.used(share, bytes, bytes >> 10, BACKLOG_BYTES, nowMillis);
            tight.grant(nowMillis, _ -> {});

            assertThat(tight.dueMillis(nowMillis)).isGreaterThan(nowMillis);
        }
        assertThat(tight.offer(share, nowMillis)).isGreaterThan((2 << 20) - Costs.CHUNK_BYTES / 8);
    }

    @Test
    void aPeerHearsOfLeastGrantsOnlyOnceTheyAddAQuarterToWhatItHasLeft() {
        waiting = Integer.MAX_VALUE;
        Grants.Share share = shares.getFirst();
        grants.used(share, FRAME_BYTES, 1, BACKLOG_BYTES, nowMillis);
        List<Long> told = new ArrayList<>(List.of(grants.offer(share, nowMillis)));

        for (; nowMillis < 900; nowMillis++) {
            grants.grant(nowMillis, _ -> told.add(grants.offer(share, nowMillis)));
        }

        assertThat(told).hasSizeBetween(3, 5);
    }

    @Test
    void aPeerThatHasNothingLeftHearsOfTheLeastGrant() {
        waiting = Integer.MAX_VALUE;
        Grants.Share share = shares.getFirst();
        grants.used(share, grants.offer(share, nowMillis), 1, BACKLOG_BYTES, nowMillis);
        List<Integer> told = new ArrayList<>();

        grants.grant(nowMillis + 16, told::add);

        assertThat(told).containsExactly(0);
    }

    private void run(long workPerSecond, int seconds) {
        for (long end = nowMillis + 1000L * seconds; nowMillis < end; nowMillis++) {
            while (!grantsUnderWay.isEmpty() && grantsUnderWay.element().usedMillis <= nowMillis) {
                use(grantsUnderWay.remove());
            }
            IntStream.range(0, PEERS).forEach(this::offer);
            waiting = Math.max(0, waiting - workPerSecond / 1000);
            grants.grant(nowMillis, _ -> {});
        }
    }

    private void offer(int peer) {
        long frames = grants.offer(shares.get(peer), nowMillis) / FRAME_BYTES - underWay[peer];
        if (frames > 0) {
            underWay[peer] += frames;
            grantsUnderWay.add(new Grant(peer, frames, nowMillis + roundTripMillis));
        }
    }

    private void use(Grant grant) {
        int peer = grant.peer;
        long frames = grant.frames;
        underWay[peer] -= frames;
        grants.used(shares.get(peer), frames * FRAME_BYTES, frames, BACKLOG_BYTES, nowMillis);
        sent[peer] += frames;
        waiting += frames;
        mostWaiting = Math.max(mostWaiting, waiting);
    }
}
