package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code vatline failures --retry all} does. */
class RetriedFailuresTest {
    interface Book extends Remote {
        void write(String line);

        Promise<Void> open();

        /** Its turn takes effect. */
        Promise<Void> decline();

        Promise<List<String>> lines();

        /** Makes sure that a name is free, and does not care whether it was. */
        Promise<Void> clear(String name);
    }

    static final class Ledger extends Durable<Void> implements Book {
        private final List<String> lines = new ArrayList<>();
        private boolean isOpen;

        @Override
        public void write(String line) {
            if (!isOpen) {
                throw new Refusal("closed");
            }
            lines.add(line);
        }

        @Override
        public Promise<Void> open() {
            isOpen = true;
            return Promise.done();
        }

        @Override
        public Promise<Void> decline() {
            return Promise.failed(new Refusal("declined"));
        }

        @Override
        public Promise<List<String>> lines() {
            return Promise.of(lines);
        }

        @Override
        public Promise<Void> clear(String name) {
            directory().end(name);
            return Promise.done();
        }
    }

    private final World world =
            World.plan().regions("east", "west").nodesPerRegion(3).start();
    private final Client client = world.client("east");
    private final Incidents failures =
            new Incidents(new Probe(world.operator("east"), world::await, (_, _) -> {}), Space.FAILURES, null, null);

    /** The west's clocks are ahead by less than what would stop the move. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2000})
    void failuresFromBeforeAndAfterAMoveRunInTheOrderInWhichTheyFailed(int aheadMillis) {
        world.nodesIn("west").forEach(node -> node.setClockError(Duration.ofMillis(aheadMillis)));
        world.run(Duration.ofSeconds(15));
        Book book = book("book", 3);
        book.write("first");
        client.await(book.lines());
        client.await(client.frontDesk().move(Move.to("book", 0, Move.Authority.FORCED)));
        book.write("second");
        client.await(book.open());
        world.settle();

        assertThat(failures.decideAll(Decide.Action.RETRY, "")).isEqualTo(2);

        assertThat(client.await(book.lines())).containsExactly("first", "second");
    }

    @Test
    void anOldRequestToEndAVatIsListedButNotRetriedOnTheVatThatHasTheNameNow() {
        client.await(book("janitor", 0).clear("book"));
        client.release(client.end("book"));
        world.settle();
        Book book = book("book", 1);
        book.open();
        book.write("saved");
        world.settle();

        assertThat(failures.decideAll(Decide.Action.RETRY, "")).isZero();

        world.settle();
        assertThat(client.await(book.lines())).containsExactly("saved");
        assertThat(failures.list(10).oldest())
                .isNotEmpty()
                .allMatch(failure -> failure.type().equals("NoSuchVat") && !failure.canRetry());
    }

    @Test
    void aVatsFailuresIncludeThoseThatItReturned() {
        for (String name : List.of("book", "books", "book, second")) {
            Book book = book(name, 0);
            book.write("thrown");
            client.release(book.decline());
        }
        world.settle();

        assertThat(new Incidents(failures.probe(), Space.FAILURES, "book", null)
                        .list(10)
                        .oldest())
                .extracting(Incident::message)
                .containsExactlyInAnyOrder("closed", "declined");
    }

    private Book book(String name, int kernel) {
        return client.await(
                client.create(name, Book.class, Blueprint.of(Ledger.class).onKernel(kernel)));
    }
}
