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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A repair has told every kernel that a book is in kernel 1. It then moves to kernel 4, which is lost too. Kernel 1 sends its
 * frames to kernel 0, which made it, and that must not send them back.
 */
class SecondLossTest {
    private final Site site = Site.large();
    private final World world = site.world;
    private final Client client = site.clientOn(2);
    private final String name = site.nameInShard(2);
    private final Book book = book(name, 0);
    private final Book ann = book("ann", 2);

    @BeforeEach
    void moveOnAfterARepair() {
        site.move(name, 3);
        client.await(ann.keep(book));
        client.await(ann.writeKept("first"));
        site.move(name, 1);
        site.abandon(3);
    }

    @Test
    void aCallBeforeTheRepairsIsRefused() {
        site.move(name, 4);
        world.leaderOf(4).destroy();
        site.amend(new MetadataChange.Abandon(List.of(4), ""));
        site.restart(2);

        Promise<?> written = ann.writeKept("second");
        world.run(Duration.ofSeconds(5));

        assertThat(written.isSettled()).isTrue();
        assertThat(site.failureOf(written)).isEqualTo("Abandoned");
    }

    @Test
    void aReferenceThatWaitedInAPromiseIsRefusedAfterTheRepairs() {
        Book bob = book("bob", 2);
        client.await(ann.give(book, bob));
        site.move(name, 4);
        site.abandon(4);
        site.restart(2);

        bob.open();
        world.run(Duration.ofSeconds(1));
        Promise<?> written = bob.writeKept("second");
        world.run(Duration.ofSeconds(5));

        assertThat(written.isSettled()).isTrue();
        assertThat(site.failureOf(written)).isEqualTo("Abandoned");
    }

    /** Kernel 0 holds no reference, so no repair of one tells it where the book was lost. */
    private Book book(String vat, int kernel) {
        return client.await(
                client.create(vat, Book.class, Blueprint.of(Site.Ledger.class).onKernel(kernel)));
    }
}
