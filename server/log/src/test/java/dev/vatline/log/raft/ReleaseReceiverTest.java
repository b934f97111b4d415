package dev.vatline.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.raft.Message.Release;
import dev.vatline.log.release.ReleaseReceiver;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** When a follower may release a packet. The log's random runs show what goes wrong without most of these rules. */
class ReleaseReceiverTest {
    private static final int LEADER = 0;

    private final MemoryReplica disk = new MemoryReplica(1, List.of(0, 1, 2), (_, _) -> {}, new SplittableRandom(1));
    private final List<byte[]> released = new ArrayList<>();
    private final ReleaseReceiver receiver =
            new ReleaseReceiver(disk, (_, _) -> {}, new SplittableRandom(2), (_, packet) -> released.add(packet));
    private final LogPosition batch = new LogPosition(disk.log().lastIndex() + 1, 2);

    @Test
    void aPacketWaitsForItsBatchAndThenForTheSync() {
        enterTerm(2);
        receive(receiver.tokenFor(LEADER));
        appendBatch();
        receiver.advance();
        assertThat(released).isEmpty();

        sync();
        assertThat(released).hasSize(1);
    }

    /** Figure 8 of the Raft paper: the leader of term 3 lacks the batch, and can still be elected again. */
    @Test
    void aBatchThatALaterLeaderSuppliedHasNotCommitted() {
        enterTerm(2);
        long token = receiver.tokenFor(LEADER);
        enterTerm(4);
        appendBatch();
        sync();
        receive(token);
        assertThat(released).isEmpty();
    }

    @Test
    void aLeaderThatHasRestartedCountsOnlyOnceItQuotesANewToken() {
        enterTerm(2);
        receive(receiver.tokenFor(LEADER));
        receiver.distrust(LEADER);
        appendBatch();
        sync();
        assertThat(released).isEmpty();

        receive(receiver.tokenFor(LEADER));
        assertThat(released).hasSize(1);
    }

    private void enterTerm(int term) {
        disk.setHardState(new HardState(term, Raft.NOBODY, false));
    }

    private void appendBatch() {
        disk.append(new LogEntry(batch.index(), batch.term(), LogEntry.Kind.BATCH, new byte[1]));
    }

    private void sync() {
        disk.sync();
        receiver.advance();
    }

    private void receive(long token) {
        receiver.receive(LEADER, new Release(batch, token, List.of(new byte[1])));
        receiver.advance();
    }
}
