package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An end holds its name until the vat's kernel has answered, and a kernel is lost meanwhile. */
class EndsAcrossLossesTest {
    /** Kernel 2 is lost. It has the name, or the vat, or had the vat. */
    @ParameterizedTest
    @CsvSource({"0, 2, 2", "0, 2, 1", "0, 1, 2", "2, 1, 1", "2, 2, 1"})
    void theNameCanBeEndedAndUsedAgain(int shard, int birth, int home) {
        for (int millis = 0; millis <= 240; millis += 30) {
            Site site = Site.small();
            String name = site.nameInShard(shard);
            site.book(name, birth);
            site.client.await(site.startMove(name, home));
            Promise<Void> ended = site.client.end(name);
            Promise<Remote> found = Promise.of(site.client.lookup(name, Site.Book.class));
            site.world.run(Duration.ofMillis(millis));

            site.abandonTheSouth();

            site.world.runUntil(() -> ended.isSettled() && found.isSettled());
            assertThat(site.failureOf(site.client.end(name)))
                    .as("at %d ms", millis)
                    .isIn("", "NoSuchVat");
            site.world.settle();
            assertThat(site.world.census().vats()).as("at %d ms", millis).isZero();
            site.client.await(site.client.create(name, Site.Book.class, Blueprint.of(Site.Ledger.class)));
            assertThat(site.writeFrom(1, name, "new")).containsExactly("new");
        }
    }
}
