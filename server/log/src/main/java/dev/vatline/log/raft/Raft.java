package dev.vatline.log.raft;

import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Election;
import dev.vatline.log.raft.Message.Loan;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.raft.Message.Readiness;
import dev.vatline.log.raft.Message.Round;
import dev.vatline.log.raft.Message.TakeOver;
import dev.vatline.log.raft.Message.VoteRequest;
import dev.vatline.log.raft.Message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in Raft: its term, its role, and the elections that change them. {@link LeaderState} and {@link
 * FollowerState} do the work of each role.
 *
 * <p>A candidate first polls the voters, which changes nobody's term. A replica that still hears a leader supports no
 * candidate, unless that leader asked for the election. So one member's trouble cannot depose a leader that serves the
 * others. Whatever is said in an election is sent only after the sender's log and hard state are synced.
 */
public final class Raft {
    public static final int NOBODY = -1;

    /** A round of an election in which this replica is the candidate, and who has supported it so far. */
    private record Campaign(Round round, List<Integer> supporters) {
        boolean isPoll() {
            return round == Round.POLL;
        }
    }

    private record Poll(int member, VoteRequest voteRequest) {}

    private final int self;
    private final Persistence disk;
    private final Log log;
    private final Peers peers;
    private final ElectionRules rules;
    private final RandomGenerator random;
    private final Patience patience = new Patience();

    private int leader = NOBODY;
    private long commitIndex;
    private @Nullable LeaderState leading;
    private @Nullable FollowerState following;
    private @Nullable Campaign campaign;

    /** Ticks until this replica gives up on its leader or, if it has none, polls. */
    private int ticksLeft;

    /** Ticks for which an election that has timed out has been given more time, for its syncs. */
    private int graceTicks;

    /** A poll that came while there was still a leader. If that leader is lost, it is answered again. */
    private @Nullable Poll earlyPoll;

    private boolean hasYielded;

    public Raft(int self, Persistence disk, Peers peers, ElectionRules rules, RandomGenerator random) {
        this.self = self;
        this.disk = disk;
        this.log = disk.log();
        this.peers = peers;
        this.rules = rules;
        this.random = random;
        this.commitIndex = disk.commitIndex();
    }

    /** A favorite, or a lone voter, stands at once. The others wait for a moment. */
    public void start(boolean isFavorite) {
        if (isFavorite || log.members().majority() == 1) {
            poll();
        } else {
            awaitElection();
        }
    }

    public int term() {
        return disk.hardState().term();
    }

    /** Who leads this term, as far as this replica knows and can still hear, or {@link #NOBODY}. */
    public int leader() {
        return leader;
    }

    /** What a majority has synced. This replica itself may not have yet. */
    public long commitIndex() {
        return leading == null ? commitIndex : leading.commitIndex();
    }

    /** The same object for as long as this replica leads one term, and otherwise null. */
    public @Nullable LeaderState leading() {
        return leading;
    }

    /** For how many ticks a peer may now be silent before it is taken to have failed. */
    int silenceTicks() {
        return patience.stretch(Timing.SILENCE_TICKS);
    }

    public void tick() {
        patience.tick();
        if (leading != null) {
            leading.tick();
            if (!leading.hearsMajority(silenceTicks())) {
                loseLeader();
            }
            return;
        }
        if (following != null) {
            following.tick();
        }
        if (--ticksLeft <= 0 && !awaitsSyncs()) {
            seekLeader();
        }
    }

    /** Gives up on the leader now. While elections are backing off, a hint like this counts for nothing. */
    public void abandonLeader() {
        if (leading == null && leader != NOBODY && !patience.isStretched()) {
            seekLeader();
        }
    }

    private void seekLeader() {
        Poll early = earlyPoll;
        loseLeader();
        if (early != null && wouldSupport(early.voteRequest) && !comesBefore(early)) {
            answerPoll(early.member, early.voteRequest);
        } else {
            poll();
        }
    }

    private boolean comesBefore(Poll poll) {
        return rules.rankOf(self) < rules.rankOf(poll.member)
                && !log.last().isBehind(poll.voteRequest.last())
                && mayStand();
    }

    /** Says that more of the log has been synced. */
    public void synced() {
        if (leading != null) {
            leading.advanceCommit();
        }
    }

    /** Gives up on the leader at the next tick, unless it is heard from first. */
    public void suspectLeader() {
        if (leader != NOBODY) {
            ticksLeft = 0;
        }
    }

    /** Says that a member is alive, though its messages are late. Its silence is counted from now. */
    public void excuse(int member) {
        if (leading != null) {
            leading.excuse(member);
        } else if (member == leader) {
            heardLeader();
        }
    }

    /**
     * Takes entries or a heartbeat. The answer, unless it is a refusal, waits for {@link #acknowledge}.
     *
     * @throws DivergedException and the log is unchanged
     */
    public void receive(int member, Append append) {
        if (append.term() < term()) {
            // The sender may lead again by now. No follower has epoch zero, so it learns nothing but the term.
            peers.send(member, new Mismatch(term(), 0, append.previous().index(), commitIndex()));
            return;
        }
        learnTerm(append.term());
        if (leading != null) {
            // Two leaders of one term: an operator has overridden both sides of a partition.
            loseLeader();
        }
        leader = member;
        campaign = null;
        heardLeader();
        if (following == null) {
            following = new FollowerState(member, disk, peers);
        }
        commitIndex = following.receive(append, commitIndex);
    }

    /**
     * Tells the leader what has been synced, if that is news or an answer is due.
     *
     * @param hasRoom if not, nothing more is acknowledged, which slows the leader down
     */
    public void acknowledge(boolean hasRoom, Supplier<Readiness> readiness) {
        if (following != null) {
            following.acknowledge(hasRoom, readiness);
        }
    }

    public void receive(int member, Appended appended) {
        if (leading != null && appended.term() == term()) {
            leading.receive(member, appended);
        }
    }

    public void receive(int member, Mismatch mismatch) {
        learnTerm(mismatch.term());
        if (leading != null && mismatch.term() == term()) {
            leading.receive(member, mismatch);
        }
    }

    /** Takes entries from a replica that does not lead, unless one does. */
    public void borrow(Loan loan) {
        List<LogEntry> entries = loan.newTo(log, commitIndex);
        if (leader == NOBODY && !entries.isEmpty()) {
            learnTerm(loan.end().term());
            following = null;
            loseLeader();
            entries.forEach(disk::append);
        }
    }

    public void receive(int member, Election message) {
        rules.heard(member, message);
        switch (message) {
            case VoteRequest voteRequest when voteRequest.round() == Round.POLL -> answerPoll(member, voteRequest);
            case VoteRequest voteRequest -> answerVote(member, voteRequest);
            case VoteResponse voteResponse -> count(member, voteResponse);
            case TakeOver(int term, LogPosition last) -> {
                if (term == term() && last.equals(log.last()) && mayStand()) {
                    stand(Round.HANDOVER);
                }
            }
        }
    }

    /** A leader ends its term, and stands for the next at once. */
    public void standAgain() {
        if (leading != null && mayStand()) {
            stand(Round.HANDOVER);
        } else if (leading != null) {
            loseLeader();
        }
    }

    /** Goes on to a later term, which any leader must then give up its own for. */
    public void skipTo(int term) {
        learnTerm(term);
    }

    public boolean mayStand() {
        return (log.members().voters().contains(self) || !rules.survivors().isEmpty()) && rules.mayStand();
    }

    private void poll() {
        if (mayStand()) {
            awaitElection();
            voteRequest(Round.POLL, term() + 1);
        } else {
            ticksLeft = 0;
        }
    }

    private void stand(Round round) {
        if (round == Round.VOTE) {
            patience.electionBegan();
        }
        learnTerm(term() + 1);
        voteFor(self);
        voteRequest(round, term());
    }

    private void voteRequest(Round round, int term) {
        campaign = new Campaign(round, new ArrayList<>(List.of(self)));
        VoteRequest voteRequest = new VoteRequest(term, round, log.last());
        Stream.concat(log.members().voters().stream(), rules.survivors().stream())
                .distinct()
                .filter(member -> member != self)
                .forEach(member -> sendAfterSync(member, voteRequest));
        tally(campaign);
    }

    private void answerPoll(int member, VoteRequest voteRequest) {
        boolean isGranted = !hasLiveLeader() && wouldSupport(voteRequest);
        if (isGranted) {
            yieldTo(member, voteRequest);
        } else if (leader != NOBODY) {
            earlyPoll = new Poll(member, voteRequest);
        }
        sendAfterSync(member, new VoteResponse(isGranted ? voteRequest.term() : term(), true, isGranted));
    }

    /**
     * Two replicas that both won their polls would split the vote. So one that supports a poll puts off its own, and of
     * two whose polls cross, the one with the lesser log, or else the higher rank or number. It does so once for each leader or
     * term that is lost, since the other may be unable to hear its answers.
     */
    private void yieldTo(int member, VoteRequest voteRequest) {
        int order = Integer.compare(rules.rankOf(member), rules.rankOf(self));
        boolean isOutranked = log.last().isBehind(voteRequest.last()) || (order == 0 ? member < self : order < 0);
        if (!hasYielded && (campaign == null || (campaign.isPoll() && isOutranked))) {
            hasYielded = true;
            loseLeader();
        }
    }

    private void answerVote(int member, VoteRequest voteRequest) {
        if (voteRequest.round() == Round.HANDOVER) {
            learnTerm(voteRequest.term());
        } else if (voteRequest.term() > term() && !hasLiveLeader()) {
            patience.electionBegan();
            learnTerm(voteRequest.term());
        }
        // A vote is not given twice even to one member, since two processes of its node could then both win. A
        // candidate asks once.
        boolean isGranted =
                voteRequest.term() == term() && disk.hardState().vote() == NOBODY && mayBack(voteRequest.last());
        if (isGranted) {
            voteFor(member);
        }
        sendAfterSync(member, new VoteResponse(term(), false, isGranted));
    }

    private void count(int member, VoteResponse voteResponse) {
        if (!voteResponse.isGranted()) {
            learnTerm(voteResponse.term());
        }
        if (campaign == null) {
            return;
        }
        int term = campaign.isPoll() ? term() + 1 : term();
        if (voteResponse.isGranted() && voteResponse.isPoll() == campaign.isPoll() && voteResponse.term() == term) {
            campaign.supporters.add(member);
        }
        tally(campaign);
    }

    private void tally(Campaign current) {
        Members members = log.members();
        boolean hasMajority = members.voters().contains(self) && members.isMajority(current.supporters::contains);
        List<Integer> survivors = hasMajority ? List.of() : rules.survivors();
        boolean hasWon = hasMajority || (!survivors.isEmpty() && current.supporters.containsAll(survivors));
        if (!hasWon || !rules.mayWin(current.isPoll()) || !mayStand()) {
            return;
        }
        if (current.isPoll()) {
            stand(Round.VOTE);
        } else {
            campaign = null;
            leader = self;
            leading = new LeaderState(self, disk, peers, commitIndex, survivors);
        }
    }

    private boolean wouldSupport(VoteRequest poll) {
        return poll.term() > term() && mayBack(poll.last());
    }

    private boolean mayBack(LogPosition last) {
        return !last.isBehind(log.last()) && rules.mayBack(last);
    }

    private boolean hasLiveLeader() {
        return leading != null || (leader != NOBODY && ticksLeft > 0);
    }

    private void heardLeader() {
        ticksLeft = silenceTicks();
        earlyPoll = null;
        hasYielded = false;
    }

    private void learnTerm(int term) {
        if (term > term()) {
            disk.setHardState(new HardState(term, NOBODY, disk.hardState().isImpaired()));
            following = null;
            hasYielded = false;
            loseLeader();
        }
    }

    private void voteFor(int member) {
        disk.setHardState(new HardState(term(), member, disk.hardState().isImpaired()));
        if (leader == NOBODY) {
            campaign = null;
            awaitElection();
        }
    }

    private void loseLeader() {
        commitIndex = commitIndex();
        if (leading != null) {
            leading.end();
            leading = null;
        }
        leader = NOBODY;
        campaign = null;
        earlyPoll = null;
        awaitElection();
    }

    private void awaitElection() {
        graceTicks = 0;
        ticksLeft = patience.stretch(Timing.RETRY_TICKS + random.nextInt(Timing.RETRY_TICKS));
    }

    /**
     * An election takes syncs in turn, and would never end if it timed out before them. The disk is asked at each tick, since
     * a stall that has ended says nothing of the next write.
     */
    private boolean awaitsSyncs() {
        return leader == NOBODY && graceTicks++ < 3 * disk.writeNanos() / Timing.TICK_NANOS;
    }

    private void sendAfterSync(int member, Election message) {
        disk.afterSync(() -> peers.send(member, message));
    }
}
