package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.base.Versions;
import dev.vatline.kernel.store.Space;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A vat was made in the south, or began to wait there, and left before the south was lost. */
class EscapedVatsTest {
    interface Teller extends Remote {
        Promise<Long> number();

        Promise<Void> tell(long number);

        /** It waits for {@link #give}. */
        Promise<Gift> gift();

        Promise<Void> give(Teller source);

        /** What the gift's resolver was used for. */
        Promise<Long> thanks();
    }

    record Gift(Teller object, Promise<Long> promise, Resolver<Long> resolver) {}

    static final class SlowTeller extends Durable<Void> implements Teller {
        private final List<Deferred<Long>> asked = new ArrayList<>();
        private final List<Deferred<Gift>> wishes = new ArrayList<>();
        private final List<Promise<Long>> thanks = new ArrayList<>();

        @Override
        public Promise<Gift> gift() {
            wishes.add(newPromise());
            return wishes.getLast().promise();
        }

        @Override
        public Promise<Void> give(Teller source) {
            Deferred<Long> thanked = newPromise();
            thanks.add(thanked.promise());
            wishes.removeFirst().resolver().resolve(new Gift(new SlowTeller(), source.number(), thanked.resolver()));
            return Promise.done();
        }

        @Override
        public Promise<Long> thanks() {
            return thanks.removeFirst();
        }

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

        Promise<Void> awaitGift(Teller teller);

        Promise<List<String>> heard();
    }

    interface EarSteps {
        void hear(String kind, Promise<Long> number);

        void open(Promise<Gift> promised);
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
        public Promise<Void> awaitGift(Teller teller) {
            Promise<Gift> gift = teller.gift();
            after(gift).open(gift);
            return Promise.done();
        }

        @Override
        public void open(Promise<Gift> promised) {
            heard.add("gift");
            Gift gift = promised.get();
            Promise<Long> number = gift.object().number();
            after(number).hear("object", number);
            var _ = gift.object().tell(7);
            after(gift.promise()).hear("promise", gift.promise());
            gift.resolver().resolve(9L);
        }

        @Override
        public void hear(String kind, Promise<Long> number) {
            heard.add(kind + " "
                    + (number.succeeded()
                            ? number.get()
                            : number.failure()
                                    .map(it -> it.type() + " " + it.certainty())
                                    .orElseThrow()));
        }

        @Override
        public Promise<List<String>> heard() {
            return Promise.of(heard);
        }
    }

    private int version = Versions.OF_RELEASE.newest();
    private Site site;
    private Teller teller;

    @ParameterizedTest
    @CsvSource({"6,6,0", "6,6,4", "1,6,4", "6,1,4", "6,0,4"})
    void anEscapedVatHearsPromisesThatSettleAfterTheLoss(int birth, int watchedIn, int home) {
        awaitAndLeave(birth, watchedIn, home);

        assertThat(site.abandonTheSouth().notes()).noneMatch(note -> note.contains("KeyLost"));
        tell();

        assertThat(heard()).containsExactlyInAnyOrder("given 5", "kept 5", "awaited 5");
        site.tools.assertFinished(false);
    }

    @ParameterizedTest
    @CsvSource({"6,6,0", "1,6,4", "6,1,4"})
    void anEscapedVatAsksAgainForAnswersThatWentToTheLostKernel(int birth, int watchedIn, int home) {
        awaitAndLeave(birth, watchedIn, home);
        site.world.isolate("south");
        tell();

        site.abandonTheSouth();

        assertThat(heard()).hasSize(3).contains("given 5", "kept 5");
        site.tools.assertFinished(false);
    }

    @ParameterizedTest
    @CsvSource({"6,6,4", "6,6,3", "1,6,4", "6,1,4"})
    void anEscapedVatGetsAResultThatItOnlyAwaitedFromASurvivorsOutbox(int birth, int watchedIn, int home) {
        awaitAndLeave(birth, watchedIn, home);
        site.world.isolate("south");
        tell();

        site.abandonTheSouth();

        assertThat(heard()).containsExactlyInAnyOrder("given 5", "kept 5", "awaited 5");
        site.tools.assertFinished(false);
    }

    @Test
    void anEscapedVatGetsAKeptAnswerWhoseKernelRestartsBeforeTheRepair() {
        awaitAndLeave(6, 6, 4);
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

    @ParameterizedTest
    @CsvSource({"6,6,4,5", "6,6,4,6", "1,6,4,6", "6,1,4,6", "6,6,3,6", "6,6,0,6"})
    void anEscapedVatGetsAnAnswerThatIsMadeBetweenTheLossAndTheRepair(
            int birth, int watchedIn, int home, int atVersion) {
        version = atVersion;
        awaitAndLeave(birth, watchedIn, home);
        site.loseTheSouth();
        site.world.run(Duration.ofSeconds(10));
        tell();
        site.world.run(Duration.ofSeconds(10));

        site.repair();

        assertThat(heard()).containsExactlyInAnyOrder("given 5", "kept 5", "awaited 5");
        site.tools.assertFinished(false);
    }

    @Test
    void anAnswerThatOnlyTheLostKernelHadFailsAloneAndAsUnknown() {
        awaitAndLeave(6, 6, 4);
        SimulatedNode home = site.world.leaderOf(4);
        home.crash();
        tell();
        site.world.run(Duration.ofSeconds(15));
        site.world.leaderOf(6).destroy();
        site.world.run(Duration.ofSeconds(15));
        home.restart();
        site.world.run(Duration.ofSeconds(15));

        assertThat(site.abandonTheSouth().brokenPromises()).isPositive();

        assertThat(heard()).containsExactlyInAnyOrder("given 5", "kept 5", "awaited Abandoned UNKNOWN");
        site.tools.assertFinished(false);
    }

    enum Moment {
        BEFORE_THE_LOSS,
        AFTER_THE_LOSS,
        /** The lost kernel passes it on, and its acknowledgment is lost. */
        PASSED_ON,
        /** The lost kernel tries to pass it on, and only its frames to the kernel of the references arrive. */
        TAKEN_IN_SILENCE
    }

    @ParameterizedTest
    @EnumSource(Moment.class)
    void anEscapedVatGetsAnAnswerThatHoldsAnObjectAPromiseAndAResolver(Moment moment) {
        Teller source = giveAGift(moment);
        if (moment != Moment.AFTER_THE_LOSS) {
            site.loseTheSouth();
        }

        site.repair();
        site.client.await(source.tell(5));

        assertThat(heard()).containsExactlyInAnyOrder("gift", "object 7", "promise 5");
        assertThat(site.client.await(teller.thanks())).isEqualTo(9);
        site.world.settle();
        site.tools.assertFinished(false);
    }

    @Test
    void anEscapedVatGetsAnAnswerWhosePromiseResolvesWhileTheLostKernelHoldsIt() {
        Teller source = giveAGift(Moment.TAKEN_IN_SILENCE);
        site.client.await(source.tell(5));
        site.world.run(Duration.ofSeconds(5));
        site.loseTheSouth();

        site.repair();

        assertThat(heard()).containsExactlyInAnyOrder("gift", "object 7", "promise 5");
        assertThat(site.client.await(teller.thanks())).isEqualTo(9);
        site.world.settle();
        site.tools.assertFinished(false);
    }

    /** Returns the source of the gift's promise. */
    private Teller giveAGift(Moment moment) {
        site = Site.large();
        teller = site.client.await(site.client.create(
                "teller", Teller.class, Blueprint.of(SlowTeller.class).onKernel(3)));
        Teller source = site.client.await(site.client.create(
                "source", Teller.class, Blueprint.of(SlowTeller.class).onKernel(1)));
        site.client.await(site.client
                .create("ear", Ear.class, Blueprint.of(Listener.class).onKernel(6))
                .awaitGift(teller));
        site.move("ear", 4);
        switch (moment) {
            case BEFORE_THE_LOSS -> site.world.isolate("south");
            case AFTER_THE_LOSS -> site.loseTheSouth();
            case PASSED_ON ->
                site.world
                        .network()
                        .freeze(
                                site.world.leaderOf(6).host(),
                                site.world.leaderOf(3).host());
            case TAKEN_IN_SILENCE -> site.freeze("south", "west");
        }
        site.world.run(Duration.ofSeconds(1));
        site.client.await(teller.give(source));
        site.world.run(Duration.ofSeconds(1));
        return source;
    }

    @Test
    void anEscapedVatMovesOnWhileItWaitsAndLeavesNoRowWhenItEnds() {
        awaitAndLeave(6, 6, 4);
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

    private void awaitAndLeave(int birth, int watchedIn, int home) {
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
