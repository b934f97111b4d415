package dev.vatline.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnsentAnswersTest {
    private static final int LIMIT_BYTES = 64 << 20;
    private static final int ANSWER_BYTES = 8 << 20;

    private long nowNanos;
    private final UnsentAnswers answers = new UnsentAnswers(LIMIT_BYTES, () -> nowNanos);
    private final List<Integer> closed = new ArrayList<>();
    private final List<Runnable> endings = new ArrayList<>();

    @Test
    void batchesThatWaitAreRefusedPastTheirShareAndHoldNoSessionBack() {
        UnsentAnswers.Gathered first = answers.new Gathered();
        UnsentAnswers.Gathered second = answers.new Gathered();
        UnsentAnswers.Account session = answers.new Account("reader");
        session.add(ANSWER_BYTES);

        assertThat(first.add(2 * ANSWER_BYTES)).isTrue();
        assertThat(second.add(100)).isTrue();
        assertThat(second.add(ANSWER_BYTES)).isFalse();
        assertThat(session.shouldHoldBack()).isFalse();

        first.release();
        assertThat(second.add(100)).isTrue();
    }

    @Test
    void sessionsThatAreEachSmallAreHeldBackAndThenRefusedTogether() {
        List<UnsentAnswers.Account> sessions =
                Stream.generate(() -> answers.new Account("reader")).limit(4).toList();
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
            UnsentAnswers.Account session = answers.new Account("reader");
            if (session.hasRoomFor(ANSWER_BYTES)) {
                session.add(ANSWER_BYTES);
                heldBytes += ANSWER_BYTES;
            }
        }

        assertThat(heldBytes).isEqualTo(LIMIT_BYTES * 3L / 2);
        assertThat(answers.new Account("reader").hasRoomFor(100)).isTrue();
    }

    @Test
    void aSessionWhoseCallersHaveReadGoesOnWhateverOthersHold() {
        UnsentAnswers.Account reader = answers.new Account("reader");
        answers.new Account("reader").add(LIMIT_BYTES);
        reader.add(ANSWER_BYTES);
        reader.add(-ANSWER_BYTES);

        assertThat(reader.shouldHoldBack()).isFalse();
        assertThat(reader.hasRoomFor(ANSWER_BYTES)).isTrue();
    }

    @Test
    void callersThatDoNotReadLeaveRoomForAnothersLargeAnswer() {
        fillWithUnreadAnswers();

        assertThat(answers.new Account("reader").hasRoomFor(256 << 10)).isTrue();
        assertThat(answers.new Account("reader").hasRoomFor(256 << 10)).isTrue();
        assertThat(closed).containsExactly(0);
    }

    @Test
    void oneAsLargeAsTheirsGetsRoomOnceTheyHaveHadTimeToRead() {
        fillWithUnreadAnswers();
        UnsentAnswers.Account reader = answers.new Account("reader");
        assertThat(reader.hasRoomFor(ANSWER_BYTES)).isFalse();
        assertThat(closed).isEmpty();

        nowNanos += TimeUnit.SECONDS.toNanos(5);
        assertThat(reader.hasRoomFor(ANSWER_BYTES)).isTrue();
        reader.add(ANSWER_BYTES);
        endings.getFirst().run();

        assertThat(reader.hasRoomFor(ANSWER_BYTES)).isFalse();
        assertThat(closed).containsExactly(0);
        assertThat(answers.new Account("reader").hasRoomFor(ANSWER_BYTES)).isTrue();
        assertThat(closed).containsExactly(0, 1);
    }

    @Test
    void oneHoldersFreshAnswersGiveWayToAnotherHolderAndNotToItself() {
        fillWithUnreadAnswers(_ -> "flood");

        assertThat(answers.new Account("flood").hasRoomFor(ANSWER_BYTES)).isFalse();
        assertThat(closed).isEmpty();
        assertThat(answers.new Account("reader").hasRoomFor(ANSWER_BYTES)).isTrue();
        assertThat(closed).containsExactly(0);
    }

    @Test
    @ExpectedToFail(value = "a fresh answer may be one that is being read", withExceptions = AssertionError.class)
    void callersThatHaveOnlyJustAskedLeaveRoomForOneOfNearlyTheirSize() {
        fillWithUnreadAnswers();

        assertThat(answers.new Account("reader").hasRoomFor(ANSWER_BYTES * 3L / 4))
                .isTrue();
    }

    private void fillWithUnreadAnswers() {
        fillWithUnreadAnswers(token -> "holder-" + token);
    }

    private void fillWithUnreadAnswers(IntFunction<String> holders) {
        for (int token = 0; token < 12; token++) {
            int caller = token;
            UnsentAnswers.Account session = answers.new Account(holders.apply(token));
            assertThat(session.hasRoomFor(ANSWER_BYTES)).isTrue();
            session.add(ANSWER_BYTES);
            Runnable forget = answers.mayGiveWay(holders.apply(caller), ANSWER_BYTES, () -> closed.add(caller));
            endings.add(() -> {
                forget.run();
                session.add(-ANSWER_BYTES);
            });
        }
    }
}
