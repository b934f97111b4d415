package dev.vatline.simulator.abandon;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The route from the east into the south fails, a vat is moved out of there, and the south is then lost. */
class EvacuationTest {
    /** A move tells other kernels where this many of its vat's objects are. */
    private static final int PUBLISHED_OBJECTS = 8;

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
    @CsvSource({"3, 0, 0", "4, 1000, 0", "3, 0, 9", "4, 1000, 9"})
    void noCallRunsInThePlaceOfOneThatWasLostBehindTwoRelays(int refuge, int pauseMillis, int volume) {
        String name = site.nameInShard(4);
        Book book = book(name, volume);
        Book ann = site.book("ann", 5);
        site.client.await(ann.keep(book));
        site.move(name, 3);
        site.client.await(ann.writeKept("first"));
        site.move(name, 6);
        if (volume < PUBLISHED_OBJECTS) {
            site.restart(5);
        }
        site.freeze("east", "south");
        Set<Integer> relays = kernelsThatSendOutOfTheWest("open");
        Promise<List<String>> open = ann.writeKept("open");
        world.runUntil(() -> relays.size() == 2);
        assertThat(relays).containsExactlyInAnyOrder(3, 0);
        moveOutAndDestroyTheSouth(name, refuge);
        world.run(Duration.ofMillis(pauseMillis));
        Promise<List<String>> deposit = ann.writeKept("deposit");

        site.abandonTheSouth();

        assertThat(site.failureOf(open)).isEqualTo("Abandoned");
        assertThat(site.failureOf(deposit)).isNotEmpty();
        assertThat(site.failureOf(ann.writeKept("withdraw"))).isEqualTo("Stranded");
        Client writer = site.clientOn(1);
        assertThat(writer.await(writer.lookup(name, Book.class).writeKept("last")))
                .containsExactly("first", "last");
    }

    /** A book of a new vat, whose first book keeps it. */
    private Book book(String vat, int volume) {
        Book first = site.book(vat, 0);
        List<Book> books = new ArrayList<>(List.of(first));
        IntStream.range(0, volume).forEach(_ -> books.add(site.client.await(first.another())));
        site.client.await(first.keep(books.getLast()));
        return books.getLast();
    }

    private Set<Integer> kernelsThatSendOutOfTheWest(String word) {
        Set<Integer> senders = new HashSet<>();
        world.network().tap((_, to, packet) -> {
            if (PeerMessage.isDatagram(packet)
                    && PeerMessage.decode(packet) instanceof PeerMessage.LinkPacket link
                    && !to.region().equals("west")
                    && new String(packet, ISO_8859_1).contains(word)) {
                senders.add(link.from());
            }
        });
        return senders;
    }

    private void moveOutAndDestroyTheSouth(String vat, int kernel) {
        long vats = world.kernel(kernel).census().vats();
        var _ = site.startMove(vat, kernel);
        world.runUntil(() -> world.kernel(kernel).census().vats() > vats);
        world.run(Duration.ofMillis(10));
        world.nodesIn("south").forEach(SimulatedNode::destroy);
    }
}
