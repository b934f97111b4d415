package dev.vatline.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Runs every fuzz target without the fuzzer: on its seeds, and on a few mutations. */
class FuzzTest {
    private static final int MUTATIONS = 500;

    @ParameterizedTest
    @FieldSource("dev.vatline.simulator.fuzz.Target#NAMES")
    void seedsAreTakenAndTheirMutationsAreHandled(String name) {
        Target target = Target.named(name);
        List<byte[]> seeds = target.seeds();
        assertThat(seeds.stream().filter(target::run).count()).isPositive().isEqualTo(seeds.size());

        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < MUTATIONS; i++) {
            byte[] seed = seeds.get(random.nextInt(seeds.size()));
            byte[] input = Arrays.copyOf(seed, i % 8 == 0 ? 1 + random.nextInt(seed.length) : seed.length);
            input[random.nextInt(input.length)] ^= (byte) (1 << random.nextInt(8));
            assertThatCode(() -> target.run(input))
                    .as(() -> HexFormat.of().formatHex(input))
                    .doesNotThrowAnyException();
        }
    }
}
