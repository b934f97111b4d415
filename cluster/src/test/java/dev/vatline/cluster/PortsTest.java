package dev.vatline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortsTest {
    /** Unclaimed, about eight pairs of these ranges would overlap. */
    @Test
    void aPortIsGivenOutOnceEvenBeforeItsNodeListens() {
        assertThat(Stream.generate(() -> Ports.free(2)).limit(330).flatMap(List::stream))
                .hasSize(660)
                .doesNotHaveDuplicates();
    }
}
