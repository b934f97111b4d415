package dev.vatline.log.rejoin;

import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message.Answer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The arithmetic of an override, for any count of replicas. Most replicas must take part, so that two sides of a cut cannot both go
 * on. Nothing is lost if every quorum that can have committed includes a sound replica. An old disk looks sound, as it does at the
 * gate. See journal/design/overrides.md.
 *
 * @param replicas how many the group is meant to have
 * @param holders those and, during a move, the ones that it is leaving
 * @param present the holders whose replicas run and answer
 * @param answers what they have. One that has not said counts as present, and never as sound.
 */
public record OverrideQuorum(int replicas, List<Integer> holders, Set<Integer> present, Map<Integer, Answer> answers) {
    public List<Integer> absent() {
        return holders.stream().filter(holder -> !present.contains(holder)).toList();
    }

    /** Those that began on an empty disk, and have not caught up. The machine that each replaces may still be running. */
    public List<Integer> empty() {
        return holders.stream()
                .filter(holder -> {
                    Answer answer = answers.get(holder);
                    return answer != null && answer.isImpaired() && !answer.isDamaged();
                })
                .toList();
    }

    public List<Integer> unsound() {
        return holders.stream().filter(holder -> !isSound(holder)).toList();
    }

    /**
     * Whether most replicas take part, by any of the maps that a move has passed through.
     *
     * @param destroyed those whose earlier disks are gone for good, so that their empty replacements count
     */
    public boolean hasMost(List<Integer> destroyed) {
        boolean areSoundOnesAQuorum = areSoundOnesAQuorum();
        if (areSoundOnesAQuorum && areMostSound()) {
            return true;
        }
        long doubtful = empty().stream()
                .filter(holder -> !areSoundOnesAQuorum && !destroyed.contains(holder))
                .count();
        return 2 * (absent().size() + doubtful) < replicas;
    }

    /**
     * The absent whose disks may have commits that no log here shows. An earlier override took most replicas, so the sound ones can
     * all have missed it, unless they are most too.
     */
    public List<Integer> mayHaveGoneOn(List<Integer> destroyed) {
        return areMostSound() || areSoundOnesAQuorum()
                ? List.of()
                : absent().stream()
                        .filter(holder -> !destroyed.contains(holder))
                        .toList();
    }

    /** Whether the members that are not sound are too few to have committed anything by themselves. */
    public boolean holdsEveryCommit() {
        return best().filter(best -> {
                    Members members = best.members();
                    if (members.isFixed()) {
                        // Whichever of two that share a vote has it, a decision takes a majority of these voters.
                        return members.voters().stream()
                                        .filter(voter -> !isSound(voter))
                                        .count()
                                < members.majority();
                    }
                    boolean hasChangeCommitted = answers.values().stream()
                            .anyMatch(answer -> answer.committed().index() >= members.index());
                    // Where one replica is wanted, either of two voters may have dropped the other.
                    return (replicas > 1 || members.voters().stream().allMatch(this::isSound))
                            && !Answers.couldDecideAlone(
                                    members,
                                    hasChangeCommitted ? List.of() : best.settledVoters(),
                                    member -> !isSound(member));
                })
                .isPresent();
    }

    /** The end of the log that the group would go on from. */
    public LogPosition bestEnd() {
        return best().map(Answer::last).orElse(LogPosition.ORIGIN);
    }

    private boolean areMostSound() {
        return 2 * (holders.size() - unsound().size()) > replicas;
    }

    private boolean areSoundOnesAQuorum() {
        return holdsEveryCommit() && best().orElseThrow().members().isMajority(this::isSound);
    }

    private Optional<Answer> best() {
        return answers.values().stream().max(Comparator.comparing(Answer::last));
    }

    private boolean isSound(int member) {
        Answer answer = answers.get(member);
        return answer != null && !answer.isImpaired();
    }
}
