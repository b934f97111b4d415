package dev.vatline.log.release;

import dev.vatline.log.raft.FollowerProgress;
import java.util.List;

/**
 * The followers whose copies, with the leader's, commit a batch before its packets leave.
 *
 * @param near those in the leader's region, which the leader waits for
 * @param far those that the packets then pass through, in order. The last releases them.
 */
record Route(List<FollowerProgress> near, List<FollowerProgress> far) {
    FollowerProgress releaser() {
        return far.getLast();
    }

    boolean includes(int member) {
        return isAmong(member, far) || isAmong(member, near);
    }

    private static boolean isAmong(int member, List<FollowerProgress> followers) {
        for (FollowerProgress follower : followers) {
            if (follower.member() == member) {
                return true;
            }
        }
        return false;
    }
}
