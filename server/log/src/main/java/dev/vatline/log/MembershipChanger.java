package dev.vatline.log;

import dev.vatline.log.feed.FollowerFeed;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.raft.Fitness;
import dev.vatline.log.raft.FollowerProgress;
import dev.vatline.log.raft.LeaderState;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.rejoin.DesiredMembers;
import dev.vatline.log.store.ReplicaRows;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's slow work: changing the members one safe step at a time, and handing its place to another. */
final class MembershipChanger {
    /** A preferred leader must have kept up for this long, so that one that keeps failing is not chosen each time. */
    private static final int STEADY_TICKS = 20;

    /** A leader that is moving waits this long for its heir to warm up. */
    private static final int WARMING_TICKS = 100;

    /** A member that has been silent for this long is absent. */
    static final int ABSENCE_TICKS = 30;

    /** A voter whose process is only paused has this long. It has lost nothing, and without its vote a loss needs an operator. */
    private static final int PAUSE_TICKS = 150;

    /** Before a voter is absent, the others are given something to sync. */
    private static final int PROBE_TICKS = 20;

    /** A member that has fallen behind is as good as absent, once one write has taken this long. */
    private static final long HUNG_DISK_MILLIS = 3000;

    private static final long SLOW_DISK_MILLIS = 200;
    private static final int LEARNERS = 2;
    private static final long STALLED_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** A leader whose write has taken this long does not count on its own disk for a voter's removal. */
    private static final long DOUBTFUL_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A successor has this long to catch up, and then as long again to take over. */
    private static final long HAND_OVER_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After a restart of all, the nodes are cleared to serve within this of each other. The first must not be given every lead. */
    private static final long CLEARANCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final int self;
    private final DesiredMembers desired;
    private final DiskScope scope;
    private final LeaderState leader;
    private final LogWriter writer;
    private final ReplicaRows store;
    private final Leading leading;
    private final Peers peers;
    private final long beganNanos;
    private final boolean beganSteady;
    private @Nullable FollowerProgress successor;
    private boolean hasAskedSuccessor;
    private long handOverNanos;

    /** When this leader last could serve, or no follower could. */
    private long unrivalledNanos;

    MembershipChanger(
            int self, DesiredMembers desired, FollowerFeed.Source source, LeaderState leader, Leading leading) {
        this.self = self;
        this.desired = desired;
        this.scope = source.scope();
        this.leader = leader;
        this.writer = source.writer();
        this.store = source.store();
        this.leading = leading;
        this.peers = source.peers();
        this.beganNanos = scope.nowNanos();
        this.unrivalledNanos = beganNanos;
        this.beganSteady = desired.fitness() == Fitness.STEADY;
        this.handOverNanos = scope.nowNanos() - RETRY_NANOS;
    }

    /** A leader whose disk hangs before its first entry is synced has no steering yet, and would never get it. */
    static void handOverIfHung(LeaderState leader, LogWriter writer, ReplicaRows store) {
        if (store.isStalled() || TimeUnit.NANOSECONDS.toMillis(writer.unfinishedWriteNanos()) >= HUNG_DISK_MILLIS) {
            leader.followers().stream()
                    .filter(follower -> follower.canLead() && isKeepingUp(follower))
                    .filter(follower -> hasQuickerDisk(follower, writer, store))
                    .filter(follower -> follower.syncedIndex() == writer.log().lastIndex())
                    .findFirst()
                    .ifPresent(follower -> leader.handOverTo(follower.member()));
        }
    }

    boolean isHandingOver() {
        return successor != null;
    }

    /** Takes the next step, if there is one and the last has ended. */
    void step() {
        if (desired.mayServe() || possibleLeaders().noneMatch(MembershipChanger::isFit)) {
            unrivalledNanos = scope.nowNanos();
        }
        // A change that has not committed may be waiting for this very disk.
        if (successor != null || !(leader.mayChangeMembers() || isDiskStalled())) {
            return;
        }
        Members members = writer.log().members();
        probeBeforeAbsence(members);
        Optional<FollowerProgress> absentee = absentee(members);
        if (desired.isRetiring()) {
            handOver(possibleLeaders().min(fittestFirst()));
        } else if (isDiskStalled()) {
            handOver(possibleLeaders()
                    .filter(voter -> hasQuickerDisk(voter, writer, store))
                    .min(fittestFirst()));
        } else if (members.needsAll() || members.isGrowing()) {
            change(leader::separateVotes);
        } else if (absentee.isPresent()) {
            change(() -> leader.remove(absentee.get().member()));
        } else if (scope.nowNanos() - unrivalledNanos >= CLEARANCE_NANOS) {
            handOver(possibleLeaders().filter(MembershipChanger::isFit).min(fittestFirst()));
        } else if (isMapCurrent()) {
            // A successor would count a voter's silence from the start again.
            boolean isCounting =
                    !members.isFixed() && followers(members.voters()).anyMatch(FollowerProgress::isSilent);
            if (!moveMembers(members) && !isCounting) {
                handOver(possibleLeaders()
                        .filter(voter -> isPreferred(voter) || (isKeepingUp(voter) && wouldRelieve(voter)))
                        .min(fittestFirst()));
            }
        }
    }

    /** Passes leadership once the successor has the whole log and all that has committed has been released. */
    void advance() {
        if (successor == null) {
            return;
        }
        long lastIndex = writer.log().lastIndex();
        boolean isSettled = isDiskStalled() || leading.releasedIndex() == lastIndex;
        if (!hasAskedSuccessor && successor.syncedIndex() == lastIndex && isSettled) {
            leading.handOverTo(successor.member());
            hasAskedSuccessor = true;
            handOverNanos = scope.nowNanos();
        } else if (scope.nowNanos() - handOverNanos > HAND_OVER_STEP_NANOS) {
            successor = null;
            hasAskedSuccessor = false;
            leading.hold(false);
        }
    }

    private boolean isPreferred(FollowerProgress voter) {
        return (voter.member() == desired.preferredLeader() || isNextInLine(voter))
                && voter.steadyTicks() >= STEADY_TICKS
                && !voter.readiness().fitness().isUnfitBeside(fitnessToKeepLead())
                && (voter.syncedIndex() >= leader.commitIndex()
                        || !isFarSlower(voter.readiness().syncMillis(), syncMillis()));
    }

    /** Whether it comes before this replica in the succession, and all before it are away. An election may have gone to a longer log. */
    private boolean isNextInLine(FollowerProgress voter) {
        int rank = desired.rankOf(voter.member());
        return rank < desired.rankOf(self)
                && desired.succession().stream()
                        .limit(rank)
                        .allMatch(earlier -> !isSteady(earlier) || standsInFor(voter, earlier));
    }

    /** Whether it is the steady neighbour of a member that is slow. */
    private boolean standsInFor(FollowerProgress voter, int member) {
        FollowerProgress other = leader.follower(member);
        return other != null
                && other.readiness().fitness() == Fitness.SLOW
                && voter.readiness().fitness() == Fitness.STEADY
                && !desired.areApart(voter.member(), member);
    }

    private Comparator<FollowerProgress> fittestFirst() {
        return Comparator.comparing(this::standing)
                .thenComparingInt(voter -> isKeepingUp(voter)
                        ? desired.rankOf(voter.member())
                        : desired.succession().size())
                .thenComparingLong(voter -> -voter.syncedIndex());
    }

    /** In a spread group, the succession counts for more than steadiness, since any other would only have to pass the lead on. */
    private Fitness standing(FollowerProgress voter) {
        Fitness fitness = voter.readiness().fitness();
        return fitness == Fitness.STEADY && !desired.succession().isEmpty() ? Fitness.USUAL : fitness;
    }

    /** A leader that took over a spread group in good health keeps it through its own stalls, until it is slow and falls behind. */
    private Fitness fitnessToKeepLead() {
        boolean isSpread = isAbroad() || !desired.succession().isEmpty();
        return beganSteady && isSpread && !desired.isBehind() ? Fitness.STEADY : desired.fitness();
    }

    private boolean isAbroad() {
        return desired.preferredLeader() != Replica.NOBODY && desired.areApart(self, desired.preferredLeader());
    }

    /**
     * Whether this leader's machine or disk is slow, and a voter's is not. Leading from another region costs more than stalls do, but
     * less than a backlog that grows.
     */
    private boolean wouldRelieve(FollowerProgress voter) {
        Fitness fitness = voter.readiness().fitness();
        return (desired.fitness() == Fitness.SLOW
                        && fitness == Fitness.STEADY
                        && (!desired.areApart(self, voter.member()) || desired.isBehind()))
                || (leading.isOutrunningDisk()
                        && isFarSlower(syncMillis(), voter.readiness().syncMillis()));
    }

    /** An election takes several syncs, so among disks that are all slow it would only cost time. A follower that can lead has room. */
    private static boolean hasQuickerDisk(FollowerProgress voter, LogWriter writer, ReplicaRows store) {
        return store.isStalled()
                || isFarSlower(
                        TimeUnit.NANOSECONDS.toMillis(writer.unfinishedWriteNanos()),
                        voter.readiness().syncMillis());
    }

    private long syncMillis() {
        return TimeUnit.NANOSECONDS.toMillis(writer.writeNanos());
    }

    private static boolean isFarSlower(long syncMillis, long otherMillis) {
        return syncMillis > SLOW_DISK_MILLIS + 4 * otherMillis;
    }

    /**
     * A member that should leave until it answers again. A replica that restarts must hear from every other voter, so
     * one that stays dead must stop being one. Two voters always remain, and then each commit is on both. Those that remain
     * must be keeping up, since the change cannot be taken back if they fail to commit it.
     */
    private Optional<FollowerProgress> absentee(Members members) {
        if (desired.members().isEmpty() || members.voters().size() == 1) {
            return Optional.empty();
        }
        return followers(mayDropVoter(members) ? members.all() : members.learners())
                .filter(follower -> isAbsent(follower, members) || hasHungDisk(follower))
                .filter(follower -> isMajorityWithout(follower, members, MembershipChanger::isKeepingUp))
                .filter(follower -> keepsTwoRegions(follower, members))
                .findFirst();
    }

    /** A fixed group needs no answer from a dead voter, and with five votes it could not spare a forgetful one. */
    private static boolean mayDropVoter(Members members) {
        return members.voters().size() > 2 && !members.isFixed();
    }

    private boolean isAbsent(FollowerProgress follower, Members members) {
        long ticks = follower.silentTicks();
        return ticks >= PAUSE_TICKS
                || (ticks >= ABSENCE_TICKS
                        && !(members.voters().contains(follower.member()) && peers.isPaused(follower.member())));
    }

    /** In an idle group, a follower whose disk has hung looks as if it kept up. */
    private void probeBeforeAbsence(Members members) {
        if (writer.commitIndex() == writer.log().lastIndex()
                && mayDropVoter(members)
                && followers(members.voters()).anyMatch(this::isNearlyAbsent)) {
            leading.proposeNothing();
        }
    }

    /** A paused voter can become absent at any tick, so this comes round once a second. */
    private boolean isNearlyAbsent(FollowerProgress voter) {
        long ticks = voter.silentTicks();
        return ticks == PROBE_TICKS
                || (ticks > PROBE_TICKS
                        && ticks < PAUSE_TICKS
                        && ticks % (ABSENCE_TICKS - PROBE_TICKS) == 0
                        && peers.isPaused(voter.member()));
    }

    /** One that is no slower than this leader keeps its vote, which the next failure would need. */
    private boolean hasHungDisk(FollowerProgress follower) {
        long syncMillis = follower.readiness().syncMillis();
        return follower.steadyTicks() == 0 && syncMillis >= HUNG_DISK_MILLIS && isFarSlower(syncMillis, syncMillis());
    }

    private static boolean isFit(FollowerProgress voter) {
        return isKeepingUp(voter) && !voter.readiness().fitness().isUnfitBeside(Fitness.STEADY);
    }

    private static boolean isKeepingUp(FollowerProgress follower) {
        return follower.steadyTicks() > 0 && follower.readiness().syncMillis() < HUNG_DISK_MILLIS;
    }

    /** A leader with an old map would undo a move that has ended, and bring back a member that is about to delete its copy. */
    private boolean isMapCurrent() {
        return desired.mapVersion() >= leader.newestMapVersion();
    }

    /**
     * A newcomer catches up, becomes a learner, and then votes. A silent voter leaves before its replacement is
     * promoted, and one that answers shares its vote and leaves after, so that the group never needs more of its live
     * members than it did.
     *
     * @return whether a move is under way, and not merely waiting for a replica that is absent or behind
     */
    private boolean moveMembers(Members members) {
        if (desired.members().isEmpty()) {
            return false;
        }
        int voters = members.voters().size();
        boolean wantsFixed = desired.members().size() == Members.FIXED_VOTES;
        if (members.isFixed() ? !wantsFixed : wantsFixed && voters == Members.FIXED_VOTES && !members.isReplacing()) {
            change(() -> leader.fixVotes(wantsFixed));
            return true;
        }
        if (members.isFixed() && members.isReplacing()) {
            endSharedVote(members);
            return true;
        }
        Optional<Integer> unwanted = members.learners().stream()
                .filter(learner -> isUnwanted(learner) || wouldCrowdZone(learner, members))
                .findFirst();
        Optional<Integer> newcomer = desired.members().stream()
                .filter(member -> !members.all().contains(member) && (voters == 1 || isSteady(member)))
                .filter(member -> !wouldCrowdZone(member, members))
                .findFirst();
        boolean hasTooMany = voters > desired.members().size();
        boolean isReplacing = hasTooMany && members.isReplacing() && isUnwanted(members.replaced());
        boolean grows = wantsFixed && voters == Members.VOTES_BEFORE_GROWTH;
        List<Integer> ready = members.learners().stream()
                .filter(learner -> !isReplacing && isSteady(learner))
                .limit(Members.GROWTH)
                .toList();
        Optional<FollowerProgress> leaver = followers(members.voters())
                .filter(voter -> isReplacing ? voter.member() == members.replaced() : isUnwanted(voter.member()))
                .max(Comparator.comparingLong(FollowerProgress::silentTicks))
                .filter(voter -> hasTooMany || (voter.isSilent() && !ready.isEmpty() && mayDropVoter(members)))
                .filter(voter -> isMajorityWithout(voter, members, other -> other.steadyTicks() > 0))
                .filter(voter -> keepsTwoRegions(voter, members));
        if (unwanted.isPresent()) {
            change(() -> leader.remove(unwanted.get()));
        } else if (newcomer.isPresent() && members.learners().size() < LEARNERS) {
            change(() -> leader.addLearner(newcomer.get()));
        } else if (leaver.isPresent()) {
            change(() -> leader.remove(leaver.get().member()));
        } else if (grows && ready.size() == Members.GROWTH) {
            change(() -> leader.grow(ready));
        } else if (!grows && !ready.isEmpty()) {
            change(() -> leader.promote(ready.getFirst(), replacedBy(ready.getFirst(), members)));
        } else if (hasTooMany && isUnwanted(self)) {
            // Nobody is promoted until a replaced voter has left, so that one cannot wait for a successor that is
            // wanted.
            leave(
                    possibleLeaders().filter(voter -> !isUnwanted(voter.member()) || members.replaced() == self),
                    Comparator.comparing(voter -> isUnwanted(voter.member())));
        } else {
            return !desired.members().containsAll(members.all());
        }
        return true;
    }

    /**
     * One of the two that share a fixed group's vote leaves: the newcomer if the move is called off, or if only it has fallen behind.
     * Neither one's leaving can cost the group its majority.
     */
    private void endSharedVote(Members members) {
        int newcomer = members.voters().getLast();
        int replaced = members.replaced();
        boolean goesBack = !isUnwanted(replaced)
                || (newcomer != self && !isSteady(newcomer) && (replaced == self || isSteady(replaced)));
        int leaver = goesBack ? newcomer : replaced;
        if (leaver == self) {
            leave(
                    possibleLeaders(),
                    Comparator.comparing((FollowerProgress voter) -> isUnwanted(voter.member()))
                            .thenComparing(voter -> desired.areApart(self, voter.member())));
        } else {
            change(() -> leader.remove(leaver));
        }
    }

    /** The lead goes straight to the first in the succession, once that is warm. Any other would only have to pass it on. */
    private void leave(Stream<FollowerProgress> candidates, Comparator<FollowerProgress> otherwise) {
        List<FollowerProgress> all = candidates.toList();
        Optional<FollowerProgress> heir = all.stream()
                .filter(voter -> desired.succession().indexOf(voter.member()) == 0 && isKeepingUp(voter))
                .findFirst();
        if (heir.filter(voter -> voter.readiness().fitness() == Fitness.COLD && voter.steadyTicks() < WARMING_TICKS)
                .isEmpty()) {
            handOver(heir.filter(MembershipChanger::isFit).or(() -> all.stream().min(otherwise)));
        }
    }

    /**
     * The voter that a learner should share a vote with: one in its own region and zone if possible, so that neither ever
     * gains a vote.
     */
    private int replacedBy(int learner, Members members) {
        if (!sharesVote(members)) {
            return Replica.NOBODY;
        }
        return members.voters().stream()
                .filter(this::isUnwanted)
                .min(Comparator.comparing((Integer voter) -> desired.areApart(voter, learner))
                        .thenComparing(voter -> !desired.shareZone(voter, learner))
                        .thenComparing(voter -> members.isFixed() && (voter == self || isSteady(voter)))
                        .thenComparing(voter -> voter == self))
                .orElse(Replica.NOBODY);
    }

    /**
     * Whether a newcomer's vote would let one zone commit alone. It then waits as a guest until a third voter is back, and it can
     * share its neighbour's vote. A group that spans regions commits in two of them anyway.
     */
    private boolean wouldCrowdZone(int newcomer, Members members) {
        List<Integer> voters = members.voters();
        return voters.size() == 2
                && !desired.spanRegions(desired.members())
                && !desired.areMostlyInOneZone(desired.members())
                && !desired.areMostlyInOneZone(voters)
                && voters.stream().anyMatch(voter -> desired.shareZone(voter, newcomer));
    }

    /** Among one voter or an even number, sharing would only raise the majority. But a fixed group must never have seven votes. */
    private boolean sharesVote(Members members) {
        int voters = members.voters().size();
        return members.isFixed() || (voters == desired.members().size() && voters > 1 && voters % 2 == 1);
    }

    /** A change must not come between the parts of a batch, so it may have to wait for the next step. */
    private void change(Runnable change) {
        if (leading.isProposed()) {
            change.run();
        }
    }

    /** Whether this replica and the voters that pass a test would be a majority, once a member had left. */
    private boolean isMajorityWithout(FollowerProgress leaver, Members members, Predicate<FollowerProgress> test) {
        return members.without(members.index(), leaver.member()).isMajority(voter -> {
            FollowerProgress follower = leader.follower(voter);
            return voter == self
                    ? writer.unfinishedWriteNanos() < DOUBTFUL_DISK_NANOS
                    : follower != null && test.test(follower);
        });
    }

    /**
     * A group that is meant to span regions must not be left with two voters in one of them. One that may commit there makes
     * an exception for a dead node, but not for a silent region, whose vote it may need after the heal.
     */
    private boolean keepsTwoRegions(FollowerProgress leaver, Members members) {
        List<Integer> voters = members.without(members.index(), leaver.member()).voters();
        return voters.size() > 2
                || voters.equals(members.voters())
                || desired.spanRegions(voters)
                || !desired.spanRegions(desired.members())
                || (desired.mayCommitInOneRegion(leader.newestMapVersion()) && peers.isRegionHeard(leaver.member()));
    }

    private void handOver(Optional<FollowerProgress> candidate) {
        if (candidate.isPresent() && (desired.isRetiring() || scope.nowNanos() - handOverNanos >= RETRY_NANOS)) {
            successor = candidate.get();
            handOverNanos = scope.nowNanos();
            leading.hold(true);
        }
    }

    private boolean isDiskStalled() {
        return writer.unfinishedWriteNanos() > STALLED_DISK_NANOS
                || (store.isStalled() && possibleLeaders().findAny().isPresent());
    }

    private boolean isUnwanted(int member) {
        return !desired.members().contains(member);
    }

    private boolean isSteady(int member) {
        FollowerProgress follower = leader.follower(member);
        return follower != null && follower.steadyTicks() > 0;
    }

    private Stream<FollowerProgress> possibleLeaders() {
        return followers(writer.log().members().voters()).filter(FollowerProgress::canLead);
    }

    private Stream<FollowerProgress> followers(List<Integer> members) {
        return leader.followers().stream().filter(follower -> members.contains(follower.member()));
    }
}
