package dev.vatline.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnsentAnswersTest {
    private static final int LIMIT_BYTES = 64 << 20;
    private static final int ANSWER_BYTES = 8 << 20;

    private final UnsentAnswers answers = new UnsentAnswers(LIMIT_BYTES);

    @Test
    void sessionsThatAreEachSmallAreHeldBackAndThenRefusedTogether() {
        List<UnsentAnswers.Account> sessions =
                Stream.generate(() -> answers.new Account()).limit(4).toList();
        sessions.getFirst().add(ANSWER_BYTES);
        assertThat(sessions).noneMatch(UnsentAnswers.Account::shouldHoldBack);

        sessions.stream().skip(1).forEach(session -> session.add(ANSWER_BYTES));
        assertThat(sessions).allMatch(session -> session.shouldHoldBack() && session.hasRoomFor(ANSWER_BYTES));

        sessions.forEach(session -> session.add(ANSWER_BYTES));
        assertThat(sessions).allMatch(session -> !session.hasRoomFor(ANSWER_BYTES) && session.hasRoomFor(100));
    }

    @Test
    void oneUnreadAnswerInEachOfManySessionsIsBoundedToo() {
        long heldBytes = 0;
        for (int token = 0; token < 100; token++) {
            UnsentAnswers.Account session = answers.new Account();
            if (session.hasRoomFor(ANSWER_BYTES)) {
                session.add(ANSWER_BYTES);
                heldBytes += ANSWER_BYTES;
            }
        }

        assertThat(heldBytes).isEqualTo(LIMIT_BYTES * 3L / 2);
        assertThat(answers.new Account().hasRoomFor(100)).isTrue();
    }

    @Test
    void aSessionWhoseCallersHaveReadGoesOnWhateverOthersHold() {
        UnsentAnswers.Account reader = answers.new Account();
        answers.new Account().add(LIMIT_BYTES);
        reader.add(ANSWER_BYTES);
        reader.add(-ANSWER_BYTES);

        assertThat(reader.shouldHoldBack()).isFalse();
        assertThat(reader.hasRoomFor(ANSWER_BYTES)).isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void callersThatDoNotReadLeaveRoomForAnothersLargeAnswer() {
        for (int token = 0; token < 12; token++) {
            UnsentAnswers.Account session = answers.new Account();
            if (session.hasRoomFor(ANSWER_BYTES)) {
                session.add(ANSWER_BYTES);
            }
        }

        assertThat(answers.new Account().hasRoomFor(256 << 10)).isTrue();
    }
}
