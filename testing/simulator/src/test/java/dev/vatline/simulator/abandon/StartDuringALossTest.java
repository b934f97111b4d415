package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A named client asks some kernel where its session is. That kernel holds nothing of it, so its loss must not end the client. */
class StartDuringALossTest {
    private final World world = World.plan().nodesPerRegion(2).replicas(1).start();
    private final Site site = new Site(world);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5})
    void aNamedSessionIsResumedWhileItsNamesShardIsDown(int kernel) {
        String name = site.nameInShard(2);
        String book = site.nameInShard(0);
        site.book(book, 0);
        Client first = world.clientProcess(
                        "first", "east", options -> options.named(name).onKernel(kernel))
                .client();
        first.await(first.once("key", () -> first.lookup(book, Book.class).write("once")));
        first.close();
        world.isolate("west");

        Client next = world.clientProcess("next", "east", options -> options.named(name))
                .client();
        var retry = next.once("key", () -> next.lookup(book, Book.class).write("once"));
        assertThat(world.runUntil(retry::isSettled, Duration.ofSeconds(20))).isTrue();
        assertThat(retry.get()).containsExactly("once");
        world.network().heal();
        world.run(Duration.ofMinutes(1));

        assertThat(next.await(next.lookup(book, Book.class).write("later"))).containsExactly("once", "later");
    }

    @Test
    void aNamedSessionInARetiredKernelIsResumedWhileItsNamesShardIsDown() {
        String name = site.nameInShard(2);
        String book = site.nameInShard(0);
        site.book(book, 0);
        Client first = world.clientProcess(
                        "first", "east", options -> options.named(name).onKernel(1))
                .client();
        first.await(first.once("key", () -> first.lookup(book, Book.class).write("once")));
        first.close();
        site.amend(new MetadataChange.Retire(List.of(1), ""));
        world.runUntil(() -> world.map().isRetired(1));
        world.run(Duration.ofSeconds(5));
        world.isolate("west");

        Client next = world.clientProcess("next", "east", options -> options.named(name))
                .client();
        var retry = next.once("key", () -> next.lookup(book, Book.class).write("once"));
        assertThat(world.runUntil(retry::isSettled, Duration.ofSeconds(20))).isTrue();
        assertThat(retry.get()).containsExactly("once");
    }

    @Test
    void aNewNameWaitsForItsShard() {
        String name = site.nameInShard(2);
        String book = site.nameInShard(0);
        site.book(book, 0);
        world.isolate("west");

        Client client = world.clientProcess("first", "east", options -> options.named(name))
                .client();
        var written = client.lookup(book, Book.class).write("first");
        assertThat(world.runUntil(written::isSettled, Duration.ofMinutes(1))).isFalse();
        world.network().heal();

        assertThat(client.await(written)).containsExactly("first");
    }

    @Test
    void aNamedClientAsksAnotherKernelOnceTheFirstIsAbandoned() {
        site.amend(new MetadataChange.Retire(List.of(4), ""));
        world.runUntil(() -> world.map().isRetired(4));
        world.leaderOf(5).destroy();
        Client client = world.clientProcess(
                        "teller", "east", options -> options.named("teller").onKernel(4))
                .client();
        world.run(Duration.ofSeconds(2));
        site.amend(new MetadataChange.Abandon(List.of(5), ""));
        site.repair();

        Book book = client.create(
                "book", Book.class, Blueprint.of(Site.Ledger.class).onKernel(0));
        assertThat(client.await(book.write("first"))).containsExactly("first");
    }
}
