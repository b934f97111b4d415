package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.simulator.consensus.CommitCheck;
import dev.vatline.simulator.machine.SimulatedDisk;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One disk goes back in time during a move, and no other disk is harmed. The ledger and the commit check do the asserting.
 * No step demands that the schedule gets its way, so a gate that stays shut for longer passes.
 */
final class GateDuringMovesTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final int NEWCOMER = 4;

    private Group group;

    /** The newcomer leads, and the two voters that A asks still take it for a learner. A must wait for it too. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitOfANewcomerThatWasElectedUnheardIsKept(boolean isDiskEmpty) {
        SimulatedDisk.Image old = promoteBehindTheBacksOfBAndC();
        CommitCheck commits = new CommitCheck();
        group.tap = (link, packet) -> {
            Message message = Packets.decode(packet);
            commits.sent(message);
            if (link.getFirst() == NEWCOMER
                    && message instanceof Message.Append
                    && group.machine(A).isUp()
                    && group.blocked.contains(List.of(A, B))) {
                cut(NEWCOMER, B);
            }
        };
        mend(NEWCOMER, B);
        runUntil(() -> group.machine(NEWCOMER).replica.leader() == NEWCOMER);
        group.run(50);

        // A has acknowledged the newcomer's log. It forgets that, and hears only B and C.
        restart(A, isDiskEmpty ? null : old);
        cut(A, NEWCOMER);
        mend(A, B);
        mend(A, C);
        group.run(20);

        // B is the third of four. The newcomer commits, and shows the batch. A must not help C to lead without it.
        mend(NEWCOMER, B);
        runUntil(() -> group.machine(NEWCOMER).leadership != null);
        runUntil(() -> group.machine(C).leadership != null);
        group.machine(C).write();
        group.run(500);
        heal();
    }

    /** The same, but what A forgets is its vote. */
    @Test
    void aVoteForANewcomerThatWasElectedUnheardIsNotGivenTwice() {
        SimulatedDisk.Image old = promoteBehindTheBacksOfBAndC();
        byte[][] lateVoteRequest = new byte[1][];
        group.tap = (link, packet) -> {
            if (link.equals(List.of(NEWCOMER, B))
                    && Packets.decode(packet) instanceof Message.VoteRequest voteRequest
                    && voteRequest.round() == Message.Round.VOTE
                    && lateVoteRequest[0] == null) {
                lateVoteRequest[0] = packet;
                group.blocked.add(link);
            }
        };
        mend(NEWCOMER, B);
        runUntil(() -> lateVoteRequest[0] != null);
        group.run(10);

        restart(A, old);
        cut(A, NEWCOMER);
        mend(A, B);
        mend(A, C);
        group.run(20);
        cut(A, B);

        group.machine(B).deliver(NEWCOMER, lateVoteRequest[0]);
        group.run(3000);
        heal();
    }

    /**
     * B has released a batch that only it and A have synced. A then appends B's removal, which reaches only the learner.
     * The learner's log is the best, and its voters are A and C. B's log must set A's floor all the same.
     */
    @Test
    void aBatchThatAFollowerReleasedIsKeptThoughItsRemovalWasAppended() {
        for (int millis = 500; millis < 1000; millis += 50) {
            start(IntStream.range(0, 6).mapToObj(id -> "region " + id % 3).toList());
            Machine leader = group.machine(A);
            // B hears A, and A does not hear B.
            group.blocked.add(List.of(B, A));
            group.run(millis);
            group.want(List.of(A, NEWCOMER, C));
            runUntil(() -> leader.status().learners().contains(NEWCOMER));

            cut(A, C);
            cut(B, C);
            cut(NEWCOMER, C);
            for (int batch = 0; batch < 10; batch++) {
                leader.write();
            }
            group.run(200);
            restart(A, null);
            group.blocked.clear();
            cut(B, C);
            group.run(20);
            cut(A, B);
            runUntil(() -> group.machine(C).leadership != null);
            group.machine(C).write();
            group.run(500);
            heal();
        }
    }

    /** Leaves a batch and the newcomer's promotion on A and the newcomer alone, and nobody leading. */
    private SimulatedDisk.Image promoteBehindTheBacksOfBAndC() {
        start(List.of());
        SimulatedDisk.Image old = group.machine(A).disk.copy();
        group.want(List.of(A, B, NEWCOMER));
        group.stepUntil("a learner", () -> group.machine(A).status().learners().contains(NEWCOMER));
        group.run(5);
        group.isolate(B);
        group.isolate(C);
        group.machine(A).write();
        group.run(2500);
        return old;
    }

    private void start(List<String> regions) {
        group = new Group(1, 3, 6, LogTuning.DEFAULT);
        group.regions = regions;
        List.of(A, B, C, NEWCOMER).forEach(id -> group.machine(id).start());
        group.awaitHealth();
        group.commit(5);
        group.run(1000);
    }

    /** With an old disk, or else an empty one. */
    private void restart(int id, SimulatedDisk.Image image) {
        Machine machine = group.machine(id);
        machine.destroy();
        if (image != null) {
            machine.disk.restore(image);
        }
        machine.start();
    }

    private void heal() {
        group.blocked.clear();
        group.awaitHealth();
        group.checkEveryReplica();
    }

    private void runUntil(BooleanSupplier condition) {
        for (int millis = 0; millis < 3000 && !condition.getAsBoolean(); millis++) {
            group.run(1);
        }
    }

    private void cut(int one, int other) {
        group.blocked.addAll(List.of(List.of(one, other), List.of(other, one)));
    }

    private void mend(int one, int other) {
        group.blocked.removeAll(List.of(List.of(one, other), List.of(other, one)));
    }
}
