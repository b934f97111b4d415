package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A {@link Starvation} among the faults. */
@Tag("long")
class StarvedRunsTest {
    /** {@code -Dseeds=N} runs more. */
    private static final int SEEDS = Integer.getInteger("seeds", 6);

    /** Runs a seed inside a copy of the project. */
    public static final class Relief implements LongFunction<Boolean> {
        @Override
        public Boolean apply(long seed) {
            return TakeBackRun.starved(seed).hasRelievedLeader();
        }
    }

    @Test
    void everyAnswerIsRightWhenFaultsMeetTheHandoverOfAStarvedLeader() {
        List<TakeBackRun.Outcome> outcomes =
                LongStream.rangeClosed(1, SEEDS).mapToObj(TakeBackRun::starved).toList();

        assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome.failure()).isEmpty());
        assertThat(outcomes).filteredOn(TakeBackRun.Outcome::hasRelievedLeader).hasSizeGreaterThan(SEEDS / 2);
    }

    @Test
    void noLeaderIsRelievedIfNoKernelCountsAsBehind() throws ReflectiveOperationException {
        LongFunction<Boolean> isRelieved = new Ablation(
                        "dev.vatline.node.replica.Slack",
                        "isBehind",
                        code -> code.iconst_0().ireturn())
                .copyOf(Relief.class);

        assertThat(LongStream.rangeClosed(1, 2).mapToObj(isRelieved)).containsOnly(false);
    }
}
