package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A log that cannot be elected must not become the floor. */
final class UnelectableLogTest {
    private static final int RETURNING = 2;
    private static final int NEWCOMER = 3;

    private final Group group = Group.started(1, 3, LogTuning.DEFAULT);
    private final Machine leader = group.machine(0);
    private boolean isCaught;

    /**
     * Two replicas have no vote yet. One has the longest log, in which the other has been promoted. That other has more
     * than the voters, but not its promotion. So it cannot stand.
     */
    @Test
    void aPowerCutWhileALearnerIsPromotedNeedsNoOperator() {
        group.isolate(RETURNING);
        group.run(5000);
        group.want(List.of(0, RETURNING, NEWCOMER));
        group.blocked.clear();
        group.machine(NEWCOMER).start();
        group.stepUntil("two learners", () -> leader.status().learners().size() == 2);

        // The voters' disks are slower than the learners', so the power cut takes the voters' last entries.
        group.tap = (link, packet) -> {
            if (Packets.decode(packet) instanceof Message.Append append) {
                append.entries().stream()
                        .filter(entry -> entry.kind() == LogEntry.Kind.MEMBERS)
                        .filter(entry -> entry.members().voters().size() == 3)
                        .forEach(entry -> {
                            group.isolate(entry.members().voters().getLast());
                            isCaught = true;
                        });
            }
        };
        for (int voter = 0; voter < 2; voter++) {
            group.machine(voter).disk.setSyncNanos(TimeUnit.SECONDS.toNanos(1), TimeUnit.SECONDS.toNanos(1));
        }
        leader.write();
        group.stepUntil("a promotion", () -> isCaught);
        group.run(10);

        List<Machine> all = group.machines.subList(0, 4);
        all.forEach(Machine::losePower);
        all.forEach(machine -> machine.disk.setSyncNanos(200_000, 1_000_000));
        group.tap = (_, _) -> {};
        group.blocked.clear();
        all.forEach(Machine::start);
        group.awaitHealth();
        group.checkEveryReplica();
    }
}
