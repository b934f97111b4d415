package dev.vatline.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of members under partitions. {@link MemoryGroup} checks safety throughout, and each run must then recover. */
final class PartitionsTest {
    /**
     * Replica 1 leads, and there is one learner. It begins any change as the network splits in any way. Any replica
     * stands, and the moment that it wins the network splits in any other way. Both leaders then do all that they can.
     */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void everyChangeSurvivesEveryTwoPartitions(int voters) {
        int replicas = voters + 1;
        int splits = 1 << (replicas - 1);
        int rivalsElected = 0;
        for (int change = 0; change <= replicas; change++) {
            for (int rival = 2; rival <= replicas; rival++) {
                for (int split = 0; split < splits * splits; split++) {
                    try {
                        rivalsElected += run(voters, change, rival, split / splits, split % splits) ? 1 : 0;
                    } catch (AssertionError e) {
                        throw new AssertionError("change %d, rival %d, splits %d".formatted(change, rival, split), e);
                    }
                }
            }
        }
        assertThat(rivalsElected > 0).as("some rival won").isEqualTo(voters > 1);
    }

    /** Replica 4 takes the place of another. The splits come as it is promoted, or as any voter then leaves. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void everyChangeToAndFromASharedVoteSurvivesEveryTwoPartitions(int replaced) {
        for (int leaver = 1; leaver <= 4; leaver++) {
            for (int rival = 2; rival <= 4; rival++) {
                for (int split = 0; split < 64; split++) {
                    MemoryGroup group = founded(3);
                    MemoryReplica old = group.replica(1);
                    change(group, old, 4, true);
                    group.settle();
                    if (leaver > 1) {
                        change(group, old, 4, true, replaced);
                        group.settle();
                        assertThat(old.log().members().replaced()).isEqualTo(replaced);
                    }
                    split(group, split / 8);
                    change(group, old, leaver == 1 ? 4 : leaver, leaver == 1, replaced);
                    contest(group, rival, split % 8);
                }
            }
        }
    }

    @Test
    void anyOrderOfPacketsSyncsCrashesAndChangesIsSafe() {
        long commits = 0;
        for (int seed = 0; seed < 1000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            MemoryGroup group = new MemoryGroup(1 + random.nextInt(5), 5, random);
            try {
                for (int step = 0; step < 400; step++) {
                    disturb(group, random);
                }
                commits += group.commits();
                recover(group);
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        assertThat(commits).as("entries committed amid faults").isGreaterThan(5_000);
    }

    /** Change 0 adds the learner, and 1 promotes it. Any other removes that replica. Returns whether the rival won. */
    private static boolean run(int voters, int change, int rivalId, int firstSplit, int secondSplit) {
        int newcomer = voters + 1;
        MemoryGroup group = founded(voters);
        MemoryReplica old = group.replica(1);
        if (change > 0) {
            change(group, old, newcomer, true);
            group.settle();
        }
        split(group, firstSplit);
        change(group, old, change <= 1 ? newcomer : change, change <= 1);
        return contest(group, rivalId, secondSplit);
    }

    /** Replica 1 leads, and one replica is not a member. */
    private static MemoryGroup founded(int voters) {
        MemoryGroup group = new MemoryGroup(voters, voters + 1, new SplittableRandom(1));
        group.elect(group.replica(1));
        group.act(group.replica(1), () -> {});
        group.settle();
        return group;
    }

    private static boolean contest(MemoryGroup group, int rivalId, int secondSplit) {
        MemoryReplica old = group.replica(1);
        MemoryReplica rival = group.replica(rivalId);
        group.settle();
        group.elect(rival);
        boolean didRivalWin = rival.raft.leading() != null;
        group.inFlight.clear();
        split(group, secondSplit);
        for (MemoryReplica leader : List.of(rival, old, rival, old)) {
            group.elect(leader);
            for (int tick = 0; tick < 2; tick++) {
                propose(group, leader);
                group.act(leader, leader.raft::tick);
                group.settle();
            }
            change(group, leader, leader == old ? rivalId : 1, false);
            group.settle();
        }
        recover(group);
        return didRivalWin;
    }

    private static void disturb(MemoryGroup group, SplittableRandom random) {
        MemoryReplica replica = group.replica(1 + random.nextInt(5));
        switch (random.nextInt(24)) {
            case 0 -> split(group, random.nextBoolean() ? 0 : random.nextInt(16));
            case 1 -> group.act(replica, replica::restart);
            case 2 -> group.act(replica, () -> replica.isStalled = random.nextInt(3) == 0);
            case 3 -> group.act(replica, replica::sync);
            case 4, 5 -> group.elect(replica);
            case 6, 7 -> group.replicas.forEach(each -> propose(group, each));
            case 8, 9 ->
                group.replicas.forEach(
                        each -> change(group, each, replica.id, random.nextBoolean(), random.nextInt(1, 6)));
            case 10, 11 -> group.replicas.forEach(each -> group.act(each, each.raft::tick));
            case 12 -> group.settle();
            default -> {
                if (!group.inFlight.isEmpty()) {
                    int index = random.nextInt(group.inFlight.size());
                    group.deliver(random.nextInt(8) == 0 ? group.inFlight.get(index) : group.inFlight.remove(index));
                }
            }
        }
    }

    /** Replicas whose bits are set are on the other side from replica 1. */
    private static void split(MemoryGroup group, int bits) {
        int sides = bits << 2;
        group.isReachable = (from, to) -> (sides >> from & 1) == (sides >> to & 1);
    }

    private static void propose(MemoryGroup group, MemoryReplica replica) {
        LeaderState leading = replica.raft.leading();
        if (leading != null) {
            group.act(replica, () -> leading.propose(LogEntry.Kind.BATCH, new byte[1]));
        }
    }

    /** Takes a member one step in or out, if the replica leads and may. */
    private static void change(MemoryGroup group, MemoryReplica replica, int member, boolean isInward) {
        change(group, replica, member, isInward, Raft.NOBODY);
    }

    private static void change(MemoryGroup group, MemoryReplica replica, int member, boolean isInward, int inPlaceOf) {
        LeaderState leading = replica.raft.leading();
        Members members = replica.log().members();
        if (leading == null || !leading.mayChangeMembers() || member == replica.id) {
            return;
        }
        group.act(replica, () -> {
            if (!members.all().contains(member)) {
                leading.addLearner(member);
            } else if (!isInward) {
                leading.remove(member);
            } else if (members.learners().contains(member)) {
                leading.promote(member, members.voters().contains(inPlaceOf) ? inPlaceOf : Raft.NOBODY);
            }
        });
    }

    private static void recover(MemoryGroup group) {
        split(group, 0);
        group.replicas.forEach(replica -> replica.isStalled = false);
        int goal = group.commits() + 3;
        for (int tick = 0; group.commits() < goal; tick++) {
            assertThat(tick).as("ticks without a commit, after healing").isLessThan(300);
            group.tickAll();
            group.replicas.forEach(replica -> propose(group, replica));
        }
    }
}
