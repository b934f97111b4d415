package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LostKeysAndClocksTest {
    @Test
    void theRefusalOfALostSessionOutlastsAJumpOfTheClocks() {
        Site site = Site.small();
        String name = site.nameInShard(0);
        assertThat(claim(site, "south", name)).isEmpty();
        site.abandonTheSouth();
        assertThat(claim(site, "east", name)).isEqualTo("KeyLost");

        site.world.nodes().forEach(node -> node.setClockError(Duration.ofDays(2)));
        site.world.run(Duration.ofSeconds(15));
        assertThat(claim(site, "east", name)).isEqualTo("KeyLost");

        site.world.skip(Duration.ofHours(25));
        assertThat(claim(site, "east", name)).isEmpty();
    }

    private static String claim(Site site, String region, String name) {
        Client client = site.world
                .clientProcess("till-" + site.world.nowNanos(), region, options -> options.named(name))
                .client();
        String failure = site.failureOf(client.list("", "", 1));
        client.abort();
        return failure;
    }
}
