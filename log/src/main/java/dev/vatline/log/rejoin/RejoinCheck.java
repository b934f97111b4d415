package dev.vatline.log.rejoin;

import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.raft.Message.Ask;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.raft.Pledge;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted replica out of its group until it knows the most that it could have forgotten. An old disk looks
 * like any other, so every restart is suspect. Whatever this replica acknowledged or voted for, some other voter has
 * too: so it asks them all, takes their highest term with its vote spent, and then backs no log behind their best.
 */
public final class RejoinCheck {
    private static final int STRANGERS = 16;

    private final int self;
    private final Answer own;
    private final Peers peers;
    private final NavigableMap<Integer, Answer> answers = new TreeMap<>();
    private final NavigableSet<Integer> strangers = new TreeSet<>();
    private List<Integer> wanted = List.of();
    private List<Integer> leaving = List.of();
    private Set<Integer> removed = Set.of();
    private long mapVersion;
    private boolean mayFound = true;

    /** @param own what this replica has, with a nonce that it has never used */
    public RejoinCheck(int self, Answer own, Peers peers) {
        this.self = self;
        this.own = own;
        this.peers = peers;
        this.mapVersion = own.mapVersion();
    }

    /** Asks the voters, and any others who may know that the voters have changed. */
    public void ask(DesiredMembers wishes) {
        wanted = wishes.members();
        leaving = wishes.leaving();
        removed = wishes.removed();
        mapVersion = wishes.mapVersion();
        mayFound = wishes.mayFound();
        NavigableSet<Integer> asked = new TreeSet<>(required());
        asked.addAll(wanted);
        asked.addAll(strangers);
        asked.remove(self);

        asked.forEach(member -> peers.send(member, new Ask(own.nonce())));
    }

    public void receive(int member, Message message) {
        if (message instanceof Answer answer) {
            if (answer.nonce() == own.nonce()
                    && !isPretender(answer)
                    && !isEmptyUnderNewerMap(answer)
                    && !isDamagedSinceAnswering(member, answer)) {
                answers.put(member, answer);
            }
            return;
        }
        if (message instanceof Ask ask) {
            peers.send(member, own.inReplyTo(ask, mapVersion));
        }
        if (!answers.containsKey(member) && strangers.size() < STRANGERS && strangers.add(member)) {
            peers.send(member, new Ask(own.nonce()));
        }
    }

    public boolean isOpen() {
        return awaited().isEmpty() && !mayHaveLostCommits() && (mayFound || !findsNoEntries());
    }

    /** The members whose answers are missing. A replica with no vote can have broken no promise. */
    public List<Integer> awaited() {
        return answers.values().stream().anyMatch(this::showsNoVote)
                ? List.of()
                : required().stream()
                        .filter(member -> !answers.containsKey(member))
                        .toList();
    }

    /** Whether this is an old copy from when the replica was alone. What it has committed since is not the group's. */
    public boolean isSuperseded() {
        return isLone() && answers.values().stream().anyMatch(own::isSupersededBy);
    }

    public boolean hasAnswers() {
        return !answers.isEmpty();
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
        return "members " + impaired() + " of " + best().members().voters()
                + " have empty or damaged disks, so the others may lack commits." + risk + "only they had.";
    }

    /** The best log that a voter has. A learner may have more, but nothing commits there, and it cannot lead. */
    LogPosition floor() {
        return voterAnswers().map(Answer::last).reduce(committed(), LogPosition::max);
    }

    LogPosition committed() {
        return everyone().map(Answer::committed).reduce(LogPosition.ORIGIN, LogPosition::max);
    }

    /** What the replica must record before it takes part. */
    public Pledge pledge(Pledge found) {
        int term = everyone().mapToInt(Answer::term).max().orElseThrow();
        int vote = term == found.term() && found.vote() >= 0 ? found.vote() : self;
        return new Pledge(term, vote, own.isImpaired());
    }

    /** A leader that was paused may have been replaced, so most of its voters must have answered with no later term. */
    private boolean showsNoVote(Answer answer) {
        return answer.isLeader()
                && !answer.members().voters().contains(self)
                && !answer.settledVoters().contains(self)
                && answer.members()
                        .isMajority(voter ->
                                answers.containsKey(voter) && answers.get(voter).term() <= answer.term());
    }

    /**
     * Those who, with this replica, may have elected a leader or committed an entry that the others know nothing of.
     *
     * <ul>
     *   <li>The voters of the best log.
     *   <li>Its learners, if it has two voters. This replica may have promoted one, and made a majority with it.
     *   <li>The former voters, unless the change that took them out is known to have committed. The node's map can show
     *       that, by naming them as removed.
     *   <li>Those that the node's map names, coming or leaving, if the group may have left all of these behind.
     * </ul>
     */
    private Set<Integer> required() {
        Answer best = best();
        Members members = best.members();
        Set<Integer> required = new TreeSet<>(members.voters().size() == 2 ? members.all() : members.voters());
        boolean isLeaderless = everyone().noneMatch(Answer::isLeader);
        // A lone voter's change has committed as soon as it is on that voter's disk.
        if (committed().index() < members.index() && !(isLone() && members.equals(own.members()))) {
            best.settledVoters().stream()
                    .filter(member -> !isLeaderless || !removed.contains(member))
                    .forEach(required::add);
        }
        if (isLeaderless && !areMembersCurrent()) {
            required.addAll(wanted);
            required.addAll(leaving);
        }
        // A group that moves back to its founders finds their folders empty, and must not be founded a second time.
        // Nor must one that finds itself alone in an old log go on from there.
        if (findsNoEntries() || best.members().voters().equals(List.of(self))) {
            required.addAll(leaving);
        }
        required.remove(self);
        return required;
    }

    /**
     * The members cannot change without two voters, so it is enough that all have sound disks, of which one may be old. An
     * empty one proves nothing, even this replica's own: it may have left the group and deleted its copy.
     */
    private boolean areMembersCurrent() {
        List<Integer> voters = best().members().voters();
        return voters.size() > 1
                && voters.stream().map(this::answerOf).allMatch(answer -> answer != null && !answer.isImpaired());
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
    private boolean isEmptyUnderNewerMap(Answer answer) {
        return own.last().term() > 0 && answer.last().term() == 0 && answer.mapVersion() > mapVersion;
    }

    /**
     * Whether a damaged member has already told this gate that it had no history. Its damage can hide no commit, since the
     * {@link FirstElection} needs this replica too. So its earlier answer stands.
     */
    private boolean isDamagedSinceAnswering(int member, Answer answer) {
        Answer earlier = answers.get(member);
        return answer.isDamaged()
                && earlier != null
                && !earlier.isDamaged()
                && Stream.of(own, earlier, answer).allMatch(RejoinCheck::showsNoHistory);
    }

    private static boolean showsNoHistory(Answer answer) {
        return answer.term() == 0 && answer.last().term() == 0;
    }

    private boolean findsNoEntries() {
        return everyone().allMatch(answer -> answer.last().term() == 0);
    }

    /** Whether enough disks were lost to have held a commit alone. A leader has every commit. */
    private boolean mayHaveLostCommits() {
        return mayHaveHistory()
                && everyone().noneMatch(Answer::isLeader)
                && impaired().size() >= fewestHolders();
    }

    /** The fewest voters that may hold a commit. Among four, it may date from when there were three. */
    private int fewestHolders() {
        int voters = best().members().voters().size();
        return voters == 2 ? 2 : Math.ceilDiv(voters, 2);
    }

    /** Every founder has a term before anything commits: see {@link FirstElection}. Damage may hide one. */
    private boolean mayHaveHistory() {
        boolean hasNotBegun = voterAnswers().anyMatch(answer -> !answer.isImpaired() && answer.term() == 0);
        return everyone().anyMatch(answer -> answer.term() > 0 || (answer.isDamaged() && !hasNotBegun));
    }

    private Stream<Answer> voterAnswers() {
        return best().members().voters().stream().map(this::answerOf).filter(Objects::nonNull);
    }

    private List<Integer> impaired() {
        return best().members().voters().stream()
                .filter(member -> {
                    Answer answer = answerOf(member);
                    return answer != null && answer.isImpaired();
                })
                .toList();
    }

    private @Nullable Answer answerOf(int member) {
        return member == self ? own : answers.get(member);
    }

    private Answer best() {
        return everyone()
                .max(Comparator.comparing(Answer::last).thenComparing(Answer::isLeader))
                .orElseThrow();
    }

    private Stream<Answer> everyone() {
        return Stream.concat(Stream.of(own), answers.values().stream());
    }
}
