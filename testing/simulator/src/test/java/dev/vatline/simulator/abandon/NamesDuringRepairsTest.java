package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.base.Names;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamesDuringRepairsTest {
    private boolean isAsking = true;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aVatThatIsEndedDuringTheRepairsLosesItsNameAndItsState(int refuge) {
        for (int millis = 0; millis <= 2_000; millis += 80) {
            Site site = Site.small();
            String name = site.nameInShard(0);
            site.book(name, 2);
            site.client.await(site.startMove(name, refuge));
            site.loseTheSouth();
            List<Promise<?>> results = new ArrayList<>();
            site.world.after(Duration.ofMillis(millis), () -> {
                results.add(site.client.end(name));
                results.add(Promise.of(site.client.lookup(name, Book.class)));
            });

            site.repair();
            site.world.runUntil(() -> !results.isEmpty());

            assertThat(results.stream().map(site::failureOf))
                    .as("at %d ms", millis)
                    .containsExactly("", "NoSuchVat");
            site.world.settle();
            assertThat(site.client.await(site.client.list("", "", 10))).isEmpty();
            assertThat(site.world.census().vats()).isZero();
        }
    }

    /** A step that loops stops simulated time, so only a real timeout could end this. */
    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLostNameIsFreeThoughItsVatWasAskedToMoveDuringTheRepairs() {
        Site site = Site.small();
        String name = site.nameInShard(0);
        site.book(name, 2);
        site.loseTheSouth();
        keepAsking(site, name);

        site.repair();
        isAsking = false;
        site.world.settle();

        site.client.await(site.client.create(name, Book.class, Blueprint.of(Site.Ledger.class)));
        assertThat(site.failureOf(site.client.end(name))).isEmpty();
    }

    /** The order to build waits behind other requests, until its kernel has heard of the loss. */
    @Test
    void aVatThatIsBeingBuiltWhenItsShardIsAbandonedGetsItsName() {
        Site site = new Site(World.plan()
                .nodesPerRegion(1)
                .replicas(1)
                .turnTimes(turn -> Duration.ofMillis(turn.object() == Names.host(1) ? 50 : 0))
                .start());
        String name = site.nameInShard(2);
        for (int request = 0; request < 300; request++) {
            var _ = site.client.lookup(site.nameInShard(1), Book.class);
        }
        var _ = site.client.create(
                name, Book.class, Blueprint.of(Site.Ledger.class).onKernel(1));
        site.world.run(Duration.ofSeconds(1));

        site.loseTheSouth();
        site.world.run(Duration.ofSeconds(20));
        site.repair();

        assertThat(site.world.census().vats()).isOne();
        assertThat(site.failureOf(site.client.end(name))).isEmpty();
    }

    private void keepAsking(Site site, String name) {
        if (isAsking) {
            var _ = site.client.future(site.startMove(name, 1)).whenComplete((_, _) -> keepAsking(site, name));
        }
    }
}
