package dev.vatline.log;

import dev.vatline.log.Attendance.Presence;
import dev.vatline.log.raft.FollowerProgress;
import dev.vatline.log.raft.LeaderState;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.Message.Election;
import dev.vatline.log.raft.Message.Readiness;
import dev.vatline.log.raft.Message.VoteResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Keeps what one opening of a replica needs for an {@link Attendance}. */
final class AttendanceBook {
    private final ReplicaContext context;
    private final Log log;

    /** By member, the last term in which it voted for this replica. */
    private final Map<Integer, Integer> votes = new HashMap<>();

    private long opening = Readiness.NO_OPENING;
    private int earlierTerm;

    AttendanceBook(ReplicaContext context, Log log) {
        this.context = context;
        this.log = log;
    }

    long opening() {
        if (!context.wishes().takesAttendance()) {
            return Readiness.NO_OPENING;
        }
        if (opening == Readiness.NO_OPENING) {
            opening = context.random().nextLong() | 1;
        }
        return opening;
    }

    /** A vote also counts if it comes after the election is won. */
    void heard(int member, Election message) {
        if (message instanceof VoteResponse vote && vote.isGranted() && !vote.isPoll()) {
            votes.put(member, vote.term());
        }
    }

    void elected(LeaderState leader) {
        earlierTerm = log.position(leader.firstIndex() - 1).term();
    }

    Optional<Attendance> take(LeaderState leader, long lastIndex) {
        if (opening() == Readiness.NO_OPENING) {
            return Optional.empty();
        }
        List<Presence> present = new ArrayList<>(List.of(new Presence(context.self(), opening, lastIndex, true)));
        for (FollowerProgress follower : leader.followers()) {
            long theirs = follower.readiness().opening();
            if (theirs != Readiness.NO_OPENING) {
                boolean isElector = votes.getOrDefault(follower.member(), 0) == leader.term();
                present.add(new Presence(follower.member(), theirs, follower.syncedIndex(), isElector));
            }
        }
        return Optional.of(new Attendance(log.members(), earlierTerm, lastIndex, present));
    }
}
