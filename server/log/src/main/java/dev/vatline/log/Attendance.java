package dev.vatline.log;

import dev.vatline.log.raft.Members;
import java.util.List;

/**
 * Who follows a leader, and which of them have restarted. The log decides nothing by it.
 *
 * @param members the latest in the leader's log
 * @param earlierTerm that of the last entry which the leader inherited
 * @param lastIndex of the leader's log
 * @param present the leader, and the followers that have acknowledged it
 */
public record Attendance(Members members, int earlierTerm, long lastIndex, List<Presence> present) {
    /**
     * One replica that is present.
     *
     * @param opening a random number that the replica drew when it last read its disk. While that stays the same, it has forgotten nothing.
     * @param index how far it has acknowledged the leader's log
     * @param isElector whether it voted for this leader, whose log was then not behind its own
     */
    public record Presence(int member, long opening, long index, boolean isElector) {}
}
