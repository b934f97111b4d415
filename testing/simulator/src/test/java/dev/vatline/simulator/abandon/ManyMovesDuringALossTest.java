package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A third of the directory is lost while over a hundred vats move between the kernels that survive. */
class ManyMovesDuringALossTest {
    private static final int VATS = 1500;
    private static final int RETIRING = 4;

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 250})
    void everyVatKeepsItsNameAndItsEntriesAndLeaves(int afterMillis) {
        Site site = Site.large();
        World world = site.world;
        List<Book> books = IntStream.range(0, VATS)
                .mapToObj(n -> site.client.create(
                        "book-" + n, Book.class, Blueprint.of(Site.Ledger.class).onKernel(RETIRING)))
                .toList()
                .stream()
                .map(site.client::await)
                .toList();
        assertEachHas(site.client, books, List.of("first"));
        site.amend(new MetadataChange.Retire(List.of(RETIRING), ""));
        world.runUntil(() -> world.kernel(RETIRING).moves().size() > 100);
        world.run(Duration.ofMillis(afterMillis));

        site.abandonTheSouth();

        world.runUntil(() -> world.kernel(RETIRING).isEmptied());
        assertEachHas(site.client, books, List.of("first", "second"));
        Client visitor = site.clientOn(1);
        assertEachHas(
                visitor,
                IntStream.range(0, VATS)
                        .mapToObj(n -> visitor.lookup("book-" + n, Book.class))
                        .toList(),
                List.of("first", "second", "third"));
    }

    /** Writes the last of these entries in every book. */
    private static void assertEachHas(Client client, List<Book> books, List<String> entries) {
        List<Promise<List<String>>> written =
                books.stream().map(book -> book.write(entries.getLast())).toList();
        written.forEach(each -> assertThat(client.await(each)).isEqualTo(entries));
    }
}
