package dev.vatline.log.rejoin;

import dev.vatline.log.raft.HardState;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.raft.Message.Ask;
import dev.vatline.log.raft.Peers;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted replica out of its group until it knows the most that it could have forgotten. An old disk looks
 * like any other, so every restart is suspect. Whatever this replica acknowledged or voted for, some other voter has
 * too: so it asks them all, takes their highest term with its vote spent, and then backs no log behind their best.
 *
 * <p>In a {@linkplain Members#isFixed fixed} group, any majority has another copy of whatever a majority decided. So there it does not
 * wait long for the rest.
 */
public final class RejoinCheck {
    private static final int STRANGERS = 16;

    /** Hearing every voter also covers a second old disk, so a majority is enough only after so many rounds of asking. */
    private static final int PATIENCE_ROUNDS = 10;

    private final int self;
    private final Answer own;
    private final Peers peers;
    private final Answers answers;
    private final NavigableSet<Integer> strangers = new TreeSet<>();
    private List<Integer> wanted = List.of();
    private List<Integer> leaving = List.of();
    private Set<Integer> removed = Set.of();
    private long mapVersion;
    private long rounds;
    private boolean mayFound = true;
    private boolean majorityMayFound;

    /** @param own what this replica has, with a nonce that it has never used */
    public RejoinCheck(int self, Answer own, Peers peers) {
        this(self, own, null, peers);
    }

    /** @param held the end of its log before it met damage, if it remembers that and had forgotten nothing until then */
    public RejoinCheck(int self, Answer own, @Nullable LogPosition held, Peers peers) {
        this.self = self;
        this.own = own;
        this.peers = peers;
        this.answers = new Answers(self, own, held);
        this.mapVersion = own.mapVersion();
    }

    /** Asks the voters, and any others who may know that the voters have changed. */
    public void ask(DesiredMembers wishes) {
        rounds++;
        wanted = wishes.members();
        leaving = wishes.leaving();
        removed = wishes.removed();
        mapVersion = wishes.mapVersion();
        mayFound = wishes.mayFound();
        majorityMayFound = wishes.majorityMayFound();
        NavigableSet<Integer> asked = new TreeSet<>(required());
        asked.addAll(wanted);
        asked.addAll(leaving);
        asked.addAll(strangers);
        asked.remove(self);

        asked.forEach(member -> peers.send(member, new Ask(own.nonce())));
    }

    public void receive(int member, Message message) {
        if (message instanceof Answer answer) {
            if (answer.nonce() == own.nonce()
                    && !isPretender(answer)
                    && !isImpairedUnderNewerMap(answer)
                    && !isDamagedSinceAnswering(member, answer)) {
                answers.put(member, answer);
            }
            return;
        }
        if (message instanceof Ask ask) {
            peers.send(member, own.inReplyTo(ask, mapVersion));
        }
        if (!answers.has(member) && strangers.size() < STRANGERS && strangers.add(member)) {
            peers.send(member, new Ask(own.nonce()));
        }
    }

    public boolean isOpen() {
        return awaited().isEmpty() && !mayHaveLostCommits() && (mayFound || !answers.showNoEntries());
    }

    /** The members whose answers are missing. A replica with no vote can have broken no promise. */
    public List<Integer> awaited() {
        boolean canFound =
                majorityMayFound && answers.showNoEntries() && own.members().isMajority(answers::has);
        return canFound
                        || hasHeardEnoughOfAFixedGroup()
                        || answers.leader().filter(this::showsNoVote).isPresent()
                ? List.of()
                : required().stream().filter(member -> !answers.has(member)).toList();
    }

    /** Whether this is an old copy from when the replica was alone. What it has committed since is not the group's. */
    public boolean isSuperseded() {
        return isLone() && answers.ofOthers().anyMatch(own::isSupersededBy);
    }

    public boolean hasHeard(Set<Integer> members) {
        return members.stream().allMatch(answers::has);
    }

    /** What this replica has. */
    public Answer own() {
        return own;
    }

    public boolean hasAnswers() {
        return answers.ofOthers().findAny().isPresent();
    }

    /** Why it is not open, for an operator. */
    public String problem() {
        String risk = " Overriding the gate resumes service, and loses any commits that ";
        if (!awaited().isEmpty()) {
            String doubt = own.last().term() == 0
                    ? "it has no data, and cannot know that its group is new"
                    : "it has restarted, and cannot know that its disk is current";
            return doubt + " until members " + awaited() + " answer." + risk + "only they and a lost disk had.";
        }
        if (!mayFound && !mayHaveLostCommits()) {
            return "it is empty, and the map's leader has not said that its group is new. If this lasts, the group may have"
                    + " moved away, or lost all its disks: restore one, or stop its nodes and run `vatline abandon`."
                    + risk + "it had made.";
        }
        List<Integer> members = List.copyOf(involved());
        return "members " + members.stream().filter(answers::isImpaired).toList() + " of " + members
                + " have empty or damaged disks, so the others may lack commits." + risk + "only they had.";
    }

    LogPosition floor() {
        return answers.bestElectable();
    }

    Answers answers() {
        return answers;
    }

    /** What the replica must record before it takes part. */
    public HardState hardState(HardState found) {
        int term = answers.all().mapToInt(Answer::term).max().orElseThrow();
        int vote = term == found.term() && found.vote() >= 0 ? found.vote() : self;
        return new HardState(term, vote, own.isImpaired());
    }

    private boolean hasHeardEnoughOfAFixedGroup() {
        Members members = answers.best().members();
        return members.isFixed()
                && rounds > PATIENCE_ROUNDS
                && !answers.showNoEntries()
                && members.isMajority(member -> answers.has(member) && !answers.isImpaired(member));
    }

    /** A group that a witness knows to have confirmed nothing has nothing to lose, however many disks are damaged. */
    private boolean mayHaveLostCommits() {
        return !majorityMayFound && answers.mayHaveLostCommits();
    }

    /** Until a leader has committed, a learner may have been promoted in a log that it never saw. */
    private boolean showsNoVote(Answer leader) {
        Members members = leader.members();
        boolean hasCommitted = leader.committed().term() == leader.term();
        return !(hasCommitted ? members.voters() : members.all()).contains(self)
                && !leader.settledVoters().contains(self);
    }

    /**
     * Those who, with this replica, may have elected a leader or committed an entry that the others know nothing of.
     *
     * <ul>
     *   <li>Those {@linkplain #involved involved} in the best log. The node's map can excuse a former voter, by naming it as
     *       removed.
     *   <li>Those that the node's map names, coming or leaving, if the group may have left all of these behind.
     * </ul>
     */
    private Set<Integer> required() {
        Members members = answers.best().members();
        Set<Integer> required = involved();
        if (answers.leader().isEmpty() && !areMembersCurrent()) {
            required.removeIf(
                    member -> removed.contains(member) && !members.all().contains(member));
            required.addAll(wanted);
            required.addAll(leaving);
        }
        // A group that moves back to its founders finds their folders empty, and must not be founded a second time.
        // Nor must one that finds itself alone in an old log go on from there.
        if (answers.showNoEntries() || members.voters().equals(List.of(self))) {
            required.addAll(leaving);
        }
        required.remove(self);
        return required;
    }

    /**
     * All who may vote, by the best log: its voters, its former voters, and its learners, since one may have been promoted
     * and elected unheard. A lone voter takes part in every decision, and its change has committed once it is on its disk.
     */
    private NavigableSet<Integer> involved() {
        Members members = answers.best().members();
        NavigableSet<Integer> involved = new TreeSet<>(members.voters().size() == 1 ? members.voters() : members.all());
        if (!(isLone() && members.equals(own.members()))) {
            involved.addAll(answers.formerVoters());
        }
        return involved;
    }

    /**
     * The members cannot change without two of those involved, so it is enough that all have sound disks, of which one may be
     * old. An empty one proves nothing, even this replica's own: it may have left the group and deleted its copy.
     */
    private boolean areMembersCurrent() {
        return answers.best().members().voters().size() > 1
                && involved().stream().allMatch(member -> answers.has(member) && !answers.isImpaired(member));
    }

    /** Whether the replica's log has it as the only voter. */
    boolean isLone() {
        return own.members().voters().equals(List.of(self));
    }

    /** Whether the node had named these members when the gate last asked. */
    boolean knowsOf(List<Integer> members) {
        return members.stream()
                .allMatch(member -> member == self || wanted.contains(member) || leaving.contains(member));
    }

    /** An old copy that has run on alone can look like the best log. It answers anew once it has given that up. */
    private boolean isPretender(Answer answer) {
        return answer.isSupersededBy(own) && (answer.isLeader() || own.last().isBehind(answer.last()));
    }

    /** Such a member may have left and returned, and only a map as new as its own names those who had the group between. */
    private boolean isImpairedUnderNewerMap(Answer answer) {
        return answer.isImpaired() && answer.mapVersion() > mapVersion;
    }

    /**
     * Whether a damaged member has already told this gate that it had no history. Its damage can hide no commit, since the
     * {@link FirstElection} needs this replica too. So its earlier answer stands.
     */
    private boolean isDamagedSinceAnswering(int member, Answer answer) {
        Answer earlier = answers.of(member);
        return answer.isDamaged()
                && earlier != null
                && !earlier.isDamaged()
                && Stream.of(own, earlier, answer).allMatch(RejoinCheck::showsNoHistory);
    }

    private static boolean showsNoHistory(Answer answer) {
        return answer.term() == 0 && answer.last().term() == 0;
    }
}
