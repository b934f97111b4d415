package dev.vatline.node.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Decoder;
import dev.vatline.log.Attendance;
import dev.vatline.log.Attendance.Presence;
import dev.vatline.log.raft.Members;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A letter says what became of each keeper: {@code V} voted for the leader and follows it, {@code f} only follows, {@code r} has
 * restarted, {@code l} has yet to acknowledge the review's entry, and {@code -} is silent.
 */
class ReviewTest {
    private static final int TERM = 4;
    private static final long INDEX = 20;

    @ParameterizedTest
    @CsvSource({
        "VVV, true",
        "VV-, true",
        "Vfr, true",
        "Vr-, false",
        "Vrr, false",
        "Vrl, false",
        "r, false",
        "VVVV--, true",
        "VVVr--, true",
        "VVVrrr, true",
        "Vffffr, true",
        "VVffrr, false",
        "VVrr--, false"
    })
    void aNewLeaderIsWitnessedOnlyIfNoMajorityCanHaveForgottenAndNoWitnessWasOverwritten(String keepers, boolean is) {
        assertThat(reviewOf(keepers.length()).isWitnessed(attendance(keepers, TERM), TERM + 1, INDEX))
                .isEqualTo(is);
    }

    @ParameterizedTest
    @CsvSource({"Vfr, true", "Vrr, false", "Vrl, false", "Vffrrr, true", "Vfrrll, false"})
    void aSittingLeaderNeedsWitnessesThatStillFollowIt(String keepers, boolean is) {
        assertThat(reviewOf(keepers.length()).isWitnessed(attendance(keepers, TERM - 1), TERM, INDEX))
                .isEqualTo(is);
    }

    @ParameterizedTest
    @CsvSource({"VVVVVr, true", "VVVVrr, false"})
    void aLeaderThatHeldNoReviewMayHaveOverwrittenWitnessesIfTwoDisksCanBeOld(String keepers, boolean is) {
        assertThat(reviewOf(6).isWitnessed(attendance(keepers, TERM + 1), TERM + 2, INDEX))
                .isEqualTo(is);
    }

    @Test
    void aVoterThatWasDroppedSinceTheLastReviewStillCounts() {
        Attendance two = attendance("Vr", TERM - 1);

        assertThat(reviewOf(2).isWitnessed(two, TERM, INDEX)).isTrue();
        assertThat(reviewOf(3).isWitnessed(two, TERM, INDEX)).isFalse();
    }

    /** The last keeper is taking the third one's place. With the second, it may have gone on under the new members. */
    @ParameterizedTest
    @CsvSource({"VrVr, false", "VVrr, true", "VrVV, true"})
    void aNewLeaderNeedsWitnessesOfTheEndOfAReplacement(String keepers, boolean is) {
        Members replacing = new Members(7, List.of(0, 1, 2, 3), List.of(), 2, false);

        assertThat(witnessesNewLeader(replacing, keepers)).isEqualTo(is);
    }

    /** The second keeper may have given the learner a vote, and those two are then a majority. */
    @ParameterizedTest
    @CsvSource({"Vrr, false", "VVr, true", "Vr, true"})
    void aNewLeaderOfTwoVotersNeedsBothIfItHasALearner(String keepers, boolean is) {
        Members two = new Members(7, List.of(0, 1), keepers.length() > 2 ? List.of(2) : List.of());

        assertThat(witnessesNewLeader(two, keepers)).isEqualTo(is);
    }

    /** The last two keepers may have dropped one of the others. */
    @ParameterizedTest
    @CsvSource({"VVrr, false", "VVVr, true"})
    void aNewLeaderOfFourVotersNeedsMostOfThem(String keepers, boolean is) {
        assertThat(witnessesNewLeader(membersOf(4), keepers)).isEqualTo(is);
    }

    @Test
    void aReviewIsReadAsItWasWritten() {
        assertThat(Decoder.whole(reviewOf(6).encode(), Review::read)).isEqualTo(reviewOf(6));
    }

    private static boolean witnessesNewLeader(Members members, String keepers) {
        Attendance now = new Attendance(
                members, TERM, INDEX + 1, attendance(keepers, TERM).present());
        return reviewOf(members).isWitnessed(now, TERM + 1, INDEX);
    }

    private static Review reviewOf(int keepers) {
        return reviewOf(membersOf(keepers));
    }

    private static Review reviewOf(Members members) {
        return new Review(
                TERM,
                members,
                members.all().stream().collect(Collectors.toMap(id -> id, id -> -100L - id)),
                BitSet.valueOf(new long[] {9}));
    }

    private static Members membersOf(int keepers) {
        return Members.founders(IntStream.range(0, keepers).boxed().toList());
    }

    private static Attendance attendance(String keepers, int earlierTerm) {
        List<Presence> present = IntStream.range(0, keepers.length())
                .filter(id -> keepers.charAt(id) != '-')
                .mapToObj(id -> presence(id, keepers.charAt(id)))
                .toList();
        return new Attendance(membersOf(keepers.length()), earlierTerm, INDEX + 1, present);
    }

    private static Presence presence(int id, char fate) {
        return new Presence(id, fate == 'r' ? 1 : -100L - id, fate == 'l' ? INDEX : INDEX + 1, fate != 'f');
    }
}
