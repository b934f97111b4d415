package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The route from the east into the south fails, a vat is moved out of there, and the south is then lost. */
class EvacuationTest {
    private final Site site = new Site(World.plan().start());
    private final World world = site.world;

    @Test
    void aVatThatGotOutKeepsItsStateAndItsName() {
        String name = site.nameInShard(3);
        site.create(name, 0);
        site.writeFrom(1, name, "confirmed");
        var _ = site.startMove(name, 6);
        world.runUntil(() ->
                world.kernel(6).census().vats() > 0 && world.kernel(6).moves().isEmpty());
        site.freeze("east", "south");
        moveOutAndDestroyTheSouth(name, 3);

        assertThat(site.abandonTheSouth().notes()).isEmpty();

        assertThat(site.writeFrom(4, name, "later")).containsExactly("confirmed", "later");
    }

    /** Ann's calls go to kernel 3, which the book has left, and from there by way of its birth kernel. */
    @ParameterizedTest
    @CsvSource({"3, 0", "4, 1000"})
    void noCallRunsInThePlaceOfOneThatWasLostBehindTwoRelays(int refuge, int pauseMillis) {
        String name = site.nameInShard(4);
        Book book = site.book(name, 0);
        Book ann = site.book("ann", 5);
        site.client.await(ann.keep(book));
        site.move(name, 3);
        site.client.await(ann.writeKept("first"));
        site.move(name, 6);
        site.restart(5);
        site.freeze("east", "south");
        Promise<List<String>> open = ann.writeKept("open");
        world.run(Duration.ofMillis(100));
        moveOutAndDestroyTheSouth(name, refuge);
        world.run(Duration.ofMillis(pauseMillis));
        Promise<List<String>> deposit = ann.writeKept("deposit");

        site.abandonTheSouth();

        assertThat(site.failureOf(open)).isEqualTo("Abandoned");
        assertThat(site.failureOf(deposit)).isNotEmpty();
        assertThat(site.failureOf(ann.writeKept("withdraw"))).isEqualTo("Stranded");
        assertThat(site.writeFrom(1, name, "last")).containsExactly("first", "last");
    }

    private void moveOutAndDestroyTheSouth(String vat, int kernel) {
        long vats = world.kernel(kernel).census().vats();
        var _ = site.startMove(vat, kernel);
        world.runUntil(() -> world.kernel(kernel).census().vats() > vats);
        world.run(Duration.ofMillis(10));
        world.nodesIn("south").forEach(SimulatedNode::destroy);
    }
}
