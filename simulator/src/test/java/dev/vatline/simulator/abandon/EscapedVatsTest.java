package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.kernel.store.Space;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A vat was made in the south, or began to wait there, and left before the south was lost. */
class EscapedVatsTest {
    interface Teller extends Remote {
        Promise<Long> number();

        Promise<Void> tell(long number);
    }

    static final class SlowTeller extends Durable<Void> implements Teller {
        private final List<Deferred<Long>> asked = new ArrayList<>();

        @Override
        public Promise<Long> number() {
            asked.add(newPromise());
            return asked.getLast().promise();
        }

        @Override
        public Promise<Void> tell(long number) {
            asked.forEach(each -> each.resolver().resolve(number));
            asked.clear();
            return Promise.done();
        }
    }

    interface Ear extends Remote {
        Promise<Void> await(Promise<Long> given, Teller teller);

        Promise<Void> awaitOpening(Site.Book book);

        Promise<List<String>> heard();
    }

    interface EarSteps {
        void hear(String kind, Promise<Long> number);

        void opened(Promise<Site.Book> book);
    }

    static final class Listener extends Durable<EarSteps> implements Ear, EarSteps {
        private final List<String> heard = new ArrayList<>();
        private final List<Promise<Long>> kept = new ArrayList<>();

        @Override
        public Promise<Void> await(Promise<Long> given, Teller teller) {
            after(given).hear("given", given);
            kept.add(teller.number());
            after(kept.getLast()).hear("kept", kept.getLast());
            Promise<Long> awaited = teller.number();
            after(awaited).hear("awaited", awaited);
            return Promise.done();
        }

        @Override
        public Promise<Void> awaitOpening(Site.Book book) {
            Promise<Site.Book> opened = Promise.of(book.whenOpen());
            after(opened).opened(opened);
            return Promise.done();
        }

        @Override
        public void opened(Promise<Site.Book> book) {
            heard.add("opened " + book.succeeded());
        }

        @Override
        public void hear(String kind, Promise<Long> number) {
            heard.add(kind + " "
                    + (number.succeeded()
                            ? number.get()
                            : number.failure().orElseThrow().type()));
        }

        @Override
        public Promise<List<String>> heard() {
            return Promise.of(heard);
        }
    }

    private Site site;
    private Teller teller;

    @ParameterizedTest
    @CsvSource({"6,6,0", "6,6,4", "1,6,4", "6,1,4", "6,0,4"})
    void itHearsPromisesThatSettleAfterTheLoss(int birth, int watchedIn, int home) {
        awaitAndLeave(5, birth, watchedIn, home);

        assertThat(site.abandonTheSouth().notes()).noneMatch(note -> note.contains("KeyLost"));
        tell();

        assertThat(heard()).containsExactlyInAnyOrder("given 5", "kept 5", "awaited 5");
        site.tools.assertFinished(false);
    }

    @ParameterizedTest
    @CsvSource({"6,6,0", "1,6,4", "6,1,4"})
    void itAsksAgainForAnswersThatWentToTheLostKernel(int birth, int watchedIn, int home) {
        awaitAndLeave(5, birth, watchedIn, home);
        site.world.isolate("south");
        tell();

        site.abandonTheSouth();

        assertThat(heard()).hasSize(3).contains("given 5", "kept 5");
        site.tools.assertFinished(false);
    }

    @ParameterizedTest
    @CsvSource({"6,6,4", "6,6,3", "1,6,4", "6,1,4"})
    void soItDoesForAResultThatItOnlyAwaited(int birth, int watchedIn, int home) {
        awaitAndLeave(5, birth, watchedIn, home);
        site.world.isolate("south");
        tell();

        site.abandonTheSouth();

        assertThat(heard()).containsExactlyInAnyOrder("given 5", "kept 5", "awaited 5");
        site.tools.assertFinished(false);
    }

    @Test
    void soItDoesIfTheAnswersKernelRestartsBeforeTheRepair() {
        awaitAndLeave(5, 6, 6, 4);
        site.world.isolate("south");
        tell();
        site.loseTheSouth();
        site.world.run(Duration.ofSeconds(10));
        site.world.leaderOf(3).restart();
        site.world.run(Duration.ofSeconds(10));

        site.repair();

        assertThat(heard()).contains("awaited 5");
        site.tools.assertFinished(false);
    }

    @Test
    @ExpectedToFail(value = "only the answers that an outbox had are kept", withExceptions = AssertionError.class)
    void soItDoesIfTheAnswerComesJustBeforeTheRepair() {
        awaitAndLeave(5, 6, 6, 4);
        site.loseTheSouth();
        site.world.run(Duration.ofSeconds(10));
        tell();
        site.world.run(Duration.ofSeconds(10));

        site.repair();

        assertThat(heard()).contains("awaited 5");
    }

    @Test
    @ExpectedToFail(value = "the lost kernel had the only copy of the outcome", withExceptions = AssertionError.class)
    void soItDoesIfTheLostKernelHadTakenTheAnswer() {
        awaitAndLeave(5, 6, 6, 4);
        SimulatedNode home = site.world.leaderOf(4);
        home.crash();
        tell();
        site.world.run(Duration.ofSeconds(15));
        site.world.leaderOf(6).destroy();
        site.world.run(Duration.ofSeconds(15));
        home.restart();
        site.world.run(Duration.ofSeconds(15));

        site.abandonTheSouth();

        assertThat(heard()).contains("awaited 5");
    }

    @Test
    @ExpectedToFail(
            value = "the lost kernel may have used the reference's weight",
            withExceptions = AssertionError.class)
    void soItDoesIfTheAnswerHoldsAReference() {
        site = Site.large();
        Site.Book book = site.book("book", 3);
        site.client.await(site.client
                .create("ear", Ear.class, Blueprint.of(Listener.class).onKernel(6))
                .awaitOpening(book));
        site.move("ear", 4);
        site.world.isolate("south");
        book.open();
        site.world.run(Duration.ofSeconds(1));

        site.abandonTheSouth();

        assertThat(heard()).containsExactly("opened true");
    }

    @Test
    void itMovesOnWhileItWaitsAndLeavesNoRowWhenItEnds() {
        awaitAndLeave(5, 6, 6, 4);
        site.abandonTheSouth();

        List.of(5, 0, 3, 4, 2).forEach(kernel -> site.move("ear", kernel));
        site.restart(0);
        tell();

        assertThat(heard()).containsExactlyInAnyOrder("given 5", "kept 5", "awaited 5");
        site.client.await(site.client.end("ear"));
        site.world.settle();
        List<Integer> pointing = new ArrayList<>();
        site.world
                .kernelIds()
                .forEach(id -> Space.WHEREABOUTS.forEach(site.world.rows(id), (_, _) -> pointing.add(id)));
        assertThat(pointing).isEmpty();
    }

    @Test
    void atVersionFourNothingWaitsForEver() {
        awaitAndLeave(4, 6, 6, 4);

        site.abandonTheSouth();
        tell();

        assertThat(heard()).hasSize(3);
        site.tools.assertFinished(false);
    }

    @Test
    @ExpectedToFail(
            value = "only a repair at version 5 tells the stand-in of the vat",
            withExceptions = AssertionError.class)
    void aRaiseAfterTheLossNeedsNoFurtherRepair() {
        escapeAtVersionFour(4);
        site.raiseVersion();

        assertThat(site.tools.start().survey(false).repairs()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"4", "0", "3"})
    void meanwhileEveryKernelFindsTheVat(int firstStop) {
        escapeAtVersionFour(firstStop);
        site.raiseVersion();
        List.of(0, 1, 3).forEach(site::restart);

        for (int kernel = 0; kernel < 6; kernel++) {
            assertThat(site.writeFrom(kernel, "book", "entry")).hasSize(kernel + 1);
        }
        site.move("book", 5);
        for (int kernel = 0; kernel < 6; kernel++) {
            assertThat(site.writeFrom(kernel, "book", "entry")).hasSize(kernel + 7);
        }
    }

    private void escapeAtVersionFour(int firstStop) {
        site = new Site(World.plan().replicas(1).clusterVersion(4).start());
        site.create("book", 6);
        site.move("book", firstStop);
        site.move("book", 4);
        site.abandonTheSouth();
    }

    private void awaitAndLeave(int version, int birth, int watchedIn, int home) {
        site = new Site(World.plan().replicas(1).clusterVersion(version).start());
        teller = site.client.await(site.client.create(
                "teller", Teller.class, Blueprint.of(SlowTeller.class).onKernel(3)));
        try (var maker = site.clientOn(2)) {
            Ear ear = maker.await(
                    maker.create("ear", Ear.class, Blueprint.of(Listener.class).onKernel(birth)));
            site.move("ear", watchedIn);
            Teller same = maker.await(maker.lookup("teller", Teller.class));
            maker.await(ear.await(same.number(), same));
        }
        site.move("ear", home);
    }

    private void tell() {
        site.client.await(teller.tell(5));
    }

    private List<String> heard() {
        site.world.settle();
        try (var asker = site.clientOn(1)) {
            return asker.await(asker.lookup("ear", Ear.class).heard());
        } finally {
            site.world.settle();
        }
    }
}
