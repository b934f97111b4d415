package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Attendance;
import dev.vatline.log.Attendance.Presence;
import dev.vatline.log.raft.Members;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The keepers as they were when their log was last known to be whole, or its loss was noted: see {@link Continuity}. A
 * <em>witness</em> is a keeper that follows the present leader under the opening that it had then.
 *
 * @param openings by keeper: see {@link Presence#opening}
 * @param abandoned the kernels whose lists could no longer change
 */
record Review(int term, Members members, Map<Integer, Long> openings, BitSet abandoned) {
    static Review read(Decoder in) {
        return new Review(
                in.count(),
                Members.decode(in),
                in.list(each -> Map.entry(each.count(), each.number())).stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
                BitSet.valueOf(in.bytes()));
    }

    byte[] encode() {
        List<Map.Entry<Integer, Long>> entries =
                openings.entrySet().stream().sorted(Map.Entry.comparingByKey()).toList();
        return members.encode(new Encoder().number(term))
                .list(entries, (entry, to) -> to.number(entry.getKey()).number(entry.getValue()))
                .bytes(abandoned.toByteArray())
                .finish();
    }

    /**
     * Whether the leader has every commit since this review. Each was on a majority, so it is enough that every majority has a witness.
     *
     * <p>The log itself outlives one old disk. With more, a new leader may have overwritten a witness's commits. It has not if that
     * witness voted for it, and nobody has led without a review in between.
     *
     * @param index a witness must have acknowledged a later entry
     */
    boolean isWitnessed(Attendance now, int leadersTerm, long index) {
        Predicate<Presence> isWitness = each -> each.index() > index && isUnchanged(each);
        Set<Integer> witnesses = those(now, isWitness);
        long others = Stream.concat(members.voters().stream(), now.members().voters().stream())
                .distinct()
                .filter(voter -> !witnesses.contains(voter))
                .count();
        if (term == leadersTerm) {
            return areInEveryMajority(witnesses, now);
        }
        Set<Integer> counted = others <= 1 ? witnesses : those(now, isWitness.and(Presence::isElector));
        return (others <= 1 || now.earlierTerm() == term)
                && areInEveryMajority(counted, now)
                && Stream.of(members, now.members()).allMatch(each -> wouldKnowOfAChange(counted, each));
    }

    /** Then no wait can bring enough witnesses. */
    boolean haveMostRestarted(Attendance now) {
        return now.members().isMajority(those(now, each -> !isUnchanged(each))::contains);
    }

    private boolean areInEveryMajority(Set<Integer> witnesses, Attendance now) {
        return Stream.of(members, now.members())
                .noneMatch(each -> each.isMajority(voter -> !witnesses.contains(voter)));
    }

    /**
     * An earlier leader may have changed these members, and such a change commits on a majority of the new ones. That meets every
     * majority of these, but can miss fewer witnesses. Six fixed votes and two lone voters change only with a majority of their own.
     */
    private static boolean wouldKnowOfAChange(Set<Integer> witnesses, Members members) {
        boolean isLonePair = members.voters().size() == 2 && members.learners().isEmpty();
        return members.isMajority(witnesses::contains) || isLonePair || (members.isFixed() && !members.isReplacing());
    }

    private boolean isUnchanged(Presence keeper) {
        return Long.valueOf(keeper.opening()).equals(openings.get(keeper.member()));
    }

    private static Set<Integer> those(Attendance now, Predicate<Presence> test) {
        return now.present().stream().filter(test).map(Presence::member).collect(Collectors.toSet());
    }
}
