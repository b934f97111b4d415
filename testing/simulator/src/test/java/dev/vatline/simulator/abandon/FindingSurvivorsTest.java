package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vat has left the kernel that made it long before that is lost. Nothing may then lead to it by way of that kernel. */
class FindingSurvivorsTest {
    private static final int NEWCOMER = 9;

    private final Site site = Site.large();
    private final World world = site.world;

    @Test
    void aKernelThatOnceKnewItsMiddleHomeFindsIt() {
        String name = site.nameInShard(4);
        site.create(name, 6);
        site.move(name, 2);
        site.writeFrom(1, name, "first");
        site.move(name, 3);
        site.writeFrom(3, name, "second");

        site.abandonTheSouth();

        assertThat(site.writeFrom(1, name, "third")).containsExactly("first", "second", "third");
    }

    @Test
    void whatAnEarlierRepairStoredDoesNotMisleadAfterASecondLoss() {
        String name = site.nameInShard(0);
        site.create(name, 4);
        site.move(name, 3);
        site.move(name, 1);
        site.abandon(3);
        site.move(name, 2);
        site.writeFrom(2, name, "first");
        site.abandon(4);
        site.restart(5);

        assertThat(site.writeFrom(5, name, "second")).containsExactly("first", "second");
    }

    @Test
    void aReferenceThatWaitedInAPromiseStillAnswers() {
        Book book = site.book("book", 6);
        Book ann = site.book("ann", 1);
        Book bob = site.book("bob", 2);
        site.move("book", 3);
        site.client.await(book.write("first"));
        world.settle();
        site.client.await(ann.give(book, bob));
        site.move("book", 4);

        assertThat(site.abandonTheSouth().strandedReferences()).isZero();
        bob.open();
        world.settle();

        assertThat(site.client.await(bob.writeKept("last"))).containsExactly("first", "given", "last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKernelThatIsAddedLaterFindsIt(boolean holderMovesThere) {
        Book book = site.book("book", 6);
        Deferred<Book> later = site.client.newPromise();
        var _ = later.promise().as(Book.class).keep(book);
        world.settle();
        site.move("book", 3);
        site.abandonTheSouth();
        world.startNode("newcomer", "east");
        site.amend(new MetadataChange.Add("newcomer", "east", Host.addressOf("newcomer")));
        world.run(Duration.ofSeconds(30));

        Book bob = site.book("bob", holderMovesThere ? 1 : NEWCOMER);
        later.resolver().resolve(bob);
        world.settle();
        site.move("bob", NEWCOMER);

        assertThat(site.client.await(bob.writeKept("first"))).containsExactly("first");
    }

    /** The kernel where the call failed still has its record, and the vat has taken the call along. */
    @Test
    void aFailureThatIsLetGoAfterTheRepairsIsListed() {
        Book book = site.book("book", 6);
        site.move("book", 3);
        Client caller = site.clientOn(1);
        var _ = caller.await(caller.lookup("book", Book.class)).refuse();
        world.settle();
        site.move("book", 4);
        site.abandonTheSouth();

        caller.close();
        world.settle();

        assertThat(world.census())
                .extracting(Census::failures, Census::continuations)
                .containsExactly(1L, 1L);
        assertThat(site.client.await(book.write("first"))).containsExactly("first");
    }

    @Test
    void theNextCommandFreesTheRowsThatLedToACollectedObjectWhoseMakerIsLost() {
        Book book = site.book("book", 0);
        Book keeper = site.book("keeper", 1);
        site.move("book", 6);
        try (Client maker = site.clientOn(1)) {
            maker.await(maker.lookup("keeper", Book.class)
                    .keep(maker.await(maker.lookup("book", Book.class).another())));
        }
        site.move("book", 3);
        site.abandonTheSouth();
        site.move("book", 4);
        site.repair();
        assertThat(site.client.await(keeper.writeKept("first"))).containsExactly("first");
        site.client.await(site.client.end("keeper"));
        world.settle();
        assertThat(kernelsThatRememberAnObjectOf(6)).contains(3);

        site.repair();

        assertThat(kernelsThatRememberAnObjectOf(6)).isEmpty();
        assertThat(site.client.await(book.write("last"))).containsExactly("last");
    }

    @Test
    void everyKernelKnowsTheNewShardsWhenTheCommandReturns() {
        String name = site.nameInShard(6);
        site.create(name, 0);
        var clients = IntStream.range(0, 6).mapToObj(site::clientOn).toList();
        clients.forEach(client -> client.await(client.lookup(name, Book.class)));

        site.abandonTheSouth();

        assertThat(world.nodesIn("west"))
                .allMatch(node -> node.metadata().map().unrepaired().isEmpty());
        assertThat(clients.stream()
                        .map(client -> client.lookup(name, Book.class).write("entry"))
                        .toList())
                .allMatch(written -> site.failureOf(written).isEmpty());
    }

    private Set<Integer> kernelsThatRememberAnObjectOf(int maker) {
        Set<Integer> kernels = new TreeSet<>();
        for (int kernel : world.kernelIds()) {
            for (Space space : List.of(Space.DEPARTED_OBJECTS, Space.REDIRECTS)) {
                space.forEach(world.rows(kernel), (key, _) -> {
                    if (Names.maker(key.major()) == maker) {
                        kernels.add(kernel);
                    }
                });
            }
        }
        return kernels;
    }
}
