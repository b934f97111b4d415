package dev.vatline.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.ReplicaStatus.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares three replicas with a plain map, on RocksDB and real threads, while faults find batches and checkpoints under way. */
@Timeout(300)
final class RealGroupTest {
    private static final List<Integer> MEMBERS = List.of(0, 1, 2);

    @TempDir
    Path folder;

    private final Map<Integer, RealReplica> running = new ConcurrentHashMap<>();

    /** How often each member has lost its disk. */
    private final int[] disks = new int[MEMBERS.size()];

    private final AtomicInteger committedBatches = new AtomicInteger();
    private volatile int cutOff = Replica.NOBODY;
    private LogTuning tuning;
    private RandomHistory history;
    private int leader;
    private int term;

    @AfterEach
    void stop() {
        List.copyOf(running.keySet()).forEach(member -> running.remove(member).close());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void everyReplicaHasTheRowsOfWholeBatchesAndNoCommittedOneIsLost(int seed) {
        Random random = new Random(seed);
        tuning = new LogTuning(64 << 10 << (seed % 3), 512 << 10, 256 << 10, 256 << 10, 64 << 10);
        history = new RandomHistory(new Random(seed));
        MEMBERS.forEach(this::start);
        for (int round = 0; round < 10; round++) {
            write(random.nextInt(1, 60));
            check(random.nextInt(MEMBERS.size()));
            write(random.nextInt(1, 30));
            injectFault(random.nextBoolean() ? leader : random.nextInt(MEMBERS.size()), random);
            write(random.nextInt(1, 60));
            cutOff = Replica.NOBODY;
            MEMBERS.forEach(this::awaitWhole);
        }
        MEMBERS.forEach(this::check);
        assertThat(committedBatches.get()).isPositive();
    }

    private void injectFault(int member, Random random) {
        switch (random.nextInt(4)) {
            case 0 -> cutOff = member;
            case 1 -> {
                int next = (leader + 1) % MEMBERS.size();
                running.values()
                        .forEach(each ->
                                each.loop.execute(() -> each.replica.wishes().setPreferredLeader(next)));
            }
            default -> {
                running.remove(member).close();
                disks[member] += random.nextInt(2);
                start(member);
            }
        }
    }

    private void write(int batches) {
        for (int written = 0; written < batches; ) {
            RealReplica replica = running.get(leader);
            if (replica.call(() -> writeIfLeading(replica))) {
                written++;
            } else {
                assertThat(Thread.interrupted()).isFalse();
                leader = (leader + 1) % MEMBERS.size();
                LockSupport.parkNanos(500_000);
            }
        }
    }

    private boolean writeIfLeading(RealReplica replica) {
        ReplicaStatus status = replica.replica.status();
        if (status.role() != Role.LEADER
                || status.term() < term
                || replica.leadership().isBacklogged()) {
            return false;
        }
        term = status.term();
        Leadership leadership = replica.leadership();
        int before = RandomHistory.batchesIn(leadership.rows());
        assertThat(before).isGreaterThanOrEqualTo(committedBatches.get());
        history.writeBatch(leadership.rows());
        leadership.commit(() -> committedBatches.accumulateAndGet(before + 1, Math::max));
        return true;
    }

    private void check(int member) {
        RealReplica replica = running.get(member);
        replica.call(() -> {
            replica.replica.peek(history::check);
            return true;
        });
    }

    private void awaitWhole(int member) {
        running.get(member)
                .await(status ->
                        status.term() >= term && (status.role() == Role.LEADER || status.role() == Role.FOLLOWER));
    }

    private void start(int self) {
        Replica.Transport transport = (member, packet) -> {
            RealReplica peer = running.get(member);
            if (peer != null && cutOff != self && cutOff != member) {
                peer.loop.execute(() -> peer.replica.receive(self, packet));
            }
        };
        running.put(self, new RealReplica(folder.resolve(self + "-" + disks[self]), self, MEMBERS, transport, tuning));
    }
}
