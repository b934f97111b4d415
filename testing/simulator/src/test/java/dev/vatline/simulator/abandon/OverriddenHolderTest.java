package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An override gives up the commit in which a vat let go of an object. The object's kernel is cut off from it, and has lost nothing. */
class OverriddenHolderTest {
    interface Holder extends Remote {
        Promise<Void> take(Book book);

        Promise<Void> drop();

        Book held();
    }

    static final class Shelf extends Durable<Void> implements Holder {
        private final List<Book> books = new ArrayList<>();

        @Override
        public Promise<Void> take(Book book) {
            books.add(book);
            return Promise.done();
        }

        @Override
        public Promise<Void> drop() {
            books.clear();
            return Promise.done();
        }

        @Override
        public Book held() {
            return books.getFirst();
        }
    }

    private static final int HOME = 3;
    private static final int HOLDER = 6;
    private static final Duration A_WHILE = Duration.ofSeconds(15);

    private final Site site = Site.large();
    private final World world = site.world;

    @Test
    void aCallOnTheObjectFailsAndOnlyTheOverriddenKernelMustBeAbandoned() {
        Book maker = site.book(site.nameInShard(HOME), HOME);
        String name = site.nameInShard(HOLDER);
        Holder holder = site.client.await(
                site.client.create(name, Holder.class, Blueprint.of(Shelf.class).onKernel(HOLDER)));
        try (Client giver = site.clientOn(HOME)) {
            Book book =
                    giver.await(giver.lookup(site.nameInShard(HOME), Book.class).another());
            giver.await(giver.lookup(name, Holder.class).take(book));
        }
        world.settle();
        SimulatedNode node = world.leaderOf(HOLDER);
        Image old = node.saveDisk();
        try (Client dropper = site.clientOn(HOLDER)) {
            dropper.await(dropper.lookup(name, Holder.class).drop());
        }
        world.settle();
        world.network()
                .partition(List.of(node.host()), List.of(world.leaderOf(HOME).host()));
        node.restoreDisk(old);
        node.restart();
        world.run(A_WHILE);
        var _ = world.await(
                world.operator("south").ask(new AdminRequest.OverrideGate(HOLDER, OverrideConsent.TO_LOSS)));

        Book stale = site.client.await(holder.held());

        assertThat(site.failureOf(stale.write("late"))).isEqualTo("NoSuchTarget");
        var reports = (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status()));
        assertThat(new Health(reports).waitingWork()).anyMatch(line -> line.contains("does not exist"));
        site.abandon(HOLDER);
        assertThat(site.client.await(maker.write("sound"))).containsExactly("sound");
    }
}
