package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Directory;
import dev.vatline.base.Limits;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Delivery.Resident;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A vat's listing has its class, which is read from its root's saved state. */
class LargeVatsTest {
    private static final int STATE_BYTES = 1 << 20;

    private boolean isMeasuring;
    private long pageBytes;

    @Test
    void largeVatsKeepTheirNamesThoughNoTurnReadsThemAll() {
        Site site = new Site(World.plan()
                .nodesPerRegion(1)
                .replicas(1)
                .turnTimes(this::measure)
                .start());
        List<String> names =
                IntStream.range(10, 30).mapToObj(number -> "book-" + number).toList();
        names.forEach(name -> site.client.await(site.book(name, 0).write("x".repeat(STATE_BYTES))));
        isMeasuring = true;
        site.client.await(site.client.list("", "", 1));
        isMeasuring = false;

        site.abandonTheSouth();

        assertThat(pageBytes).isBetween((long) STATE_BYTES, Limits.PAGE_BYTES + 2L * STATE_BYTES);
        assertThat(site.client.await(site.client.list("", "", 100)))
                .extracting(Directory.Entry::name)
                .isEqualTo(names);
    }

    private Duration measure(Delivery turn) {
        if (isMeasuring) {
            long bytes = turn.residents(0, 100).stream()
                    .mapToLong(
                            it -> it instanceof Resident.Named vat ? vat.state().sizeBytes() : 0)
                    .sum();
            pageBytes = Math.max(pageBytes, bytes);
        }
        return Duration.ZERO;
    }
}
