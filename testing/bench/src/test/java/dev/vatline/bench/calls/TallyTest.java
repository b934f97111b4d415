package dev.vatline.bench.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.bench.load.Figures;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class TallyTest {
    private static final int OBJECTS = 10;
    private static final int CALLS = 1000;

    /** Checks a run whose last call ran some number of times. */
    private static List<String> problems(int ranTimes, long errorInAnswer) {
        long[] counts = new long[OBJECTS];
        long checksum = 0;
        for (int call = 0; call < CALLS; call++) {
            int key = CallMath.key(5, call, OBJECTS);
            boolean last = call == CALLS - 1;
            counts[key] += last ? ranTimes : 1;
            checksum += CallMath.term(key, counts[key] + (last ? errorInAnswer : 0));
        }
        Tally tally = new Tally(OBJECTS);
        tally.add(5, new Caller.Progress(CALLS, CALLS, 0, checksum));
        Figures figures = new Figures();
        tally.check(Arrays.stream(counts).boxed().toList(), figures);
        return figures.wrong();
    }

    @Test
    void aRightRunPasses() {
        assertThat(problems(1, 0)).isEmpty();
    }

    @Test
    void oneLostOrRepeatedCallOrOneWrongAnswerIsFound() {
        assertThat(problems(0, 1)).singleElement().asString().contains("wrong count");
        assertThat(problems(2, -1)).singleElement().asString().contains("wrong count");
        assertThat(problems(1, -1)).singleElement().asString().contains("checksum");
    }
}
