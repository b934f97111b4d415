package dev.vatline.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadTest {
    @Test
    void zipfFollowsItsLaw() {
        int[] counts = new int[1000];
        IntStream.range(0, 500_000).forEach(draw -> counts[Zipf.rank(1000, Mix.of(1, draw))]++);

        assertThat(counts[0] / 500_000.0).isCloseTo(0.1294, withinPercentage(2));
        assertThat((double) counts[0] / counts[9]).isCloseTo(Math.pow(10, 0.99), withinPercentage(5));
        assertThat(counts).doesNotContain(0);
        double[] weights = IntStream.rangeClosed(1, 1000)
                .mapToDouble(rank -> Math.pow(rank, -0.99))
                .toArray();
        double scale = 500_000 / DoubleStream.of(weights).sum();
        double chiSquared = IntStream.range(0, 1000)
                .mapToDouble(rank -> Math.pow(counts[rank] - weights[rank] * scale, 2) / (weights[rank] * scale))
                .sum();
        // Its mean is 999, and its standard deviation 45.
        assertThat(chiSquared).isLessThan(1150);
    }

    @Test
    void failuresCountAsInfiniteAlsoAfterAMerge() {
        Latencies one = new Latencies();
        one.record(440_000_000, 98);
        Latencies other = new Latencies();
        other.recordFailure();
        other.recordFailure();

        one.merge(other.encode());

        assertThat(one.count()).isEqualTo(100);
        assertThat(one.millisAt(50)).isBetween(440.0, 440.1);
        assertThat(one.millisAt(99)).isInfinite();
    }

    @Test
    void figuresAreOneLineOfJson() {
        Figures figures =
                new Figures().put("chains", 400).put("p50_ms", 451.2345).put("p99_ms", 1 / 0.0);
        figures.checkEqual(0, 2, "failed chains");

        assertThat(figures.toJson()).isEqualTo("{\"chains\":400,\"p50_ms\":451.234,\"p99_ms\":1e999,\"wrong\":1}");
        assertThat(figures.wrong()).containsExactly("failed chains: expected 0, found 2");
    }
}
