package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.abandon.ProgramsAndFeedsTest.Hub;
import dev.vatline.simulator.abandon.ProgramsAndFeedsTest.Postings;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A service or a feed moves while it is waited for, and then the kernel that it left goes down. */
class MovedQueuesTest {
    interface Echo extends Remote {
        Promise<String> echo(String text);
    }

    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @Test
    void idleWorkersGoOnServing() {
        Site site = Site.small();
        String name = site.nameInShard(0);
        site.world.createService(name, ServicePolicy.DEFAULT);
        site.move(name, 2);
        site.clientOn(0).serve(name, Echo.class, Promise::of);
        site.clientOn(1).serve(name, Echo.class, Promise::of);
        site.world.run(Duration.ofSeconds(5));
        site.move(name, 1);
        site.world.leaderOf(2).crash();

        Promise<String> answer = site.client.lookup(name, Echo.class).echo("hello");

        assertThat(site.world.runUntil(answer::isSettled, PATIENCE)).isTrue();
        assertThat(answer.get()).isEqualTo("hello");
    }

    @Test
    void aReadThatIsMadeAfterTheMoveGetsTheNextEntry() {
        Site site = Site.small();
        Hub hub = hubInTheSouth(site.client);
        var early = hub.postings(Feed.Position.START);
        site.move("hub", 1);
        var late = hub.postings(Feed.Position.START);
        site.world.settle();
        var left = site.world.leaderOf(2);
        left.crash();

        hub.post("news");

        assertGetsTheNews(site, late);
        left.restart();
        assertGetsTheNews(site, early);
    }

    @Test
    @ExpectedToFail(value = "a promise stays in the kernel that made it", withExceptions = AssertionError.class)
    void aReadThatWasWaitingAtTheMoveGetsTheNextEntry() {
        Site site = Site.small();
        Hub hub = hubInTheSouth(site.client);
        var early = hub.postings(Feed.Position.START);
        site.move("hub", 1);
        site.world.leaderOf(2).crash();

        hub.post("news");

        assertGetsTheNews(site, early);
    }

    @Test
    void aWaitingReadDoesNotNeedAKernelThatItsVatOnlyVisited() {
        loseAVisitedKernel(false);
    }

    @Test
    @ExpectedToFail(value = "its promise is forwarded to one in that kernel", withExceptions = AssertionError.class)
    void aWaitingReadDoesNotNeedAKernelWhereItsFeedWasRead() {
        loseAVisitedKernel(true);
    }

    private static void loseAVisitedKernel(boolean isReadThere) {
        Site site = Site.small();
        String name = site.nameInShard(0);
        Hub hub = site.client.await(
                site.client.create(name, Hub.class, Blueprint.of(Postings.class).onKernel(2)));
        var early = hub.postings(Feed.Position.START);
        site.move(name, 1);
        if (isReadThere) {
            var _ = hub.postings(Feed.Position.START);
            site.world.settle();
        }
        site.move(name, 2);
        site.world.leaderOf(1).crash();

        site.clientOn(2).lookup(name, Hub.class).post("news");

        assertGetsTheNews(site, early);
    }

    private static Hub hubInTheSouth(Client client) {
        return client.await(
                client.create("hub", Hub.class, Blueprint.of(Postings.class).onKernel(2)));
    }

    private static void assertGetsTheNews(Site site, Promise<List<Feed.Entry<String>>> read) {
        assertThat(site.world.runUntil(read::isSettled, PATIENCE)).isTrue();
        assertThat(read.get()).extracting(Feed.Entry::item).containsExactly("news");
    }
}
