package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.lang.classfile.CodeBuilder;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random runs that go on from a cut of an archive, and the rules without which they fail. */
class ArchiveRunsTest {
    /** {@code -Dseeds=N} runs more. */
    private static final long RUNS = Long.getLong("seeds", 16);

    /** Runs a seed inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(setting(seed)).symptom();
        }
    }

    @Test
    void theTurnsBeforeACutAndThoseAfterItsRestoreMakeOneRightHistory() {
        List<Verdict> verdicts =
                seeds().parallel().mapToObj(seed -> RandomRun.of(setting(seed))).toList();

        assertThat(verdicts).noneMatch(Verdict::failed);
        assertThat(verdicts).filteredOn(Verdict::isRestored).hasSizeGreaterThan(verdicts.size() / 4);
    }

    @Test
    void theRunsFailIfNoBatchIsReplayedOnTheFullCopy() throws ReflectiveOperationException {
        assertCaught(
                "node.archive.Unpacking", "isReplayed", code -> code.iconst_0().ireturn());
    }

    @Test
    void theRunsFailIfACutIsStoredBeforeTheLogsAreReadUpToIt() throws ReflectiveOperationException {
        assertCaught("node.archive.LogCopy", "readThrough", CodeBuilder::return_);
    }

    private static void assertCaught(String className, String method, Consumer<CodeBuilder> body)
            throws ReflectiveOperationException {
        LongFunction<String> without = new Ablation("dev.vatline." + className, method, body).copyOf(Symptom.class);
        assertThat(seeds().mapToObj(without).anyMatch(symptom -> !symptom.isEmpty()))
                .isTrue();
    }

    private static LongStream seeds() {
        return LongStream.of(LongStream.iterate(1, seed -> seed + 1)
                .filter(seed -> setting(seed).chores().contains(Chore.ARCHIVE))
                .limit(RUNS)
                .toArray());
    }

    private static Setting setting(long seed) {
        return (seed % 2 == 0 ? Setting.spread(seed) : Setting.of(seed, OptionalInt.empty())).withArchive();
    }
}
