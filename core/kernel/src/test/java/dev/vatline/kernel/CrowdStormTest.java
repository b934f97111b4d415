package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Crowds of timers and of calls, on slow kernels that crash and lose their links, while vats move. Parts are small, so few make a crowd. */
class CrowdStormTest {
    private static final int VATS = 36;
    private static final Settings SMALL_PARTS = Settings.DEFAULT.withChunkBytes(4 << 10);

    private record Timer(int number, long dueMillis, long id) {}

    private Script script = new Script(SMALL_PARTS);
    private final List<Long> vats = new ArrayList<>();

    /** Zero once a vat has been moved. */
    private final int[] homes = new int[VATS];

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("storms", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachVatsTimersFireOnceAndInOrder(long seed) {
        assertThatTimersFireOnceAndInOrder(seed, _ -> {});
    }

    /** Each kernel is raised in a round of its own, so vats also move from version 6 to version 5. */
    @ParameterizedTest
    @MethodSource("seeds")
    void timersFromBeforeAndAfterTheRaiseFireOnceAndInOrder(long seed) {
        script = new Script(SMALL_PARTS, 3, Versions.V5);
        assertThatTimersFireOnceAndInOrder(seed, round -> {
            Machine first = script.rig.machines.get(1);
            if (round >= 12) {
                script.rig.raiseVersion();
            } else if (round >= 5) {
                first.use(kernel -> kernel.raiseVersion(Versions.V6));
            }
        });
    }

    private void assertThatTimersFireOnceAndInOrder(long seed, IntConsumer beforeRound) {
        SplittableRandom dice = new SplittableRandom(seed);
        makeVats();
        long startMillis = script.rig.clock.wallMillis() + 20_000;
        long[] instants = dice.longs(6, startMillis, startMillis + 300).toArray();
        List<List<Timer>> set = lists(VATS);
        List<List<Integer>> fired = lists(VATS);
        Map<Integer, Long> deadlines = new HashMap<>();
        script.on("set", play -> {
            Timer timer =
                    new Timer(play.number(), deadlines.get(play.number()), play.delivery.fresh(Names.Kind.RECORD));
            play.act(new Act.Await(
                    timer.id, play.self(), value("due " + timer.number), new long[0], 1, timer.dueMillis));
            onCommit(play, () -> set.get(timer.number % VATS).add(timer));
        });
        script.on("cancel", play -> {
            List<Timer> own = set.get(play.number());
            if (!own.isEmpty()) {
                Timer timer = own.get(own.size() / 2);
                play.act(new Act.Cancel(timer.id));
                onCommit(play, () -> own.remove(timer));
            }
        });
        script.on("due", play -> {
            assertThat(play.delivery.timeMillis()).isGreaterThanOrEqualTo(deadlines.get(play.number()));
            onCommit(play, () -> fired.get(play.number() % VATS).add(play.number()));
        });
        for (int round = 0; round < 20; round++) {
            beforeRound.accept(round);
            for (int vat = 0; vat < VATS; vat++) {
                long dueMillis = dice.nextInt(4) == 0
                        ? startMillis + dice.nextInt(1_000)
                        : instants[dice.nextInt(instants.length)];
                deadlines.put(round * VATS + vat, dueMillis);
                script.client.tell(
                        vats.get(vat), dice.nextInt(8) == 0 ? "cancel " + vat : "set " + (round * VATS + vat));
            }
            strike(dice, 300);
        }
        script.rig.clock.runFor(startMillis - 200 - script.rig.clock.wallMillis());
        script.rig.machines.stream().skip(1).forEach(Machine::crawl);
        IntStream.range(0, 20).forEach(_ -> strike(dice, 100));
        script.rig.clock.runFor(30_000);

        for (int vat = 0; vat < VATS; vat++) {
            assertThat(fired.get(vat))
                    .isNotEmpty()
                    .isEqualTo(set.get(vat).stream()
                            .sorted(Comparator.comparingLong(Timer::dueMillis))
                            .map(Timer::number)
                            .toList());
        }
    }

    /** Each kernel has a hot vat, which is a payer too, and all wait for each other's answers. */
    @ParameterizedTest
    @MethodSource("seeds")
    void vatsThatFloodEachOtherAllFinishWithEveryCallInOrder(long seed) {
        SplittableRandom dice = new SplittableRandom(seed);
        makeVats();
        int rounds = 15;
        int batch = 4;
        List<List<Integer>> arrived = lists(VATS);
        int[] answers = {0};
        script.on("pay", play -> {
            for (int call = 0; call < batch; call++) {
                int number = (play.number() / VATS * batch + call) * VATS + play.number() % VATS;
                play.await(play.call(play.argument(0), value("deposit " + number)), value("answered"));
            }
        });
        script.on(
                "deposit",
                play -> onCommit(play, () -> arrived.get(play.number() % VATS).add(play.number() / VATS)));
        script.on("answered", play -> onCommit(play, () -> answers[0]++));
        script.rig.machines.stream().skip(1).forEach(Machine::crawl);
        for (int round = 0; round < rounds; round++) {
            for (int vat = 0; vat < VATS; vat++) {
                script.client.tell(vats.get(vat), "pay " + (round * VATS + vat), vats.get(1 - vat % 2));
            }
            strike(dice, 200);
        }

        script.rig.clock.runFor(60_000);

        assertThat(answers[0]).isEqualTo(VATS * rounds * batch);
        assertThat(arrived)
                .containsOnly(IntStream.range(0, rounds * batch).boxed().toList());
    }

    private void makeVats() {
        for (int vat = 0; vat < VATS; vat++) {
            homes[vat] = 1 + vat % 2;
            vats.add(script.vat("vat" + vat, homes[vat]));
        }
    }

    private void strike(SplittableRandom dice, int millis) {
        int kernel = 1 + dice.nextInt(2);
        int vat = 2 + dice.nextInt(VATS - 2);
        switch (dice.nextInt(6)) {
            case 0 -> script.rig.machines.get(kernel).crash(dice.nextInt(100));
            case 1 -> script.rig.network.freeze(kernel, 3 - kernel, dice.nextInt(1_000));
            case 2, 3 -> {
                if (homes[vat] != 0) {
                    script.move(vats.get(vat), homes[vat], 3 - homes[vat]);
                    homes[vat] = 0;
                }
            }
            default -> {}
        }
        script.rig.clock.runFor(dice.nextInt(millis));
    }

    private void onCommit(Play play, Runnable action) {
        script.rig
                .machines
                .get(Names.maker(play.delivery.fresh(Names.Kind.RECORD)))
                .onCommit(action);
    }

    private static <T> List<List<T>> lists(int count) {
        return IntStream.range(0, count)
                .<List<T>>mapToObj(_ -> new ArrayList<>())
                .toList();
    }
}
