package dev.vatline.log.raft;

import java.util.List;

/** What the replicas of one group say to each other. {@link Packets} is their binary form. */
public sealed interface Message {
    /** The messages of an election. */
    sealed interface Election extends Message {}

    /** How a candidate is asking. */
    enum Round {
        /** Whether it would win, before it disturbs anybody's term. */
        POLL,
        VOTE,
        /** A vote that its leader asked for, so nobody should wait for that leader to fall silent. */
        HANDOVER
    }

    /**
     * Entries that follow {@code previous}, or none as a heartbeat.
     *
     * @param epoch grows each time that the leader backs up, so that it can ignore older answers
     * @param neededAfter some follower still needs the entries after this, so whoever leads next must have them
     */
    record Append(int term, int epoch, LogPosition previous, long commitIndex, long neededAfter, List<LogEntry> entries)
            implements Message {}

    /** Entries for two followers in one distant region. The receiver passes them on to the other, under that one's epoch. */
    record SharedAppend(int other, int otherEpoch, Append append) implements Message {
        public ForwardedAppend forwarded(int leader) {
            return new ForwardedAppend(
                    leader,
                    new Append(
                            append.term,
                            otherEpoch,
                            append.previous,
                            append.commitIndex,
                            append.neededAfter,
                            append.entries));
        }
    }

    /** A leader's entries, from another follower. They are taken as if they had come straight, and the answer goes to the leader. */
    record ForwardedAppend(int leader, Append append) implements Message {}

    /** A follower's log is the leader's up to {@code matchedIndex}, and durable up to {@code syncedIndex}. */
    record Appended(int term, int epoch, long matchedIndex, long syncedIndex, Readiness readiness) implements Message {}

    /**
     * What a follower tells its leader of itself. Raft only carries it.
     *
     * @param canLead whether it would take over if it were asked
     * @param mapVersion the version of the cluster's map that its node has
     * @param token what a {@link Release} must quote
     * @param syncMillis how long its last sync took
     * @param answers how often it has answered a rejoin check since it opened
     * @param opening see {@link dev.vatline.log.Attendance.Presence#opening}. Release 0.6.0 must be sent {@link #NO_OPENING}.
     */
    record Readiness(
            boolean canLead,
            Fitness fitness,
            long mapVersion,
            long token,
            long syncMillis,
            long answers,
            long opening) {
        public static final long NO_OPENING = 0;
        public static final Readiness UNKNOWN = new Readiness(false, Fitness.USUAL, 0, 0, 0, 0, NO_OPENING);

        /** Whether this follower has restarted, or has answered one that did. */
        boolean showsRestartSince(Readiness earlier) {
            return token != earlier.token || answers != earlier.answers;
        }
    }

    /** The leader has synced or committed a batch of its own term. The follower is to release these packets once it has too. */
    record Release(LogPosition batch, long token, List<byte[]> packets) implements Message {}

    /**
     * A release that needs the copies of several followers. Each that has synced the batch passes it to the next, with that one's token.
     *
     * @param onward those after the receiver. The last releases the packets.
     */
    record RoutedRelease(int leader, List<Stop> onward, Release release) implements Message {
        /** A follower, and the token that it gave the leader. */
        public record Stop(int member, long token) {}

        /** What the first of those who are left is sent. */
        public RoutedRelease next() {
            return new RoutedRelease(
                    leader,
                    onward.subList(1, onward.size()),
                    new Release(release.batch, onward.getFirst().token, release.packets));
        }
    }

    /** A follower lacks the entry at {@code index}, and suggests where the leader should try next. */
    record Mismatch(int term, int epoch, long index, long suggestedIndex) implements Message {}

    record VoteRequest(int term, Round round, LogPosition last) implements Election {}

    record VoteResponse(int term, boolean isPoll, boolean isGranted) implements Election {}

    /** Tells a follower that has all of the log to stand now. */
    record TakeOver(int term, LogPosition last) implements Election {}

    /** A replica at the gate asks what a peer has. */
    record Ask(long nonce) implements Message {}

    /**
     * What a replica has on its disk.
     *
     * @param isAtGate whether it has yet to pass the gate itself, so that it may have forgotten its term
     * @param isLeader whether it has won its term, and has not heard that it has ended
     * @param isDamaged whether it found damage, as opposed to an empty disk
     * @param members the latest in its log
     * @param settledVoters the latest that it knows to be committed
     * @param mapVersion the version of the cluster's map that its node has
     */
    record Answer(
            long nonce,
            int term,
            LogPosition last,
            LogPosition committed,
            boolean isAtGate,
            boolean isLeader,
            boolean isImpaired,
            boolean isDamaged,
            Members members,
            List<Integer> settledVoters,
            long mapVersion)
            implements Message {
        /**
         * Whether this log has a member all alone, and another shows that the member went on to give others a vote. Not if an
         * operator has given that other up.
         */
        public boolean isSupersededBy(Answer other) {
            return last.term() > 0
                    && !HardState.isOverrideBetween(other.last.term(), last.term())
                    && members.all().size() == 1
                    && other.members.index() > members.index()
                    && !other.members.voters().equals(members.voters());
        }

        public Answer inReplyTo(Ask ask, long currentMapVersion) {
            return new Answer(
                    ask.nonce(),
                    term,
                    last,
                    committed,
                    isAtGate,
                    isLeader,
                    isImpaired,
                    isDamaged,
                    members,
                    settledVoters,
                    currentMapVersion);
        }
    }

    /**
     * Entries from a replica that cannot lead, since it is damaged. They are not acknowledged, and commit nothing.
     *
     * @param end where the lender's log ends
     */
    record Loan(LogPosition previous, LogPosition end, List<LogEntry> entries) implements Message {
        /**
         * What a log should take. Only one that is behind the lender's takes any: then the lender's has whatever it has that
         * may commit, just as if the lender had won its vote.
         */
        public List<LogEntry> newTo(Log log, long commitIndex) {
            if (!log.last().isBehind(end) || !log.holds(previous)) {
                return List.of();
            }
            List<LogEntry> lacking = entries.stream()
                    .dropWhile(entry -> log.holds(entry.position()))
                    .toList();
            return lacking.isEmpty() || lacking.getFirst().index() <= commitIndex ? List.of() : lacking;
        }
    }

    /** A numbered piece of a snapshot. A batch of rows ends with each {@code endsBatch}, and an empty one ends all. */
    record SnapshotPart(int term, int epoch, long number, boolean endsBatch, byte[] bytes) implements Message {}

    /** How many pieces a follower has taken. None, after some, means that it has lost the transfer. */
    record SnapshotProgress(int term, int epoch, long taken) implements Message {}
}
