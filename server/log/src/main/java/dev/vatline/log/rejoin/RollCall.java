package dev.vatline.log.rejoin;

import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message.Answer;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A member that has no leader keeps finding out who answers. So it can name those that an election waits for, and an
 * operator's override can go on with the rest and with all that they have.
 */
public final class RollCall {
    /** An election takes fewer ticks than this, if nothing is wrong. */
    private static final int ELECTION_TICKS = 10;

    /** A replica that answers nothing for this long is absent. */
    private static final int ROUND_TICKS = 20;

    private static final int ASKING_TICKS = 4;

    private final int self;
    private final DesiredMembers desired;
    private final VoteFloor floor;
    private @Nullable RejoinCheck asking;
    private @Nullable Answers finished;
    private int ticks = -ELECTION_TICKS;

    public RollCall(int self, DesiredMembers desired, VoteFloor floor) {
        this.self = self;
        this.desired = desired;
        this.floor = floor;
    }

    /** Forgets who has answered, and asks again from the next tick. */
    public void restart() {
        asking = null;
        finished = null;
        ticks = 0;
    }

    public void heardOfLeader() {
        restart();
        ticks = -ELECTION_TICKS;
    }

    /** While there is no leader. Under an override one round goes on, so nobody who has answered is left out later. */
    public void tick(Supplier<RejoinCheck> newCheck) {
        if (asking != null && ticks >= ROUND_TICKS) {
            finished = asking.answers();
            // One that answered the operator may go on as well, or have commits that the override was meant to keep.
            if (!asking.hasHeard(desired.present())) {
                floor.endOverride();
            }
            if (floor.isOverridden()) {
                floor.settleFor(asking);
            } else {
                asking = null;
                ticks = 0;
            }
        }
        if (ticks >= 0 && ticks % ASKING_TICKS == 0) {
            asking = asking == null ? newCheck.get() : asking;
            asking.ask(desired);
        }
        ticks++;
    }

    public void receive(int member, Answer answer) {
        if (asking != null) {
            asking.receive(member, answer);
        }
    }

    /** The voters that did not answer. */
    public List<Integer> absent(Members members) {
        Answers answers = finished;
        return answers == null
                ? List.of()
                : members.voters().stream().filter(voter -> !answers.has(voter)).toList();
    }

    /**
     * Whether only an override can bring a leader: too few voters answer, or the best log is this replica's and it has no
     * vote.
     */
    public boolean needsOverride(Members members) {
        Answers answers = finished;
        if (answers == null || canGoOnAlone(absent(members), members) || answers.showNoEntries()) {
            return false;
        }
        return members.voters().contains(self)
                ? !members.isMajority(answers::has)
                : hasBestLog(answers)
                        && answers.bestElectable().isBehind(answers.best().last());
    }

    /**
     * The voters with which this replica could go on under an override, if it has the best log. Otherwise none. They take in
     * wanted replicas until they are as many as most of those, so that any later override meets one of them. Nor does a commit rest
     * on one disk if another is at hand.
     */
    public List<Integer> survivors(Members members) {
        Answers answers = finished;
        if (answers == null || !hasBestLog(answers) || !needsOverride(members)) {
            return List.of();
        }
        int most = desired.members().size() / 2 + 1;
        TreeSet<Integer> survivors = new TreeSet<>(List.of(self));
        members.voters().stream().filter(answers::has).forEach(survivors::add);
        // If one of these were left out, an absent member could return and be elected with its vote.
        Stream.concat(
                        answers.formerVoters().stream(),
                        members.voters().size() == 2 ? members.learners().stream() : Stream.empty())
                .filter(member -> {
                    Answer answer = answers.of(member);
                    return answer != null && !answer.isImpaired() && !answer.isAtGate();
                })
                .forEach(survivors::add);
        for (int member : desired.members()) {
            if (survivors.size() < Math.max(most, 2) && answers.has(member)) {
                survivors.add(member);
            }
        }
        return survivors.size() < most ? List.of() : List.copyOf(survivors);
    }

    /** Whether some voters may be serving where they are. Those of one region usually cannot, if others are elsewhere. */
    public boolean canGoOnAlone(List<Integer> some, Members members) {
        return members.isMajority(some::contains)
                && (desired.mayCommitInOneRegion()
                        || desired.spanRegions(some)
                        || !desired.spanRegions(members.voters()));
    }

    private boolean hasBestLog(Answers answers) {
        Answer own = answers.of(self);
        return own != null
                && answers.all()
                        .noneMatch(answer -> answer.isLeader() || own.last().isBehind(answer.last()));
    }
}
