package dev.vatline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A seed decides every byte of every packet, and the nanosecond at which it is sent. */
class ReproducibilityTest {
    @Test
    void aSeedRunsTheSameTwiceAndOtherSeedsDoNot() {
        assertThat(fingerprints()).isEqualTo(fingerprints()).doesNotHaveDuplicates();
    }

    /** Identity hashes, and the order of {@code Set.of} and {@code Map.of}, differ only from one JVM to the next. */
    @Test
    void aSeedRunsTheSameInAnotherJvm() throws IOException, InterruptedException {
        assertThat(OtherJvm.run(ReproducibilityTest.class))
                .containsExactly(fingerprints().toString());
    }

    static void main() {
        IO.println(fingerprints());
    }

    private static List<Long> fingerprints() {
        return LongStream.rangeClosed(1, 4).map(FaultTest::storm).boxed().toList();
    }
}
