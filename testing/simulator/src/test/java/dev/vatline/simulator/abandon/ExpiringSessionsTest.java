package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A named session expires just as its kernel, or its name's shard, is abandoned or retired. */
class ExpiringSessionsTest {
    private static final int LIFETIME_MILLIS = 20_000;
    private static final int SOUTH = 2;

    @ParameterizedTest
    @CsvSource({"true, 2, 1", "true, 1, 2", "true, 2, 2", "false, 2, 1", "false, 1, 2", "false, 2, 2"})
    void anExpiredSessionsNameThenOpensExactlyOneSession(boolean isLost, int shard, int kernel) {
        for (int leadMillis : List.of(-100, 0, 50, 300, 1_000, 4_000, 10_000, 17_000)) {
            Site site = new Site(World.plan()
                    .nodesPerRegion(1)
                    .replicas(1)
                    .settings(new Settings(32_768, 100, 900, 600_000, LIFETIME_MILLIS, 60_000))
                    .start());
            String name = site.nameInShard(shard);
            open(site, name, kernel).abort();
            site.world.run(Duration.ofMillis(LIFETIME_MILLIS - leadMillis));

            if (isLost) {
                site.abandonTheSouth();
                site.client.await(site.client.frontDesk().forgetLostKeys());
            } else {
                site.amend(new MetadataChange.Retire(List.of(SOUTH), "east"));
            }

            Client earlier = open(site, name, 0);
            site.world.run(Duration.ofMillis(2 * LIFETIME_MILLIS));
            assertThat(earlier.ended()).isNotDone();
            assertThat(open(site, name, 1).kernel()).isEqualTo(earlier.kernel());
            site.world.runUntil(earlier.ended()::isDone);
        }
    }

    private static Client open(Site site, String name, int kernel) {
        Client client = site.world
                .clientProcess(
                        "till-" + site.world.nowNanos(),
                        "east",
                        options -> options.named(name).onKernel(kernel))
                .client();
        client.await(client.list("", "", 1));
        return client;
    }
}
