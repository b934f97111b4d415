package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Limits;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promises that are handed on for ever, and that nobody keeps, must not add up. */
class HandedOnPromisesTest {
    private static final int ROUNDS = Limits.PATH_PROMISES + 200;

    interface Book extends Remote {
        Promise<Long> read();
    }

    interface Library extends Remote {
        Book borrow();

        void giveBack(Book book);

        /** From now on it only passes requests to borrow on. */
        Promise<Void> becomeBranchOf(Library main);

        Promise<Void> whenClosed();

        void ignore(Promise<Void> any);
    }

    interface Reader extends Remote {
        Promise<Long> visit(Library lender, Library owner);

        Promise<Long> bounce(Reader other, Reader self, long left);

        Promise<Long> bounceAndWait(Reader other, Reader self, long left);

        void passAndLetGo(Library library);

        void askAndIgnore(Library library);
    }

    interface ReaderSteps {
        Promise<Long> pass(Reader other, Reader self, long left);

        Promise<Long> arrived(Promise<Long> result);

        Promise<Long> finish(Library owner, Book book, Promise<Long> readers);
    }

    static final class Novel extends Durable<Void> implements Book {
        private long readers;

        @Override
        public Promise<Long> read() {
            return Promise.of(++readers);
        }
    }

    static final class Shelf extends Durable<Void> implements Library {
        private final Deferred<Void> closed = newPromise();
        private final List<Library> main = new ArrayList<>();
        private Book idle = new Novel();

        @Override
        public Book borrow() {
            return main.isEmpty() ? idle : main.getFirst().borrow();
        }

        @Override
        public void giveBack(Book book) {
            idle = book;
        }

        @Override
        public Promise<Void> becomeBranchOf(Library library) {
            main.add(library);
            return Promise.done();
        }

        @Override
        public Promise<Void> whenClosed() {
            return closed.promise();
        }

        @Override
        public void ignore(Promise<Void> any) {}
    }

    static final class Member extends Durable<ReaderSteps> implements Reader, ReaderSteps {
        @Override
        public Promise<Long> visit(Library lender, Library owner) {
            Book book = lender.borrow();
            Promise<Long> readers = book.read();
            if (!lender.equals(owner)) {
                return after(readers).finish(owner, book, readers);
            }
            owner.giveBack(book);
            return readers;
        }

        @Override
        public Promise<Long> finish(Library owner, Book book, Promise<Long> readers) {
            owner.giveBack(book);
            return readers;
        }

        @Override
        public Promise<Long> bounce(Reader other, Reader self, long left) {
            return left == 0 ? Promise.of(7L) : later().pass(other, self, left);
        }

        @Override
        public Promise<Long> pass(Reader other, Reader self, long left) {
            return other.bounce(/* other= */ self, /* self= */ other, left - 1);
        }

        @Override
        public Promise<Long> bounceAndWait(Reader other, Reader self, long left) {
            Promise<Long> result = other.bounce(/* other= */ self, /* self= */ other, left);
            return after(result).arrived(result);
        }

        @Override
        public Promise<Long> arrived(Promise<Long> result) {
            return Promise.of(result.get());
        }

        @Override
        public void passAndLetGo(Library library) {
            library.ignore(library.whenClosed());
        }

        @Override
        public void askAndIgnore(Library library) {
            var _ = library.whenClosed();
        }
    }

    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(3)
            .replicas(1)
            .instantDisks()
            .start();
    private final Client client = world.client("east");
    private final Library library = library("library", 0);
    private final Reader ann = reader("ann", 1);

    /** Through a branch, the promises' home never sees them again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReferenceIsBorrowedAndGivenBackForEver(boolean isThroughBranch) {
        Library lender = isThroughBranch ? library("branch", 2) : library;
        if (isThroughBranch) {
            client.await(lender.becomeBranchOf(library));
        }
        for (long round = 1; round <= ROUNDS; round++) {
            Promise<Long> readers = ann.visit(lender, library);
            assertThat(client.await(readers)).isEqualTo(round);
            client.release(readers);
            world.run(Duration.ofMillis(2));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoVatsHandAJobToAndFroThroughStepsInConstantSpace(boolean isOnlyAwaited) {
        Reader bob = reader("bob", 2);
        Promise<Long> done = isOnlyAwaited ? ann.bounceAndWait(bob, ann, ROUNDS) : ann.bounce(bob, ann, ROUNDS);
        long mostPlaces = 0;
        for (int looks = 0; looks < 10_000 && !done.isSettled(); looks++) {
            world.run(Duration.ofMillis(50));
            mostPlaces = Math.max(mostPlaces, world.census().places());
        }

        assertThat(client.await(done)).isEqualTo(7);
        assertThat(mostPlaces).isLessThan(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResultThatIsLetGoBeforeItsCallHasRunLeavesNoWatcher(boolean isPassed) {
        for (int round = 0; round < 200; round++) {
            if (isPassed) {
                ann.passAndLetGo(library);
            } else {
                ann.askAndIgnore(library);
            }
        }
        world.settle();

        assertThat(world.census().promiseEntries()).isLessThan(10);
    }

    @Test
    void theCensusCountsWatchers() {
        List<Promise<Void>> held = new ArrayList<>();
        for (int round = 0; round < 50; round++) {
            held.add(library.whenClosed());
        }
        world.settle();

        assertThat(world.census().tickets()).isGreaterThanOrEqualTo(held.size());
    }

    private Library library(String name, int kernel) {
        return client.await(
                client.create(name, Library.class, Blueprint.of(Shelf.class).onKernel(kernel)));
    }

    private Reader reader(String name, int kernel) {
        return client.await(
                client.create(name, Reader.class, Blueprint.of(Member.class).onKernel(kernel)));
    }
}
