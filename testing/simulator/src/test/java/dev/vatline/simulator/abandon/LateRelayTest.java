package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call takes a detour through the south, which passes it on just as it is abandoned. */
class LateRelayTest {
    private final Site site = Site.large();
    private final World world = site.world;

    @Test
    void aCallerThatLetsGoAndGetsTheObjectAgainDoesNotOvertakeIt() {
        Book made = site.book("book", 3);
        Book shelf = site.book("shelf", 1);
        site.client.await(shelf.keep(made));
        site.move("book", 6);
        Client caller = site.clientOn(0);
        Book sameShelf = caller.await(caller.lookup("shelf", Book.class));
        Book book = caller.await(caller.lookup("book", Book.class));
        caller.await(book.write("the caller finds it in the south"));
        caller.await(book.write("and goes straight there"));
        site.move("book", 1);
        site.client.await(shelf.writeKept("the shelf finds it in the east"));
        site.restart(0);
        site.restart(6);
        site.freeze("south", "west");
        site.freeze("south", "east");
        var _ = book.write("first");
        caller.release(book);
        world.run(Duration.ofSeconds(10));

        // The west does not hear of this, so it still takes the call from the south.
        site.freeze("east", "west");
        var _ = world.operator("east")
                .ask(new AdminRequest.Amend(new MetadataChange.Abandon(List.of(6, 7, 8), "south")));
        world.runUntil(() -> world.map().isAbandoned(6));
        world.heal();
        world.isolate("east");
        world.run(Duration.ofSeconds(5));
        Book again = caller.await(sameShelf.kept());
        Promise<?> second = again.write("second");
        world.run(Duration.ofSeconds(1));
        world.heal();
        world.run(Duration.ofSeconds(10));
        site.repair();

        assertThat(site.failureOf(second)).isEqualTo("Stranded");

        caller.release(again);
        world.settle();
        assertThat(caller.await(caller.await(sameShelf.kept()).write("third")))
                .containsExactly(
                        "the caller finds it in the south",
                        "and goes straight there",
                        "the shelf finds it in the east",
                        "first",
                        "third");
    }
}
