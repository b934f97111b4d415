package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs that use many features while they abandon kernels, restore a backup, cut connections or raise the version. */
@Tag("long")
class CrossedRunsTest {
    /** Runs a seed that abandons under keyed POSTs, inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Setting.abandoning(seed).withPace(3, 600).withChore(Chore.POST_WITH_KEYS))
                    .symptom();
        }
    }

    /** The slowest come first, so that all end together. */
    @Test
    void everyFeatureHoldsThroughLossesRestoresCutsAndRaises() {
        List<Setting> settings = Stream.of(
                        seeds(1, Setting::abandoningSix),
                        seeds(2, Setting::withSixReplicas),
                        seeds(2, Setting::abandoningSpread),
                        seeds(12, seed -> Setting.of(seed, OptionalInt.empty())),
                        seeds(8, Setting::abandoning))
                .flatMap(List::stream)
                .toList();
        int threads = Runtime.getRuntime().availableProcessors();

        Tally tally = Tally.of(0, settings.size(), threads, index -> RandomRun.of(settings.get((int) index)), _ -> {});

        assertThat(tally.examples()).isEmpty();
        assertThat(tally.restores()).isPositive();
    }

    @Test
    void aKernelDoesNotWakeAPausedVatThatHasJustLeft() {
        assertThat(RandomRun.of(Mix.usual(Setting.of(40_089, OptionalInt.empty())))
                        .failure())
                .isNull();
    }

    @Test
    void theRunsFailIfAnHeirTakesALostKeyForANewOne() throws ReflectiveOperationException {
        LongFunction<String> without = new Ablation(
                        "dev.vatline.runtime.host.LostKeys",
                        "mayHaveBeenLost",
                        code -> code.iconst_0().ireturn())
                .copyOf(Symptom.class);

        assertThat(LongStream.rangeClosed(1, 40).mapToObj(without).anyMatch(it -> it.contains("a keyed POST got")))
                .isTrue();
    }

    private static List<Setting> seeds(int count, LongFunction<Setting> cluster) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(cluster)
                .map(Mix::crossed)
                .toList();
    }
}
