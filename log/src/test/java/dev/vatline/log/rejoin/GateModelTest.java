package dev.vatline.log.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.rejoin.GateModel.Rule;
import dev.vatline.log.rejoin.GateModel.Start;
import java.util.EnumSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Set {@code -Dmodel.walks=COUNT} for more of the longer histories. */
final class GateModelTest {
    @ParameterizedTest
    @CsvSource({"THREE_VOTERS, 1", "ONE_IN_RESERVE, 1", "MOVING, 0"})
    void noShortHistoryLosesACommit(Start start, int proposals) {
        GateModel model = new GateModel(EnumSet.allOf(Rule.class));

        assertThat(model.search(start, proposals, 1, 1)).isEmpty();
        assertThat(model.states()).isGreaterThan(10_000);
    }

    @Test
    void noLongerHistoryLosesACommit() {
        assertThat(LongStream.range(0, Long.getLong("model.walks", 30_000))
                        .parallel()
                        .mapToObj(seed -> new GateModel(EnumSet.allOf(Rule.class)).walk(seed))
                        .filter(loss -> !loss.isEmpty()))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"VOTER_ASKS_KEEPERS", "FORMER_RESERVE_COUNTS", "RESERVE_IS_NO_LEARNER", "NEW_LIST_AFTER_LOSS"})
    void withoutARuleOneIsLost(Rule missing) {
        assertThat(LongStream.range(0, 300_000)
                        .mapToObj(seed -> new GateModel(EnumSet.complementOf(EnumSet.of(missing))).walk(seed))
                        .anyMatch(loss -> !loss.isEmpty()))
                .isTrue();
    }
}
