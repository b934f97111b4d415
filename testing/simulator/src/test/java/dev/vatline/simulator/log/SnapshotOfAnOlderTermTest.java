package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter led for a moment, so its log ends in a later term than the snapshot that it is sent. The third has just died. */
class SnapshotOfAnOlderTermTest {
    /** The checkpoint falls in the earlier term in about one seed of four. */
    private static final int SEEDS = 12;

    private Group group;
    private Machine usurper;

    @Test
    void theOtherTwoGoOn() {
        for (int seed = 1; seed <= SEEDS; seed++) {
            loseTheThird(seed);

            assertThat(usurper.status().awaited()).isEmpty();
            group.commit(2);
        }
    }

    @Test
    void theOtherTwoGoOnAfterAnOverrideAndHaveLostNothing() {
        for (int seed = 1; seed <= SEEDS; seed++) {
            loseTheThird(seed);
            group.machines.stream().filter(Machine::isUp).forEach(machine -> machine.replica.overrideGate());
            group.commit(2);

            assertThat(group.leader().hasLostCommits()).isFalse();
        }
    }

    private void loseTheThird(int seed) {
        group = Group.started(seed, 3, LogTuning.TINY);
        usurper = null;
        group.commit(2);
        group.run(500);
        Machine leader = group.leader();
        List<Machine> followers = group.followers();
        group.isolate(leader.id);
        for (int batch = 0; batch < 200; batch++) {
            leader.write();
            group.run(1);
        }
        group.tap = (link, packet) -> {
            if (usurper == null && link.getFirst() != leader.id && Packets.decode(packet) instanceof Message.Append) {
                usurper = group.machine(link.getFirst());
                group.blocked.clear();
                group.isolate(usurper.id);
            }
        };
        group.await(
                "the first leader's return",
                () -> usurper != null && leader.leadership != null && leader.replica.term() > usurper.replica.term());
        group.run(1500);
        followers.stream().filter(machine -> machine != usurper).forEach(Machine::losePower);
        group.blocked.clear();
        group.run(10_000);
    }
}
