package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The log's storm, with leaders that write tentative batches. Set {@code -Dlog.seeds=FROM-TO} for more. */
final class TentativeStormTest {
    /** Runs a seed, and says what went wrong or nothing. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                new Storm(seed).withTentativeBatches().run();
                return "";
            } catch (RuntimeException | AssertionError e) {
                return "seed " + seed + ": " + e + " at "
                        + List.of(e.getStackTrace()).subList(0, 5);
            }
        }
    }

    @Test
    void noReplicaShowsAVoidBatchOrLosesAFinalOne() {
        String[] range = System.getProperty("log.seeds", "0-100").split("-", -1);

        assertThat(LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]))
                        .parallel()
                        .mapToObj(new Symptom())
                        .filter(symptom -> !symptom.isEmpty()))
                .isEmpty();
    }
}
