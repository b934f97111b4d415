package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Leftovers;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Rig;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Promises whose values hold further promises, and readers that come late. */
@Tag("long")
class StreamsTest {
    private static final int PAGES = 40;
    private static final int PAGE_BYTES = 1 << 20;

    /** Numbered promises, which a client of kernel 0 resolves, and a reader in kernel 2 that awaits all that it is led to. */
    private static final class Press {
        final Script script;
        final Caller client;
        final long reader;
        final List<Act.MakePromise> made = new ArrayList<>();
        final Map<Long, Outcome> read = new HashMap<>();

        Press() {
            this(Settings.DEFAULT);
        }

        Press(Settings settings) {
            script = new Script(settings);
            client = script.client;
            reader = script.vat("reader", 2);
            script.on("promise", play -> {
                Act.MakePromise pair = play.makePromise();
                play.returns(new Outcome.Data(value("", pair.promise(), pair.resolver())));
            });
            script.on("offer", play -> play.tell(play.argument(0), "follow " + play.number(), play.argument(1)));
            script.on("follow", play -> follow(play, play.argument(0), play.number()));
            script.on("got", play -> {
                Outcome outcome = play.delivery.settled(play.argument(0));
                read.put(play.argument(0), outcome);
                if (play.number() > 0) {
                    Arrays.stream(outcome.references()).forEach(next -> follow(play, next, play.number() - 1));
                }
            });
        }

        private static void follow(Play play, long promise, int depth) {
            play.await(promise, value("got " + depth, promise));
        }

        /** Has a broker give the reader promise 0. The watch for it takes 20 seconds. */
        void offerSlowly(int depth) {
            long broker = script.vat("broker", 1);
            script.rig.network.freeze(1, 0, 20_000);
            client.tell(broker, "offer " + depth, reader, promise(0));
            script.rig.clock.runFor(500);
        }

        Act.MakePromise makeIn(long vat) {
            long[] pair = client.ask(vat, "promise").references();
            return new Act.MakePromise(pair[0], pair[1]);
        }

        long promise(int number) {
            while (made.size() <= number) {
                made.add(client.makePromise());
            }
            return made.get(number).promise();
        }

        void publish(int number, int sizeBytes, int... inner) {
            long[] names = Arrays.stream(inner).mapToLong(this::promise).toArray();
            client.send(new Act.Resolve(made.get(number).resolver(), new Outcome.Data(padded("", sizeBytes, names))));
        }

        /** Resolves promise 0 to more than a frame holds: as a stream, or as one list of promises. */
        void publishPages(boolean isStream) {
            publish(0, 1000, IntStream.rangeClosed(1, isStream ? 1 : PAGES).toArray());
            for (int page = 1; page <= PAGES; page++) {
                publish(page, PAGE_BYTES, isStream && page < PAGES ? new int[] {page + 1} : new int[0]);
                script.rig.clock.runFor(100);
            }
        }

        /** Each link has the next two. */
        void publishLadder() {
            for (int link = 0; link < 20; link++) {
                publish(link, 100, link + 1, link + 2);
                script.rig.clock.runFor(100);
            }
        }

        void assertRead(int count) {
            script.rig.clock.runFor(60_000);
            script.settle();
            assertThat(read.values().stream()
                            .filter(Outcome.Data.class::isInstance)
                            .count())
                    .isEqualTo(count);
            script.finish();
        }

        long entries() {
            return script.rig.total(census -> census.settledPromises() + census.promiseEntries());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWatchThatComesLateGetsTheSameOutcomes(boolean isStream) {
        Press press = new Press();
        press.offerSlowly(PAGES);

        press.publishPages(isStream);

        press.assertRead(1 + PAGES);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 2", "true, 2"})
    void aWaitingCallDoesNotOutgrowItsFrame(boolean isStream, int waitsIn) {
        Press press = new Press();
        Act.MakePromise dam = press.makeIn(press.script.vat("broker", waitsIn));
        press.client.tell(dam.promise(), "follow 1000", press.promise(0));
        press.publishPages(isStream);
        press.script.settle();
        Leftovers.recount(press.script.rig);

        press.client.resolve(dam, press.reader);

        press.assertRead(1 + PAGES);
    }

    /** A link has the next, and perhaps the promise of an item, which may have a further promise. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void rowsGrowInProportionWhileTheReaderIsAway(int each) {
        Press press = new Press();
        int promises = 100 * each;
        press.client.tell(press.reader, "follow 1000", press.promise(0));
        press.script.settle();
        press.script.rig.network.freeze(0, 2, 20_000);
        for (int link = 0; link < promises; link += each) {
            press.publish(
                    link, 100, IntStream.of(link + 1, link + each).distinct().toArray());
            for (int item = link + 1; item < link + each; item++) {
                press.publish(item, 100, IntStream.range(item + 1, link + each).toArray());
            }
            press.script.rig.clock.runFor(20);
        }

        assertThat(press.entries()).isLessThan(6L * promises);
        press.assertRead(promises);
    }

    /** The call has no room for even the first link, so its reader begins at the first place. */
    @Test
    void aLateReaderIsNotLedAlongEveryPath() {
        Press press = new Press(withSoftCap(200));
        Act.MakePromise dam = press.client.makePromise();
        press.client.tell(dam.promise(), "follow 0", press.promise(0));
        press.publishLadder();
        press.client.resolve(dam, press.reader);

        press.assertRead(1);
        assertThat(press.script.rig.network.bytes()).isLessThan(50_000);
    }

    @Test
    @ExpectedToFail(value = "each answer watches all its promises anew", withExceptions = AssertionError.class)
    void anAbsentReaderIsNotLedAlongEveryPath() {
        Press press = new Press();
        press.offerSlowly(0);
        press.publishLadder();

        press.assertRead(1);
        assertThat(press.script.rig.network.bytes()).isLessThan(50_000);
    }

    @Test
    void aTurnThatPassesOnAStreamThatHasOutgrownAMessageFailsAndSendsNothing() {
        Press press = new Press();
        long broker = press.script.vat("broker", 1);
        press.script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0)))));
        press.script.on("pass", play -> {
            play.tell(play.argument(0), "take", play.delivery.state().references()[0]);
            play.tell(play.argument(0), "after");
        });
        press.client.tell(broker, "keep", press.promise(0));
        press.publishPages(true);
        press.script.settle();

        assertThat(press.client.ask(broker, "pass", press.reader).toString()).contains("TooLarge");
        press.assertRead(0);
        assertThat(press.script.seen).isEmpty();
    }

    @Test
    void aLateWatchGetsPagesThatShareAnUnresolvedPromise() {
        Press press = new Press();
        press.offerSlowly(1);
        press.publish(0, 1000, IntStream.rangeClosed(1, PAGES).toArray());
        IntStream.rangeClosed(1, PAGES).forEach(page -> press.publish(page, PAGE_BYTES, PAGES + 1));

        press.assertRead(1 + PAGES);
    }

    @Test
    @ExpectedToFail(value = "a place follows what may be a ring", withExceptions = AssertionError.class)
    void rowsGrowInProportionThoughEachLinkHasAGreaterName() {
        Press press = new Press();
        press.made.add(press.makeIn(press.reader));
        press.client.tell(press.reader, "follow 0", press.promise(1));
        press.script.rig.network.freeze(0, 2, 20_000);
        for (int link = 1; link <= 100; link++) {
            press.publish(link, 100, 0, link + 1);
            press.script.rig.clock.runFor(20);
        }

        assertThat(press.entries()).isLessThan(600);
    }

    @Test
    @ExpectedToFail(value = "each close comes after its watch has been answered", withExceptions = AssertionError.class)
    void aFastStreamStopsComingOnceItIsLetGo() {
        Press press = new Press();
        press.client.tell(press.reader, "ignore", press.promise(0));
        for (int link = 0; link < 200; link++) {
            press.publish(link, 10_000, link + 1);
            press.script.rig.clock.runFor(20);
        }

        assertThat(press.script.rig.network.bytes()).isLessThan(100 * 10_000);
    }

    @Test
    void failuresDoNotMakeAWaitingCallOutgrowItsFrame() {
        Press press = new Press();
        Act.MakePromise dam = press.client.makePromise();
        long[] promises = IntStream.range(0, 9000).mapToLong(press::promise).toArray();
        press.client.tell(dam.promise(), "take", promises);
        Outcome failure = new Outcome.Failure(Outcome.Certainty.THREW, "Refusal", "x".repeat(4000), "test");
        press.made.forEach(pair -> press.client.send(new Act.Resolve(pair.resolver(), failure)));
        press.script.settle();
        press.client.resolve(dam, press.reader);
        press.script.rig.clock.runFor(60_000);

        assertThat(press.script.seen).containsExactly("take");
    }

    @Test
    void aWaitingCallKeepsAllOfASmallStream() {
        Press press = new Press();
        readWithoutItsHome(press);

        assertThat(press.read.size()).isEqualTo(2 * PAGES);
    }

    @Test
    void whatIsPastAWaitingCallsRoomIsReadOnceItsHomeIsBack() {
        Press press = new Press(withSoftCap(2_000));
        readWithoutItsHome(press);
        assertThat(press.read.size()).isBetween(1, 2 * PAGES - 1);

        press.assertRead(2 * PAGES);
    }

    @Test
    void whatIsPastAWaitingCallsRoomFailsAsUnknownIfItsHomeIsAbandoned() {
        Press press = new Press(withSoftCap(2_000));
        readWithoutItsHome(press);
        Map<Long, Outcome> kept = Map.copyOf(press.read);

        press.script.rig.machines.getFirst().crash(Integer.MAX_VALUE);
        abandonTheFirstKernel(press.script.rig);

        assertThat(press.read).containsAllEntriesOf(kept).hasSizeGreaterThan(kept.size());
        press.read.keySet().removeAll(kept.keySet());
        assertThat(press.read.values()).containsOnly(Errors.outcomeLost());
    }

    private static void abandonTheFirstKernel(Rig rig) {
        List<Machine> survivors = rig.machines.subList(1, rig.machines.size());
        survivors.forEach(machine -> machine.use(kernel -> kernel.abandon(0, false)));
        rig.clock.runFor(1_000);
        Surveyor surveyor = new Surveyor(Set.of(0));
        survivors.forEach(
                machine -> assertThat(surveyor.read(machine.id, machine.rows)).isTrue());
        surveyor.finish(false)
                .repairs()
                .forEach((id, repairs) ->
                        rig.machines.get(id).use(kernel -> kernel.repair(new Repair.Batch(0, 1, repairs, false))));
        rig.clock.runFor(1_000);
    }

    private static void readWithoutItsHome(Press press) {
        Act.MakePromise dam = press.makeIn(press.script.vat("broker", 1));
        press.client.tell(dam.promise(), "follow 1000", press.promise(0));
        for (int link = 0; link < 2 * PAGES; link += 2) {
            press.publish(link, 100, link + 1, link + 2);
            press.publish(link + 1, 100);
            press.script.rig.clock.runFor(200);
        }
        press.script.settle();
        press.script.rig.network.freeze(0, 2, 20_000);
        press.client.resolve(dam, press.reader);
        press.script.rig.clock.runFor(10_000);
    }

    @Test
    void aLateWatchGetsAListOfPromisesThatFailedAtLength() {
        Press press = new Press();
        press.offerSlowly(0);
        press.publish(0, 1000, IntStream.rangeClosed(1, 9000).toArray());
        Outcome failure = new Outcome.Failure(Outcome.Certainty.THREW, "Refusal", "x".repeat(4000), "test");
        press.made.stream().skip(1).forEach(pair -> press.client.send(new Act.Resolve(pair.resolver(), failure)));

        press.assertRead(1);
    }

    @Test
    @ExpectedToFail(value = "no place follows it all the way round", withExceptions = AssertionError.class)
    void aRingOfValuesThatNoFrameCouldHoldIsFreed() {
        Press press = new Press();
        IntStream.range(0, 3).forEach(page -> press.publish(page, 9 << 20, (page + 1) % 3));

        press.assertRead(0);
    }

    private static Settings withSoftCap(long bytes) {
        return Settings.DEFAULT.with(new Caps(bytes, 1L << 30, 1L << 34, 64 << 10, 1_000_000));
    }

    @Test
    void randomGraphsOfPromisesAreReadWholeAndLeaveNothing() {
        IntStream.range(0, RandomRunsTest.SEEDS / 4)
                .parallel()
                .forEach(seed -> assertThatCode(() -> readRandomGraph(new Random(seed * 7919L)))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    /** Each promise leads to the next and perhaps to any other, so there are rings. Their homes and ages are mixed. */
    private static void readRandomGraph(Random dice) {
        Press press = new Press(withSoftCap(dice.nextBoolean() ? 2_000 : 1 << 26));
        Script script = press.script;
        long[] vats =
                IntStream.range(0, 3).mapToLong(id -> script.vat("v" + id, id)).toArray();
        int count = dice.nextInt(2, 9);
        IntStream.range(0, count).forEach(_ -> press.made.add(press.makeIn(vats[dice.nextInt(3)])));
        List<Integer> order = new ArrayList<>(IntStream.range(0, count).boxed().toList());
        if (dice.nextBoolean()) {
            Collections.shuffle(order, dice);
        }
        Act.MakePromise dam = press.makeIn(vats[dice.nextInt(3)]);
        press.client.tell(dam.promise(), "follow " + count, press.promise(0));
        for (int number : order) {
            long[] inner = IntStream.concat(IntStream.of(number + 1), dice.ints(dice.nextInt(2), 0, count))
                    .filter(next -> next < count)
                    .distinct()
                    .mapToLong(press::promise)
                    .toArray();
            Act.MakePromise last = press.made.get(number);
            if (dice.nextInt(4) == 0) {
                last = press.makeIn(vats[dice.nextInt(3)]);
                press.client.resolve(press.made.get(number), last.promise());
            }
            press.client.send(
                    new Act.Resolve(last.resolver(), new Outcome.Data(padded("", dice.nextInt(100, 900), inner))));
            switch (dice.nextInt(4)) {
                case 0 -> script.rig.machines.get(dice.nextInt(1, 3)).crash(10);
                case 1 -> script.rig.network.freeze(dice.nextInt(3), dice.nextInt(3), dice.nextInt(500));
                default -> {}
            }
            script.rig.clock.runFor(dice.nextInt(20, 150));
        }
        script.settle();
        Leftovers.recount(script.rig);
        press.client.resolve(dam, press.reader);
        press.assertRead(count);
    }
}
