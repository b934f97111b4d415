package dev.vatline.log;

import dev.vatline.log.file.LogWriter;
import dev.vatline.log.raft.FollowerProgress;
import dev.vatline.log.raft.LeaderState;
import dev.vatline.log.raft.Members;
import dev.vatline.log.rejoin.DesiredMembers;
import java.util.List;

/**
 * Takes the vote of a founder that a new group started without, before the group is led. With its vote, that founder's empty
 * disk would look like a lost one, and one real loss would keep the gate shut. The vote is of no use meanwhile, since the
 * founder cannot join without hearing both of the others. A fixed group keeps the vote, and can spare two.
 */
final class AbsentFounder {
    /** A founder that is only a little slower than the others has this long. */
    private static final int GRACE_TICKS = 5;

    /** A vote cannot always be taken, so the group is led after this long. Time in which it can commit nothing does not count. */
    private static final int PATIENCE_TICKS = 50;

    private final DesiredMembers desired;
    private final LeaderState leader;
    private final LogWriter writer;
    private long ticks;
    private long idleTicks;

    AbsentFounder(DesiredMembers desired, LeaderState leader, LogWriter writer) {
        this.desired = desired;
        this.leader = leader;
        this.writer = writer;
    }

    /** Whether the leadership must not begin yet. */
    boolean isAwaited() {
        return idleTicks < PATIENCE_TICKS
                && desired.hasConfirmedNothing()
                && !writer.log().members().isFixed()
                && (!leader.mayChangeMembers()
                        || writer.log().members().voters().stream().anyMatch(this::isEmpty));
    }

    /** Until the leadership begins. */
    void tick() {
        idleTicks += leader.mayChangeMembers() ? 1 : 0;
        if (++ticks < GRACE_TICKS || !isAwaited() || !leader.mayChangeMembers()) {
            return;
        }
        Members members = writer.log().members();
        members.voters().stream()
                .filter(voter -> isEmpty(voter) && canDoWithout(members.without(members.index(), voter)))
                .findFirst()
                .ifPresent(leader::remove);
    }

    /** The change cannot be taken back, so those who remain must be keeping up. */
    private boolean canDoWithout(Members rest) {
        List<Integer> voters = rest.voters();
        return voters.size() > 1
                && rest.isMajority(this::isKeepingUp)
                && (desired.spanRegions(voters) || !desired.spanRegions(desired.members()));
    }

    private boolean isEmpty(int voter) {
        FollowerProgress follower = leader.follower(voter);
        return follower != null && follower.syncedIndex() == 0;
    }

    private boolean isKeepingUp(int voter) {
        FollowerProgress follower = leader.follower(voter);
        return follower == null
                ? writer.syncedIndex() == writer.log().lastIndex()
                : follower.syncedIndex() == writer.log().lastIndex() && follower.steadyTicks() > 0;
    }
}
