package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Some of Bob's timers are alarms, and the rest are in his own line. Many tie, and he moves while they are set and fire. */
class TimerLinesTest {
    private static final int INSTANTS = 12;
    private static final long LEAD_MILLIS = 60_000;

    private record Timer(int number, long id, long deadlineMillis) {}

    private final List<Timer> timers = new ArrayList<>();
    private final Set<Timer> cancelled = new HashSet<>();
    private final List<Integer> fired = new ArrayList<>();

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("vatline.seeds", 2000) / 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void timersFireOnceAndByTheirTimesAndThenInTheOrderInWhichTheyWereSet(int seed) {
        Random dice = new Random(seed);
        Script script = new Script(Settings.DEFAULT.withChunkBytes(512 << seed % 8));
        long ann = script.vat("ann", 0);
        long bob = script.vat("bob", 2);
        long firstMillis = script.rig.clock.wallMillis() + LEAD_MILLIS;
        int apartMillis = seed % 3 == 0 ? 1 : 40;
        script.on("set", play -> {
            IntStream.range(0, 40).forEach(_ -> set(play, firstMillis + (long) apartMillis * dice.nextInt(INSTANTS)));
            cancel(play, timers.get(dice.nextInt(timers.size())));
        });
        script.on("ring", play -> {
            assertThat(play.delivery.timeMillis()).isGreaterThanOrEqualTo(timers.get(play.number()).deadlineMillis);
            play.tell(play.argument(0), "fired " + play.number());
        });
        script.on("fired", play -> fired.add(play.number()));

        for (int home = 2; home > 0; home--) {
            script.client.ask(bob, "set", ann);
            script.client.await(script.move(bob, home, home - 1));
            script.client.ask(bob, "set", ann);
        }
        script.rig.clock.runFor(firstMillis - dice.nextInt(300) - script.rig.clock.wallMillis());
        script.rig.machines.forEach(machine -> machine.crawl());
        long moved = script.move(bob, 0, 2);
        script.rig.clock.runFor(dice.nextInt(600));
        script.rig.machines.get(2).crash(dice.nextInt(100));
        script.client.await(moved);
        script.settle();

        assertThat(fired)
                .isEqualTo(timers.stream()
                        .filter(timer -> !cancelled.contains(timer))
                        .sorted(Comparator.comparingLong(Timer::deadlineMillis))
                        .map(Timer::number)
                        .toList());
        script.finish();
    }

    /** A vat with a backlog of steps has its timers in its line. This one sets each when the last has fired. */
    @Test
    void aRepeatingTimerInALongLineReadsNoRows() {
        Script script = new Script();
        long bob = script.vat("bob", 0);
        long laterMillis = script.rig.clock.wallMillis() + 10 * LEAD_MILLIS;
        script.on("start", play -> IntStream.range(0, 1_000).forEach(i -> set(play, laterMillis + i)));
        script.on("ring", play -> {
            fired.add(play.number());
            set(play, play.delivery.timeMillis() + 10);
        });
        script.client.ask(bob, "start", bob);
        script.client.ask(bob, "ring 0", bob);
        MemoryRows rows = script.rig.machines.getFirst().rows;
        long readsBefore = rows.reads();

        script.rig.clock.runFor(10_000);

        assertThat(fired).hasSizeGreaterThan(500);
        assertThat(rows.reads() - readsBefore).isLessThan(fired.size() / 10);
    }

    private void set(Play play, long deadlineMillis) {
        Timer timer = new Timer(timers.size(), play.delivery.fresh(Names.Kind.RECORD), deadlineMillis);
        timers.add(timer);
        play.act(new Act.Await(
                timer.id,
                play.self(),
                value("ring " + timer.number, play.argument(0)),
                new long[0],
                1,
                deadlineMillis));
    }

    private void cancel(Play play, Timer timer) {
        cancelled.add(timer);
        play.act(new Act.Cancel(timer.id));
    }
}
