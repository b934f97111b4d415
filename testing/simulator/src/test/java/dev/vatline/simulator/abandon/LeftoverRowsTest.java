package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rows that were in use when {@code abandon} ended should go once they no longer are. */
class LeftoverRowsTest {
    private final Site site = Site.small();

    @Test
    @ExpectedToFail("only a survey finds that the object has gone")
    void theRouteToAnObjectFromALostKernelGoesWithTheObject() {
        Book moved = site.client.await(site.book("moved", 2).another());
        site.client.await(site.book("ann", 0).keep(moved));
        site.client.release(moved);
        site.move("moved", 1);
        site.abandonTheSouth();

        site.client.await(site.client.end("ann"));

        assertNothingIsLeftToFree();
    }

    @Test
    @ExpectedToFail("only a survey finds that no fence names the position")
    void aStrandedPositionGoesWithTheLastReferenceThatFollowedIt() {
        Book ann = site.book("ann", 0);
        Book giver = site.book("giver", 2);
        site.client.await(giver.keep(site.book("book", 1)));
        site.freeze("south", "west");
        var _ = giver.writeKept("too large to be copied by way of the east".repeat(2000));
        var _ = giver.passKept(ann);
        site.world.run(Duration.ofMillis(200));
        Promise<List<String>> stranded = ann.writeKept("second");
        site.abandonTheSouth();
        assertThat(site.failureOf(stranded)).isEqualTo("Stranded");

        site.client.await(site.client.end("ann"));

        assertNothingIsLeftToFree();
    }

    private void assertNothingIsLeftToFree() {
        site.world.settle();
        assertThat(site.tools.start().survey(false).repairs()).isEmpty();
    }
}
